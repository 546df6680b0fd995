package dev.magpie.server.history.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Piece;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.view.SummaryWithViews;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A piece that was checked, in the form in which the log holds it: a summary's own bytes, or {@link
 * PackedResults}. With no windows it is a slice of those, which cannot be checked alone.
 */
record PieceEntry(boolean results, long from, long windows, byte[] bytes) {
  /** What the results of every release have in common. */
  private record Head(long window, long startMs) {}

  /** Throws a {@link Refusal} if readers could not use the piece. */
  static PieceEntry of(Piece piece, Context context) {
    try {
      PieceEntry entry;
      if (piece.slice() != null) {
        entry = new PieceEntry(false, 0, 0, piece.slice());
      } else if (piece.summary() != null) {
        entry = ofSummary(piece.summary());
      } else if (piece.results() != null && !piece.results().isEmpty()) {
        List<String> results = piece.results().stream().map(String::valueOf).toList();
        entry = ofResults(results, PackedResults.pack(results), context);
      } else {
        throw Refusal.invalid("results", "or a summary must be given");
      }
      if (entry.bytes().length > LogStore.MAX_ENTRY_BYTES) {
        throw new Refusal(
            Refusal.TOO_LARGE, null, "the piece is too large to store; send it in slices");
      }
      return entry;
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw damaged(e);
    }
  }

  /** The same for all the slices of a piece together. */
  static PieceEntry ofJoined(Kind kind, byte[] bytes, Context context) {
    try {
      return kind == Kind.RESULTS
          ? ofResults(
              PackedResults.unpack(bytes).stream().map(json -> new String(json, UTF_8)).toList(),
              bytes,
              context)
          : ofSummary(bytes);
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw damaged(e);
    }
  }

  private static Refusal damaged(RuntimeException fault) {
    return new Refusal(Refusal.INVALID, null, "the piece is damaged: " + fault.getMessage());
  }

  /** Throws a {@link Refusal} unless this is the planned piece, or a slice where one is due. */
  void checkAgainst(Run planned, boolean sliced) {
    boolean whole =
        results == (planned.kind() == Kind.RESULTS)
            && from == planned.from()
            && windows == planned.windows();
    if (sliced ? windows > 0 : !whole) {
      throw Refusal.invalid(
          "index",
          "is that of %s%s, which this piece does not hold"
              .formatted(sliced ? "a slice of " : "", planned));
    }
  }

  /** The log's durable entries {@code [from, end)}, end to end. */
  static CompletableFuture<byte[]> readJoined(LogStore logs, long from, long end) {
    if (from == end) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    return logs.read(Context.RESTORED_LOG, from, end)
        .thenCompose(
            some ->
                readJoined(logs, from + some.size(), end)
                    .thenApply(
                        rest -> Bytes.concat(Bytes.concat(some.toArray(byte[][]::new)), rest)));
  }

  private static PieceEntry ofSummary(byte[] bytes) {
    SummaryWithViews piece = SummaryWithViews.fromBytes(bytes);
    RangeSummary summary = piece.summary();
    return new PieceEntry(false, summary.from(), summary.to() - summary.from() + 1, bytes);
  }

  private static PieceEntry ofResults(List<String> results, byte[] packed, Context context) {
    long from = 0;
    for (int i = 0; i < results.size(); i++) {
      String text = results.get(i);
      if (!text.startsWith("{") || text.contains("\n") || text.contains("\r")) {
        throw Refusal.invalid("results", "must each be one JSON object on one line");
      }
      Head result = Json.read(text.getBytes(UTF_8), Head.class);
      from = i == 0 ? result.window() : from;
      if (result.window() != from + i || result.startMs() != context.layout().startOf(from + i)) {
        throw Refusal.invalid("results", "must be of consecutive windows of this cluster's length");
      }
    }
    return new PieceEntry(true, from, results.size(), packed);
  }
}
