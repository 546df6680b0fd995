package dev.magpie.server.pipeline.shard;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.Layout;
import dev.magpie.server.pipeline.shard.session.Laggard;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The times in which a group could not take events, and the windows that close before their senders
 * have made up for them. It has no say in when a window closes. Not thread-safe.
 */
final class Interruptions {
  /**
   * An ordinary takeover is shorter. The nodes hold the batches meanwhile, so even a sender that
   * cannot say that it is done is taken to have lost none.
   */
  static final long ORDINARY_MS = 3000;

  /** An interruption that goes on is noted again at least this often. */
  private static final long JOIN_MS = 200;

  /**
   * @param owedForGood nobody will say that it is made up for. Either the disks were full, so that
   *     windows went on closing and the group forgot who was waiting, or it held up senders without
   *     watermarks, who may back off for longer than the group remembers them
   */
  private record Interruption(long beganMs, long endedMs, boolean owedForGood) {}

  private final Layout layout;
  private final Deque<Interruption> known = new ArrayDeque<>();
  private long lookedMs;

  Interruptions(Layout layout, long nowMs) {
    this.layout = layout;
    this.lookedMs = nowMs;
  }

  void note(long beganMs, long endedMs) {
    add(new Interruption(beganMs, endedMs, false));
  }

  /**
   * To be called at each tick and before each seal. If the cluster's time has jumped since the last
   * call, the group took no events in between, be it for a pause, a suspension or a leap.
   */
  void look(long nowMs, boolean hasRoom) {
    if (!hasRoom || nowMs - lookedMs > ORDINARY_MS) {
      add(new Interruption(lookedMs, nowMs, !hasRoom));
    }
    lookedMs = nowMs;
  }

  /** When the last one ended that was longer than an ordinary takeover. */
  long lastOutageMs() {
    return known.stream()
        .filter(one -> one.endedMs - one.beganMs > ORDINARY_MS)
        .mapToLong(Interruption::endedMs)
        .reduce(Long.MIN_VALUE, Math::max);
  }

  private void add(Interruption next) {
    Interruption last = known.peekLast();
    if (last != null && next.beganMs <= last.endedMs + JOIN_MS) {
      known.removeLast();
      known.add(
          new Interruption(
              Math.min(last.beganMs, next.beganMs),
              Math.max(last.endedMs, next.endedMs),
              last.owedForGood || next.owedForGood));
    } else if (next.beganMs < next.endedMs) {
      known.add(next);
    }
  }

  /**
   * Of the windows that close now, those that may lack events because of an interruption.
   *
   * @param unheardBelow for the windows below it, no sender has been able to say that it is done
   * @param laggards those that are not done with the last of the windows
   */
  RangeSet<Long> cutShort(
      Range<Long> closing, long unheardBelow, long graceMs, List<Laggard> laggards) {
    known.removeIf(one -> layout.windowOf(one.endedMs) < closing.lowerEndpoint());
    if (laggards.stream().anyMatch(laggard -> !laggard.marked())) {
      List<Interruption> all = List.copyOf(known);
      known.clear();
      all.forEach(one -> known.add(new Interruption(one.beganMs, one.endedMs, true)));
    }
    RangeSet<Long> cut = TreeRangeSet.create();
    for (Interruption one : known) {
      long first = layout.windowOf(one.beganMs - graceMs);
      long end = layout.windowOf(one.endedMs) + 1;
      boolean isLong = one.endedMs - one.beganMs > ORDINARY_MS;
      long owedFrom = isLong && one.owedForGood ? first : end;
      for (Laggard laggard : laggards) {
        if (laggard.marked() ? laggard.sentBeforeMs() < one.endedMs : isLong) {
          owedFrom = Math.min(owedFrom, laggard.from());
        }
      }
      add(cut, Math.max(first, owedFrom), end);
      if (isLong) {
        // Senders that began meanwhile have had no chance to be heard.
        add(cut, layout.windowOf(one.beganMs), Math.min(end, unheardBelow));
      }
    }
    return TreeRangeSet.create(cut.subRangeSet(closing));
  }

  static void add(RangeSet<Long> windows, long from, long end) {
    windows.add(Range.closedOpen(from, Math.max(from, end)));
  }
}
