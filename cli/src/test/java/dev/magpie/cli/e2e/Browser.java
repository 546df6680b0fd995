package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.local.PortRange;
import dev.magpie.protocol.Json;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.logging.Level;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium on one node's dashboard. Elements are named by CSS selectors. */
final class Browser implements AutoCloseable {
  // Selenium's own choice may be the port of a node that is down.
  private final PortRange port = PortRange.reserve(1);
  private final ChromeDriver driver;
  private final String home;
  private final List<String> requests = new ArrayList<>();

  Browser(URI node) throws IOException {
    home = node + "/";
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium").orElseThrow())
            .addArguments("--headless", "--disable-gpu", "--disable-dev-shm-usage")
            .addArguments("--disable-background-networking", "--disable-component-update");
    if ("root".equals(System.getProperty("user.name"))) {
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    options.setCapability(
        "goog:loggingPrefs", Map.of(LogType.BROWSER, "ALL", LogType.PERFORMANCE, "ALL"));
    File executable = onPath("chromedriver").orElseThrow();
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(executable)
                .usingPort(port.first())
                .build(),
            options);
    resize(1440, 900);
  }

  /** scripts/test --full installs both, or says that it could not. */
  static void assumeInstalled() {
    assumeTrue(onPath("chromium").isPresent() && onPath("chromedriver").isPresent());
  }

  private static Optional<File> onPath(String command) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(requireNonNull(System.getenv("PATH")))
        .map(folder -> new File(folder, command))
        .filter(File::canExecute)
        .findFirst();
  }

  /** Loads the page afresh, as someone does who was sent the link. */
  void open(String fragment) {
    driver.get("about:blank");
    driver.get(home + "#" + fragment);
  }

  /** Changes the link and keeps the page. */
  void follow(String fragment) {
    run("location.hash = arguments[0]", fragment);
  }

  String fragment() {
    return String.valueOf(run("return location.hash.slice(1)"));
  }

  void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** For pages that are loaded from now on. */
  void skewClock(long byMs) {
    runBeforeEachPage("{ const now = Date.now; Date.now = () => now() + " + byMs + "; }");
  }

  void setZone(String zone) {
    driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", zone));
  }

  void runBeforeEachPage(String source) {
    driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", source));
  }

  @Nullable Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Of those that are visible. */
  List<String> texts(String selector) {
    String script =
        "return [...document.querySelectorAll(arguments[0])]"
            + ".filter(e => e.checkVisibility()).map(e => e.innerText ?? e.ariaLabel)";
    return ((List<?>) requireNonNull(run(script, selector))).stream().map(String::valueOf).toList();
  }

  String text(String selector) {
    return String.join("\n", texts(selector));
  }

  void await(String selector, String... parts) throws Exception {
    eventually(() -> assertThat(text(selector)).as(selector).contains(parts));
  }

  /** The window whose answer is on the page, or -1. */
  long window() {
    return Long.parseLong(
        String.valueOf(
            run("return document.querySelector('#moment strong')?.dataset.window ?? -1")));
  }

  void awaitWindow(long window) throws Exception {
    eventually(() -> assertThat(window()).isEqualTo(window));
  }

  void awaitWindowAfter(long window) throws Exception {
    eventually(() -> assertThat(window()).isGreaterThan(window));
  }

  void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  void click(String selector) {
    driver.findElement(By.cssSelector(selector)).click();
  }

  /** The places are pixels to the right of the element's middle. */
  void drag(String selector, int from, int to) {
    WebElement element = driver.findElement(By.cssSelector(selector));
    new Actions(driver)
        .moveToElement(element, from, 0)
        .clickAndHold()
        .moveToElement(element, to, 0)
        .release()
        .perform();
  }

  /** Into target/screenshots, for a person to look at. */
  void photograph(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Every address that was asked for so far. */
  List<String> requests() throws IOException {
    for (LogEntry entry : driver.manage().logs().get(LogType.PERFORMANCE)) {
      JsonNode message = Json.MAPPER.readTree(entry.getMessage()).path("message");
      String url = message.at("/params/request/url").asText();
      // The browser's own start page and controls are not on any network.
      if (message.path("method").asText().equals("Network.requestWillBeSent")
          && !url.matches("(data|chrome):.*")) {
        requests.add(url);
      }
    }
    return List.copyOf(requests);
  }

  /** The browser itself logs each request that fails, so a test with faults must allow those. */
  void assertQuietAndAtHome(boolean requestsMayFail) throws IOException {
    // Whenever a result is late, the page asks the cluster's other nodes for it.
    String anyNode = "https?://127\\.0\\.0\\.1:\\d+/v1/";
    assertThat(requests())
        .isNotEmpty()
        .allMatch(url -> url.startsWith(home) || url.matches(anyNode + ".*"));
    assertThat(driver.manage().logs().get(LogType.BROWSER).getAll())
        .filteredOn(entry -> entry.getLevel().intValue() >= Level.WARNING.intValue())
        .filteredOn(
            entry ->
                entry.getMessage().startsWith(home)
                    || !entry.getMessage().matches(anyNode + "windows/\\d+ - Failed to load.*"))
        .filteredOn(
            entry ->
                !(requestsMayFail
                    && entry.getMessage().matches("\\S+/v1/\\S+ - Failed to load resource.*")))
        .isEmpty();
  }

  @Override
  public void close() {
    try (port) {
      driver.quit();
    }
  }
}
