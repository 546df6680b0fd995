package dev.magpie.server.pipeline.shard.session;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;

/**
 * The time that one sender's events have covered, and from that an estimate of what it still owes
 * to a window if it has not ended. Not thread-safe.
 */
final class Coverage {
  /** What a batch's number shows, which is surer than its times. */
  enum Order {
    /** It is the newest, and the one before it has come. */
    NEXT,
    OVERTAKEN,
    /** It was overtaken, and now none is missing. */
    LAST_MISSING,
    UNKNOWN
  }

  /** The rate is that of about so much time, or of three windows. */
  private static final long RATE_MS = 30_000;

  /** A longer silence is an absence, and does not lower the rate. */
  private static final long LONGEST_PAUSE_MS = 10_000;

  /** Until its habits are known, a skip of so many mean gaps between events may be chance. */
  private static final double CHANCE_GAPS = 8;

  private static final int FEW_EVENTS = 4;
  private static final long AT_ONCE_MS = 500;
  private static final int MAX_HOLES = 8;
  private static final int MAX_WINDOWS = ClusterSettings.MAX_OVERDUE_WINDOWS + 2;
  private static final int UNKNOWN = -1;

  /** The lag of a sender that has ended, unless it is heard again. */
  private static final long ENDED = Long.MAX_VALUE / 4;

  // When it was last heard, and the time of its latest event or watermark.
  long heardMs;
  long coveredMs;

  // Whether it has kept up with its windows, and whether it has missed one since the last seal.
  boolean punctual;
  private boolean late;

  // When a batch last showed that its events had waited, be it for each other or for a retry.
  private long waitedMs;

  // Its usual rate: so many events in so much of their time.
  private long events;
  private long spanMs;
  private float surge;

  // Its longest recent silence. It is forgotten once the sender has been heard for eight times as
  // long.
  private long pauseMs;

  // How old its latest event usually gets before the next batch comes. It follows the low values.
  private long lagMs = UNKNOWN;

  // The longest time that it usually skips between two batches, and the longer ones since.
  private long skipMs = UNKNOWN;
  private final RangeSet<Long> holes = TreeRangeSet.create();

  // Its events in each open window from the oldest on, and in the last two that were not in doubt.
  private float[] counts = {};
  private long lastCount;
  private long countBefore;

  // When batches last overlapped. Several senders then share the name, and hide each other's holes.
  private long overlapMs;
  private long latestEventMs;

  static double shareAfter(long timeMs, long window, Layout layout) {
    return Math.max(0, Math.min(1, ((double) layout.endOf(window) - timeMs) / layout.windowMs()));
  }

  /** For a sender whose batches are followed elsewhere. */
  void assumeAtLeast(long eventsPerWindow, Layout layout) {
    events = Math.max(events, eventsPerWindow);
    spanMs = layout.windowMs();
    lagMs = UNKNOWN;
  }

  /** For a sender whose batches are followed elsewhere. */
  void addWatermark(long watermarkMs, long nowMs) {
    hear(nowMs);
    coveredMs = Math.max(coveredMs, watermarkMs);
    lagMs = UNKNOWN;
  }

  private void hear(long nowMs) {
    long silentMs = heardMs == 0 ? 0 : Math.max(0, nowMs - heardMs);
    pauseMs = Math.max(silentMs, pauseMs - silentMs / 8);
    heardMs = nowMs;
  }

  /** Nothing has kept it away until then. So it is making its usual pause, or else has ended. */
  void rest(long untilMs) {
    lagMs = untilMs - heardMs < 2 * pauseMs ? pauseMs * 9 / 10 : ENDED;
    lastCount = 0;
  }

  boolean hasEnded() {
    return lagMs == ENDED;
  }

