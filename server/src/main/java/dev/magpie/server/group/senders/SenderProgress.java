package dev.magpie.server.group.senders;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.group.retry.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far one live session has come in sending its events. It guides when a window is sealed and
 * whether it is cut short, so a sender that lies here cannot make any count wrong. Not thread-safe.
 *
 * <p>A session is <i>done</i> with a window once its watermark has passed the end and no earlier
 * batch can still come. It has <i>affirmed</i> the window once its watermark has passed the end and
 * no {@link Gap} touches it. Without watermarks, only a gap leaves a window unaffirmed here.
 */
final class SenderProgress {
  /** This object, and its part of a checkpoint. Each gap is charged on top. */
  static final int BYTES = 96 + 64;

  private static final long NO_MARK = -1;
  private static final int UNKNOWN = -1;

  /** Up to one event in so many may be a straggler, such as a long request dated by its start. */
  private static final int STRAGGLERS_ONE_IN = 10;

  // The cluster's window when the last batch came.
  private long heardWindow;
  // The latest watermark, and the first batch that had one in the same window.
  private long markMs;
  private long markSequence = NO_MARK;
  // One more than the highest number that a batch has taken.
  private long next;
  // In the order of their numbers, which all lie below the next.
  private List<Gap> gaps = List.of();
  // Events that were older than an earlier watermark, and the last such watermark's window.
  private int undercutEvents;
  private long undercutWindow;
  // Without watermarks, the window in which the highest batch with events began.
  private long beganWindow = Gap.PAST;
  private int events;
  // The most events that it has had since the last seal, counting the backlogs that it stated.
  private int statedEvents;
  // Whether its highest batch has come since the last seal, and stated a backlog.
  private boolean backlogged;
  private int eventsLastWindow = UNKNOWN;
  private int eventsWindowBefore;
  private int redatedEvents;
  private boolean doubted;
  private boolean punctual;

  private SenderProgress() {}

  /** For a session that becomes live with this batch, which it has just added. */
  SenderProgress(Session session, long sequence) {
    next =
        sequence < session.highest() ? session.highest() + 1 : session.lastTakenBelow(sequence) + 1;
    if (next > session.floor()) {
      gaps = List.of(new Gap(session.floor(), next - 1, Gap.PAST, Gap.PAST, true, false));
    }
  }

  long heardWindow() {
    return heardWindow;
  }

  int gaps() {
    return gaps.size();
  }

  boolean sendsWatermarks() {
    return markSequence != NO_MARK;
  }

  /** Whether its watermark has reached this time, even if a batch before it is missing. */
  boolean hasMarked(long timeMs) {
    return markMs >= timeMs;
  }

  /** The first window that it is not done with. */
  private long doneBelow(Layout layout) {
    long below = layout.windowOf(markMs);
    for (Gap gap : gaps) {
      below = gap.isOpen() ? Math.min(below, gap.fromWindow()) : below;
    }
    return below;
  }

  boolean isDoneWith(long window, Layout layout) {
    return doneBelow(layout) > window;
  }

  /** How many of its recent events nothing vouches for in this window. */
  long unaffirmedIn(long window, long leastWeight, Layout layout) {
    boolean affirmed =
        (!sendsWatermarks() || hasMarked(layout.endOf(window)))
            && gaps.stream().noneMatch(gap -> gap.touches(window));
    long undercut = window <= undercutWindow ? undercutEvents : 0;
    return affirmed ? undercut : Math.max(Math.max(undercut, leastWeight), weight());
  }

  /** Its events in its largest recent window. Even an idle session may have begun to have some. */
  long weight() {
    return Math.max(Math.max(1, usualEvents()), Math.max(eventsWindowBefore, statedEvents));
  }

  /** About how many events it sends in a window. */
  private long usualEvents() {
    return Math.max(events, eventsLastWindow);
  }

  Laggard asLaggard(String source, Layout layout) {
    return new Laggard(source, doneBelow(layout), usualEvents(), sendsWatermarks());
  }

  /** Whether it was already live at the last seal. */
  boolean isEstablished() {
    return eventsLastWindow != UNKNOWN;
  }

  /**
   * Whether it has had events before the last seal, few of the latest were redated, and its
   * watermarks kept up.
   */
  boolean wasPunctual() {
    return punctual;
  }

  boolean lacksBatch() {
    return firstMissing(Gap.PAST) < next;
  }

