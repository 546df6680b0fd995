package dev.magpie.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.SocketException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Uses the configuration that the command ships with. */
class LoggingTest {
  @Test
  void aFloodIsCutAndCountedWithoutHidingAnError() {
    Logger logger = (Logger) LoggerFactory.getLogger("dev.magpie.Flood");
    List<String> lines =
        stderrOf(
            "text",
            () -> {
              for (int i = 0; i < FloodSafeAppender.BURST + 900; i++) {
                logAt(5_000_000, logger, Level.WARN, "again");
              }
              logAt(5_000_000, logger, Level.ERROR, "new");
              logAt(5_000_000 + FloodSafeAppender.MS_PER_LINE, logger, Level.WARN, "later");
            });
    assertThat(lines.subList(FloodSafeAppender.BURST - 1, lines.size()))
        .map(line -> line.substring(line.indexOf(' ') + 1))
        .containsExactly(
            "WARN  Flood: again",
            "ERROR Flood: new",
            "WARN  Flood: (900 lines left out)",
            "WARN  Flood: later");
  }

  @Test
  void everyErrorOfTheEnginesShows() {
    List<String> lines =
        stderrOf(
            "text",
            () -> {
              slog("org.apache.bookkeeper.bookie.Journal").error().attr("file", "a").log("broken");
              for (String library : List.of("bookkeeper", "curator", "kafka", "zookeeper")) {
                slog("org.apache." + library + ".any.Client").error(library);
                slog("org.apache." + library + ".any.Client").warn("an election");
              }
            });
    assertThat(lines)
        .map(line -> line.substring(line.indexOf(' ') + 1))
        .containsExactly(
            "ERROR Journal: broken file=a",
            "ERROR Client: bookkeeper",
            "ERROR Client: curator",
            "ERROR Client: kafka",
            "ERROR Client: zookeeper");
  }

  @Test
  void whileANodeStopsTheErrorsOfItsLibrariesShowAsWarningsButItsOwnStayErrors() {
    StopWarnings.begin();
    try {
      List<String> lines =
          stderrOf(
              "text",
              () -> {
                slog("org.apache.bookkeeper.bookie.Journal")
                    .error()
                    .attr("file", "a")
                    .log("broken");
                LoggerFactory.getLogger("dev.magpie.Client").error("our own");
              });
      assertThat(lines)
          .map(line -> line.substring(line.indexOf(' ') + 1))
          .containsExactly("WARN  Journal: broken file=a", "ERROR Client: our own");
      org.slf4j.Logger library = LoggerFactory.getLogger("org.apache.zookeeper.Client");
      assertThat(stderrOf("json", () -> library.error("on {}", "sda", new IOException("disk"))))
          .singleElement()
          .asString()
          .contains("WARN", "on sda", "IOException: disk");
    } finally {
      ((LoggerContext) LoggerFactory.getILoggerFactory()).removeObject(StopWarnings.STOPPING);
    }
  }

  @Test
  void aFloodOfOneExceptionIsCutSoonerAndHidesNoOther() {
    org.slf4j.Logger logger = LoggerFactory.getLogger("org.apache.bookkeeper.Flood");
    List<String> lines =
        stderrOf(
            "json",
            () -> {
              for (int i = 0; i < 1000; i++) {
                logger.error("failed", new SocketException("again"));
              }
              logger.error("failed", new IOException("No space left on device"));
            });
    assertThat(lines).hasSize(FloodSafeAppender.BURST / FloodSafeAppender.LINES_PER_TRACE + 1);
    assertThat(lines).last().asString().contains("No space left on device");
  }

  @Test
  void aLostLeaderIsNoErrorButAVotersDiskIs() {
    org.slf4j.Logger logger =
        LoggerFactory.getLogger("org.apache.zookeeper.server.ZooKeeperCriticalThread");
    String severe = "Severe unrecoverable error, from thread : {}";
    List<String> lines =
        stderrOf(
            "json",
            () -> {
              logger.error(severe, "FollowerRequestProcessor:3", new SocketException("closed"));
              logger.error(severe, "FollowerRequestProcessor:3", new IllegalStateException("bug"));
              logger.error(severe, "SyncThread:3", new IOException("disk"));
            });
    assertThat(lines).hasSize(2).noneMatch(line -> line.contains("SocketException"));
  }

