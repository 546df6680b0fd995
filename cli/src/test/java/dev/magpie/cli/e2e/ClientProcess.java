package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Version;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;

/**
 * A client in any language, in a process of its own. Its driver reads commands, one a line with
 * tabs between the fields, and answers each with a line:
 *
 * <pre>
 * record merchant region latency failed [time]    true or false
 * labelled|handle merchant region latency failed time [amount] unit (key value)*     likewise
 * stats|flush|close milliseconds                  the {@link Counts}, and then the redated events
 * ignored                                         the labels and amounts that were left out
 * step milliseconds                               anything
 * </pre>
 *
 * A label's value that begins with # is a number. The client's own labels are in the environment's
 * LABELS, with spaces between keys and values. With DRIVER_SPOOL, and perhaps DRIVER_SPOOL_BYTES,
 * the client has a spool, and its counts end with the spooled events.
 */
final class ClientProcess implements AutoCloseable {
  static final Path CLIENTS = Path.of("..", "clients");
  static final Path SHADED_JAR =
      CLIENTS.resolve("java/target/magpie-client-shaded-" + Version.NUMBER + ".jar");

  /** A built checkout, which the full run of {@code scripts/test} makes. */
  static final Path LAST_RELEASE = Path.of("..", "target", "last-release").toAbsolutePath();

  static final int USUAL_BUFFER = 200_000;

  enum Language {
    JAVA,
    PYTHON,
    NODE;

    boolean isInstalled() {
      return this == JAVA || Cli.isInstalled(driver().get(0));
    }

