package dev.magpie.server.pipeline.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore.Piece;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.summary.RangeSummary;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A piece that was checked, in the form in which the log holds it: a summary's own bytes, or
 * several results compressed together.
 */
record PieceEntry(boolean results, long from, long windows, byte[] bytes) {
  /** What the results of every release have in common. */
  private record Head(long window, long startMs) {}

  /** Throws a {@link Refusal} if readers could not use the piece. */
  static PieceEntry of(Piece piece, Context context) {
    try {
      PieceEntry entry;
      if (piece.summary() != null) {
        entry = ofSummary(piece.summary());
      } else if (piece.results() != null && !piece.results().isEmpty()) {
        entry = ofResults(piece.results(), context);
      } else {
        throw Refusal.invalid("results", "or a summary must be given");
      }
      if (entry.bytes().length > LogStore.MAX_ENTRY_BYTES) {
        throw new Refusal(Refusal.TOO_LARGE, null, "the piece is too large to store");
      }
      return entry;
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new Refusal(Refusal.INVALID, null, "the piece is damaged: " + e.getMessage());
    }
  }

  private static PieceEntry ofSummary(byte[] bytes) {
    RangeSummary summary = RangeSummary.fromBytes(bytes);
    return new PieceEntry(false, summary.from(), summary.to() - summary.from() + 1, bytes);
  }

  private static PieceEntry ofResults(List<String> results, Context context) {
    ByteSink all = new ByteSink(1 << 16);
    long from = 0;
    for (int i = 0; i < results.size(); i++) {
      String text = String.valueOf(results.get(i));
      if (!text.startsWith("{") || text.contains("\n") || text.contains("\r")) {
        throw Refusal.invalid("results", "must each be one JSON object on one line");
      }
      byte[] json = text.getBytes(UTF_8);
      Head result = Json.read(json, Head.class);
      from = i == 0 ? result.window() : from;
      if (result.window() != from + i || result.startMs() != context.layout().startOf(from + i)) {
        throw Refusal.invalid("results", "must be of consecutive windows of this cluster's length");
      }
      all.sized(json);
    }
    byte[] plain = all.toBytes();
    byte[] packed = Zstd.compress(plain);
    ByteSink entry = new ByteSink(packed.length + 16).unsigned(plain.length).sized(packed);
    return new PieceEntry(true, from, results.size(), entry.toBytes());
  }

  static List<byte[]> resultsIn(byte[] entry) {
    ByteSource packed = new ByteSource(entry);
    int length = (int) packed.unsigned();
    ByteSource plain = new ByteSource(Zstd.decompress(packed.sized(), length));
    List<byte[]> results = new ArrayList<>();
    while (plain.hasMore()) {
      results.add(plain.sized());
    }
    return results;
  }
}