  /** Likewise, and no window has closed for good without the first that is missing. */
  boolean awaitsBatch() {
    return lacksBatch() && firstMissing(Gap.PAST + 1) == firstMissing(Gap.PAST);
  }

  /** Of the batches that may have events of this window or a later one. */
  private long firstMissing(long window) {
    for (Gap gap : gaps) {
      if (gap.isOpen() && gap.lastWindow() >= window) {
        return gap.first();
      }
    }
    return next;
  }

  /** Notes a batch that the session has just added, while these windows are open. */
  void add(BatchHead batch, OpenWindows open, Session session, Layout layout) {
    long sequence = batch.id().sequence();
    heardWindow = open.newest() - 1;
    redatedEvents = plus(redatedEvents, redatedOf(batch, open, layout));
    events = plus(events, batch.size());
    backlogged = sequence >= next ? batch.retryInfo().backlog() > 0 : backlogged;
    if (batch.retryInfo().backlog() > 0) {
      int share = batch.retryInfo().backlog() / layout.groupsOf(batch.id().source());
      statedEvents = Math.max(statedEvents, plus(events, share));
    }
    // The events of a withdrawn batch come again behind watermarks that could not allow for them.
    if (sequence >= next
        && sendsWatermarks()
        && batch.earliestMs() < markMs
        && gaps.stream().noneMatch(gap -> gap.resent() && gap.lastWindow() >= open.oldest())) {
      undercutEvents =
          plus(undercutWindow < open.oldest() ? 0 : undercutEvents, batch.eventsBefore(markMs));
      undercutWindow = Math.max(open.oldest(), Math.min(layout.windowOf(markMs), open.newest()));
    }
    // The sequences of a timed session are times, so it has no way to show that one is missing.
    if (batch.id().isTimed()) {
      gaps = List.of();
    } else if (sequence > next || !gaps.isEmpty() || batch.retryInfo().withdrawal()) {
      gaps = stillMissing(gapsAfter(batch, open, layout), batch, session);
    }
    if (sequence >= next && batch.size() > 0) {
      beganWindow = Math.max(Gap.PAST, Math.min(layout.windowOf(batch.earliestMs()), heardWindow));
    }
    next = Math.max(next, sequence + 1);
    if (batch.retryInfo().hasWatermark()) {
      noteWatermark(Math.max(0, batch.retryInfo().watermarkMs()), sequence, layout);
    }
  }

  private static int plus(int count, int more) {
    return (int) Math.min(Integer.MAX_VALUE, (long) count + more);
  }

  /** As far as the head shows. If one end of the batch is in time, the other may be a straggler. */
  private static int redatedOf(BatchHead batch, OpenWindows open, Layout layout) {
    boolean first = open.contains(layout.windowOf(batch.earliestMs()));
    boolean last = open.contains(layout.windowOf(batch.latestMs()));
    return first && last ? 0 : first || last ? 1 : batch.size();
  }

  /** The batch opens a gap, or splits the one that it lay in. Some of those may be empty. */
  private List<Gap> gapsAfter(BatchHead batch, OpenWindows open, Layout layout) {
    long sequence = batch.id().sequence();
    long until = lastWindowBefore(batch, open, layout);
    long since = layout.windowOf(Math.max(0, batch.retryInfo().watermarkMs()));
    List<Gap> known = new ArrayList<>(gaps);
    if (sequence >= next) {
      long from = sendsWatermarks() ? layout.windowOf(markMs) : beganWindow;
      known.add(new Gap(next, sequence, from, Math.max(from, until), false, false));
    }
    List<Gap> after = new ArrayList<>();
    for (Gap gap : known) {
      if (gap.last() < sequence || gap.lost()) {
        after.add(gap);
        continue;
      }
      if (gap.first() < sequence) {
        after.add(
            gap.withNumbers(gap.first(), sequence - 1)
                .withWindows(gap.fromWindow(), Math.min(gap.lastWindow(), until)));
      }
      if (gap.first() <= sequence && batch.retryInfo().withdrawal()) {
        long from = gap.fromWindow();
        after.add(
            new Gap(
                sequence,
                sequence,
                from,
                Math.max(from, Math.max(heardWindow, until)),
                true,
                false));
      }
      after.add(
          gap.withNumbers(Math.max(gap.first(), sequence + 1), gap.last())
              .withWindows(
                  Math.max(gap.fromWindow(), Math.min(since, gap.lastWindow())), gap.lastWindow()));
    }
    return after;
  }

