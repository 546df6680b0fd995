package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.SavedBatch;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A reader gets the whole retention, however long an outage has kept the events from it. */
@EndToEnd
class RetentionIT {
  private static final long RETENTION_MS = 15_000;

  /** With two of three voters paused nobody can claim a log, so a dead owner's shards stay away. */
  @Test
  void whatAPartialResultLacksStaysForARetentionOnceItsGroupIsBack() throws Exception {
    try (Rig rig = Rig.withThreeVoters(6, 16, RETENTION_MS)) {
      rig.assignRoles(
          "voter storage ingest api", "voter", "voter", "storage shard", "storage shard", "shard");
      WaitingIT.allowPartialResults(rig);
      rig.cluster.start();
      rig.awaitWhole();
      // A new region needs the voters.
      rig.save(rig.node(1), new BatchId("first", "s", 0), IngestIT.events(1, "eu"));
      rig.awaitPublished(rig.receipts.lastWindow());
      rig.node(2).pauseAndWait();
      rig.node(3).pauseAndWait();
      ClusterStatus status = rig.status();
      LocalNode lost = rig.node("n6".equals(status.publisher()) ? 5 : 6);
      int group =
          status.groups().stream()
              .filter(each -> lost.id().equals(each.owner()))
              .findFirst()
              .orElseThrow()
              .group();
      String source =
          Stream.iterate(0, i -> i + 1)
              .map(i -> "api-" + i)
              .filter(name -> rig.layout.groupOf(rig.layout.rowStartOf(name)) == group)
              .findFirst()
              .orElseThrow();

      // Dated a window ahead, so that the owner is dead before it can deliver them.
      Event event = new Event(rig.layout.startOf(rig.now() + 1), "shop", "eu", 1);
      rig.save(rig.node(1), new BatchId(source, "s", 0), Collections.nCopies(100, event));
      lost.kill();
      long window = rig.receipts.lastWindow();
      rig.awaitPublished(window + RETENTION_MS / rig.layout.windowMs());
      assertThat(rig.sameOnEveryNode(window).missingShards())
          .contains(rig.layout.firstShardOf(group));

      long backMs = System.currentTimeMillis();
      rig.node(2).resume();
      rig.node(3).resume();
      AtomicBoolean read = new AtomicBoolean();
      Consumer<SavedBatch> reader =
          saved -> {
            if (saved.batch().id().source().equals(source) && saved.batch().size() == 100) {
              read.set(true);
            }
          };
      eventually(
          () ->
              assertThatThrownBy(() -> rig.node(1).api().replay(group, window, window, reader))
                  .hasMessageContaining("expired"));
      assertThat(System.currentTimeMillis() - backMs).isGreaterThanOrEqualTo(RETENTION_MS);
      assertThat(read).isTrue();
    }
  }
}
