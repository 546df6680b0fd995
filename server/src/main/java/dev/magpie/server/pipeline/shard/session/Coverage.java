package dev.magpie.server.pipeline.shard.session;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The time that one sender's events have covered, and from that an estimate of what it still owes
 * to a window if it has not ended. Not thread-safe.
 */
final class Coverage {
  /** What a batch's number shows, which is surer than its times. */
  enum Order {
    /** It is the newest, and the one before it has come. */
    NEXT,
    /** It is the newest, and the one before it is missing. */
    AFTER_GAP,
    OVERTAKEN,
    /** It was overtaken, and now none is missing. */
    LAST_MISSING,
    UNKNOWN
  }

  /** The rate is that of about so much time, or of three windows. */
  private static final long RATE_MS = 30_000;

  /** Random events skip the time for so many once in 160,000. */
  private static final double CHANCE_GAPS = 12;

  private static final double CHANCE_DEVIATIONS = 5;

  /** By this share traffic may fall from one window to the next without a cause. */
  private static final double USUAL_SWING = 0.1;

  /** An ordinary takeover holds a sender up for less. */
  private static final long HELD_MS = 3000;

  /** A sender's clock and a node's may differ by so much though both are right. */
  private static final long SKEW_MS = 100;

  private static final int FEW_EVENTS = 4;
  private static final long AT_ONCE_MS = 500;
  private static final int MAX_HOLES = 8;
  private static final int MAX_WINDOWS = ClusterSettings.MAX_OVERDUE_WINDOWS + 2;

  final Habits habits = new Habits();
  private final Layout layout;
  private final boolean marked;
  private final boolean nameless;

  // When it was last heard, the time of its latest event or watermark, and the times that it has
  // skipped without showing that it had nothing.
  long heardMs;
  long coveredMs;
  private final RangeSet<Long> holes = TreeRangeSet.create();
  private boolean lacksBatch;

  // Whether it has kept up with its windows, and whether it has been here since before a seal.
  boolean punctual;
  private boolean established;

  // Since the last seal: whether it has missed a window, and its promptest batch's delay.
  private boolean late;
  private long leastDelayMs = Habits.ROUND_MS;

  // The time of its latest events that had waited, be it for each other or for a retry, and when it
  // last came back from being held up.
  private long waitedMs;
  private long heldMs;

  // Its mean rate is so many events in so much of their time.
  private long events;
  private long spanMs;
  private float surge;

  // Its events in each open window from the oldest on, and when it last had its usual count.
  private float[] counts = {};
  private long usualCountMs;

  // For how much more clear time several senders are taken to share the name, and to hide each
  // other's holes. That shows in batches that overlap, and in sessions that take turns.
  private long sharedForMs;
  private int session;
  private long switchedMs;
  private long latestEventMs;

  // Since the last seal: the longest hole for which there was no room, and whether batches
  // overlapped. A retry that fills such a hole only seems to, so then a clear seal must confirm it.
  private long droppedHoleMs;
  private boolean overlapped;

  /**
   * @param marked whether it sends watermarks
   * @param nameless whether it stands for spans without a source, which reach a group by chance
   */
  Coverage(Layout layout, boolean marked, boolean nameless) {
    this.layout = layout;
    this.marked = marked;
    this.nameless = nameless;
  }

  static double shareAfter(long timeMs, long window, Layout layout) {
    return Math.max(0, Math.min(1, ((double) layout.endOf(window) - timeMs) / layout.windowMs()));
  }

  /** Its batches were followed elsewhere, and are taken to have had its usual events. */
  void assume(long heardMs, long coveredMs, long oldestOpen) {
    long startMs = layout.startOf(oldestOpen);
    long untilMs = Math.min(coveredMs, layout.startOf(oldestOpen + MAX_WINDOWS));
    if (this.heardMs == 0 && untilMs > startMs) {
      long usual = habits.leastCount() * (untilMs - startMs) / layout.windowMs();
      count(usual, startMs, untilMs, oldestOpen);
    }
    this.heardMs = Math.max(this.heardMs, heardMs);
    this.coveredMs = coveredMs;
  }

  /** Whether the batch missed its window, or leaves too much of the time since then unexplained. */
  static boolean wasHeldUp(BatchHead batch, long sinceMs, long openMs, long nowMs) {
    long spanMs = batch.size() == 0 ? 0 : batch.latestMs() - batch.earliestMs();
    boolean onlyLeaves = batch.size() == 0 && batch.label().watermarkMs() > nowMs + HELD_MS;
    return (nowMs - sinceMs - spanMs > HELD_MS && !onlyLeaves)
        || (batch.size() > 0 && batch.latestMs() - spanMs / 2 < openMs);
  }

