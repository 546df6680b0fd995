package dev.magpie.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fails each allocation of a real client in turn, in the application's thread and in its own. */
@Tag("slow")
class FullHeapTest {
  @ParameterizedTest
  @CsvSource({"1, 5", "12, 5", "1, 6"})
  void theAccountsStayTrueAndSendingGoesOn(int failuresInARow, int form) throws Exception {
    ClassLoader loader =
        new RewritingLoader(
            name -> name.startsWith("dev.magpie.") && !name.contains("FailingHeap"),
            (name, next) ->
                name.contains("FullHeapTest") || name.contains("ScriptedNode")
                    ? next
                    : FailingHeap.instrument(next));
    // A run without faults counts the allocations.
    FailingHeap counting = new FailingHeap(0, 0);
    ExecutorService threads = Executors.newFixedThreadPool(24);
    try {
      threads.submit(scenario(loader, counting, form)).get();
      assertThat(counting.allocations()).isGreaterThan(500);
      // A class whose initializer runs out of memory is unusable for good.
      assertThat(FailingHeap.INITIALIZED).as("classes that build() left uninitialized").isEmpty();
      List<Future<?>> runs = new ArrayList<>();
      for (int first = 0; first < counting.allocations(); first++) {
        runs.add(threads.submit(scenario(loader, new FailingHeap(first, failuresInARow), form)));
      }
      for (int first = 0; first < runs.size(); first++) {
        assertThat(runs.get(first)).as("allocation %s", first).succeedsWithin(3, MINUTES);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private static Callable<?> scenario(ClassLoader loader, FailingHeap heap, int form)
      throws Exception {
    return (Callable<?>)
        loader
            .loadClass(Scenario.class.getName())
            .getConstructor(FailingHeap.class, int.class)
            .newInstance(heap, form);
  }

  /**
   * An invalid event, more regions than a batch scans, and a batch that must be halved. In form 6
   * receipts also bring a list, which is retired when it is first used.
   */
  public static final class Scenario implements Callable<Boolean>, BatchListener {
    private static final int EVENTS = 20;

    private final FailingHeap heap;
    private final int form;
    private final Map<BatchId, Batch> stored = new ConcurrentHashMap<>();
    private final AtomicLong toldSaved = new AtomicLong();

    public Scenario(FailingHeap heap, int form) {
      this.form = form;
      this.heap = heap;
    }

    @Override
    public Boolean call() throws Exception {
      // The node's threads must not inherit a heap that fails.
      new FailingHeap(0, 0).use();
      try (ScriptedNode node = new ScriptedNode(this::answer)) {
        node.form = form;
        heap.use();
        MagpieClient client =
            MagpieClient.builder("s", node.url())
                .batchInterval(Duration.ofMillis(50))
                .listener(this)
                .build();
        heap.arm(true);
        List<Long> accepted = new ArrayList<>();
        for (long i = 0; i < EVENTS; i++) {
          if (client.record("merchant-of-thirty-letters-or-so", "r" + i, i)) {
            accepted.add(i);
          }
        }
        assertThat(client.record("", "r", 1)).isFalse();

        ClientStats flushed = retry(client::flush).get(60, SECONDS);
        assertThat(flushed.saved()).isEqualTo(accepted.size());
        assertThat(flushed.saved() + flushed.dropped() + flushed.invalid()).isEqualTo(EVENTS + 1);
        if (client.record("m", "r0", EVENTS)) {
          accepted.add((long) EVENTS);
        }
        ClientStats last = retry(() -> client.closeAsync(Duration.ofMinutes(2))).get(60, SECONDS);
        heap.arm(false);

        assertThat(last.saved()).isEqualTo(accepted.size()).isEqualTo(toldSaved.get());
        assertThat(last.saved() + last.dropped() + last.invalid()).isEqualTo(EVENTS + 2);
        assertThat(last.pending() + last.bufferedBytes() + last.unknown()).isZero();
        List<Event> events = stored.values().stream().flatMap(b -> b.events().stream()).toList();
        assertThat(events).map(Event::latencyUs).containsExactlyInAnyOrderElementsOf(accepted);
        assertThat(events).allMatch(e -> e.region().equals("r" + e.latencyUs() % EVENTS));
        return true;
      }
    }

    /** These calls cannot give a future without memory. */
    private static Future<ClientStats> retry(Callable<CompletableFuture<ClientStats>> call)
        throws Exception {
      while (true) {
        try {
          return call.call();
        } catch (OutOfMemoryError passing) {
          // The next try gets further.
        }
      }
    }

    private byte @Nullable [] answer(Batch batch) {
      long sequence = batch.id().sequence();
      if (batch.size() > EVENTS / 2) {
        Refusal tooLarge = new Refusal(Refusal.TOO_LARGE, "events", "too large");
        return new Reply.Refused(sequence, tooLarge, null).toBytes();
      }
      if (batch.listId() != NameList.NO_ID) {
        return new Reply.Refused(sequence, Refusal.retiredList(), null).toBytes();
      }
      stored.putIfAbsent(batch.id(), batch);
      Receipt receipt = new Receipt(batch.size(), List.of());
      List<ListPiece> pieces =
          batch.heldList() == null
              ? List.of()
              : List.of(NameList.of(7, List.of("r0"), List.of("m"), List.of()).piece(0));
      return new Reply.Saved(sequence, receipt, null, 0, 0, pieces).toBytes();
    }

    @Override
    public void settled(SentBatch batch, Outcome outcome) {
      toldSaved.addAndGet(outcome instanceof Outcome.Saved ? batch.size() : 0);
    }
  }
}