  @Test
  void aJsonLineKeepsItsValuesAndItsStackWithinOneLine() throws IOException {
    String hostile = "a\"}\n{\033é";
    List<String> lines =
        stderrOf(
            "json",
            () ->
                LoggerFactory.getLogger("dev.magpie.Client")
                    .warn("{} took {} ms", hostile, 7L, new IOException("why")));
    assertThat(lines).hasSize(1);
    JsonNode line = Json.MAPPER.readTree(lines.get(0));
    assertThat(Instant.parse(line.path("time").asText())).isBeforeOrEqualTo(Instant.now());
    assertThat(line.path("level").asText()).isEqualTo("WARN");
    assertThat(line.path("message").asText()).isEqualTo(hostile + " took 7 ms");
    assertThat(line.path("template").asText()).isEqualTo("{} took {} ms");
    assertThat(line.at("/values/1").intValue()).isEqualTo(7);
    assertThat(line.path("stack").asText()).contains("IOException: why", "LoggingTest");
  }

  @Test
  void anOutputThatBlocksHoldsNobodyUpAndWhatIsLeftOutIsCounted() throws Exception {
    CompletableFuture<Void> read = new CompletableFuture<>();
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    OutputStream fullPipe =
        new OutputStream() {
          @Override
          public void write(int value) {
            read.join();
            written.write(value);
          }
        };
    int logged = 50;
    PrintStream real = System.err;
    System.setErr(new PrintStream(fullPipe, true, UTF_8));
    try {
      org.slf4j.Logger logger = LoggerFactory.getLogger("dev.magpie.Blocked");
      Runnable logging =
          () -> IntStream.range(0, 50).forEach(i -> logger.warn("line" + i + "x".repeat(50_000)));
      assertThat(CompletableFuture.runAsync(logging)).succeedsWithin(Duration.ofSeconds(10));

      read.complete(null);
      while (logged < 500 && !written.toString(UTF_8).contains("afterwards")) {
        LoggerFactory.getLogger("dev.magpie.Blocked" + logged).warn("afterwards {}.", logged++);
        Thread.sleep(20);
      }
    } finally {
      read.complete(null);
      System.setErr(real);
    }
    String all = written.toString(UTF_8);
    long kept = all.lines().filter(line -> line.contains("xxx")).count();
    assertThat(all.replace("x", "")).containsSubsequence("line0", "line1", "output was blocked");
    Matcher notice = Pattern.compile("(\\d+) lines left out while").matcher(all);
    assertThat(notice.find()).isTrue();
    assertThat(kept + Long.parseLong(notice.group(1))).isBetween(50L, logged - 1L);
  }

  private static io.github.merlimat.slog.Logger slog(String name) {
    return io.github.merlimat.slog.Logger.get(name);
  }

  private static void logAt(long timeMs, Logger logger, Level level, String text) {
    LoggingEvent event = new LoggingEvent(Logger.FQCN, logger, level, text, null, null);
    event.setTimeStamp(timeMs);
    logger.callAppenders(event);
  }

  private static List<String> stderrOf(String format, Runnable action) {
    System.setProperty("MAGPIE_LOG_FORMAT", format);
    PrintStream real = System.err;
    ByteArrayOutputStream captured = new ByteArrayOutputStream();
    System.setErr(new PrintStream(captured, true, UTF_8));
    try {
      action.run();
    } finally {
      System.setErr(real);
      System.clearProperty("MAGPIE_LOG_FORMAT");
    }
    // Threads that other tests left behind may log too.
    return captured
        .toString(UTF_8)
        .lines()
        .filter(l -> l.matches(".*[ .](Flood|Client|Journal|ZooKeeperCriticalThread)[:\"].*"))
        .toList();
  }
}
