package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How many events a session without watermarks has left unaffirmed in a healthy cluster, by the
 * fourth sentence of the rule for {@code cut_short} in docs/reference/api.md.
 */
final class PlainSession {
  /** The time in which a number had no receipt, though a later one was in use. */
  private record Gap(long fromMs, long untilMs) {}

  // By the window in which it made them.
  private final Map<Long, Long> events = new HashMap<>();
  // By the window in which they count.
  private final Map<Long, Long> lateEvents = new HashMap<>();
  // By each window to which their events may belong.
  private final Map<Long, List<Gap>> gaps = new HashMap<>();

  PlainSession(Layout layout, Stream<Fact.Numbered> sent) {
    List<Fact.Numbered> batches =
        sent.sorted(Comparator.comparingLong(batch -> batch.id().sequence())).toList();
    for (Fact.Numbered batch : batches) {
      events.merge(layout.windowOf(batch.madeMs()), batch.events(), Long::sum);
      batch.lateEvents().forEach((window, count) -> lateEvents.merge(window, count, Long::sum));
    }
    // Only a later number shows that one is missing, and only its neighbours say where it belongs.
    for (int i = 0; i + 1 < batches.size(); i++) {
      Fact.Numbered before = batches.get(Math.max(0, i - 1));
      long first = layout.windowOf(Math.min(before.earliestMs(), before.madeMs()));
      long laterMs = batches.get(i + 1).madeMs();
      long receiptMs = batches.get(i).saved() ? batches.get(i).atMs() : Long.MAX_VALUE;
      for (long window = first; window <= layout.windowOf(laterMs); window++) {
        gaps.computeIfAbsent(window, unused -> new ArrayList<>()).add(new Gap(laterMs, receiptMs));
      }
    }
  }

  /** All its recent events if a number around the window was missing, and else the late ones. */
  long unaffirmed(RunTimeline.Window closed) {
    long window = closed.window();
    boolean lacksNumber =
        gaps.getOrDefault(window, List.of()).stream()
            .anyMatch(gap -> gap.fromMs <= closed.shownMs() && closed.shownMs() < gap.untilMs);
    return lacksNumber
        ? Math.max(events.getOrDefault(window, 0L), events.getOrDefault(window - 1, 0L))
        : lateEvents.getOrDefault(window, 0L);
  }
}
