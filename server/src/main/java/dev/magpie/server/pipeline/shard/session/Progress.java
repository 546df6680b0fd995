package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far one live session has come in sending its events. It only guides when a window is sealed,
 * so a sender that lies here cannot make any answer wrong. Not thread-safe.
 */
final class Progress {
  /** This object, and its part of a checkpoint. */
  static final int BYTES = 96 + 55;

  private static final long NO_MARK = -1;
  private static final int UNKNOWN = -1;

  /** Up to one event in so many may be a straggler, such as a long request dated by its start. */
  private static final int STRAGGLERS_ONE_IN = 10;

  /** An event that is older than its batch's last by more than this may be a straggler. */
  private static final long BATCH_MS = 500;

  // The cluster's window when the last batch came.
  private long heardWindow;
  // The latest watermark, and the first batch that had one in the same window.
  private long markMs;
  private long markSequence = NO_MARK;
  // The low bits of the latest time in its logged batches, or 0.
  private int frontMs;
  // The window of the latest watermark before which no batch was missing.
  private long doneBelow;
  // The first batch that is still expected.
  private long expected;
  // The last window that a missing batch can have events of: that in which the next one began.
  private long gapWindow;
  // The first batch that is still expected, and can have events of an open window.
  private long needed;
  private int events;
  private int eventsLastWindow = UNKNOWN;
  private int eventsWindowBefore;
  private int redatedEvents;
  private float surge;
  private boolean doubted;
  private boolean punctual;

  long heardWindow() {
    return heardWindow;
  }

  boolean sendsWatermarks() {
    return markSequence != NO_MARK;
  }

  /**
   * One that falls silent is awaited for one more window, by when its last has only a part of its
   * usual events. So the window before that counts too.
   */
  private long eventsBeforeSilence() {
    return Math.max(usualEvents(), eventsWindowBefore);
  }

  Laggard asLaggard(Session session, String name, long window, Layout layout) {
    long usual = heardWindow < window ? eventsBeforeSilence() : usualEvents();
    // Until it has been through a whole window, its events say little about its rate.
    long least = leastEvents();
    long unsent = eventsWindowBefore <= 0 ? usual : least - events;
    long gapBelow = lacksBatchFor(window, session, layout) ? gapWindow + 1 : Long.MIN_VALUE;
    long surged = (long) (Surge.eventsPerMs(surge) * layout.windowMs());
    return new Laggard(
        session.source.name,
        doneBelow,
        usual,
        sendsWatermarks()
            ? new Laggard.Watermark(
                name, markMs, gapBelow, least, eventsBeforeSilence(), unsent, surged, heardWindow)
            : null);
  }

  private boolean lacksBatchFor(long window, Session session, Layout layout) {
    return needed <= (hasMarked(layout.endOf(window)) ? markSequence : session.highest());
  }

  /** Whether its watermark has reached this time, even if a batch before it is missing. */
  boolean hasMarked(long timeMs) {
    return markMs >= timeMs;
  }

