package dev.magpie.server.group.closing;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.Layout;

/**
 * The times in which a group could not take events. It has no say in when a window closes. Not
 * thread-safe.
 */
public final class Interruptions {
  /** An ordinary takeover is shorter. A longer interruption is an outage. */
  static final long ORDINARY_MS = 3000;

  /** No sender gives a request up, and backs off, after a shorter wait. */
  static final long UNNOTICED_MS = 1000;

  /** An interruption that goes on is noted again at least this often. */
  private static final long JOIN_MS = 200;

  private final Layout layout;
  private final RangeSet<Long> outages = TreeRangeSet.create();
  private final RangeSet<Long> withoutRoom = TreeRangeSet.create();
  private long lookedMs;
  private long hadRoomMs;
  // The last interruption.
  private long beganMs;
  private long endedMs;
  private long noticedMs;

  public Interruptions(Layout layout, long nowMs) {
    this.layout = layout;
    this.lookedMs = nowMs;
    this.hadRoomMs = nowMs;
  }

  void note(long fromMs, long toMs) {
    beganMs = fromMs <= endedMs + JOIN_MS ? Math.min(beganMs, fromMs) : fromMs;
    endedMs = Math.max(endedMs, toMs);
    if (endedMs - beganMs > UNNOTICED_MS) {
      noticedMs = endedMs;
    }
    addIfLong(outages, beganMs, endedMs);
  }

  /**
   * To be called at each tick and before each seal. If the cluster's time has jumped since the last
   * call, the group took no events in between, be it for a pause, a suspension or a leap.
   */
  void look(long nowMs, boolean hasRoom) {
    if (!hasRoom || nowMs - lookedMs > ORDINARY_MS) {
      note(lookedMs, nowMs);
    }
    if (hasRoom) {
      hadRoomMs = nowMs;
    }
    addIfLong(withoutRoom, hadRoomMs, nowMs);
    lookedMs = nowMs;
  }

  private void addIfLong(RangeSet<Long> windows, long fromMs, long toMs) {
    if (toMs - fromMs > ORDINARY_MS) {
      windows.add(Range.closedOpen(layout.windowOf(fromMs), layout.windowOf(toMs) + 1));
    }
  }

  /** When the last one ended. */
  long lastMs() {
    return endedMs;
  }

  /** When senders that the last one merely delayed have sent what they had. */
  long madeUpMs() {
    return endedMs + (endedMs - beganMs) + ClosingRule.BACKLOG_GAP_MS;
  }

  /** When the last one ended that may have made senders back off. */
  long lastNoticedMs() {
    return noticedMs;
  }

  boolean hadOutageIn(long window) {
    return outages.contains(window);
  }

  /** Those of these windows in which the disks were full for longer than a takeover lasts. */
  RangeSet<Long> withoutRoomIn(Range<Long> windows) {
    return TreeRangeSet.create(withoutRoom.subRangeSet(windows));
  }

  void forgetBelow(long window) {
    outages.remove(Range.lessThan(window));
    withoutRoom.remove(Range.lessThan(window));
  }
}
