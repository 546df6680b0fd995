package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The disks of all voters fill at once. The events are on other nodes, which are left alone. */
@EndToEnd
class FullVotersIT {
  // Enough that every change of the list needs new blocks of the disk.
  private static final List<String> REGIONS =
      IntStream.range(0, 500).mapToObj(number -> "a-region-" + number).toList();

  private int limit = REGIONS.size() + 100;
  private int acknowledgedLimit;

  @Test
  void theVotersStopSayWhyAndResumeWithAllTheirData() throws Exception {
    try (Rig rig = Rig.withThreeVoters(6, 16, 3000);
        LoopDisks disks = new LoopDisks(rig.cluster, 900)) {
      rig.assignRoles("voter", "voter", "voter", "storage shard ingest api", "storage", "storage");
      List<LocalNode> voters = rig.cluster.nodes().subList(0, 3);
      rig.cluster.start();
      try (Senders senders = new Senders(rig, 500)) {
        for (boolean restartWhileFull : List.of(false, true)) {
          senders.awaitProgress();
          eventually(() -> raiseLimit(rig));
          fillUntilAllStop(rig, disks, voters);
          if (restartWhileFull) {
            disks.cutPower(voters);
            for (LocalNode voter : voters) {
              voter.start();
            }
            fillUntilAllStop(rig, disks, voters);
          }
          assertThat(voters).allMatch(LocalNode::isRunning);
          disks.freeAll();
          assertAllIsKept(rig, senders);
        }
        rig.cluster.kill();
        assertAllIsKept(rig, senders);
        assertThat(voters).noneMatch(v -> v.dataDir().resolve("voter.damaged-1").toFile().exists());
      }
    }
  }

  private void fillUntilAllStop(Rig rig, LoopDisks disks, List<LocalNode> voters) throws Exception {
    eventually(
        () -> {
          for (LocalNode voter : voters) {
            disks.fill(voter);
          }
          try {
            raiseLimit(rig);
          } catch (IOException | Refusal expected) {
            // It may or may not have taken effect.
          }
          // One may have lost its quorum before it had anything to write.
          int full = 0;
          for (LocalNode voter : voters) {
            assertThat(voter.logTail(1000)).doesNotContain("has died");
            String reasons = String.join("; ", voter.api().status().waitingFor());
            full += reasons.contains("No space left on device") ? 1 : 0;
          }
          assertThat(full).isGreaterThanOrEqualTo(2);
        });
  }

  private void raiseLimit(Rig rig) throws IOException {
    byte[] change = Json.toBytes(Map.of("regions", REGIONS, "limit", ++limit));
    rig.node(4).api().send("PUT", "/v1/regions", change);
    acknowledgedLimit = limit;
  }

  private void assertAllIsKept(Rig rig, Senders senders) throws Exception {
    rig.cluster.start();
    String listing = new String(rig.readers().read(node -> node.get("/v1/regions")), UTF_8);
    assertThat(Json.MAPPER.readTree(listing).path("limit").asInt())
        .isBetween(acknowledgedLimit, limit);
    long last = rig.now();
    senders.awaitProgress();
    for (long window = rig.receipts.firstWindow(); window <= last; window++) {
      rig.auditResult(window);
    }
  }
}