  /**
   * The last window of any earlier batch, which has no later events than this one, or than the time
   * at which it was made. A fast clock dates them in the next window. But a watermark beyond that
   * only says that the sender leaves.
   */
  private long lastWindowBefore(BatchHead batch, OpenWindows open, Layout layout) {
    RetryInfo info = batch.retryInfo();
    long ofEvents =
        batch.size() > 0
            ? layout.windowOf(batch.latestMs())
            : info.isTimeless() ? heardWindow : layout.windowOf(info.madeMs());
    long marked = layout.windowOf(Math.max(0, info.watermarkMs()));
    return Math.max(
        Math.min(ofEvents, open.newest()), marked > open.newest() ? heardWindow : marked);
  }

  /** Leaves out the numbers that are taken or settled. */
  private static List<Gap> stillMissing(List<Gap> gaps, BatchHead batch, Session session) {
    // A client sends a withdrawn batch's events again, but its watermarks allow for that only once
    // it has heard of the withdrawal, which it shows by calling the batch settled.
    boolean resends =
        batch.id().isStamped() && (batch.retryInfo().withdrawal() || batch.settledBelow() > 0);
    List<Gap> missing = new ArrayList<>();
    for (Gap gap : gaps) {
      boolean settled = gap.isOpen() && gap.first() < session.floor();
      missing.add(
          (settled && !gap.resent() ? gap.asLost() : gap)
              .withNumbers(session.firstMissingFrom(gap.first(), resends), gap.last()));
    }
    return joined(missing);
  }

  /** Without those that say nothing any more, and with one for each run of like ones. */
  private static List<Gap> joined(List<Gap> gaps) {
    List<Gap> kept = new ArrayList<>();
    for (Gap gap : gaps) {
      if (gap.isOpen() || (gap.lost() && gap.lastWindow() > Gap.PAST)) {
        boolean joins = !kept.isEmpty() && kept.get(kept.size() - 1).isLike(gap);
        kept.add(joins ? kept.remove(kept.size() - 1).joinedWith(gap) : gap);
      }
    }
    return List.copyOf(kept);
  }

  /** Joins the newest gaps, which can only leave more windows unaffirmed. */
  void limitGapsTo(int most) {
    if (gaps.size() > most) {
      List<Gap> kept = new ArrayList<>(gaps.subList(0, most - 1));
      kept.add(gaps.stream().skip(most - 1).reduce(Gap::joinedWith).orElseThrow());
      gaps = List.copyOf(kept);
    }
  }

  private void noteWatermark(long timeMs, long sequence, Layout layout) {
    long window = layout.windowOf(timeMs);
    if (sendsWatermarks() && window == layout.windowOf(markMs)) {
      markMs = Math.max(markMs, timeMs);
      markSequence = Math.min(markSequence, sequence);
    } else if (sequence > markSequence) {
      if (timeMs < markMs || !sendsWatermarks()) {
        // Nothing vouches for the missing batches before its first, or before one that goes back.
        long from = sendsWatermarks() ? window : Gap.PAST;
        gaps =
            gaps.stream()
                .map(gap -> gap.withWindows(Math.min(gap.fromWindow(), from), gap.lastWindow()))
                .toList();
      }
      markMs = timeMs;
      markSequence = sequence;
    }
  }

  /** A window has closed without it. */
  void giveUp() {
    punctual = false;
  }

  /**
   * A sender with watermarks keeps up if it is done with the window before the one that closes. To
   * become punctual it must also be halfway through that one, since a few events can be on time by
   * luck.
   *
   * @param inStep whether one window has passed since the last call. Otherwise its events since
   *     then may be those of several, and show no rise
   */
  void noteSeal(long window, boolean inStep, Layout layout) {
    if (!gaps.isEmpty()) {
      gaps =
          joined(
              gaps.stream()
                  .map(gap -> gap.lastWindow() > window ? gap : gap.withWindows(Gap.PAST, Gap.PAST))
                  .toList());
    }
    // What it dropped, or still has waiting, may be of the next window too.
    boolean goesOn = backlogged || gaps.stream().anyMatch(gap -> gap.lastWindow() > window);
    statedEvents = goesOn ? statedEvents : 0;
    backlogged = false;
    if (undercutWindow <= window) {
      undercutEvents = 0;
      undercutWindow = 0;
    }
    boolean keptUp =
        hasMarked(layout.startOf(window))
            && gaps.stream().noneMatch(gap -> gap.isOpen() && gap.touches(window - 1));
    keptUp &= punctual || hasMarked(layout.startOf(window) + layout.windowMs() / 2);
    punctual = (events > 0 ? !isLate() : punctual) && (!sendsWatermarks() || keptUp);
    // An idle sender may have had events again by the time that it is found missing.
    eventsWindowBefore = (int) SenderRoster.faded(eventsWindowBefore, eventsLastWindow);
    int proven = eventsWindowBefore <= 0 ? events : inStep ? events - redatedEvents : 0;
    eventsLastWindow = Math.max(proven, Math.min(events, eventsWindowBefore));
    events = 0;
    redatedEvents = 0;
    doubted = false;
  }

