package dev.magpie.server.history.rollup;

import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the windows around a range hold of its events. Beside its own summaries, an answer depends
 * on nothing else.
 *
 * @param isRead false if they cannot be read just now, and so may hold anything
 * @param looksBack whether the earlier windows were read too
 * @param late by their own window
 * @param gaps those of all that were read
 * @param sampling the parts whose sampled spans may belong to the range
 */
record Lookahead(
    boolean isRead,
    boolean looksBack,
    WindowTally late,
    SortedMap<LateEvents.Key, Long> named,
    List<Drift> drifts,
    List<Gap> gaps,
    List<Redated> sampling,
    BlindSpots blind) {

  static Lookahead unread(BlindSpots blind) {
    return new Lookahead(
        false,
        false,
        WindowTally.NONE,
        LateEvents.NONE.named(),
        List.of(),
        List.of(),
        List.of(),
        blind);
  }

  /** Reads a few dozen summaries, however far the others reach, and more only for their drifts. */
  static CompletableFuture<Lookahead> read(
      Run range,
      Set<String> sources,
      boolean looksBack,
      WindowRuns earlier,
      WindowRuns later,
      List<Redated> unpublished,
      BlindSpots blind,
      Hours hours,
      ArchiveWalk walk) {
    List<FixedRange> around = new ArrayList<>(later.parts(hours));
    around.addAll(earlier.parts(hours));
    Predicate<Redated> maySample = part -> part.sampledOf(range, Set.of()) > 0;
    return walk.redatedIn(around, sources, maySample.or(part -> part.blursEdgeOf(range)))
        .thenApply(
            stored ->
                Stream.concat(
                        stored.stream(), unpublished.stream().map(part -> part.concerning(sources)))
                    .toList())
        .thenApply(
            parts -> {
              LateEvents all = LateEvents.sum(parts.stream().map(Redated::held).toList());
              List<Gap> gaps = new ArrayList<>(later.expiredGaps());
              parts.forEach(part -> gaps.addAll(part.gaps()));
              gaps.sort(Comparator.comparingLong(Gap::from));
              return new Lookahead(
                  true,
                  looksBack,
                  all.late().within(range.from(), range.to()),
                  LateEvents.within(all.named(), range.from(), range.to()),
                  parts.stream()
                      .flatMap(part -> part.drifts().stream())
                      .filter(drift -> drift.mayBelongTo(range))
                      .toList(),
                  gaps,
                  parts.stream().filter(maySample).toList(),
                  blind);
            });
  }

  long heapBytes() {
    return late.heapBytes()
        + 400L * named.size()
        + 128L * (drifts.size() + gaps.size())
        + sampling.stream().mapToLong(Redated::heapBytes).sum()
        + blind.heapBytes();
  }
}
