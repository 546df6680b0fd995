package dev.magpie.server.failover.takeover;

import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One unbroken spell as a log's writer. The first failure ends it, and nothing that was started
 * through it runs afterwards. So its holder never repairs state: the next term rebuilds it from the
 * log. Belongs to its loop, apart from the methods that say otherwise.
 */
public final class OwnerTerm {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerTerm.class);

  private static final long CHECK_MS = 100;

  private record Append(long index, long sentMs, Runnable whenDurable) {}

  /** A loop that is later than this may never come round. */
  private static final long HUNG_MS = 800;

  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();
  private final String log;
  private final long epoch;
  private final Loop loop;
  private final Supplier<CompletableFuture<Boolean>> isReplaced;
  private final Supplier<CompletableFuture<Boolean>> isKnownToBeReplaced;
  private final long beganMs;
  private final Deque<Append> appends = new ArrayDeque<>();
  private final List<Runnable> endActions = new ArrayList<>();
  private final AtomicLong events = new AtomicLong();
  private volatile @Nullable LogWriter writer;
  private long nextIndex;
  private long fencingMs;
  private volatile boolean warmsUpFence;
  private volatile boolean serving;
  private volatile long checkedMs;
  private volatile long appendDelayMs;
  private volatile long hinderedSinceMs;
  private volatile long ownedSinceMs;
  private volatile long offeredMs = Long.MIN_VALUE / 2;
  private volatile long dueMs = Long.MAX_VALUE;
  private volatile long endedMs;
  private volatile int copies;
  private volatile @Nullable String hindrance;
  private volatile @Nullable String endReason;

  public OwnerTerm(String log, long epoch, Loop loop) {
    this(log, epoch, loop, OwnerTerm::never, OwnerTerm::never);
  }

  /**
   * @param isReplaced tells whether a later process has this node's id, and so its epochs
   * @param isKnownToBeReplaced the same, but quick and maybe stale
   */
  public OwnerTerm(
      String log,
      long epoch,
      Loop loop,
      Supplier<CompletableFuture<Boolean>> isReplaced,
      Supplier<CompletableFuture<Boolean>> isKnownToBeReplaced) {
    this.isKnownToBeReplaced = isKnownToBeReplaced;
    this.isReplaced = isReplaced;
    this.log = log;
    this.epoch = epoch;
    this.loop = loop;
    this.beganMs = loop.nowMs();
    this.checkedMs = beganMs;
    this.ownedSinceMs = beganMs;
  }

  /** Fences earlier writers, then runs the task with {@link #nextIndex} at the log's end. */
  public void takeOver(LogStore logs, Runnable then) {
    Supplier<CompletableFuture<LogWriter>> takeover =
        () -> unlessReplaced(() -> logs.takeOver(log, epoch));
    await(
        warmsUpFence
            ? takeover.get().thenCompose(first -> againIfEmpty(first, takeover))
            : takeover.get(),
        then);
  }

  /**
   * Has a new log opened twice, so that there is a segment to fence. Otherwise a node that founded
   * its logs would first run that code when another has failed. Call before the term begins.
   */
  public void warmUpFence() {
    warmsUpFence = true;
  }

  private CompletableFuture<LogWriter> againIfEmpty(
      LogWriter first, Supplier<CompletableFuture<LogWriter>> takeover) {
    if (first.start() > 0 || hasEnded()) {
      return CompletableFuture.completedFuture(first);
    }
    first.close();
    return takeover.get();
  }

  /** See {@link LogStore#takeOver(String, long, LongUnaryOperator)}. */
  public void takeOver(LogStore logs, LongUnaryOperator pastLoss, Runnable then) {
    await(unlessReplaced(() -> logs.takeOver(log, epoch, pastLoss)), then);
  }

  /**
   * A successor that was fenced within its own epoch would still pass for the current writer, so
   * nothing may be written after that. Only the check after the fence proves that it was not; the
   * one before only spares the successor needless takeovers, and so need not wait for a vote.
   */
  private CompletableFuture<LogWriter> unlessReplaced(
      Supplier<CompletableFuture<LogWriter>> takeover) {
    return refuseIf(isKnownToBeReplaced)
        .thenCompose(checked -> takeover.get())
        .thenCompose(
            taken ->
                refuseIf(isReplaced)
                    .thenApply(checked -> taken)
                    .whenComplete(
                        (proven, failure) -> {
                          if (failure != null) {
                            taken.close();
                          }
                        }));
  }

  private static CompletableFuture<Boolean> never() {
    return CompletableFuture.completedFuture(false);
  }

  private static CompletableFuture<Void> refuseIf(Supplier<CompletableFuture<Boolean>> isReplaced) {
    return isReplaced
        .get()
        .thenCompose(
            replaced ->
                replaced
                    ? CompletableFuture.failedFuture(
                        new LogException("another process has started with this node's id"))
                    : CompletableFuture.completedFuture(null));
  }

  private void await(CompletableFuture<LogWriter> takeover, Runnable then) {
    checkUntilServing();
    loop.after(
        takeover,
        taken -> {
          if (hasEnded()) {
            taken.close();
            return;
          }
          writer = taken;
          fencingMs = loop.nowMs() - beganMs;
          nextIndex = taken.start();
          copies = taken.copies();
          then.run();
        },
        this::fail);
  }

  private void checkUntilServing() {
    if (!serving) {
      checkedMs = loop.nowMs();
      schedule(CHECK_MS, this::checkUntilServing);
    }
  }

  /** Says that recovery is over. From now on, a loop that is late counts against this node. */
  public void beginServing() {
    LOG.info(
        "Serving {} after {} ms of recovery, {} of them for the fence",
        log,
        loop.nowMs() - beganMs,
        fencingMs);
    repeat(
        CHECK_MS,
        () -> {
          copies = writer().copies();
          checkedMs = loop.nowMs();
          appendDelayMs = appends.isEmpty() ? 0 : checkedMs - appends.getFirst().sentMs();
        });
    serving = true;
  }

  /** Says what keeps this node from doing the log's work, which another node might do. */
  public void setHindrance(@Nullable String what) {
    if (hindrance == null) {
      hinderedSinceMs = loop.nowMs();
    }
    hindrance = what;
  }

  /** Says when the grace ends of the oldest window that the log has yet to deliver. */
  public void setDueIn(long ms) {
    dueMs = Math.max(ownedSinceMs, loop.nowMs() + ms);
  }

  public long nextIndex() {
    return nextIndex;
  }

  /** All entries below this index are durable. */
  public long durableEnd() {
    return appends.isEmpty() ? nextIndex : appends.getFirst().index();
  }

  /** See {@link LogWriter#follows}. */
  public boolean follows(DurableMark earlier) {
    return writer().follows(earlier);
  }

  public boolean hasRoom() {
    return writer().hasRoom();
  }

  /** See {@link LogWriter#isSpent}. */
  public boolean isSpent() {
    return writer().isSpent();
  }

  /** See {@link LogWriter#reachesQuorum}. */
  public boolean reachesQuorum() {
    return writer().reachesQuorum();
  }

  /** See {@link LogWriter#tryDisks}. */
  public boolean tryDisks() {
    return writer().tryDisks();
  }

  public long fittingBytes() {
    return writer().fittingBytes();
  }

  /** The tasks run in the order of their entries. */
  public void append(byte[] entry, Runnable whenDurable) {
    follow(writer().append(entry), whenDurable);
  }

  /** See {@link LogWriter#append(byte[], long)}. */
  public void appendWithin(long mayWaitMs, byte[] entry) {
    follow(writer().append(entry, mayWaitMs), () -> {});
  }

  private void follow(CompletableFuture<Void> appended, Runnable whenDurable) {
    long index = nextIndex++;
    appends.addLast(new Append(index, loop.nowMs(), whenDurable));
    after(
        appended,
        durable -> {
          while (!hasEnded() && !appends.isEmpty() && appends.getFirst().index() <= index) {
            appends.removeFirst().whenDurable().run();
          }
        });
  }

  /** Runs the task once everything appended so far is durable. */
  public void afterAppends(Runnable task) {
    if (appends.isEmpty()) {
      task.run();
    } else {
      appends.addLast(new Append(nextIndex - 1, loop.nowMs(), task));
    }
  }

  /** Continues on the loop, or ends the term if the future fails. */
  public <T> void after(CompletableFuture<T> future, Consumer<T> then) {
    loop.after(
        future,
        value -> {
          if (!hasEnded()) {
            then.accept(value);
          }
        },
        this::fail);
  }

  /** Thread-safe. */
  public void schedule(long delayMs, Runnable task) {
    loop.schedule(
        delayMs,
        () -> {
          if (!hasEnded()) {
            task.run();
          }
        });
  }

  public void repeat(long periodMs, Runnable task) {
    task.run();
    loop.atNextTick(
        periodMs,
        () -> {
          if (!hasEnded()) {
            repeat(periodMs, task);
          }
        });
  }

  public void atEnd(Runnable action) {
    if (hasEnded()) {
      action.run();
    } else {
      endActions.add(action);
    }
  }

  /** Thread-safe. */
  public void end(String reason) {
    loop.execute(() -> endNow(reason));
    if (uncheckedMs() > HUNG_MS) {
      abandoned.complete(null);
    }
  }

  /**
   * The action runs if the term is told to end while its loop hangs, which may never come round to
   * {@link #atEnd}. It runs on the thread that tells it. Thread-safe.
   */
  public void ifAbandoned(Runnable action) {
    abandoned.thenRun(action);
  }

  private void fail(Throwable failure) {
    endNow(Retry.reasonOf(failure));
  }

  private void endNow(String reason) {
    if (!hasEnded()) {
      endedMs = loop.nowMs();
      endReason = reason;
      if (writer != null) {
        writer.close();
      }
      appends.clear();
      endActions.forEach(Runnable::run);
    }
  }

  private LogWriter writer() {
    return Objects.requireNonNull(writer, "the log is not taken over yet");
  }

  // All that follows is thread-safe.

  public void noteEvents(long logged) {
    events.addAndGet(logged);
  }

  /** How many it has logged since the last call. Retries do not count, as they come with delay. */
  public long takeEvents() {
    return events.getAndSet(0);
  }

  public String log() {
    return log;
  }

  public long epoch() {
    return epoch;
  }

  public Loop loop() {
    return loop;
  }

  public boolean hasEnded() {
    return endReason != null;
  }

  /** Whether it could still append. A writer can fail while it is idle. */
  public boolean canWrite() {
    LogWriter taken = writer;
    return taken != null && !taken.hasFailed() && !hasEnded();
  }

  /** See {@link LogWriter#confirmEnd}. */
  public CompletableFuture<Long> confirmEnd() {
    return writer().confirmEnd();
  }

  public boolean isServing() {
    return serving && !hasEnded();
  }

  /** Whether it has fenced the log, and so replays or serves it. */
  boolean isOpen() {
    return writer != null && !hasEnded();
  }

  @Nullable String endReason() {
    return endReason;
  }

  boolean hasBeenOverFor(long ms) {
    return hasEnded() && loop.nowMs() - endedMs >= ms;
  }

  /** How late the loop is. A recovery may keep it as busy as it likes. */
  long loopDelayMs() {
    return isServing() ? Math.max(0, loop.nowMs() - checkedMs - CHECK_MS) : 0;
  }

  /** For how long the loop has not come round to this term, be it serving or not. */
  long uncheckedMs() {
    return loop.nowMs() - checkedMs;
  }

  public long ageMs() {
    return loop.nowMs() - beganMs;
  }

  /** The last owner offered the log by the plan at this time, and so was well. Thread-safe. */
  void noteOfferedAt(long atMs) {
    offeredMs = atMs;
  }

  /** Very long, unless the log came by such an offer. */
  public long sinceOfferMs() {
    return loop.nowMs() - offeredMs;
  }

  /** Counts from when this node got the log at the earliest, and only once it has served it. */
  long overdueMs() {
    return loop.nowMs() - Math.min(loop.nowMs(), dueMs);
  }

  /** The window that this node held in that term is still held. */
  void succeed(OwnerTerm ended) {
    ownedSinceMs = ended.ownedSinceMs;
    dueMs = ended.dueMs;
  }

  public long appendDelayMs() {
    return appendDelayMs;
  }

  long hinderedMs() {
    return hindrance == null || hasEnded() ? 0 : loop.nowMs() - hinderedSinceMs;
  }

  @Nullable String hindrance() {
    return hindrance;
  }

  /** Null until the log is taken over. Thread-safe. */
  public @Nullable DurableMark mark() {
    LogWriter taken = writer;
    return taken == null ? null : taken.mark();
  }

  int copies() {
    return copies;
  }
}
