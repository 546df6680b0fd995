package dev.magpie.server.group.state;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.group.window.WindowRecorder;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays a group's log as far as it is told. That can begin while another node still owns the
 * group, which leaves little to do at a takeover, and less if it begins with a {@link Snapshot}. It
 * reads only durable entries, and those are the same under every owner. Thread-safe.
 */
public final class Follower {
  private record Wish(long window, CompletableFuture<WindowPart> part) {}

  private final Context context;
  private final int group;
  private final GroupLog log;
  private final GroupMemory memory;
  private final GroupMemory.Lease lease;
  private final LongSupplier published;
  // Each replay continues the one before. After a failure, the next starts afresh.
  private CompletableFuture<@Nullable Replayer> last = CompletableFuture.completedFuture(null);
  // What the last replay went by. If an operator gives up the log's end, the next writer puts other
  // entries there, so no replay is continued past a writer that it has not heard of.
  private @Nullable DurableMark followed;
  private volatile @Nullable OwnerTerm term;
  private volatile @Nullable Wish wish;

  private volatile long replayedMs = Long.MIN_VALUE;

  // What the part that was last wished for takes.
  private volatile long partBytes;
  // Only one replay runs at a time.
  private long largestEntryBytes;

  // The last request for a snapshot, and the latest result at that time.
  private CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
  private long askedAfter = Long.MIN_VALUE;

  // Whether a snapshot waits for the running replay to stop.
  private volatile boolean overtaken;

  // If the replay began with a snapshot, the first window that was open in it.
  private volatile long skippedBelow = Long.MIN_VALUE;

  public Follower(Context context, int group, GroupMemory memory, LongSupplier published) {
    this.memory = memory;
    this.lease = memory.newLease(this::forget);
    this.context = context;
    this.group = group;
    this.log = new GroupLog(context, group);
    this.published = published;
  }

  /** Holds the memory of the replays, and then of the owner. Close it when both are over. */
  public GroupMemory.Lease lease() {
    return lease;
  }

  /** An owner has taken its room. A replay that is running asks for room with its next entry. */
  private synchronized void forget() {
    if (term == null && last.isDone()) {
      followed = null;
      last = CompletableFuture.completedFuture(null);
    }
  }

  /** When it last replayed an entry for a new owner. */
  public long replayedMs() {
    return replayedMs;
  }

  /**
   * Begins afresh with a snapshot from the owner, once for each result, and completes when that is
   * loaded or not to be had. Later calls replay from there up to the mark.
   */
  public synchronized CompletableFuture<?> follow(DurableMark mark) {
    long latest = published.getAsLong();
    // Until a publisher is heard, only the log has the limits for slow events.
    if (latest > askedAfter && latest >= context.firstWindow() && last.isDone()) {
      askedAfter = latest;
      followed = null;
      last = CompletableFuture.completedFuture(null);
      lease.resize(partBytes);
      asked =
          context
              .askOwner(
                  Context.groupLog(group),
                  new Snapshot.Query(group, lease.roomBytes()),
                  Snapshot.TIMEOUT_MS)
              .thenCompose(this::beginWith)
              .handle(
                  (loaded, failure) -> {
                    if (failure != null) {
                      Steps.note(context, "lacking", Context.groupLog(group) + ", " + failure);
                    }
                    return null;
                  });
    } else if (followed != null
        && mark.writer() == followed.writer()
        && mark.end() > followed.end() + 1
        && !last.isCompletedExceptionally()) {
      return catchUp(mark);
    }
    return asked;
  }

  /** A replay that has begun since it was asked for gives way to it, unless that is done. */
  private synchronized CompletableFuture<?> beginWith(Snapshot snapshot) {
    boolean overtakes =
        !last.isDone() && followed != null && followed.writer() == snapshot.mark().writer();
    if (term == null && (overtakes || followed == null)) {
      followed = snapshot.mark();
      overtaken = overtakes;
      last =
          leased(
              last.handleAsync(
                  (done, failure) -> {
                    overtaken = false;
                    return overtakes && done != null ? done : load(snapshot);
                  },
                  context.compute()));
    }
    return last;
  }

