package dev.magpie.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.Spans;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.ingest.credit.Capacity;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.ingest.credit.TestCredits;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle node must take an export at the first try, since every retry would fare the same. */
class RoundsTest {
  private final Queue<Runnable> answers = new ArrayDeque<>();

  private long inPiecesBytes;
  private long mostInPiecesBytes;

  /** With a spread of 1, each entry is cut into a piece for each of 16 groups. */
  @ParameterizedTest
  @CsvSource({
    "105,16,4096,1",
    "105,1,4096,1",
    "512,1,500,30",
    "2048,1,3000,30",
    "105,1,4,5000",
    "105,16,10000,1"
  })
  void anExportOfManyEntriesFitsAnIdleNode(long heapMb, int spread, int entries, int spans) {
    Layout layout = Layout.of(10_000, 256, spread);
    Credits credits =
        TestCredits.of(layout, Capacity.of(new HeapShares(heapMb << 20), true, 2, layout));
    List<Batch> batches = Collections.nCopies(entries, entryOf(spans));
    Rounds rounds = new Rounds(layout, batches, batch -> save(batch, layout));
    Credit credit = credits.ask(new Claim("fleet", "api-17", null, 1, 0), 0, Credits.NO_DEADLINE);
    credit.cover(rounds.heapBytes(), entries * spans);

    CompletableFuture<Void> saved = rounds.run();
    while (!answers.isEmpty()) {
      answers.remove().run();
    }

    assertThat(saved).isCompleted();
    assertThat(mostInPiecesBytes).isLessThanOrEqualTo(512 << 10);
    assertThat(credits.heldBytes()).isGreaterThanOrEqualTo(bytesOf(batches));
  }

  private CompletableFuture<?> save(Batch batch, Layout layout) {
    long bytes =
        Piece.split(batch, layout).stream().mapToLong(piece -> piece.batch().heapBytes()).sum();
    inPiecesBytes += bytes;
    mostInPiecesBytes = Math.max(mostInPiecesBytes, inPiecesBytes);
    CompletableFuture<?> saved = new CompletableFuture<>();
    answers.add(
        () -> {
          inPiecesBytes -= bytes;
          saved.complete(null);
        });
    return saved;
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
