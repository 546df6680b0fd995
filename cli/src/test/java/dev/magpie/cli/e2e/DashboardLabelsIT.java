package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Slo;
import dev.magpie.server.security.Scope;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Splits, objectives and label findings in Chromium. The figures are those of what was sent. */
@EndToEnd(cores = 3)
class DashboardLabelsIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String LONG = "W".repeat(128);
  private static final String PUNCTUATED = "a&by=b#c%,d=e:f+";
  private static final String VALUES = "#split-rows td.value";

  private long batches;

  @BeforeAll
  static void needsChromium() {
    Browser.assumeInstalled();
  }

  @Test
  void anOperatorSplitsFiltersAndLooksUpAnObjective() throws Exception {
    try (Rig rig = new Rig(1, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      rig.awaitWhole();
      page.open("view=objectives");
      page.await("#objectives", "no objective yet");
      Slo slo =
          new Slo(Map.of(), Set.of("shop", MARKUP), 100_000, new BigDecimal("0.9"), 86_400_000);
      rig.node(1).api().setSlo("quick", slo);
      rig.awaitPublished(rig.now() + 1);

      List<Event> events = new ArrayList<>();
      add(
          events,
          599,
          "shop",
          60_000,
          false,
          "/charges",
          "v1",
          new Amount(Amount.LIMIT - 1, "USD"));
      add(events, 1, "shop", 60_000, false, "/charges", "v1", new Amount(2, "USD"));
      add(events, 30, "shop", 60_000, true, "/charges", "v2", new Amount(7, "EUR"));
      add(events, 200, MARKUP, 360_000, false, MARKUP, "v2", new Amount(1, LONG));
      add(events, 100, "other", 900, false, LONG, "v1", new Amount(1, "USD"));
      add(events, 50, "other", 900, false, PUNCTUATED, "v1", new Amount(1, "USD"));
      add(events, 20, "other", 900, false, "pay\u202Egro", "v1", new Amount(1, "USD"));
      long window = save(rig, events);
      rig.awaitPublished(window);

      splitsAndFilters(page, window);
      judgesObjectives(page);
      fitsAPhone(page, window);
      assertThat(page.texts("main img, main script")).isEmpty();

      page.follow("view=split&by=endpoint&from=-5m&where=endpoint:/charges&where=endpoint:x");
      page.await("#alerts", "Partial range", "before the cluster's first window");
      page.await("#split-rows", "630", "only the requests that are included");
      assertThat(page.texts("#filters a")).hasSize(2);
      page.follow("view=split&by=Endpoint");
      page.await("#alerts", "no answer for this split", "must have keys of the form");
      page.follow("view=split&where=status");
      page.await("#alerts", "This link cannot be shown", "a key and a value");
      page.assertQuietAndAtHome(true);
    }
  }

  private static void splitsAndFilters(Browser page, long window) throws Exception {
    page.open("at=" + window);
    page.awaitWindow(window);
    page.press("4");
    awaitTexts(page, "#split-keys a", "endpoint", "version", "region", "merchant", "source");
    enter(page, "#split-keys [data-key=endpoint]");
    awaitTexts(page, VALUES, "/charges", MARKUP, LONG, PUNCTUATED, "pay‹202E›gro");
    // A double could not hold this sum.
    page.await("#split-rows tbody tr:first-child", "630", "4.8%", "168,603,511,049,682,347");
    page.await("#split-rows .footnote", "1,000 requests in all", "built-in view", "are exact");
    page.photograph("split-hostile");
    page.click("#split-rows [data-key=p50]");
    page.await("#split-rows tbody tr:first-child", MARKUP, "344 ms – 361 ms");

    enter(page, "#split-rows td a[href*='a%26by']");
    awaitTexts(page, VALUES, PUNCTUATED);
    awaitTexts(page, "#filters .name", "endpoint = " + PUNCTUATED);
    enter(page, "#filters a");
    page.await("#split-rows", "/charges");
    assertThat(page.run("return document.activeElement.id")).isEqualTo("filters");
    page.press(Keys.TAB, Keys.TAB, "/charges", Keys.ENTER);
    awaitTexts(page, VALUES, "/charges");
    enter(page, "#split-keys [data-key=version]");
    awaitTexts(page, VALUES, "/charges", "v1", "/charges", "v2");
    page.run("document.getElementById('unit').focus()");
    page.press("E");
    page.await("#split-rows", "Failed amount (EUR)", "210", "from the saved events");
    enter(page, "#split-keys [data-key=region]");
    awaitTexts(page, "#split-keys [aria-disabled]", "merchant", "source");
    page.await("#split-rows thead", "region");

    String rows = page.text("#split-rows");
    page.open(page.fragment());
    awaitTexts(page, "#split-rows", rows);
    awaitTexts(page, "#filters .name", "endpoint = /charges");
  }

  private static void judgesObjectives(Browser page) throws Exception {
    page.press("5");
    page.await("#objectives", "90% of all requests must succeed within 100 ms");
    page.await(".standing", "Missed", "-130%", "2.3×", "77%", "200 slow, 30 failed");
    lookUp(page, "shop");
    page.await(".standing:last-child", "shop", "Met", "52.3%", "0.477×", "of 630");
    lookUp(page, "other");
    page.await(".standing:last-child", "does not list this merchant");
    lookUp(page, MARKUP);
    page.await(".standing:last-child", MARKUP, "Missed", "10×");
    page.open(page.fragment());
    page.await(".standing:last-child", MARKUP, "Missed");
    page.photograph("objectives");
    page.click(".standing:last-child a");
    page.await("#split-rows tbody", "All that match", "200");
  }

  private static void fitsAPhone(Browser page, long window) throws Exception {
    page.resize(360, 740);
    String overflowing =
        "return [...document.querySelectorAll('html, nav, .card')].filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.id || e.className)";
    page.follow(
        "view=split&by=endpoint,merchant&at=%d&unit=%s&where=endpoint:%2$s&where=endpoint:/charges"
            .formatted(window, LONG));
    page.await("#split-rows", LONG, "/charges");
    assertThat(page.run(overflowing)).isEqualTo(List.of());
    page.photograph("phone-split");
    page.follow("view=split&by=endpoint,merchant,version&at=%d&unit=%s".formatted(window, LONG));
    page.await("#split-rows", MARKUP, "Amount (" + LONG);
    assertThat(page.run(overflowing)).isEqualTo(List.of());
    page.follow("view=objectives&merchant=" + LONG);
    page.await("#objectives", LONG, "Missed");
    assertThat(page.run(overflowing)).isEqualTo(List.of());
    page.photograph("phone-objectives");
    page.resize(1440, 900);
  }

  @Test
  void aFindingLeadsToItsRowAndAnExpiredSplitNamesAView() throws Exception {
    try (Rig rig = new Rig(1, 16, 5000);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      rig.awaitWhole();
      Cli.ok(
          "view",
          "add",
          "new",
          "--by",
          "endpoint",
          "--where",
          "version=v2",
          "--url",
          rig.node(1).url());
      page.open("");
      long first = save(rig, traffic(60_000));
      while (rig.now() < first + 8) {
        save(rig, traffic(60_000));
        Thread.sleep(50);
      }
      String ofView = "endpoint=" + PUNCTUATED.replace(",", "") + ",version=v2";
      String ofLabel = "endpoint=" + PUNCTUATED;
      eventually(
          () -> {
            save(rig, traffic(360_000));
            assertThat(page.texts("#incidents a")).contains(ofLabel, ofView);
          });
      String found = "at=" + page.window();
      page.follow(found);
      page.await("#pause", "Go live");
      page.await("#incidents", "Label slow", "Its median was at least 344 ms, usually");
      // Each request is worth 1,000.
      assertThat(page.text("#incidents"))
          .containsPattern("it had at least ([\\d,]+) requests, worth \\1,000 USD\\.");
      page.photograph("label-findings");

      enter(page, "#incidents a[data-key$='" + ofLabel + "']");
      awaitTexts(page, "#split-rows tr.chosen td.value", PUNCTUATED);
      page.await("#split-rows", "/charges", "built-in view");
      page.follow(found);
      page.await("#incidents", ofView);
      enter(page, "#incidents a[data-key$='" + ofView + "'][href*=where]");
      awaitTexts(page, "#split-rows tr.chosen td.value", PUNCTUATED.replace(",", ""));
      page.await("#split-rows", "from the view new");

      eventually(
          () -> {
            page.open("view=split&by=endpoint,region&at=" + first);
            eventually(
                () -> assertThat(page.text("#split-rows")).matches("(?s).*(in all|No rows).*"));
            assertThat(page.text("#alerts"))
                .contains("have expired")
                .endsWith("magpie view add NAME --by endpoint,region");
          });
      page.photograph("split-expired");
    }
  }

  @Test
  void aTokenThatMayNotScanIsToldSoAndCanBeChanged() throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.secure();
      rig.cluster.start();
      try (Browser page = new Browser(rig.node(1).url())) {
        page.open("view=split&by=endpoint,version");
        page.await("dialog", "needs a token");
        page.press(Files.readString(rig.cluster.secrets().token(Scope.READ)).strip(), Keys.ENTER);
        page.await("#alerts", "lacks the scope replay", "view add NAME --by endpoint,version");
        page.await("#split", "No request of this time has a label", "Use another token");
        assertThat(page.texts("dialog")).isEmpty();
      }
    }
  }

  /** Two endpoints take so long, and only one of them has the version v2. */
  private static List<Event> traffic(long latencyUs) {
    List<Event> events = new ArrayList<>();
    Amount amount = new Amount(1000, "USD");
    add(events, 200, "m", 1_000_000, false, "/charges", "v1", amount);
    add(events, 200, "m", 1_000_000, false, "/charges", "v2", amount);
    add(events, 100, "m", latencyUs, false, PUNCTUATED, "v1", amount);
    add(events, 100, "m", latencyUs, false, PUNCTUATED.replace(",", ""), "v2", amount);
    return events;
  }

  private static void add(
      List<Event> events,
      int count,
      String merchant,
      long latencyUs,
      boolean failed,
      String endpoint,
      String version,
      Amount amount) {
    Event event =
        new Event(
            events.isEmpty() ? System.currentTimeMillis() : events.get(0).timeMs(),
            merchant,
            "eu",
            latencyUs,
            failed);
    Labels labels = Labels.of(Map.of("endpoint", endpoint, "version", version));
    events.addAll(Collections.nCopies(count, event.describedBy(labels, amount)));
  }

  /** Returns the window in which the events count. */
  private long save(Rig rig, List<Event> events) throws Exception {
    Receipt receipt = rig.save(rig.node(1), new BatchId("api", "s", batches++), events);
    return receipt.redated().isEmpty()
        ? rig.layout.windowOf(events.get(0).timeMs())
        : receipt.redated().get(0).window();
  }

  /** Follows a link by the keyboard. */
  private static void enter(Browser page, String selector) throws Exception {
    eventually(() -> assertThat(page.texts(selector)).isNotEmpty());
    page.run("document.querySelector(arguments[0]).focus()", selector);
    page.press(Keys.ENTER);
  }

  private static void lookUp(Browser page, String merchant) {
    page.run("const box = document.getElementById('lookup-merchant'); box.focus(); box.select()");
    page.press(merchant, Keys.ENTER);
  }

  private static void awaitTexts(Browser page, String selector, String... texts) throws Exception {
    eventually(() -> assertThat(page.texts(selector)).containsExactly(texts));
  }
}