  void add(BatchHead batch, Order order, long oldestOpen, long nowMs) {
    // An empty one says that there was nothing for this group until it was made.
    long madeMs = batch.label().isTimeless() ? nowMs : batch.label().madeMs();
    long toMs =
        Math.max(0, Math.min(batch.size() == 0 ? madeMs : batch.latestMs(), nowMs + SKEW_MS));
    long fromMs = batch.size() == 0 ? toMs : Math.max(0, Math.min(batch.earliestMs(), toMs));
    long middleMs = (fromMs + toMs) / 2;
    coveredMs = heardMs == 0 ? Math.max(fromMs, toMs - layout.windowMs()) : coveredMs;
    if (wasHeldUp(
        batch,
        Math.max(coveredMs, latestEventMs) + habits.regularPauseMs(),
        layout.startOf(oldestOpen),
        nowMs)) {
      heldMs = nowMs;
    }
    if (batch.size() > 0) {
      boolean fills =
          order == Order.OVERTAKEN || order == Order.LAST_MISSING || holes.contains(middleMs);
      boolean overlaps = middleMs < latestEventMs && fromMs >= layout.startOf(oldestOpen);
      boolean mayBeRetry =
          habits.areKnown()
              && !isShared()
              && toMs - fromMs < droppedHoleMs
              && nowMs - fromMs > delayMs() + AT_ONCE_MS;
      overlapped |= overlaps && !fills;
      if (takesTurns(batch, nowMs) || (overlaps && !fills && !mayBeRetry)) {
        sharedForMs = RATE_MS + layout.windowMs();
      }
      latestEventMs = Math.max(latestEventMs, toMs);
      leastDelayMs = Math.min(leastDelayMs, Math.max(0, nowMs - fromMs));
    }
    noteSkip(order, fromMs, toMs);
    late |= middleMs < layout.startOf(oldestOpen);
    if (batch.size() > FEW_EVENTS || nowMs - fromMs > AT_ONCE_MS) {
      waitedMs = Math.max(waitedMs, toMs);
    }
    events += batch.size();
    spanMs += Math.max(0, Math.min(toMs - coveredMs, toMs - fromMs + Habits.ROUND_MS));
    surge = Surge.add(surge, batch, toMs - coveredMs);
    long markMs = Math.min(batch.label().watermarkMs(), nowMs + 2 * Roster.CHRONIC_MS);
    coveredMs = Math.max(coveredMs, marked ? markMs : toMs);
    if (markMs > nowMs + layout.windowMs()) {
      // It has said that it ends.
      count(habits.leastCount(), toMs, toMs + layout.windowMs(), oldestOpen);
    }
    heardMs = nowMs;
    count(batch.size(), fromMs, toMs + 1, oldestOpen);
  }

  /** A restart changes the session once. Workers do so again and again. */
  private boolean takesTurns(BatchHead batch, long nowMs) {
    if (Fingerprint.namesSpans(batch.id()) || wasLastFedBy(batch)) {
      return false;
    }
    boolean again = nowMs - switchedMs < Habits.ROUND_MS;
    switchedMs = session == 0 ? 0 : nowMs;
    session = batch.id().session().hashCode();
    return again;
  }

  boolean wasLastFedBy(BatchHead batch) {
    return session == batch.id().session().hashCode();
  }

  /** Skipped time is a pause if the numbers show that no batch is missing, and otherwise a hole. */
  private void noteSkip(Order order, long fromMs, long toMs) {
    boolean follows = order == Order.NEXT || order == Order.LAST_MISSING;
    habits.notePause(coveredMs, follows ? fromMs - coveredMs : 0);
    holes.remove(Range.closed(fromMs, toMs));
    if (order == Order.LAST_MISSING) {
      holes.asRanges().forEach(hole -> habits.notePause(hole.lowerEndpoint(), lengthOf(hole)));
      holes.clear();
    } else if (!follows && fromMs > coveredMs) {
      lacksBatch = order != Order.UNKNOWN;
      holes.add(Range.open(coveredMs, fromMs));
    }
    if (holes.asRanges().size() > MAX_HOLES) {
      Range<Long> least =
          Collections.min(holes.asRanges(), Comparator.comparing(Coverage::lengthOf));
      droppedHoleMs = Math.max(droppedHoleMs, lengthOf(least));
      holes.remove(least);
    }
  }

  /** A batch's head does not say how its events are spread, so they are taken to be even. */
  private void count(long size, long fromMs, long endMs, long oldestOpen) {
    long windows = Math.min(MAX_WINDOWS, layout.windowOf(endMs - 1) + 1 - oldestOpen);
    if (windows > counts.length) {
      counts = Arrays.copyOf(counts, (int) windows);
    }
    for (int i = 0; i < windows; i++) {
      counts[i] += (float) size * overlapOf(fromMs, endMs, oldestOpen + i) / (endMs - fromMs);
    }
  }