  private boolean isLate() {
    return doubted || redatedEvents > events / STRAGGLERS_ONE_IN;
  }

  /** Unless it is punctual already, it does not become so at the next seal. */
  void doubt() {
    doubted |= !punctual;
  }

  /** The part of a checkpoint that every format has. It keeps only the first gap. */
  void writeTo(ByteSink out, Session session, Layout layout) {
    out.signed(heardWindow).unsigned(events).signed(eventsLastWindow);
    boolean sentBefore = eventsWindowBefore > 0;
    long expected = firstMissing(Gap.PAST);
    long givenUp = (firstMissing(Gap.PAST + 1) - expected) << 3;
    out.unsigned((isLate() ? 1 : 0) | (punctual ? 2 : 0) | (sentBefore ? 4 : 0) | givenUp);
    if (sentBefore) {
      out.unsigned(eventsWindowBefore);
    }
    out.signed(session.highest() - expected).signed(session.highest() - markSequence);
    if (sendsWatermarks()) {
      out.signed(markMs - session.newestMs()).signed(doneBelow(layout) - heardWindow);
    }
  }

  static SenderProgress readFrom(ByteSource in, Session session) {
    SenderProgress progress = new SenderProgress();
    progress.heardWindow = in.signed();
    progress.events = (int) in.unsigned();
    progress.eventsLastWindow = (int) in.signed();
    long flags = in.unsigned();
    progress.doubted = (flags & 1) != 0;
    progress.punctual = (flags & 2) != 0;
    progress.eventsWindowBefore = (flags & 4) != 0 ? (int) in.unsigned() : 0;
    long expected = session.highest() - in.signed();
    long needed = expected + (flags >> 3);
    progress.markSequence = session.highest() - in.signed();
    long from = Gap.PAST;
    if (progress.sendsWatermarks()) {
      progress.markMs = session.newestMs() + in.signed();
      from = progress.heardWindow + in.signed();
    }
    progress.next = Math.max(expected, session.lastTakenBelow(session.highest() + 1) + 1);
    long until = Math.max(from, progress.heardWindow);
    progress.gaps =
        joined(
            List.of(
                new Gap(expected, needed - 1, Gap.PAST, Gap.PAST, true, false),
                new Gap(needed, progress.next - 1, from, until, true, false)));
    return progress;
  }

  /** Whether format 11 has more to say of it. */
  boolean hasDetails() {
    return !gaps.isEmpty() || undercutEvents > 0 || statedEvents > 0;
  }

  void writeDetailsTo(ByteSink out) {
    out.unsigned(2L * statedEvents + (backlogged ? 1 : 0))
        .unsigned(undercutEvents)
        .signed(undercutWindow)
        .unsigned(gaps.size());
    gaps.forEach(gap -> gap.writeTo(out));
  }

  void readDetailsFrom(ByteSource in) {
    long stated = in.unsigned();
    statedEvents = (int) (stated / 2);
    backlogged = stated % 2 != 0;
    undercutEvents = (int) in.unsigned();
    undercutWindow = in.signed();
    gaps = Stream.generate(() -> Gap.readFrom(in)).limit(in.count()).toList();
  }

  void writeSinceSealTo(ByteSink out) {
    out.unsigned(redatedEvents).unsigned(doubted ? 1 : 0).signed(beganWindow);
  }

  void readSinceSealFrom(ByteSource in) {
    redatedEvents = (int) in.unsigned();
    doubted = in.unsigned() != 0;
    beganWindow = in.signed();
  }
}
