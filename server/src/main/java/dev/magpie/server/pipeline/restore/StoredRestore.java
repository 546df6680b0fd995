package dev.magpie.server.pipeline.restore;

import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A restore, as the metadata records it. Once it is done, it never changes.
 *
 * @param base piece {@code i} of the plan is entry {@code base + i} of the log
 */
record StoredRestore(Plan plan, long base, boolean done) {
  static final String NAME = "restore";

  /** An entry of the log, and the first window that it covers. */
  record Place(long index, long from) {}

  /** Where this window is, in the first of the wanted runs that has it. */
  Optional<Place> find(long window, Predicate<Run> wanted) {
    long index = base;
    for (Run run : plan.runs()) {
      if (run.from() <= window && window < run.end() && wanted.test(run)) {
        long piece = (window - run.from()) / run.windows();
        return Optional.of(new Place(index + piece, run.from() + piece * run.windows()));
      }
      index += run.pieces();
    }
    return Optional.empty();
  }

  /** The first entry after those of this kind. */
  long endOf(Kind kind) {
    return base
        + plan.runs().stream()
            .filter(run -> run.kind().compareTo(kind) <= 0)
            .mapToLong(Run::pieces)
            .sum();
  }
}
