package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import java.util.function.IntPredicate;

/**
 * How far one live session has come in sending its events. It only guides when a window is sealed,
 * so a sender that lies here cannot make any answer wrong. Not thread-safe.
 */
final class Progress {
  /** This object, and its part of a checkpoint. */
  static final int BYTES = 72 + 53;

  private static final long NO_MARK = -1;
  private static final int UNKNOWN = -1;

  /** Up to one event in so many may be a straggler, such as a long request dated by its start. */
  private static final int STRAGGLERS_ONE_IN = 10;

  // The cluster's window when the last batch came.
  private long heardWindow;
  // The latest watermark, and the first batch that had one in the same window.
  private long markMs;
  private long markSequence = NO_MARK;
  // The window of the latest watermark before which no batch was missing.
  private long doneBelow;
  // The first batch that is still expected.
  private long expected;
  private int events;
  private int eventsLastWindow = UNKNOWN;
  private int eventsWindowBefore;
  private int redatedEvents;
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

  Laggard asLaggard(String source) {
    return new Laggard(
        source,
        doneBelow,
        sendsWatermarks(),
        markSequence < expected ? markMs : Long.MIN_VALUE,
        eventsBeforeSilence(),
        events);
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

  boolean lacksBatchOf(Session session) {
    return expected <= session.highest();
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

  /** A window has closed without it. */
  void giveUp() {
    punctual = false;
  }

  /** A sender with watermarks keeps up if it is done with the window before the one that closes. */
  void noteSeal(long window) {
    punctual =
        (events > 0 ? !isLate() : punctual) && (!sendsWatermarks() || isDoneWith(window - 1));
    eventsWindowBefore = eventsLastWindow;
    eventsLastWindow = events;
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
    boolean sentMoreBefore = eventsWindowBefore > usualEvents();
    out.unsigned((isLate() ? 1 : 0) | (punctual ? 2 : 0) | (sentMoreBefore ? 4 : 0));
    if (sentMoreBefore) {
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
    progress.punctual = (flags & 2) != 0;
    progress.eventsWindowBefore = (flags & 4) != 0 ? (int) in.unsigned() : 0;
    progress.expected = session.highest() - in.signed();
    progress.markSequence = session.highest() - in.signed();
    if (progress.sendsWatermarks()) {
      progress.markMs = session.newestMs() + in.signed();
      progress.doneBelow = progress.heardWindow + in.signed();
    }
    return progress;
  }
}