  private Replayer load(Snapshot snapshot) {
    lease.resizeOrFail(Snapshot.LOAD_FACTOR * snapshot.bytes().length);
    GroupState state = new GroupState(context, group, context.firstWindow());
    Replayer replayer = snapshot.loadInto(state, published.getAsLong());
    reserve(state, 0);
    skippedBelow = state.oldestOpen();
    Steps.note(context, "loaded", Context.groupLog(group));
    return replayer;
  }

  /** Replays the entries below the mark, unless it is still busy with earlier ones. */
  public synchronized CompletableFuture<?> catchUp(DurableMark mark) {
    if (last.isDone()
        && mark.end() > 0
        && (!last.isCompletedExceptionally() || lease.isWorthTrying())) {
      boolean lacksPart = isPartWanted() && Objects.requireNonNull(wish).window() < skippedBelow;
      if (lacksPart || (followed != null && followed.writer() != mark.writer())) {
        last = CompletableFuture.completedFuture(null);
      }
      // A log's last entry must be read from two copies, until the next one calls it durable.
      boolean grows = followed != null && mark.end() > followed.end() && !isPartWanted();
      // A snapshot may be ahead of the mark, and a takeover must know how far the state has come.
      boolean lags =
          followed != null && followed.writer() == mark.writer() && followed.end() > mark.end();
      followed = lags ? followed : mark;
      last = extend(grows ? mark.end() - 1 : mark.end(), true).thenApply(this::grantWish);
    }
    return last;
  }

  /**
   * Completes if a replay comes upon this window's seal, and the window is then the last that is
   * sealed. Only the oldest unpublished one of those asked for is looked out for.
   */
  public synchronized CompletableFuture<WindowPart> partOf(long window) {
    Wish current = wish;
    if (current == null || current.window() > window || current.window() <= published.getAsLong()) {
      current = new Wish(window, new CompletableFuture<>());
      wish = current;
      partBytes = 0;
    }
    return current.window() == window
        ? current.part()
        : CompletableFuture.failedFuture(Refusal.unavailable("an older window comes first"));
  }

  public synchronized boolean isPartWanted() {
    Wish current = wish;
    return current != null && !current.part().isDone() && current.window() > published.getAsLong();
  }

  /** The state at the end of a log that has just been taken over. Must be the last call. */
  public synchronized CompletableFuture<GroupState> finish(OwnerTerm taken) {
    term = taken;
    if (followed != null && !taken.follows(followed)) {
      last = CompletableFuture.completedFuture(null);
    }
    partBytes = 0;
    return lease.insist(taken, () -> replayAll(taken)).thenApply(Replayer::finish);
  }

  private synchronized CompletableFuture<Replayer> replayAll(OwnerTerm taken) {
    CompletableFuture<Replayer> replayed = extend(taken.nextIndex(), false);
    // A further attempt starts afresh, and nothing must hold on to this one's state meanwhile.
    last = CompletableFuture.completedFuture(null);
    return replayed;
  }

  private Replayer grantWish(Replayer replayer) {
    Wish current = wish;
    GroupState state = replayer.state();
    // After a takeover the recorder is the new owner's.
    if (current == null || term != null) {
      return replayer;
    }
    if (state.oldestOpen() > current.window() && state.recordedFrom() == current.window()) {
      WindowRecorder recorder = state.release(current.window());
      state.dropRecordersBelow(current.window() + 1);
      partBytes = recorder.charge().bytes();
      current.part().completeAsync(recorder::seal, context.compute());
    }
    return replayer;
  }

  private CompletableFuture<Replayer> extend(long end, boolean mayBeAhead) {
    return leased(
        last.exceptionally(failure -> null)
            .thenCompose(
                replayer ->
                    replayer == null || (replayer.next() > end && !mayBeAhead)
                        ? begin(end)
                        : CompletableFuture.completedFuture(replayer))
            .thenCompose(
                replayer -> {
                  reserve(replayer.state(), readBytes(end - replayer.next()));
                  return replay(replayer, end).thenApply(done -> replayer);
                }));
  }

  /** A state that waits is charged what it takes, which may be a fifth of the worst. */
  private CompletableFuture<Replayer> leased(CompletableFuture<Replayer> step) {
    return step.whenComplete(
        (replayer, failure) -> {
          if (replayer != null && term == null) {
            replayer.state().measure();
          }
          lease.resize(replayer == null ? 0 : replayer.state().heapBytes() + partBytes);
        });
  }

