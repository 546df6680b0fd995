package dev.magpie.server.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.FaultyDocuments.Fate;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rival writers under random faults. Give -Dseed to repeat a schedule, and -Dsteps for more. */
@Tag("slow")
class LogFaultsTest extends StorageFixture {
  private static final List<String> NODES = List.of("a", "b", "c");

  private final Written written = new Written(LOG, 5000);
  private final AtomicLong epochs = new AtomicLong();
  private final AtomicInteger takeovers = new AtomicInteger();
  private final Set<LogWriter> writers = ConcurrentHashMap.newKeySet();
  private volatile boolean running = true;

  @Test
  @Timeout(900)
  void noAcknowledgedEntryIsLostOrMoved() throws Exception {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    cluster.segmentBytes(500_000);
    cluster.start("a", "b", "c");
    List<Client> clients = List.of(cluster.client(), cluster.client());
    List<FutureTask<Void>> rivals =
        clients.stream().map(client -> new FutureTask<Void>(() -> write(client), null)).toList();
    rivals.forEach(rival -> new Thread(rival).start());
    try {
      for (int step = Integer.getInteger("steps", 20); step > 0; step--) {
        injure(clients.get(random.nextInt(2)), NODES.get(random.nextInt(3)), random);
        Thread.sleep(random.nextInt(400));
      }
    } finally {
      running = false;
      // A writer that died unseen would leave the faults nothing to harm.
      for (FutureTask<Void> rival : rivals) {
        rival.get();
      }
    }

    Client last = cluster.client();
    assertThat(last.takeOver(LOG, epochs.incrementAndGet()).start())
        .isGreaterThanOrEqualTo(written.end());
    System.out.printf("%d entries, %d takeovers%n", written.end(), takeovers.get());
    assertThat(written.end()).isPositive();
    assertThat(takeovers.get()).isGreaterThan(rivals.size());
    written.check(last.store, 0);
    awaitRepair();
    for (String node : NODES) {
      checkHeldBy(node, written);
    }
  }

  private void injure(Client client, String node, Random random) throws Exception {
    int millis = random.nextInt(1500);
    boolean either = random.nextBoolean();
    switch (random.nextInt(6)) {
      case 0 -> {
        client.to(node).pause();
        int port = cluster.node(node).port;
        Futures.after(millis)
            .thenRun(either ? client.to(node)::resume : () -> client.to(node).reset(port));
      }
      case 1 -> {
        client.documents.writes = name -> either ? Fate.LOST : Fate.ANSWER_LOST;
        Futures.after(millis).thenRun(() -> client.documents.writes = name -> Fate.ANSWERED);
      }
      case 2 -> {
        cluster.stop(node);
        cluster.node(node).snapshot();
        Thread.sleep(millis);
        cluster.start(node);
      }
      case 3 -> {
        crashWriters();
        cluster.stop("a", "b", "c");
        cluster.start("a", "b", "c");
      }
      case 4 -> {
        cluster.stop(node);
        spoil(node, either);
        cluster.start(node);
        cluster.node(node).awaitRepair();
      }
      default -> {
        // The worst case: one falls behind, one loses what it had, and the third comes back late.
        String behind = NODES.get((NODES.indexOf(node) + 1) % 3);
        String late = NODES.get((NODES.indexOf(node) + 2) % 3);
        cluster.stop(behind);
        Thread.sleep(millis);
        crashWriters();
        cluster.stop(node, late);
        spoil(node, either);
        cluster.start(node, behind);
        Thread.sleep(1500);
        cluster.start(late);
        cluster.node(node).awaitRepair();
      }
    }
  }

  /** One bad disk at a time: the caller waits for its repair. */
  private void spoil(String node, boolean old) throws IOException {
    if (old && cluster.node(node).hasSnapshot()) {
      cluster.node(node).rollBack();
    } else {
      cluster.node(node).wipe();
    }
  }

  private void crashWriters() {
    writers.forEach(LogWriter::close);
  }

  private void awaitRepair() throws Exception {
    cluster.stop("a", "b", "c");
    cluster.start("a", "b", "c");
    for (String node : NODES) {
      cluster.node(node).awaitRepair();
    }
  }

  private void write(Client client) {
    while (running) {
      try {
        LogWriter writer = client.store.takeOver(LOG, epochs.incrementAndGet()).join();
        takeovers.incrementAndGet();
        writers.add(writer);
        while (running) {
          written.append(writer, 1 + ThreadLocalRandom.current().nextInt(8));
          Futures.after(3).join();
        }
        writer.close();
      } catch (CompletionException deposed) {
        Futures.after(ThreadLocalRandom.current().nextInt(1500)).join();
      }
    }
  }
}
