package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * The part of the conformance suite in which each client with a spool is cut off from a real node,
 * killed, and started again with its clock an hour ahead. An event's latency is its number. {@code
 * SpoolScenariosTest} lets that time pass for the cluster.
 */
@EndToEnd
class SpoolIT {
  private static final long PROMISED_MS = 3_000;
  private static final long OUTAGE_MS = 7_000;
  private static final long HOUR_MS = 3_600_000;

  /** The promise is for a disk that syncs promptly, and other tests keep the real one busy. */
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws Exception {
      Path memory = Path.of("/dev/shm");
      return Files.isWritable(memory)
          ? Files.createTempDirectory(memory, "spool")
          : Files.createTempDirectory("spool");
    }
  }

  private record Recorded(List<Event> events, long killedAtMs) {}

  @Test
  void eachEventFromThreeSecondsBeforeTheKillCountsOnceAndIsFoundAtItsOwnTime(
      @TempDir(factory = InMemory.class) Path spool) throws Exception {
    try (Rig rig = new Rig(1, 64)) {
      rig.cluster.start();
      rig.awaitWhole();
      long first = rig.now();
      rig.awaitPublished(first);
      Map<Language, FutureTask<Recorded>> runs = new EnumMap<>(Language.class);
      for (Language language : Language.values()) {
        if (language.isInstalled()) {
          FutureTask<Recorded> run = new FutureTask<>(() -> outlastAKill(rig, language, spool));
          runs.put(language, run);
          new Thread(run).start();
        }
      }
      for (FutureTask<Recorded> run : runs.values()) {
        run.get();
      }
      rig.awaitPublished(rig.now() + 1);

      for (var run : runs.entrySet()) {
        assertEachOnce(rig, first, run.getKey(), run.getValue().get());
      }
    }
  }

  private static Recorded outlastAKill(Rig rig, Language language, Path spool) throws Exception {
    try (CuttableLink link = new CuttableLink(rig.node(1).url())) {
      List<Event> events = new ArrayList<>();
      long killedAtMs;
      try (ClientProcess client = start(language, link, spool, 0)) {
        long deadlineMs = System.currentTimeMillis() + Eventually.LIMIT_MS;
        while (client.stats().saved() < 300 && System.currentTimeMillis() < deadlineMs) {
          recordOne(client, events);
        }
        link.cutAtNextReceipt();
        while (!link.isCut()) {
          assertThat(System.currentTimeMillis()).isLessThan(deadlineMs);
          recordOne(client, events);
        }
        for (long endMs = System.currentTimeMillis() + OUTAGE_MS;
            System.currentTimeMillis() < endMs; ) {
          recordOne(client, events);
        }
        killedAtMs = System.currentTimeMillis();
        client.kill();
      }
      link.mend();
      try (ClientProcess client = start(language, link, spool, HOUR_MS)) {
        eventually(() -> assertThat(client.stats().saved()).as("%s", language).isPositive());
        eventually(() -> assertThat(client.spooled()).as("%s", language).isZero());
        Counts counts = client.closeWithin(Eventually.LIMIT_MS);
        assertThat(counts).as("%s", language).isEqualTo(Counts.onlySaved(counts.saved()));
      }
      return new Recorded(events, killedAtMs);
    }
  }

  private static ClientProcess start(
      Language language, CuttableLink link, Path spool, long clockErrorMs) throws Exception {
    ProcessBuilder command =
        ClientProcess.command(language, link.url(), "", ClientProcess.USUAL_BUFFER, clockErrorMs);
    command.environment().put("DRIVER_SPOOL", spool.toString());
    return new ClientProcess(command);
  }

  private static void recordOne(ClientProcess client, List<Event> events) throws Exception {
    int number = events.size();
    Event event =
        new Event(System.currentTimeMillis(), "acct_" + number % 97, "eu", number)
            .describedBy(Labels.of(Map.of("part", "p" + number % 3)), null);
    client.record(List.of(event));
    events.add(event);
    Thread.sleep(3);
  }

  private static void assertEachOnce(Rig rig, long first, Language language, Recorded recorded)
      throws Exception {
    NodeApi node = new NodeApi(rig.node(1).url()).patient();
    // These windows were published before the backlog came.
    String range = "&from=" + first + "&to=" + rig.layout.windowOf(recorded.killedAtMs);
    List<String> found = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      String label = "p" + part;
      new String(node.get("/v1/replay?dated=event&where=part:" + label + range), UTF_8)
          .lines()
          .map(line -> line.split(",", -1))
          .filter(row -> row[1].equals(language.name()))
          .forEach(row -> found.add(String.join(" ", row[0], row[2], row[4], label)));
    }
    List<Event> promised =
        recorded.events.stream()
            .filter(event -> event.timeMs() < recorded.killedAtMs - PROMISED_MS)
            .toList();
    assertThat(found)
        .as("%s", language)
        .doesNotHaveDuplicates()
        .containsAll(textsOf(promised))
        .isSubsetOf(textsOf(recorded.events));
  }

  private static List<String> textsOf(List<Event> events) {
    return events.stream()
        .map(e -> e.timeMs() + " " + e.merchant() + " " + e.latencyUs() + " p" + e.latencyUs() % 3)
        .toList();
  }
}
