package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * How far a group's senders have come, by their {@link Sessions} and the {@link Roster}. It guides
 * when a window closes and what it then lacks, and has no say in what is a retry. Not thread-safe.
 */
public final class Senders {
  private final Layout layout;
  private final Map<Sessions.Key, Session> sessions;
  private final LiveSessions live;
  private final SpanMemory spanMemory;
  private Roster roster;

  Senders(
      Layout layout,
      Map<Sessions.Key, Session> sessions,
      LiveSessions live,
      SpanMemory spanMemory) {
    this.layout = layout;
    this.sessions = sessions;
    this.live = live;
    this.spanMemory = spanMemory;
    this.roster = new Roster(layout);
  }

  public Roster roster() {
    return roster;
  }

  /** For a checkpoint of a format that has no roster. */
  public void keepRosterOf(Senders earlier) {
    roster = earlier.roster;
  }

  /**
   * For such a format too: a seal has named the source as owing. Those of its sessions that are no
   * longer live enter the roster, each with all these events.
   */
  public void assumeMissing(String source, long events, long oldestOpen) {
    long startMs = layout.startOf(oldestOpen);
    boolean hasSessions = false;
    for (Map.Entry<Sessions.Key, Session> named : sessions.entrySet()) {
      Session session = named.getValue();
      if (named.getKey().source().equals(source)
          && !session.hasLeft()
          && session.idleSeals() * layout.windowMs() < 2 * Roster.CHRONIC_MS) {
        hasSessions = true;
        if (session.progress == null) {
          Laggard.Watermark last =
              new Laggard.Watermark(
                  named.getKey().session(), startMs, Long.MIN_VALUE, 0, events, 0, 0, oldestOpen);
          roster.enter(List.of(new Laggard(source, oldestOpen, events, last)), oldestOpen);
        }
      }
    }
    if (!hasSessions) {
      roster.assume(source, events, startMs);
    }
  }

  /** Tells the roster of a batch that was added, in an entry of this time. */
  public void noteSaved(BatchHead logged, OpenWindows open, long timeMs) {
    BatchHead batch = HeldSpans.asSent(logged);
    if (batch.label().leavesNumber()) {
      return;
    }
    BatchId id = batch.id();
    Session session = sessions.get(new Sessions.Key(id));
    Progress progress = session == null ? null : session.progress;
    Coverage.Order order =
        session == null || progress == null || id.isTimed()
            ? Coverage.Order.UNKNOWN
            : progress.orderOf(id.sequence(), session);
    Laggard was =
        progress == null ? null : progress.noteLogged(batch, open.oldest(), timeMs, layout);
    if (was != null && roster.hasRoom()) {
      roster.enter(List.of(was), open.oldest());
    }
    roster.noteSaved(
        batch, progress != null && progress.sendsWatermarks(), order, open.oldest(), timeMs);
  }

  public boolean hasLiveSenders() {
    return !live.isEmpty();
  }

  /** Whether a batch of the source has come in this window of the cluster's time, or since. */
  public boolean hasHeard(String source, long window) {
    return roster.hasHeard(source, layout.startOf(window)) || live.hasHeard(source, window);
  }

  /** What the live senders still owe to an open window. */
  public Awaited awaited(long window) {
    return live.awaited(window);
  }

  /** Whether the batch's session is live, and its watermarks show what it still owes. */
  public boolean sendsWatermarks(BatchId id) {
    return isLiveAnd(id, (progress, session) -> progress.sendsWatermarks());
  }

  /** Whether the batch's session is live, and done with this window. */
  public boolean isDoneWith(BatchId id, long window) {
    return isLiveAnd(id, (progress, session) -> progress.isDoneWith(window));
  }

  /** Whether the batch's session is live, and no number before its newest is missing. */
  public boolean lacksNoBatch(BatchId id) {
    return isLiveAnd(id, (progress, session) -> !progress.lacksBatchOf(session));
  }

  /**
   * Whether later batches had overtaken this one, which was just added, and no live sender is seen
   * to lack another. Such a retry announces no further ones.
   */
  public boolean wasLastMissing(BatchId id) {
    return !id.isTimed()
        && isLiveAnd(
            id,
            (progress, session) ->
                id.sequence() < session.highest() && !progress.lacksBatchOf(session))
        && live.lackNoBatch();
  }

  private boolean isLiveAnd(BatchId id, BiPredicate<Progress, Session> condition) {
    Session session = sessions.get(new Sessions.Key(id));
    return session != null && session.progress != null && condition.test(session.progress, session);
  }

  /** Whether the batch's session was on time until the last seal that was. */
  public boolean wasPunctual(BatchId id) {
    return isLiveAnd(id, (progress, session) -> progress.wasPunctual());
  }

  /**
   * The live sessions that are not done with the window, and the live exporters, which never are.
   */
  public List<Laggard> laggardsAt(long window) {
    List<Laggard> laggards = new ArrayList<>();
    sessions.forEach(
        (key, session) -> {
          Laggard laggard = session.laggardAt(window, key.session(), layout);
          if (laggard != null) {
            laggards.add(laggard);
          }
        });
    spanMemory.liveSources().forEach(source -> laggards.add(Laggard.untracked(source)));
    return laggards;
  }

  /**
   * Those that have neither finished this window nor been heard since are no longer punctual. It
   * gets no entry, so a new owner may wait for them once more.
   */
  public void giveUpOnSilent(long window) {
    live.giveUpOnSilent(window);
  }
}