  void add(BatchHead batch, Order order, long oldestOpen, long nowMs, Layout layout) {
    // An empty one says that there was nothing for this group until it was made.
    long madeMs = batch.label().isTimeless() ? nowMs : batch.label().madeMs();
    long toMs = Math.max(0, Math.min(batch.size() == 0 ? madeMs : batch.latestMs(), nowMs));
    long fromMs = batch.size() == 0 ? toMs : Math.max(0, Math.min(batch.earliestMs(), toMs));
    if (events == 0) {
      coveredMs = Math.max(fromMs, toMs - layout.windowMs());
    } else if (toMs > coveredMs) {
      long ageMs = nowMs - coveredMs;
      lagMs = lagMs == UNKNOWN ? ageMs : Math.min(ageMs, lagMs + lagMs / 8 + 20);
    }
    Range<Long> times = Range.closed(fromMs, toMs);
    if (order == Order.LAST_MISSING) {
      holes.clear();
    } else if (order == Order.OVERTAKEN || holes.intersects(times)) {
      holes.remove(times);
    } else if (order == Order.UNKNOWN && fromMs - coveredMs > Math.max(0, skipMs)) {
      holes.add(Range.open(coveredMs, fromMs));
    } else if ((fromMs + toMs) / 2 < latestEventMs
        && batch.size() > 0
        && fromMs >= layout.startOf(oldestOpen)) {
      overlapMs = nowMs;
    }
    latestEventMs = batch.size() == 0 ? latestEventMs : Math.max(latestEventMs, toMs);
    if (holes.asRanges().size() > MAX_HOLES) {
      holes.remove(Collections.min(holes.asRanges(), Comparator.comparing(Coverage::lengthOf)));
    }
    late |= (fromMs + toMs) / 2 < layout.startOf(oldestOpen);
    waitedMs = batch.size() > FEW_EVENTS || nowMs - fromMs > AT_ONCE_MS ? nowMs : waitedMs;
    events += batch.size();
    spanMs += Math.max(0, Math.min(toMs - coveredMs, toMs - fromMs + LONGEST_PAUSE_MS));
    surge = Surge.add(surge, batch, toMs - coveredMs);
    coveredMs = Math.max(coveredMs, toMs);
    hear(nowMs);
    count(batch.size(), fromMs, toMs + 1, oldestOpen, layout);
  }

  /** A batch's head does not say how its events are spread, so they are taken to be even. */
  private void count(int size, long fromMs, long endMs, long oldestOpen, Layout layout) {
    long windows = Math.min(MAX_WINDOWS, layout.windowOf(endMs - 1) + 1 - oldestOpen);
    if (windows > counts.length) {
      counts = Arrays.copyOf(counts, (int) windows);
    }
    for (int i = 0; i < windows; i++) {
      counts[i] +=
          (float) size * overlapOf(fromMs, endMs, oldestOpen + i, layout) / (endMs - fromMs);
    }
  }

  private static long overlapOf(long fromMs, long endMs, long window, Layout layout) {
    return Math.max(
        0, Math.min(endMs, layout.endOf(window)) - Math.max(fromMs, layout.startOf(window)));
  }

  private static long lengthOf(Range<Long> hole) {
    return hole.upperEndpoint() - hole.lowerEndpoint();
  }

  /** A single batch shows no pace, and stands for a whole window. */
  private double eventsPerMs(Layout layout) {
    long leastMs = lagMs == UNKNOWN ? layout.windowMs() : layout.windowMs() / 10;
    return (double) events / Math.max(spanMs, leastMs);
  }

  double owedTo(long window, long oldestOpen, long nowMs, Layout layout) {
    double tail = 0;
    // However long a backlog lasts, it does not become a usual lag.
    boolean hasBacklog = heardMs - coveredMs > LONGEST_PAUSE_MS && !hasEnded();
    if (nowMs - coveredMs > lagMs || hasBacklog) {
      // A batch's last event comes about one gap before it is sent.
      long sentMs =
          coveredMs
              + (long)
                  Math.min(Math.max(0.0, (double) heardMs - coveredMs), 1 / eventsPerMs(layout));
      double rate = Math.max(eventsPerMs(layout), Surge.eventsPerMs(surge));
      tail = rate * layout.windowMs() * shareAfter(sentMs, window, layout);
    }
    return Math.max(tail + inHoles(window, layout), belowLeast(window - oldestOpen));
  }

  private double usualSkipMs(Layout layout) {
    return Math.min(
        LONGEST_PAUSE_MS,
        Math.max(1.5 * skipMs, (countBefore == 0 ? CHANCE_GAPS : 2) / eventsPerMs(layout)));
  }

  private boolean isUnusual(Range<Long> hole, Layout layout) {
    return lengthOf(hole) > usualSkipMs(layout);
  }

