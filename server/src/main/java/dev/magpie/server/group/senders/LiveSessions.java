package dev.magpie.server.group.senders;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.SessionTracker;
import dev.magpie.server.group.retry.Sessions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps the {@link SenderProgress} of those of a group's sessions that were heard lately, and tells
 * what they still owe to a window. Not thread-safe.
 */
final class LiveSessions implements SessionTracker<TrackedSession> {
  private static final long NOT_LIVE = TrackedSession.NOT_LIVE;

  /**
   * This much is always there. Beyond it, progress borrows room that sessions and spans do not use.
   */
  private static final double SHARE_OF_BUDGET = 0.08;

  /** A progress, and the one gap that it may always have. */
  private static final int RESERVED_EACH = SenderProgress.BYTES + Gap.BYTES;

  /** One session's. It allows one within each open window, and one across each end. */
  private static final int MAX_GAPS = 2 * (ClusterSettings.MAX_OVERDUE_WINDOWS + 3);

  private record Followed(Sessions.Key key, TrackedSession session, SenderProgress progress) {}

  private final Layout layout;
  private final SenderRoster roster;
  private final Map<Sessions.Key, TrackedSession> table;
  // A view of all sessions, be they live or not.
  private final Collection<TrackedSession> sessions;
  private final LongSupplier freeBytes;
  // Invariant: the number of those that have a progress, and of all their gaps.
  private long tracked;
  private long gaps;
  // The last window in which a live sender was heard whose progress is not known: an exporter, or a
  // session for whose progress there was no room.
  private long untrackedWindow = NOT_LIVE;
  // The last window that is known to have closed on time.
  private long sealedWindow = NOT_LIVE;

  LiveSessions(
      Layout layout,
      Map<Sessions.Key, TrackedSession> table,
      SenderRoster roster,
      LongSupplier freeBytes) {
    this.table = table;
    this.roster = roster;
    this.layout = layout;
    this.sessions = table.values();
    this.freeBytes = freeBytes;
  }

  @Override
  public TrackedSession create(Account.Source source, long floor, long knownFromMs) {
    return new TrackedSession(source, floor, knownFromMs);
  }

  @Override
  public TrackedSession read(ByteSource in, Account.Source source) {
    return new TrackedSession(in, source);
  }

  @Override
  public void write(TrackedSession session, ByteSink out) {
    session.writeTo(out, layout);
  }

  @Override
  public void add(TrackedSession session, BatchHead batch, OpenWindows open, long budgetBytes) {
    long window = open.newest() - 1;
    if (session.progress == null) {
      if (tracked >= trackedWithinShare(budgetBytes) + trackedInFreeRoom()) {
        untrackedWindow = window;
        session.untrackedWindow = window;
        return;
      }
      session.progress = new SenderProgress(session, batch.id().sequence());
      session.untrackedWindow = NOT_LIVE;
      count(session, 1);
    }
    int before = session.progress.gaps();
    session.progress.add(batch, open, session, layout);
    // Without room it still gets one.
    boolean hasRoom = bytes() + 2 * Gap.BYTES <= SHARE_OF_BUDGET * budgetBytes;
    session.progress.limitGapsTo(hasRoom ? MAX_GAPS : Math.max(1, before));
    gaps += session.progress.gaps() - before;
  }

  void noteUntracked(long window) {
    untrackedWindow = window;
  }

  @Override
  public void count(TrackedSession session, int change) {
    if (session.progress != null) {
      tracked += change;
      gaps += (long) change * session.progress.gaps();
    }
  }

  boolean isEmpty() {
    return tracked == 0 && untrackedWindow == NOT_LIVE;
  }

  /** Only numbers can show that. */
  boolean lackNoBatch() {
    return untrackedWindow == NOT_LIVE
        && sessions.stream()
            .noneMatch(session -> session.progress != null && session.progress.lacksBatch());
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
    for (TrackedSession session : sessions) {
      SenderProgress progress = session.progress;
      if (progress != null) {
        established |= progress.isEstablished();
        unmarked |= !progress.sendsWatermarks();
        quiet |=
            !progress.sendsWatermarks()
                && progress.wasPunctual()
                && (progress.heardWindow() <= window || progress.awaitsBatch());
        if (progress.sendsWatermarks() && !progress.isDoneWith(window, layout)) {
          late = true;
          overtaken |= progress.lacksBatch();
          stuck |= progress.wasPunctual() && progress.awaitsBatch();
          heldUp |= progress.wasPunctual() && !progress.hasMarked(layout.endOf(window));
        }
      }
    }
    return new Awaited(established, unmarked, late, heldUp, quiet, overtaken, stuck);
  }

  /** On those that are not done with the window, and were not heard after the other one. */
  void giveUp(long window, long heardWindow) {
    for (TrackedSession session : sessions) {
      SenderProgress progress = session.progress;
      if (progress != null
          && progress.sendsWatermarks()
          && !progress.isDoneWith(window, layout)
          && progress.heardWindow() <= heardWindow) {
        progress.giveUp();
      }
    }
  }

  void doubtAll() {
    for (TrackedSession session : sessions) {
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
    for (TrackedSession session : sessions) {
      count(session, -1);
      if (session.progress != null && session.progress.heardWindow() >= liveFrom) {
        session.progress.noteSeal(window, inStep, layout);
      } else {
        session.progress = null;
      }
      count(session, 1);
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
    return tracked * SenderProgress.BYTES + gaps * Gap.BYTES;
  }

  /** The lightest sessions give way, and so many that this is seldom needed. */
  @Override
  public void shrinkToFit(long budgetBytes) {
    long beyondShare = tracked - trackedWithinShare(budgetBytes);
    if (beyondShare <= 0 || beyondShare <= trackedInFreeRoom()) {
      return;
    }
    List<Followed> followed = new ArrayList<>();
    table.forEach(
        (key, session) -> {
          if (session.progress != null) {
            followed.add(new Followed(key, session, session.progress));
          }
        });
    followed.sort(Comparator.comparingLong(one -> one.progress.weight()));
    for (Followed one : followed.subList(0, (int) (beyondShare - trackedInFreeRoom() * 7 / 8))) {
      long window = one.progress.heardWindow();
      roster.doubt(one.key, one.progress.weight(), layout.endOf(window));
      count(one.session, -1);
      one.session.progress = null;
      one.session.untrackedWindow = window;
      untrackedWindow = Math.max(untrackedWindow, window);
    }
  }

  /** Half is left to the histories, which hold what retries need. */
  private long trackedInFreeRoom() {
    return Math.max(0, freeBytes.getAsLong()) / 2 / RESERVED_EACH;
  }

  private static long trackedWithinShare(long budgetBytes) {
    return (long) (SHARE_OF_BUDGET * budgetBytes / SenderProgress.BYTES);
  }
}
