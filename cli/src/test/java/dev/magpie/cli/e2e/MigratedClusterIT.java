package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Starts on what {@code magpie migrate} of 0.5.0 made of a cluster that 0.3.0 ran on an external
 * ZooKeeper and BookKeeper. Its first events have expired, so its groups' logs are trimmed. One
 * bookie missed the last four seconds, and then all nodes were killed.
 * journal/decisions/operations/one-release-back.md says how it was made.
 */
@EndToEnd
class MigratedClusterIT {
  /** Results were saved from {@code start} to {@code last}, and replays from {@code first} on. */
  record Facts(long start, long first, long last, long stoppedMs) {}

  @Test
  void everyResultAndAcknowledgedEventIsKept() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      Path old = rig.cluster.dir();
      Fixtures.unzip("0.5.0/migrated", old);
      Facts facts = Json.read(Files.readAllBytes(old.resolve("facts.json")), Facts.class);
      long offsetMs = Fixtures.setClocks(rig, facts.stoppedMs() + 5000);
      rig.cluster.start();
      long lastAcknowledged = rig.layout.windowOf(facts.stoppedMs()) + 1;
      rig.awaitPublished(lastAcknowledged);

      assertThat(read(rig, "/v1/windows", facts.start(), facts.last()))
          .isEqualTo(Files.readString(old.resolve("results.ndjson")));
      assertThat(read(rig, "/v1/replay", facts.first(), facts.last()).lines())
          .extracting(MigratedClusterIT::eventIn)
          .containsExactlyElementsOf(
              Files.readAllLines(old.resolve("replay.csv")).stream()
                  .map(MigratedClusterIT::eventIn)
                  .toList());
      assertThat(read(rig, "/v1/replay", facts.first() - 1, lastAcknowledged).lines().skip(1))
          .extracting(row -> String.join(",", eventIn(row).subList(0, 5)))
          .containsExactlyInAnyOrderElementsOf(Files.readAllLines(old.resolve("acknowledged.csv")));
      assertThatThrownBy(
              () -> rig.node(1).api().replay(0, facts.start(), facts.start(), saved -> {}))
          .hasMessageContaining("expired");
      Cli.ok(
          "verify",
          "--rollup",
          "--from",
          facts.first(),
          "--to",
          lastAcknowledged,
          "--url",
          rig.node(1).url());
      Event event = new Event(System.currentTimeMillis() + offsetMs, "m", "eu", 1);
      assertThat(rig.save(rig.node(2), new BatchId("api", "s", 0), List.of(event)).saved()).isOne();
    }
  }

  /** The columns that 0.3.0 wrote. */
  private static List<String> eventIn(String row) {
    return List.of(row.split(",", -1)).subList(0, 7);
  }

  private static String read(Rig rig, String path, long from, long to) throws Exception {
    return new String(
        rig.readers().read(node -> node.get(path + "?from=" + from + "&to=" + to)), UTF_8);
  }
}
