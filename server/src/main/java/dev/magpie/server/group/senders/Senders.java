package dev.magpie.server.group.senders;

import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.SessionTracker;
import dev.magpie.server.group.retry.Sessions;
import dev.magpie.server.legacy.HeldSpans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * How far a group's senders have come, by their {@link Sessions} and the {@link SenderRoster}. It
 * guides when a window closes and what it then lacks, and has no say in what is a retry. Not
 * thread-safe.
 */
public final class Senders {
  private final Layout layout;
  private final Map<Sessions.Key, TrackedSession> sessions;
  private final LiveSessions live;
  private final Supplier<Stream<String>> liveExporters;
  private final SenderRoster roster;

  public Senders(
      Layout layout,
      Map<Sessions.Key, TrackedSession> sessions,
      Supplier<Stream<String>> liveExporters,
      LongSupplier freeBytes) {
    this.layout = layout;
    this.sessions = sessions;
    this.roster = new SenderRoster(layout);
    this.live = new LiveSessions(layout, sessions, roster, freeBytes);
    this.liveExporters = liveExporters;
  }

  public SenderRoster roster() {
    return roster;
  }

  /** For the {@link Sessions} that fill the table. */
  public SessionTracker<TrackedSession> tracker() {
    return live;
  }

  /** An exporter of spans, which has no session, was heard in this window of the cluster's time. */
  public void noteExport(long window) {
    live.noteUntracked(window);
  }

  /** Tells the roster of a batch that was added, in an entry of this time. */
  public void noteSaved(BatchHead logged, OpenWindows open, long timeMs) {
    BatchHead batch = HeldSpans.asSent(logged);
    if (!batch.retryInfo().leavesNumber() && !batch.retryInfo().comesFromSpool()) {
      roster.noteSaved(batch, sendsWatermarks(batch.id()), open.oldest(), timeMs);
      TrackedSession session = sessions.get(new Sessions.Key(batch.id()));
      if (session != null && session.progress == null && batch.size() > 0) {
        // There was no room to follow it, so nothing shows that it has sent all.
        roster.doubt(new Sessions.Key(batch.id()), 0, timeMs);
      }
    }
  }

  /**
   * A node has refused about so many events of one window, the last of them at this time. A live
   * session's watermarks show by themselves whether those have come since.
   */
  public void noteRefused(BatchId id, boolean isTaken, long events, long atMs) {
    boolean isAccountedFor = sendsWatermarks(id) || isTaken;
    roster.noteRefused(SenderRoster.keyOf(id), isAccountedFor ? 0 : events, atMs);
  }

  /** By source, the recent events of the senders that have not affirmed an open window. */
  public Map<String, Long> unaffirmed(long window) {
    Map<String, Long> bySource = new HashMap<>();
    Map<Sessions.Key, Long> onRoster = roster.unaffirmed(window);
    sessions.forEach(
        (key, session) -> {
          if (session.progress != null) {
            long events = session.progress.unaffirmedIn(window, roster.weightOf(key), layout);
            Long doubted = onRoster.remove(key);
            if (doubted != null && !session.progress.sendsWatermarks()) {
              events = Math.max(events, doubted);
            }
            bySource.merge(key.source(), events, Long::sum);
          }
        });
    onRoster.forEach((key, events) -> bySource.merge(key.source(), events, Long::sum));
    bySource.values().removeIf(events -> events == 0);
    return bySource;
  }

  /**
   * The windows from {@code oldestOpen} on and below the other have closed. A session whose
   * watermark is behind may soon cease to be live, and so enters the roster.
   */
  public void noteSeal(long oldestOpen, long below, boolean onTime) {
    Map<Sessions.Key, Long> behind = new HashMap<>();
    forEachWithWatermarks(
        (key, progress) -> {
          if (progress.hasMarked(layout.startOf(below))) {
            roster.remove(key);
          } else {
            behind.put(key, progress.weight());
          }
        });
    roster.noteSeal(oldestOpen, below, onTime, behind);
  }

  /**
   * For a new owner whose checkpoint had no roster, as in formats 8 and 9. The live senders without
   * watermarks enter it, each as if it had one event where their number is not kept.
   */
  public void enterLiveSenders(long nowMs) {
    sessions.forEach(
        (key, session) -> {
          if (session.progress != null && !session.progress.sendsWatermarks()) {
            roster.assume(key, session.progress.weight(), nowMs);
          }
        });
    liveExporters.get().forEach(name -> roster.assume(SenderRoster.keyOf(name), 1, nowMs));
  }

