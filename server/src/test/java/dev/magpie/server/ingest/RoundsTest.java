package dev.magpie.server.ingest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.Spans;
import dev.magpie.server.runtime.HeapShares;
import dev.magpie.server.runtime.IdleLoop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle node must take an export at the first try, since every retry would fare the same. */
class RoundsTest {
  private final Queue<Runnable> answers = new ArrayDeque<>();

  /** With a spread of 1, each entry is cut into a piece for each of 16 groups. */
  @ParameterizedTest
  @CsvSource({"105,16,4096,1", "105,1,4096,1", "512,1,500,30", "2048,1,3000,30", "105,1,4,5000"})
  void anExportOfManyEntriesFitsAnIdleNode(long heapMb, int spread, int entries, int spans) {
    Layout layout = Layout.of(10_000, 256, spread);
    InFlight inFlight = idleNode(layout, heapMb);
    List<Batch> batches = Collections.nCopies(entries, entryOf(spans));
    requireNonNull(inFlight.tryReserve(batches.get(0), bytesOf(batches)));

    CompletableFuture<Void> saved =
        new Rounds(layout, batches, batch -> save(batch, layout, inFlight)).run();
    while (!answers.isEmpty()) {
      answers.remove().run();
    }

    assertThat(saved).isCompleted();
  }

  @Test
  void anExportThatWouldLeaveNoRoomToSaveItIsTooLarge() {
    InFlight inFlight = idleNode(Layout.of(10_000, 256, 16), 105);
    List<Batch> batches = Collections.nCopies(10_000, entryOf(1));

    assertThatThrownBy(() -> inFlight.tryReserve(batches.get(0), bytesOf(batches)))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(Refusal.TOO_LARGE));
  }

  private CompletableFuture<?> save(Batch batch, Layout layout, InFlight inFlight) {
    InFlight.Ticket ticket =
        inFlight.tryAdd(batch, Ingest.weightOf(batch, Piece.split(batch, layout)));
    if (ticket == null) {
      return CompletableFuture.failedFuture(Refusal.overloaded("no room"));
    }
    CompletableFuture<?> saved = new CompletableFuture<>();
    answers.add(
        () -> {
          inFlight.remove(ticket, null);
          saved.complete(null);
        });
    return saved;
  }

  private static InFlight idleNode(Layout layout, long heapMb) {
    return new InFlight(layout, new IdleLoop(() -> 0), 2, new HeapShares(heapMb << 20).ingest());
  }

  private static long bytesOf(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::heapBytes).sum();
  }

  private static Batch entryOf(int spans) {
    List<Event> events =
        IntStream.range(0, spans)
            .mapToObj(i -> new Event(1_799_000_000_000L + i, "acct_" + i, "eu", 8265))
            .toList();
    return Spans.batchOf("api-17", 0, events).sentWith("fleet", TokenLimits.NONE);
  }
}
