package dev.magpie.server.shard;

import com.google.common.collect.RangeSet;
import dev.magpie.server.shard.entry.Shortfall.Source;
import dev.magpie.server.shard.entry.Shortfall.Totals;
import dev.magpie.server.shard.entry.SourcesBehind;
import dev.magpie.server.shard.entry.SourcesBehind.Named;
import dev.magpie.server.shard.session.Laggard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Sums up, for a seal, the senders that its windows close without. */
final class Shortfalls {
  private Shortfalls() {}

  /**
   * For the windows from the oldest open one on.
   *
   * @param negligible whether the senders with watermarks owe too little to be waited for
   * @param speaksFor whether this group is the one that counts and names a source. Each group adds
   *     its own part of that source's events
   */
  static SourcesBehind of(
      List<Laggard> laggards,
      long oldestOpen,
      boolean negligible,
      Predicate<String> speaksFor,
      RangeSet<Long> interrupted) {
    NavigableMap<Long, Totals> added = new TreeMap<>();
    Map<String, Named> sources = new HashMap<>();
    for (Laggard laggard : laggards) {
      long from = Math.max(oldestOpen, laggard.from());
      long usual = laggard.usualEvents();
      if (laggard.marked() && !negligible) {
        added.merge(from, new Totals(0, usual, usual - laggard.recentEvents()), Totals::plus);
      }
      if (speaksFor.test(laggard.source())) {
        Source source = new Source(laggard.source(), laggard.marked(), usual);
        sources.merge(laggard.source(), new Named(source, from), Shortfalls::join);
      }
    }
    sources.values().forEach(one -> added.merge(one.from(), new Totals(1, 0, 0), Totals::plus));
    return SourcesBehind.of(added, List.copyOf(sources.values()), interrupted);
  }

  /** Two sessions of one source. */
  private static Named join(Named one, Named other) {
    return new Named(
        new Source(
            one.source().name(),
            one.source().overdue() || other.source().overdue(),
            one.source().usualEvents() + other.source().usualEvents()),
        Math.min(one.from(), other.from()));
  }
}