  boolean isDoneWith(long window) {
    return doneBelow > window;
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

  /** About how many events it sends in a window. */
  long usualEvents() {
    return Math.max(events, eventsLastWindow);
  }

  /** If the batch shows that a punctual sender was held up, returns the laggard that it was. */
  @Nullable Laggard noteLogged(BatchHead batch, long oldestOpen, long nowMs, Layout layout) {
    long latestMs = Math.max(batch.size() == 0 ? 0 : batch.latestMs(), batch.label().watermarkMs());
    long untilMs =
        latestMs <= 0 ? nowMs : Math.max(nowMs - Integer.MAX_VALUE / 2, Math.min(latestMs, nowMs));
    long sinceMs = frontMs == 0 ? untilMs : nowMs - Math.max(0, (int) nowMs - frontMs);
    frontMs = (int) Math.max(sinceMs, untilMs);
    surge = Surge.add(surge, batch, untilMs - sinceMs);
    if (!punctual
        || !sendsWatermarks()
        || !Coverage.wasHeldUp(batch, sinceMs, layout.startOf(oldestOpen), nowMs)) {
      return null;
    }
    Laggard.Watermark then =
        new Laggard.Watermark(
            batch.id().session(),
            Math.min(sinceMs, nowMs),
            Long.MIN_VALUE,
            leastEvents(),
            0,
            0,
            0,
            heardWindow);
    return new Laggard(batch.id().source(), oldestOpen, leastEvents(), then);
  }

  private long leastEvents() {
    return Math.max(
        0,
        Math.min(eventsLastWindow, eventsWindowBefore > 0 ? eventsWindowBefore : eventsLastWindow));
  }

  boolean lacksBatchOf(Session session) {
    return expected <= session.highest();
  }

  /** Likewise, and no window has closed for good without the first that is missing. */
  boolean awaitsBatchOf(Session session) {
    return lacksBatchOf(session) && needed == expected;
  }

  /** Notes a batch that the session has just added, in this window of the cluster's time. */
  void add(
      BatchHead batch, int redated, long window, Session session, Datings datings, Layout layout) {
    long sequence = batch.id().sequence();
    heardWindow = window;
    redatedEvents = (int) Math.min(Integer.MAX_VALUE, (long) redatedEvents + redated);
    events = (int) Math.min(Integer.MAX_VALUE, (long) events + batch.size());
    // The Java client sends a withdrawn batch's events again, but its watermarks allow for that
    // only
    // once it has heard of the withdrawal, which it shows by calling the batch settled.
    boolean resends =
        batch.id().isStamped() && (batch.label().withdrawal() || batch.settledBelow() > 0);
    IntPredicate toComeAgain =
        dating -> resends && datings.get(dating).equals(OpenWindows.WITHDRAWN);
    // The sequences of a timed session are times, so it has no way to show that one is missing.
    expected =
        batch.id().isTimed()
            ? session.highest() + 1
            : session.firstMissingFrom(expected, toComeAgain);
    needed = session.firstMissingFrom(Math.max(needed, expected), toComeAgain);
    boolean opensGap =
        sequence == session.highest()
            && sequence > needed
            && session.find(sequence - 1) == Session.ABSENT;
    if (batch.label().withdrawal() || (opensGap && batch.size() == 0)) {
      gapWindow = window;
    } else if (opensGap) {
      long firstMs = Math.max(batch.earliestMs(), batch.latestMs() - BATCH_MS);
      // The event before its first came about one gap earlier.
      long beganMs = firstMs - (batch.latestMs() - firstMs) / batch.size();
      gapWindow = Math.max(gapWindow, Math.min(window, layout.windowOf(beganMs)));
    }
    if (batch.label().hasWatermark()) {
      long markedMs = Math.max(0, batch.label().watermarkMs());
      if (sendsWatermarks() && layout.windowOf(markedMs) == layout.windowOf(markMs)) {
        markMs = Math.max(markMs, markedMs);
        markSequence = Math.min(markSequence, sequence);
      } else if (sequence > markSequence) {
        markMs = markedMs;
        markSequence = sequence;
      }
    }
    if (markSequence < expected) {
      doneBelow = layout.windowOf(markMs);
    }
  }

  /** Where a batch that was just added stands among the session's. */
  Coverage.Order orderOf(long sequence, Session session) {
    boolean follows = session.find(sequence - 1) != Session.ABSENT;
    if (needed > session.highest() && (follows || isEstablished())) {
      return sequence < session.highest() ? Coverage.Order.LAST_MISSING : Coverage.Order.NEXT;
    }
    if (sequence < session.highest() || follows) {
      return sequence < session.highest() ? Coverage.Order.OVERTAKEN : Coverage.Order.NEXT;
    }
    return needed < sequence ? Coverage.Order.AFTER_GAP : Coverage.Order.UNKNOWN;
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
  void noteSeal(long window, boolean inStep, Session session, Layout layout) {
    needed = window >= gapWindow ? session.highest() + 1 : needed;
    boolean keptUp =
        isDoneWith(window - 1) || (markSequence < needed && hasMarked(layout.startOf(window)));
    keptUp &= punctual || hasMarked(layout.startOf(window) + layout.windowMs() / 2);
    punctual = (events > 0 ? !isLate() : punctual) && (!sendsWatermarks() || keptUp);
    // An idle sender may have had events again by the time that it is found missing.
    eventsWindowBefore = (int) Habits.mostOf(eventsWindowBefore, eventsLastWindow);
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

  void writeTo(ByteSink out, Session session) {
    out.signed(heardWindow).unsigned(events).signed(eventsLastWindow);
    boolean sentBefore = eventsWindowBefore > 0;
    // The last release ignores these higher bits, and leaves them 0.
    long givenUp = (needed - expected) << 3;
    out.unsigned((isLate() ? 1 : 0) | (punctual ? 2 : 0) | (sentBefore ? 4 : 0) | givenUp);
    if (sentBefore) {
      out.unsigned(eventsWindowBefore);
    }
    out.signed(session.highest() - expected).signed(session.highest() - markSequence);
    if (sendsWatermarks()) {
      out.signed(markMs - session.newestMs()).signed(doneBelow - heardWindow);
    }
  }

  static Progress readFrom(ByteSource in, Session session) {
    Progress progress = new Progress();
    progress.heardWindow = in.signed();
    progress.events = (int) in.unsigned();
    progress.eventsLastWindow = (int) in.signed();
    long flags = in.unsigned();
    progress.doubted = (flags & 1) != 0;
    progress.gapWindow = progress.heardWindow;
    progress.punctual = (flags & 2) != 0;
    progress.eventsWindowBefore = (flags & 4) != 0 ? (int) in.unsigned() : 0;
    progress.expected = session.highest() - in.signed();
    progress.needed = progress.expected + (flags >> 3);
    progress.markSequence = session.highest() - in.signed();
    if (progress.sendsWatermarks()) {
      progress.markMs = session.newestMs() + in.signed();
      progress.frontMs = (int) session.newestMs();
      progress.doneBelow = progress.heardWindow + in.signed();
    }
    return progress;
  }
}