  private double inHoles(long window, Layout layout) {
    long skippedMs = 0;
    for (Range<Long> hole : holes.asRanges()) {
      if (isUnusual(hole, layout)) {
        skippedMs += overlapOf(hole.lowerEndpoint(), hole.upperEndpoint(), window, layout);
      }
    }
    return eventsPerMs(layout) * skippedMs;
  }

  /** A count varies by chance, so it is judged only where times cannot show what is missing. */
  private double belowLeast(long index) {
    double lack = leastCount() - (index < counts.length ? (double) counts[(int) index] : 0);
    return isShared() ? Math.max(0, lack) : 0;
  }

  boolean isShared() {
    return overlapMs > heardMs - RATE_MS;
  }

  long leastCount() {
    return countBefore == 0 ? lastCount : Math.min(lastCount, countBefore);
  }

  boolean postsAtOnce() {
    return lagMs != UNKNOWN && waitedMs < heardMs - Roster.BACK_OFF_MS;
  }

  /** Whether it has been sending for over a window. */
  boolean isSteady() {
    return lastCount > 0;
  }

  /** Whether it has no backlog, and the window lacks at most what its next batch will bring. */
  boolean hasCaughtUp(long window, long oldestOpen, Layout layout) {
    return heardMs - coveredMs <= Math.max(lagMs, 500)
        && holes.asRanges().stream().noneMatch(hole -> isUnusual(hole, layout))
        && belowLeast(window - oldestOpen) == 0;
  }

  /**
   * @param clear whether nothing can have held it up, so that what it did is usual
   */
  void noteSeal(long oldestOpen, long below, boolean clear, Layout layout) {
    RangeSet<Long> closed = holes.subRangeSet(Range.lessThan(layout.startOf(below)));
    if (clear && skipMs != UNKNOWN) {
      countBefore = lastCount;
      lastCount = counts.length == 0 ? 0 : Math.round(counts[0]);
    }
    if (clear || skipMs == UNKNOWN) {
      long longestMs = closed.asRanges().stream().mapToLong(Coverage::lengthOf).max().orElse(0);
      // In doubt, only what chance alone would leave between its events.
      long mostMs = clear ? longestMs : (long) (CHANCE_GAPS / 2 / eventsPerMs(layout));
      skipMs = Math.max(Math.min(longestMs, mostMs), skipMs * 9 / 10);
    }
    closed.clear();
    punctual = !late && (punctual || clear);
    late = false;
    counts =
        Arrays.copyOfRange(
            counts, (int) Math.min(counts.length, below - oldestOpen), counts.length);
    if (spanMs > 2 * Math.max(RATE_MS, 3 * layout.windowMs())) {
      events = (events + 1) / 2;
      spanMs /= 2;
    }
  }

  void writeTo(ByteSink out) {
    out.signed(heardMs).signed(heardMs - coveredMs).unsigned(events).unsigned(spanMs);
    out.signed(lagMs).signed(skipMs).unsigned(lastCount).unsigned(countBefore).unsigned(overlapMs);
    out.unsigned(Math.round(surge)).unsigned(pauseMs).signed(heardMs - waitedMs);
    out.unsigned(punctual ? 1 : 0).unsigned(counts.length);
    for (float count : counts) {
      out.unsigned(Math.round(count));
    }
    out.unsigned(holes.asRanges().size());
    holes
        .asRanges()
        .forEach(hole -> out.signed(heardMs - hole.lowerEndpoint()).unsigned(lengthOf(hole)));
  }

  void load(ByteSource in) {
    heardMs = in.signed();
    coveredMs = heardMs - in.signed();
    events = in.unsigned();
    spanMs = in.unsigned();
    lagMs = in.signed();
    skipMs = in.signed();
    lastCount = in.unsigned();
    countBefore = in.unsigned();
    overlapMs = in.unsigned();
    surge = (float) in.unsigned();
    pauseMs = in.unsigned();
    waitedMs = heardMs - in.signed();
    punctual = in.unsigned() != 0;
    counts = new float[in.count()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = (float) in.unsigned();
    }
    for (int left = in.count(); left > 0; left--) {
      long fromMs = heardMs - in.signed();
      holes.add(Range.open(fromMs, fromMs + in.unsigned()));
    }
  }
}
