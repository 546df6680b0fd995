package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fills the disks of all nodes to the last byte, while old events are trimmed. */
@EndToEnd(lengthy = true)
class FullDisksIT {
  private static final long RETENTION_MS = 8000;
  private static final long FULL_MS = 5000;
  private static final int EPISODES = 3;

  /** Long random names give the bytes of a heavy load, with few events to keep track of. */
  private static final class Bulk implements AutoCloseable {
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Random random = new Random(1);
    private final AtomicLong sequence = new AtomicLong();

    Bulk(Rig rig) {
      thread.scheduleWithFixedDelay(() -> send(rig), 0, 40, TimeUnit.MILLISECONDS);
    }

    /** Then every batch from before has its receipt. */
    void awaitProgress() throws Exception {
      long before = sequence.get();
      eventually(() -> assertThat(sequence.get()).isGreaterThan(before));
    }

    private void send(Rig rig) {
      List<Event> events = new ArrayList<>();
      byte[] name = new byte[90];
      for (int i = 0; i < 1500; i++) {
        random.nextBytes(name);
        events.add(
            new Event(
                System.currentTimeMillis(), Base64.getEncoder().encodeToString(name), "eu", 1));
      }
      try {
        rig.save(rig.node(1), new BatchId("bulk", "s", sequence.get()), events);
        sequence.incrementAndGet();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public void close() {
      thread.shutdownNow();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingAcknowledgedIsLostAndNoResultChanges(boolean thenRestart) throws Exception {
    try (Rig rig = new Rig(3, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, 400, "storage")) {
      rig.cluster.start();
      try (Senders senders = new Senders(rig);
          Bulk bulk = new Bulk(rig)) {
        senders.awaitProgress();
        long first = rig.receipts.firstWindow();
        eventually(() -> assertThat(isTrimmed(rig, first)).isTrue());
        int stops = 0;
        for (int episode = 0; episode < EPISODES; episode++) {
          long before = rig.now();
          rig.awaitPublished(before);
          rig.sameOnEveryNode(before);
          // A node sees a steady fill coming. Only a sudden one is sure to fail its writes.
          if (episode != 1) {
            fillSteadily(rig);
          }
          keepFull(disks);
          disks.freeAll();
          for (LocalNode node : rig.cluster.nodes()) {
            Files.deleteIfExists(fillerOf(node));
          }
          bulk.awaitProgress();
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
            bulk.awaitProgress();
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

  /** At 50 MB/s, as a runaway writer would, so that the nodes pass through every stage. */
  private static void fillSteadily(Rig rig) throws InterruptedException {
    byte[] block = new byte[5 << 20];
    for (int full = 0; full < rig.cluster.nodes().size(); Thread.sleep(100)) {
      full = 0;
      for (LocalNode node : rig.cluster.nodes()) {
        try {
          Files.write(fillerOf(node), block, CREATE, APPEND);
        } catch (IOException e) {
          full++;
        }
      }
    }
  }

  private static Path fillerOf(LocalNode node) {
    return node.dataDir().resolve("storage/runaway");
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
