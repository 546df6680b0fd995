package dev.magpie.server.history.rollup;

import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * What the windows after a range hold of its events. Beside its own summaries, an answer depends on
 * nothing else.
 *
 * @param late by their own window
 * @param exact false if those windows may hold more
 * @param cutShort windows of the range that are not shown to be whole for another reason
 */
record Lookahead(
    WindowTally late, SortedMap<LateEvents.Key, Long> named, boolean exact, List<Run> cutShort) {
  /** For a range whose later windows cannot be read just now. */
  static Lookahead unread(WindowRuns range) {
    return new Lookahead(
        WindowTally.NONE,
        LateEvents.NONE.named(),
        false,
        range.keptFrom() < range.keptEnd()
            ? List.of(new Run(range.keptFrom(), range.keptEnd() - 1))
            : List.of());
  }

  /**
   * Reads a few dozen summaries at most, however far the later windows reach.
   *
   * @param cutShort a restore's marks. Only the old cluster knew all late events of those windows
   */
  static CompletableFuture<Lookahead> read(
      WindowRuns range, WindowRuns later, List<Run> cutShort, Hours hours, ArchiveWalk walk) {
    long from = range.from();
    long to = range.to();
    long lastExact = to + LateEvents.horizonOf(hours.windowMs());
    List<LateEvents> parts = new ArrayList<>();
    return walk.visitRedated(
            later.parts(hours),
            (part, redated) -> {
              parts.add(redated);
              return false;
            })
        .thenApply(
            done -> {
              LateEvents all = LateEvents.sum(parts);
              return new Lookahead(
                  all.late().within(from, to),
                  LateEvents.within(all.named(), from, to),
                  cutShort.isEmpty()
                      && later.firstExpired() > lastExact
                      && parts.stream().noneMatch(part -> part.mayHide(from, to, lastExact)),
                  cutShort);
            });
  }

  long heapBytes() {
    return late.heapBytes() + 400L * named.size() + 40L * cutShort.size();
  }
}