  private long overlapOf(long fromMs, long endMs, long window) {
    return Math.max(
        0, Math.min(endMs, layout.endOf(window)) - Math.max(fromMs, layout.startOf(window)));
  }

  private static long lengthOf(Range<Long> hole) {
    return hole.upperEndpoint() - hole.lowerEndpoint();
  }

  /** The mean time between its events. A single moment shows no pace, and stands for a window. */
  private double gapMs() {
    long leastMs = spanMs == 0 ? layout.windowMs() : layout.windowMs() / 10;
    return (double) Math.max(spanMs, leastMs) / Math.max(1, events);
  }

  private long delayMs() {
    return Math.min(habits.delayMs(), leastDelayMs);
  }

  /**
   * A lack that has lasted since the latest fault counts in full. One that began later counts once
   * chance cannot explain it.
   */
  double owedTo(long window, long oldestOpen, long faultMs, long nowMs) {
    double rate =
        Math.max(
            Math.max(Math.min(1, events) / gapMs(), Surge.eventsPerMs(surge)),
            (double) habits.mostCount() / layout.windowMs());
    return Math.max(
        (double) belowUsual(window, oldestOpen, faultMs),
        rate * (overdueMs(window, faultMs, nowMs) + inHolesMs(window, faultMs)));
  }

  private boolean sendsBursts() {
    return habits.regularPauseMs() > Math.max(AT_ONCE_MS, CHANCE_GAPS * gapMs());
  }

  /** A sender that has posted each event at once since the fault may be silent by chance. */
  private boolean mayBeChance(long silentFromMs, long faultMs) {
    return silentFromMs > faultMs
        && waitedMs <= Math.max(faultMs + HELD_MS, heardMs - Roster.BACK_OFF_MS);
  }

  /** The part of the window after its latest event, if more should have come by now. */
  private long overdueMs(long window, long faultMs, long nowMs) {
    long pauseMs =
        sendsBursts()
            ? habits.regularPauseMs()
            : gapsMs(mayBeChance(coveredMs, faultMs) ? CHANCE_GAPS : 1);
    // A batch's last event comes about one gap before it is sent.
    long idleMs = sendsBursts() ? pauseMs : Math.min(Math.max(0, heardMs - coveredMs), gapsMs(1));
    // A watermark should come within the grace, however late a backlog has been.
    boolean overdue = nowMs - coveredMs > (marked ? 0 : delayMs()) + pauseMs || events == 0;
    return overdue ? overlapOf(coveredMs + idleMs, Long.MAX_VALUE, window) : 0;
  }

  private long gapsMs(double gaps) {
    return (long) (gaps * gapMs());
  }

  private boolean isUnusual(Range<Long> hole, long faultMs) {
    boolean metFault = hole.lowerEndpoint() <= faultMs;
    long usualMs = gapsMs(CHANCE_GAPS);
    if (sendsBursts()) {
      usualMs = habits.regularPauseMs() + (metFault ? gapsMs(2) : habits.regularPauseMs() / 2);
    } else if (!mayBeChance(hole.lowerEndpoint(), faultMs)) {
      usualMs = 3 * Math.min(habits.longestPauseMs(), usualMs) / 2;
      usualMs = Math.max(usualMs, gapsMs(habits.areKnown() ? 2 : 8));
      usualMs = metFault ? Math.min(usualMs, Math.max(2 * AT_ONCE_MS, gapsMs(1.5))) : usualMs;
    }
    return lacksBatch || lengthOf(hole) > usualMs;
  }

  /** A session with watermarks answers for its missing batches as a {@link Laggard}. */
  private long inHolesMs(long window, long faultMs) {
    return holes.asRanges().stream()
        .filter(hole -> !marked && isUnusual(hole, faultMs))
        .mapToLong(hole -> overlapOf(hole.lowerEndpoint(), hole.upperEndpoint(), window))
        .sum();
  }

  private long countOf(long index) {
    return index < counts.length ? Math.round(counts[(int) index]) : 0;
  }

  /**
   * A count varies, so it is judged only where times cannot show what is missing: senders that
   * share a name hide each other's holes, one that was held up may have dropped events, and a pause
   * may have begun in the middle of a burst, or hide the batches at its edge.
   */
  private long belowUsual(long window, long oldestOpen, long faultMs) {
    long count = countOf(window - oldestOpen);
    boolean brokeOff = heardMs <= faultMs && layout.windowOf(coveredMs) == window;
    boolean mayLackBatches = !marked && !holes.isEmpty() && count > 0 && wasHeldUpIn(window);
    if (sendsBursts() && (brokeOff || mayLackBatches)) {
      return Math.max(habits.mostCount(), habits.leastCount()) - count;
    }
    double usual = (double) habits.leastCount();
    double excused =
        isShared() && usualCountMs <= faultMs ? 0 : CHANCE_DEVIATIONS * Math.sqrt(usual);
    if (!isShared()) {
      excused = wasHeldUpIn(window) ? Math.max(excused, USUAL_SWING * usual) : usual;
    }
    return usual - count > excused ? habits.leastCount() - count : 0;
  }

