package dev.magpie.server.history.restore;

import com.github.luben.zstd.Zstd;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A restore, as the metadata records it. Once it is done, it never changes.
 *
 * @param base entry {@code i} of the plan is entry {@code base + i} of the log
 */
record StoredRestore(Plan plan, long base, boolean done) {
  static final String NAME = "restore";

  /** So many fit a document as plain JSON. A longer plan is compressed. */
  private static final int MAX_PLAIN_RUNS = 10_000;

  /** A piece's entries of the log, {@code [index, end)}, and the first window that it covers. */
  record Place(long index, long end, long from) {}

  byte[] toBytes() {
    byte[] json = Json.toBytes(this);
    return plan.runs().size() > MAX_PLAIN_RUNS ? Zstd.compress(json) : json;
  }

  static StoredRestore fromBytes(byte[] bytes) {
    byte[] json =
        bytes[0] == '{' ? bytes : Zstd.decompress(bytes, (int) Zstd.getFrameContentSize(bytes));
    return Json.read(json, StoredRestore.class);
  }

  /** Where this window is, in the first of the wanted runs that has it. */
  Optional<Place> find(long window, Predicate<Run> wanted) {
    long index = base;
    for (Run run : plan.runs()) {
      if (run.from() <= window && window < run.end() && wanted.test(run)) {
        long piece = (window - run.from()) / run.windows();
        long first = index + piece * run.entriesPerPiece();
        return Optional.of(
            new Place(first, first + run.entriesPerPiece(), run.from() + piece * run.windows()));
      }
      index += run.entries();
    }
    return Optional.empty();
  }

  /** The first entry after those of this kind. */
  long endOf(Kind kind) {
    return base
        + plan.runs().stream()
            .filter(run -> run.kind().compareTo(kind) <= 0)
            .mapToLong(Run::entries)
            .sum();
  }
}
