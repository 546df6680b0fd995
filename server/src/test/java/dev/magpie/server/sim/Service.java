package dev.magpie.server.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When one log was served, in elapsed time: from each takeover to the last entry that became
 * durable before the next. By this, and never by the date, the model judges what may expire.
 */
final class Service {
  private record Term(long fromMs, long toMs) {}

  private final Scheduler scheduler;
  private final List<Term> terms = new ArrayList<>();
  // By window, since when all windows below it have been durably closed in this log.
  private final NavigableMap<Long, Long> closedMs = new TreeMap<>();

  Service(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void tookOver() {
    terms.add(new Term(scheduler.nowMs(), scheduler.nowMs()));
  }

  /** Notes a durable entry, after which the windows below this one are sealed or published. */
  void wrote(long closedBelow) {
    if (terms.isEmpty()) {
      tookOver();
    }
    terms.add(new Term(terms.remove(terms.size() - 1).fromMs(), scheduler.nowMs()));
    closedMs.putIfAbsent(closedBelow, scheduler.nowMs());
  }

  /** For how long this log was served since the window was closed both here and in the results. */
  long ageOf(long window, Service results) {
    long sinceMs = Math.max(closedAt(window), results.closedAt(window));
    return terms.stream()
        .filter(term -> term.toMs() > sinceMs)
        .mapToLong(term -> term.toMs() - Math.max(term.fromMs(), sinceMs))
        .sum();
  }

  private long closedAt(long window) {
    Map.Entry<Long, Long> closed = closedMs.higherEntry(window);
    return closed == null ? Long.MAX_VALUE : closed.getValue();
  }
}
