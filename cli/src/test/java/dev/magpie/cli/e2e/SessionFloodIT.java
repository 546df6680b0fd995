package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Valid batches, each from a new source with the names that cost a node the most. */
@EndToEnd(lengthy = true)
class SessionFloodIT {
  /** Fewer than version 0.2 admitted, and more than its nodes could hold. */
  private static final int MOST_SESSIONS = 1_500_000;

  private static final String PADDING = "\u0100" + "x".repeat(118);
  private static final long FLOOD_LIMIT_MS = 3 * Eventually.LIMIT_MS;
  private static final int ROUND = 250;
  private static final Event LATE = new Event(0, "m", "r", 1);

  private final AtomicInteger next = new AtomicInteger();

  @Test
  void aFloodOfSessionsIsRefusedAndStopsNeitherANodeNorASenderThatHasOne() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.useLauncherDefaults();
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();

        flood(rig);
        assertThat(rig.cluster.nodes()).allMatch(LocalNode::isRunning);
        assertThat(new String(rig.node(1).api().get("/metrics"), UTF_8))
            .containsPattern("magpie_refusal_reasons_total.reason=\"sessions_full\".* [1-9]");
        assertThat(rig.node(1).logTail(1000)).contains("too many sessions");

        // The others must replay its tables and hold them beside their own.
        rig.node(3).kill();
        senders.awaitProgress();
        assertThat(List.of(rig.node(1), rig.node(2))).allMatch(LocalNode::isRunning);
        rig.cluster.kill();
        rig.cluster.start();
        senders.awaitProgress();
        senders.finishAndAudit();
        assertThat(rig.cluster.nodes()).allMatch(LocalNode::isRunning);
      }
    }
  }

  private void flood(Rig rig) throws Exception {
    List<Callable<Boolean>> callers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      rig.cluster.nodes().forEach(node -> callers.add(() -> floodUntilFull(rig, node)));
    }
    ExecutorService threads = Executors.newFixedThreadPool(callers.size());
    try {
      for (Future<Boolean> caller : threads.invokeAll(callers, FLOOD_LIMIT_MS, MILLISECONDS)) {
        assertThat(!caller.isCancelled() && caller.get()).as("every group has refused").isTrue();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  /** Each batch is sent until it has a receipt or a full table refuses it, so all are settled. */
  private boolean floodUntilFull(Rig rig, LocalNode node) throws IOException {
    try (BinaryCaller caller = new BinaryCaller(node.url())) {
      for (int first; (first = next.getAndAdd(ROUND)) < MOST_SESSIONS; ) {
        Set<Long> waiting =
            LongStream.range(first, first + ROUND).boxed().collect(toCollection(HashSet::new));
        int saved = 0;
        while (!waiting.isEmpty()) {
          List<byte[]> batches =
              waiting.stream().map(n -> Batch.of(idOf(n), List.of(LATE)).bytes()).toList();
          for (Reply reply : caller.send(batches)) {
            if (reply instanceof Reply.Saved receipt) {
              rig.receipts.add(idOf(receipt.sequence()), List.of(LATE), receipt.receipt());
              waiting.remove(receipt.sequence());
              saved++;
            } else if (reply instanceof Reply.Refused refused
                && refused.refusal().detail().startsWith("too many sessions")) {
              assertThat(refused.refusal().status()).isEqualTo(Refusal.OVERLOADED);
              waiting.remove(refused.sequence());
            }
          }
        }
        if (saved == 0) {
          return true;
        }
      }
      return false;
    }
  }

  /** The sequence tells the replies apart. */
  private static BatchId idOf(long number) {
    String name = PADDING + "%08x".formatted(number);
    return new BatchId(name, name, number);
  }
}
