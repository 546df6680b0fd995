package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import java.util.Collection;

/**
 * Keeps the {@link Progress} of those of a group's sessions that were heard lately, and tells what
 * they still owe to a window. Not thread-safe.
 */
final class LiveSessions {
  static final long NOT_LIVE = Long.MIN_VALUE;

  private static final double SHARE_OF_BUDGET = 0.08;

  private final Layout layout;
  // A view of all sessions, be they live or not.
  private final Collection<Session> sessions;
  private final Datings datings;
  // Invariant: the number of those that have a progress.
  private long tracked;
  // The last window in which a live sender was heard whose progress is not known: an exporter, or a
  // session for whose progress there was no room.
  private long untrackedWindow = NOT_LIVE;
  // The last window that is known to have closed on time.
  private long sealedWindow = NOT_LIVE;

  LiveSessions(Layout layout, Collection<Session> sessions, Datings datings) {
    this.layout = layout;
    this.sessions = sessions;
    this.datings = datings;
  }

  /** Notes a batch that the session has just added. */
  void add(Session session, BatchHead batch, OpenWindows open, long budgetBytes) {
    long window = open.newest() - 1;
    if (session.progress == null) {
      if (bytes() + Progress.BYTES > SHARE_OF_BUDGET * budgetBytes) {
        untrackedWindow = window;
        session.untrackedWindow = window;
        return;
      }
      tracked++;
      session.progress = new Progress();
      session.untrackedWindow = NOT_LIVE;
    }
    session.progress.add(batch, redatedOf(batch, open), window, session, datings, layout);
  }

  /** As far as the head shows. If one end of the batch is in time, the other may be a straggler. */
  private int redatedOf(BatchHead batch, OpenWindows open) {
    boolean first = open.contains(layout.windowOf(batch.earliestMs()));
    boolean last = open.contains(layout.windowOf(batch.latestMs()));
    return first && last ? 0 : first || last ? 1 : batch.size();
  }

  void noteUntracked(long window) {
    untrackedWindow = window;
  }

  /** Counts a session that was loaded, or with -1 one that expires. */
  void count(Session session, int change) {
    tracked += session.progress == null ? 0 : change;
  }

  boolean isEmpty() {
    return tracked == 0 && untrackedWindow == NOT_LIVE;
  }

  /** Only numbers can show that. */
  boolean lackNoBatch() {
    return untrackedWindow == NOT_LIVE
        && sessions.stream()
            .noneMatch(
                session -> session.progress != null && session.progress.lacksBatchOf(session));
  }

  boolean hasHeard(String source, long window) {
    return sessions.stream()
        .anyMatch(
            session ->
                session.progress != null
                    && session.progress.heardWindow() >= window
                    && session.source.name.equals(source));
  }

  Awaited awaited(long window) {
    boolean established = false;
    boolean unmarked = untrackedWindow != NOT_LIVE;
    boolean late = false;
    boolean heldUp = false;
    boolean quiet = false;
    boolean overtaken = false;
    boolean stuck = false;
    for (Session session : sessions) {
      Progress progress = session.progress;
      if (progress != null) {
        established |= progress.isEstablished();
        unmarked |= !progress.sendsWatermarks();
        quiet |=
            !progress.sendsWatermarks()
                && progress.wasPunctual()
                && progress.heardWindow() <= window;
        if (progress.sendsWatermarks() && !progress.isDoneWith(window)) {
          late = true;
          overtaken |= progress.lacksBatchOf(session);
          stuck |= progress.wasPunctual() && progress.awaitsBatchOf(session);
          heldUp |= progress.wasPunctual() && !progress.hasMarked(layout.endOf(window));
        }
      }
    }
    return new Awaited(established, unmarked, late, heldUp, quiet, overtaken, stuck);
  }

  void giveUpOnSilent(long window) {
    for (Session session : sessions) {
      Progress progress = session.progress;
      if (progress != null
          && progress.sendsWatermarks()
          && !progress.isDoneWith(window)
          && progress.heardWindow() <= window) {
        progress.giveUp();
      }
    }
  }

  void doubtAll() {
    for (Session session : sessions) {
      if (session.progress != null) {
        session.progress.doubt();
      }
    }
  }

  /** This window has closed on time. Those last heard before {@code liveFrom} cease to be live. */
  void noteSeal(long window, long liveFrom, boolean waited) {
    boolean inStep = !waited && window == sealedWindow + 1;
    sealedWindow = window;
    untrackedWindow = untrackedWindow < liveFrom ? NOT_LIVE : untrackedWindow;
    for (Session session : sessions) {
      if (session.progress != null && session.progress.heardWindow() >= liveFrom) {
        session.progress.noteSeal(window, inStep, session, layout);
      } else if (session.progress != null) {
        tracked--;
        session.progress = null;
      }
      session.untrackedWindow =
          session.untrackedWindow < liveFrom ? NOT_LIVE : session.untrackedWindow;
    }
  }

  /** Each progress is written with its session. */
  void writeTo(Checkpoint checkpoint) {
    if (untrackedWindow != NOT_LIVE) {
      checkpoint.begin(Checkpoint.Item.UNTRACKED).signed(untrackedWindow);
    }
  }

  long bytes() {
    return tracked * Progress.BYTES;
  }

  /** Beyond its share, if the log came from a node with a larger budget. */
  long excessBytes(long budgetBytes) {
    return Math.max(0, bytes() - (long) (SHARE_OF_BUDGET * budgetBytes));
  }
}
