package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Refusal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fills the disks of all nodes to the last byte, while old events are trimmed. */
@EndToEnd
class FullDisksIT {
  private static final long RETENTION_MS = 8000;
  private static final long FULL_MS = 5000;
  private static final int EPISODES = 3;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingAcknowledgedIsLostAndNoResultChanges(boolean thenRestart) throws Exception {
    try (Rig rig = new Rig(3, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, 500, "storage")) {
      rig.cluster.start();
      try (Senders senders = new Senders(rig, 20_000)) {
        senders.awaitProgress();
        long first = rig.receipts.firstWindow();
        eventually(() -> assertThat(isTrimmed(rig, first)).isTrue());
        int stops = 0;
        for (int episode = 0; episode < EPISODES; episode++) {
          long before = rig.now();
          rig.awaitPublished(before);
          rig.sameOnEveryNode(before);
          keepFull(disks);
          disks.freeAll();
          senders.awaitProgress();
          long after = rig.now() - 1;
          rig.awaitPublished(after);
          for (long window = before; window <= after; window++) {
            rig.sameOnEveryNode(window);
          }
          for (LocalNode node : rig.cluster.nodes()) {
            assertThat(node.isRunning()).isTrue();
            stops += node.logTail(1000).contains("Storage cannot run") ? 1 : 0;
          }
          if (thenRestart) {
            rig.cluster.kill();
            rig.cluster.start();
          }
          senders.awaitProgress();
          for (long window = after; window >= before; window--) {
            auditUnlessTrimmed(rig, window);
          }
          for (long window = first; window <= after; window++) {
            rig.auditResult(window);
          }
        }
        eventually(
            () -> {
              assertThat(rig.status().waitingFor()).isEmpty();
              assertThat(rig.status().nodes()).allMatch(node -> node.shortSegments() == 0);
            });
        assertThat(stops).as("stores that have failed a write").isPositive();
      }
    }
  }

  /** It also takes whatever the nodes free meanwhile. */
  private static void keepFull(LoopDisks disks) throws Exception {
    for (long until = System.nanoTime() + FULL_MS * 1_000_000; System.nanoTime() < until; ) {
      disks.fillAll();
    }
  }

  private static boolean isTrimmed(Rig rig, long window) throws Exception {
    try {
      rig.replayOf(window);
      return false;
    } catch (Refusal refusal) {
      assertThat(refusal.status()).as("%s", refusal).isEqualTo(Refusal.EXPIRED);
      return true;
    }
  }

  private static void auditUnlessTrimmed(Rig rig, long window) throws Exception {
    try {
      rig.auditReplay(window);
    } catch (Refusal refusal) {
      assertThat(refusal.status()).as("%s", refusal).isEqualTo(Refusal.EXPIRED);
      assertThat((rig.now() - window) * 1000).isGreaterThanOrEqualTo(RETENTION_MS);
    }
  }
}