  /**
   * What it takes to read so many entries. A standby reads a few at each heartbeat, and would
   * recall the node's loans each time if it reserved as much as a long replay does.
   */
  private long readBytes(long entries) {
    long mostBytes = entries > 0 ? memory.readBytes() : 0;
    return term == null ? Math.min(mostBytes, Math.max(0, entries) * largestEntryBytes) : mostBytes;
  }

  private CompletableFuture<Void> replay(Replayer replayer, long end) {
    long entries = end - replayer.next();
    return log.scan(replayer.next(), end)
        .forEach(
            entry -> {
              apply(entry, replayer);
              // As it is in the log, and unpacked.
              largestEntryBytes = Math.max(largestEntryBytes, 2L * entry.itemBytes());
              reserve(replayer.state(), readBytes(entries));
            })
        .exceptionallyCompose(
            failure -> {
              LostEntries lost = LostEntries.in(failure);
              if (lost == null) {
                return CompletableFuture.failedFuture(failure);
              }
              replayer.skipLost(lost.end());
              return replay(replayer, end);
            });
  }

  /** Once measured and without the sealed window, the state takes no more than it was charged. */
  private void reserve(GroupState state, long readBytes) {
    long besides = readBytes + partBytes;
    if (state.heapBytes() > memory.allowance() || !lease.tryResize(state.heapBytes() + besides)) {
      state.measure();
      if (state.heapBytes() > memory.allowance()) {
        state.dropRecordersBelow(state.oldestOpen());
      }
      lease.resizeOrFail(state.heapBytes() + besides);
    }
  }

  private CompletableFuture<Replayer> begin(long end) {
    Steps.note(context, "replaying", Context.groupLog(group));
    skippedBelow = Long.MIN_VALUE;
    if (end == 0) {
      return CompletableFuture.completedFuture(replayer(context.firstWindow(), 0));
    }
    return log.entryAt(end - 1)
        .thenCompose(
            tail -> {
              long oldestOpen = tail.open().oldest();
              // The publisher is probably waiting for the window that was sealed last.
              return published.getAsLong() < oldestOpen - 1
                  ? beginAt(oldestOpen - 1, tail, end)
                      .exceptionallyCompose(trimmed -> beginAt(oldestOpen, tail, end))
                  : beginAt(oldestOpen, tail, end);
            })
        .exceptionallyCompose(this::beginDespiteLoss);
  }

  /** Without the log's last entry or its first, only a replay of all that is kept will do. */
  private CompletableFuture<Replayer> beginDespiteLoss(Throwable failure) {
    boolean expired =
        Loop.cause(failure) instanceof Refusal refusal && refusal.status() == Refusal.EXPIRED;
    if (!expired && LostEntries.in(failure) == null) {
      return CompletableFuture.failedFuture(failure);
    }
    return log.firstIndex()
        .thenCompose(
            first ->
                log.entryAt(first)
                    .handle((entry, problem) -> problem != null && LostEntries.in(problem) != null)
                    .thenCompose(
                        firstIsLost ->
                            expired && !firstIsLost
                                ? CompletableFuture.failedFuture(failure)
                                : CompletableFuture.completedFuture(
                                    replayer(context.firstWindow(), first))));
  }

  /** Sessions come from the checkpoint and what follows it; a window may begin earlier. */
  private CompletableFuture<Replayer> beginAt(long window, GroupEntry tail, long end) {
    return log.startOf(window, end)
        .thenApply(start -> replayer(window, Math.min(start, tail.checkpoint())));
  }

  private Replayer replayer(long window, long index) {
    return new Replayer(new GroupState(context, group, window), index);
  }

  private void apply(GroupEntry entry, Replayer replayer) {
    OwnerTerm taken = term;
    if (taken != null) {
      if (taken.hasEnded()) {
        throw new CancellationException();
      }
      replayedMs = taken.loop().nowMs();
    } else if (overtaken) {
      throw new CancellationException();
    }
    replayer.apply(entry, published.getAsLong());
  }
}