  boolean isShared() {
    return !marked && sharedForMs > 0;
  }

  /** Whether it has been sending for over a window. */
  boolean isSteady() {
    return !marked && habits.leastCount() > 0;
  }

  /** Whether even its newest events came later than they usually do. */
  boolean hasBacklog() {
    return heardMs - coveredMs > delayMs() + AT_ONCE_MS;
  }

  /** Whether the window lacks at most what its next batch will bring. */
  boolean hasCaughtUp(long window, long oldestOpen, long faultMs) {
    return !hasBacklog()
        && holes.asRanges().stream().noneMatch(hole -> isUnusual(hole, faultMs))
        && !wasHeldUpIn(window)
        && belowUsual(window, oldestOpen, faultMs) <= 0;
  }

  /** Or since. */
  boolean wasHeldUpIn(long window) {
    return heldMs >= layout.startOf(window);
  }

  /**
   * @param clear whether nothing can have held it up, so that what it did is usual
   */
  void noteSeal(long oldestOpen, long below, boolean clear) {
    long endMs = layout.startOf(below);
    // In doubt, a hole passes for a pause only as far as habit or chance would leave one.
    long mostMs = clear ? Long.MAX_VALUE : established ? habits.longestPauseMs() : gapsMs(4);
    for (Range<Long> hole : List.copyOf(holes.asRanges())) {
      if (hole.upperEndpoint() <= endMs) {
        habits.notePause(hole.lowerEndpoint(), Math.min(lengthOf(hole), mostMs));
        holes.remove(hole);
        if (lengthOf(hole) > mostMs) {
          habits.beginRound(hole.upperEndpoint());
        }
      }
    }
    if (heardMs >= layout.startOf(oldestOpen)) {
      long settledMs = holes.isEmpty() ? coveredMs : holes.span().lowerEndpoint();
      habits.learn(clear, countOf(0), leastDelayMs, settledMs);
    }
    if (clear && established && !marked) {
      sharedForMs = overlapped ? RATE_MS + layout.windowMs() : sharedForMs;
      habits.noteClearWindow(countOf(0));
      sharedForMs = Math.max(0, sharedForMs - layout.windowMs());
    } else if (!clear && isShared() && !habits.areKnown()) {
      habits.raiseLeast(countOf(0));
    }
    // Only spans without a source are dealt by chance. A spike does not show that others are back.
    if (nameless && session == 0 && countOf(below - 1 - oldestOpen) >= habits.leastCount()) {
      usualCountMs = endMs - layout.windowMs() / 2;
    }
    punctual = !late && (punctual || clear);
    established = true;
    late = false;
    overlapped = false;
    droppedHoleMs = 0;
    leastDelayMs = Habits.ROUND_MS;
    counts =
        Arrays.copyOfRange(
            counts, (int) Math.min(counts.length, below - oldestOpen), counts.length);
    if (spanMs > 2 * Math.max(RATE_MS, 3 * layout.windowMs())) {
      events = (events + 1) / 2;
      spanMs /= 2;
    }
  }

  void writeTo(ByteSink out) {
    habits.writeTo(out);
    out.signed(heardMs).signed(heardMs - coveredMs).unsigned(events).unsigned(spanMs);
    out.signed(session)
        .unsigned(sharedForMs)
        .signed(heardMs - usualCountMs)
        .signed(heardMs - waitedMs);
    out.unsigned(Math.round(surge)).unsigned(punctual ? 1 : 0).unsigned(established ? 1 : 0);
    out.unsigned(leastDelayMs)
        .unsigned(heldMs)
        .unsigned(lacksBatch ? 1 : 0)
        .unsigned(counts.length);
    for (float count : counts) {
      out.unsigned(Math.round(count));
    }
    out.unsigned(holes.asRanges().size());
    holes
        .asRanges()
        .forEach(hole -> out.signed(heardMs - hole.lowerEndpoint()).unsigned(lengthOf(hole)));
  }

  void load(ByteSource in) {
    habits.load(in);
    heardMs = in.signed();
    coveredMs = heardMs - in.signed();
    events = in.unsigned();
    spanMs = in.unsigned();
    session = (int) in.signed();
    sharedForMs = in.unsigned();
    usualCountMs = heardMs - in.signed();
    waitedMs = heardMs - in.signed();
    surge = (float) in.unsigned();
    punctual = in.unsigned() != 0;
    established = in.unsigned() != 0;
    leastDelayMs = in.unsigned();
    heldMs = in.unsigned();
    lacksBatch = in.unsigned() != 0;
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
