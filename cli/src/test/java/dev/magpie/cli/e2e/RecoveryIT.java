package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import dev.magpie.server.contracts.cluster.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Nodes go and return while events keep coming. Each test ends with an audit of all receipts. */
@EndToEnd
class RecoveryIT {
  @Test
  void twoOfThreeCarryOnAndTheThirdCopyComesBack() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        publisherOf(rig).kill();
        senders.awaitProgress();
        eventually(
            () -> {
              ClusterStatus status = rig.status();
              assertThat(status.nodes()).filteredOn(ClusterStatus.Node::up).hasSize(2);
              assertThat(status.groups()).allMatch(group -> group.serving() && group.copies() == 2);
            });
        rig.cluster.start();
        rig.awaitWhole();
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void aPausedOwnerThatWakesChangesNothing() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        LocalNode paused = publisherOf(rig);
        paused.pause();
        eventually(() -> assertThat(paused.isPaused()).isTrue());
        senders.awaitProgress();
        long publishedMeanwhile = rig.now();
        rig.awaitPublished(publishedMeanwhile);
        paused.resume();
        long latest =
            new ClusterApi(List.of(paused.url())).read(NodeApi::latest).orElseThrow().window();
        assertThat(latest).isGreaterThanOrEqualTo(publishedMeanwhile);
        rig.awaitWhole();
        senders.finishAndAudit();
      }
    }
  }

  @Test
  void aRetryGetsTheSameReceiptAfterTakeoversAndRestarts() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      rig.awaitWhole();
      List<Eventually.Check> retries = new ArrayList<>();

      saveAndRetryAll(rig, retries);
      rig.node(1).kill();
      saveAndRetryAll(rig, retries);
      rig.cluster.start();
      rig.awaitWhole();
      saveAndRetryAll(rig, retries);
      assertThat(rig.cluster.stop()).isEmpty();
      rig.cluster.start();
      saveAndRetryAll(rig, retries);
      rig.audit();
    }
  }

  @Test
  void aCrashOfAllNodesLosesNothingAndChangesNoResult() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      List<Eventually.Check> retries = new ArrayList<>();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        rig.auditResult(rig.receipts.firstWindow());
        saveAndRetryAll(rig, retries);
        rig.cluster.kill();
        rig.cluster.start();
        saveAndRetryAll(rig, retries);
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }

  /** In the end no disk is left that saw the first events arrive, so only repair can pass this. */
  @Test
  void everyDiskCanBeReplacedInTurn() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig, 500)) {
        senders.awaitProgress();
        rig.auditResult(rig.receipts.firstWindow());
        for (LocalNode node : rig.cluster.nodes()) {
          node.kill();
          node.wipe();
          rig.cluster.start();
          rig.auditResult(rig.receipts.firstWindow());
          rig.awaitWhole();
        }
        senders.finishAndAudit();
      }
    }
  }

  /** Saves one more batch, partly redated, then sends all so far through every node that is up. */
  private static void saveAndRetryAll(Rig rig, List<Eventually.Check> retries) throws Exception {
    List<Event> events = new ArrayList<>(IngestIT.events(100, "eu"));
    for (int i = 0; i < events.size(); i += 3) {
      events.set(i, new Event(1000, "m" + i, "eu", i));
    }
    BatchId id = new BatchId("retrier", "s", retries.size());
    Receipt first = rig.save(rig.awake(Role.INGEST).get(0), id, events);
    assertThat(first.redated()).hasSizeGreaterThanOrEqualTo(34);
    retries.add(
        () -> {
          for (LocalNode node : rig.awake(Role.INGEST)) {
            assertThat(rig.save(node, id, events)).isEqualTo(first);
          }
        });
    for (Eventually.Check retry : retries) {
      retry.run();
    }
  }

  private static LocalNode publisherOf(Rig rig) throws Exception {
    return rig.cluster.node(Objects.requireNonNull(rig.status().publisher()));
  }
}