    private List<String> driver() {
      return switch (this) {
        case PYTHON -> List.of("python3", "-B", CLIENTS + "/conformance/driver.py");
        case NODE -> List.of("node", CLIENTS + "/conformance/driver.mjs");
        case JAVA ->
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xlog:disable",
                "-Dslf4j.internal.verbosity=ERROR",
                "-cp",
                String.join(
                    File.pathSeparator,
                    SHADED_JAR.toString(),
                    Logger.class.getProtectionDomain().getCodeSource().getLocation().getPath(),
                    "target/test-classes"),
                JavaClientDriver.class.getName());
      };
    }
  }

  record Counts(long saved, long pending, long dropped, long invalid, long refused, long unknown) {
    static Counts onlySaved(long saved) {
      return new Counts(saved, 0, 0, 0, 0, 0);
    }
  }

  private final Process process;

  ClientProcess(ProcessBuilder command) throws IOException {
    boolean hasLog = command.redirectError().file() != null;
    process = (hasLog ? command : command.redirectError(ProcessBuilder.Redirect.INHERIT)).start();
  }

  ClientProcess(Language language, String url) throws IOException {
    this(command(language, url, "", USUAL_BUFFER, 0));
  }

  static ClientProcess ofCheckout(Path checkout, Language language, String url) throws IOException {
    return new ClientProcess(ofCheckout(checkout, command(language, url, "", USUAL_BUFFER, 0)));
  }

  /** Makes it the client of another release, from a built checkout of it. */
  static ProcessBuilder ofCheckout(Path checkout, ProcessBuilder command) {
    command
        .command()
        .replaceAll(
            word ->
                word.replace(SHADED_JAR.toString(), checkout + "/cli/target/lib/*")
                    .replace(CLIENTS + "/conformance", checkout + "/clients/conformance"));
    command.environment().put("PYTHONPATH", checkout + "/clients/python/src");
    return command;
  }

  /** The source is named as the language. The cluster may be empty. */
  static ProcessBuilder command(
      Language language, String urls, String cluster, int bufferEvents, long clockErrorMs) {
    assumeTrue(language.isInstalled());
    List<String> words = new ArrayList<>(language.driver());
    words.addAll(List.of(language.name(), urls, cluster, "" + bufferEvents, "" + clockErrorMs));
    return withPythonClient(new ProcessBuilder(words));
  }

  /** The Java client then gets the command's own logger. */
  static ProcessBuilder loggingTo(Path log, ProcessBuilder command) {
    command
        .command()
        .replaceAll(
            word ->
                word.replace(
                    "target/test-classes",
                    "target/test-classes" + File.pathSeparator + "target/lib/*"));
    return command.redirectError(log.toFile());
  }

  static ProcessBuilder withPythonClient(ProcessBuilder command) {
    command.environment().put("PYTHONPATH", CLIENTS + "/python/src");
    return command;
  }

  /** An event of now. */
  boolean record(String merchant, String region, long latencyUs, boolean failed)
      throws IOException {
    return Boolean.parseBoolean(ask("record", merchant, region, latencyUs, failed, ""));
  }

  void record(List<Event> events) throws IOException {
    for (Event e : events) {
      if (e.labels().isEmpty() && e.amount() == null) {
        assertThat(ask("record", e.merchant(), e.region(), e.latencyUs(), e.failed(), e.timeMs()))
            .isEqualToIgnoringCase("true");
      } else {
        String command = e.latencyUs() % 2 == 0 ? "handle" : "labelled";
        record(command, e, Objects.toString(e.amount(), ""), e.unit(), e.labels().asMap());
      }
    }
  }

  /** With labels and an amount that may break the rules. */
  void record(String command, Event e, String amount, String unit, Map<String, String> labels)
      throws IOException {
    List<Object> fields =
        new ArrayList<>(
            List.of(
                command,
                e.merchant(),
                e.region(),
                e.latencyUs(),
                e.failed(),
                e.timeMs(),
                amount,
                unit));
    labels.forEach((key, value) -> fields.addAll(List.of(key, value)));
    assertThat(ask(fields.toArray())).isEqualToIgnoringCase("true");
  }

  long ignored() throws IOException {
    return Long.parseLong(ask("ignored"));
  }

  /** Sets the system's clock this far ahead of the true time, and leaves the monotonic one. */
  void stepClock(long aheadMs) throws IOException {
    ask("step", aheadMs);
  }

  Counts stats() throws IOException {
    return counts("stats", 0);
  }

  long redated() throws IOException {
    return numbers("stats", 0)[6];
  }

  long spooled() throws IOException {
    return numbers("stats", 0)[7];
  }

  Counts flush() throws IOException {
    return counts("flush", Eventually.LIMIT_MS);
  }

  /** A flush that is not awaited. */
  void sendNow() throws IOException {
    ask("flush", 0);
  }

  Counts closeWithin(long timeoutMs) throws IOException {
    return counts("close", timeoutMs);
  }

  /** Lets the driver's main program end. */
  void exit() throws IOException, InterruptedException {
    process.getOutputStream().close();
    assertThat(process.waitFor(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS)).isTrue();
    assertThat(process.exitValue()).isZero();
  }

  /** With the process that uses the disk for a Node client. */
  void kill() throws InterruptedException {
    List<ProcessHandle> children = process.children().toList();
    process.destroyForcibly().waitFor();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  /** Likewise. */
  void signal(String name) throws IOException, InterruptedException {
    List<String> words =
        new ArrayList<>(List.of("sh", "-c", "kill -" + name + " \"$@\"", "sh", "" + process.pid()));
    process.children().forEach(child -> words.add("" + child.pid()));
    assertThat(new ProcessBuilder(words).start().waitFor()).isZero();
  }

  private Counts counts(String command, long timeoutMs) throws IOException {
    long[] n = numbers(command, timeoutMs);
    return new Counts(n[0], n[1], n[2], n[3], n[4], n[5]);
  }

  private long[] numbers(String command, long timeoutMs) throws IOException {
    return Arrays.stream(ask(command, timeoutMs).split(" ")).mapToLong(Long::parseLong).toArray();
  }

  private synchronized String ask(Object... fields) throws IOException {
    String line = Arrays.stream(fields).map(Object::toString).collect(Collectors.joining("\t"));
    process.outputWriter(UTF_8).append(line).append('\n').flush();
    String answer = process.inputReader(UTF_8).readLine();
    if (answer == null) {
      throw new IllegalStateException("the driver ended at: " + line);
    }
    return answer;
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