  private void forEachWithWatermarks(BiConsumer<Sessions.Key, SenderProgress> action) {
    sessions.forEach(
        (key, session) -> {
          if (session.progress != null && session.progress.sendsWatermarks()) {
            action.accept(key, session.progress);
          }
        });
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
  private boolean sendsWatermarks(BatchId id) {
    return isLiveAnd(id, (progress, session) -> progress.sendsWatermarks());
  }

  /** Whether the batch's session is live, and done with this window. */
  public boolean isDoneWith(BatchId id, long window) {
    return isLiveAnd(id, (progress, session) -> progress.isDoneWith(window, layout));
  }

  /**
   * Whether later batches had overtaken this one, which was just added, and no live sender is seen
   * to lack another. Such a retry announces no further ones.
   */
  public boolean wasLastMissing(BatchId id) {
    return !id.isTimed()
        && isLiveAnd(
            id, (progress, session) -> id.sequence() < session.highest() && !progress.lacksBatch())
        && live.lackNoBatch();
  }

  private boolean isLiveAnd(BatchId id, BiPredicate<SenderProgress, TrackedSession> condition) {
    return isLiveAnd(new Sessions.Key(id), condition);
  }

  private boolean isLiveAnd(
      Sessions.Key key, BiPredicate<SenderProgress, TrackedSession> condition) {
    TrackedSession session = sessions.get(key);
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
          Laggard laggard = session.laggardAt(window, layout);
          if (laggard != null) {
            laggards.add(laggard);
          }
        });
    liveExporters.get().forEach(source -> laggards.add(Laggard.untracked(source)));
    return laggards;
  }

  /**
   * Those that have neither finished this window nor been heard since are no longer punctual. It
   * gets no entry, so a new owner may wait for them once more.
   */
  public void giveUpOnSilent(long window) {
    live.giveUp(window, window);
  }

  /** Likewise for those that have been heard since. */
  public void giveUpOnAllBehind(long window) {
    live.giveUp(window, Long.MAX_VALUE);
  }

  /**
   * This window has closed. Senders that were last heard before {@code liveFrom} cease to be live.
   *
   * @param waited whether it has waited beyond its grace. Even a late sender's events found it open
   *     meanwhile, so neither this seal nor the next makes anyone punctual
   */
  public void age(long window, long liveFrom, boolean waited) {
    if (waited) {
      live.doubtAll();
    }
    live.noteSeal(window, liveFrom, waited);
    if (waited) {
      live.doubtAll();
    }
  }

  /** What the progress of the live sessions takes of the heap. */
  public long progressBytes() {
    return live.bytes();
  }

  /** All but each session's progress, which is written with its session. */
  public void writeTo(Checkpoint checkpoint) {
    live.writeTo(checkpoint);
    roster.writeTo(checkpoint);
  }

  public void load(Checkpoint.Item item, ByteSource in) {
    switch (item) {
      case UNTRACKED -> live.noteUntracked(in.signed());
      case SENDER, FORMAT_10_SENDER -> roster.load(item, in);
      case STRANDED -> {
        // The last seal says what these senders owed.
        in.text();
        in.unsigned();
      }
      default -> throw new IllegalArgumentException(item + " is not about senders");
    }
  }

  /** What a checkpoint only sums up or leaves out, since it hardly matters just after a seal. */
  public byte[] sinceSeal() {
    ByteSink out = new ByteSink(1024);
    roster.writeSinceSealTo(out);
    sessions.forEach(
        (key, session) -> {
          if (session.progress != null) {
            session.progress.writeSinceSealTo(out.text(key.source()).text(key.session()));
          }
        });
    return out.toBytes();
  }

  /** After the checkpoint of the same moment. */
  public void loadSinceSeal(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    roster.readSinceSealFrom(in);
    while (in.hasMore()) {
      TrackedSession session = requireNonNull(sessions.get(new Sessions.Key(in.text(), in.text())));
      requireNonNull(session.progress).readSinceSealFrom(in);
    }
  }
}
