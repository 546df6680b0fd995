package dev.magpie.server.takeover;

import dev.magpie.server.log.DurableMark;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.log.LogWriter;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Retry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One unbroken spell as a log's writer. The first failure ends it, and nothing that was started
 * through it runs afterwards. So its holder never repairs state: the next tenure rebuilds it from
 * the log. Belongs to its loop, apart from the methods that say otherwise.
 */
public final class Tenure {
  private static final Logger LOG = LoggerFactory.getLogger(Tenure.class);

  /** An append that takes longer than this is a sign of trouble. */
  private static final long PROMPT_MS = 500;

  private static final long CHECK_MS = 100;

  /** Refusals that are no further apart than this belong to one overload. */
  private static final long OVERLOAD_GAP_MS = 1500;

  private record Append(long index, long sentMs, Runnable whenDurable) {}

  private final String log;
  private final long epoch;
  private final Loop loop;
  private final long beganMs;
  private final Deque<Append> appends = new ArrayDeque<>();
  private final List<Runnable> endActions = new ArrayList<>();
  private volatile @Nullable LogWriter writer;
  private long nextIndex;
  private long checkedMs;
  private long longestGapMs;
  private volatile boolean serving;
  private volatile long progressMs;
  private volatile long firstRefusalMs;
  private volatile long lastRefusalMs = Long.MIN_VALUE / 2;
  private volatile int copies;
  private volatile @Nullable String hindrance;
  private volatile @Nullable String endReason;

  public Tenure(String log, long epoch, Loop loop) {
    this.log = log;
    this.epoch = epoch;
    this.loop = loop;
    this.beganMs = loop.nowMs();
    this.progressMs = beganMs;
  }

  /** Fences earlier writers, then runs the task with {@link #nextIndex} at the log's end. */
  public void takeOver(LogStore logs, Runnable then) {
    loop.after(
        logs.takeOver(log, epoch),
        taken -> {
          if (hasEnded()) {
            taken.close();
            return;
          }
          writer = taken;
          nextIndex = taken.start();
          copies = taken.copies();
          noteProgress();
          then.run();
        },
        this::fail);
  }

  /** Says that recovery is over. From now on, progress means that appends are prompt. */
  public void beginServing() {
    serving = true;
    checkedMs = loop.nowMs();
    if (loop.nowMs() - beganMs > PROMPT_MS) {
      LOG.info("Recovering {} took {} ms", log, loop.nowMs() - beganMs);
    }
    repeat(
        CHECK_MS,
        () -> {
          copies = writer().copies();
          longestGapMs = Math.max(longestGapMs, loop.nowMs() - checkedMs);
          checkedMs = loop.nowMs();
          boolean prompt =
              appends.isEmpty() || loop.nowMs() - appends.getFirst().sentMs() <= PROMPT_MS;
          if (prompt && hindrance == null) {
            if (stalledMs() > 2 * PROMPT_MS) {
              LOG.info(
                  "Writing {} was slow for {} ms; at most {} ms of that was this node's own delay",
                  log,
                  stalledMs(),
                  longestGapMs);
            }
            longestGapMs = 0;
            noteProgress();
          }
        });
  }

  /** While there is one, prompt appends are no progress, so that a standby may try its luck. */
  public void setHindrance(@Nullable String what) {
    hindrance = what;
  }

  public void noteProgress() {
    progressMs = loop.nowMs();
  }

  public long nextIndex() {
    return nextIndex;
  }

  /** See {@link LogWriter#follows}. */
  public boolean follows(DurableMark earlier) {
    return writer().follows(earlier);
  }

  public boolean hasRoom() {
    return writer().hasRoom();
  }

  public long fittingBytes() {
    return writer().fittingBytes();
  }

  /** The tasks run in the order of their entries. */
  public void append(byte[] entry, Runnable whenDurable) {
    long index = nextIndex++;
    appends.addLast(new Append(index, loop.nowMs(), whenDurable));
    after(
        writer().append(entry),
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

  /** Continues on the loop, or ends the tenure if the future fails. */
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

  public void repeat(long pauseMs, Runnable task) {
    task.run();
    schedule(pauseMs, () -> repeat(pauseMs, task));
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
  }

  private void fail(Throwable failure) {
    endNow(Retry.reasonOf(failure));
  }

  private void endNow(String reason) {
    if (!hasEnded()) {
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

  public boolean isServing() {
    return serving && !hasEnded();
  }

  @Nullable String endReason() {
    return endReason;
  }

  /** How long ago this tenure was last seen to get on with its work. */
  long stalledMs() {
    return loop.nowMs() - progressMs;
  }

  /** Says that work was turned away, because there is too much of it. */
  public void noteOverload() {
    long nowMs = loop.nowMs();
    if (nowMs - lastRefusalMs > OVERLOAD_GAP_MS) {
      firstRefusalMs = nowMs;
    }
    lastRefusalMs = nowMs;
  }

  /** For how long work has been turned away; 0 if that has ended. */
  long overloadedMs() {
    return loop.nowMs() - lastRefusalMs > OVERLOAD_GAP_MS ? 0 : lastRefusalMs - firstRefusalMs;
  }

  @Nullable String hindrance() {
    return hindrance;
  }

  String whyStalled() {
    return Objects.requireNonNullElse(hindrance, "its entries are slow to become durable");
  }

  @Nullable DurableMark mark() {
    LogWriter taken = writer;
    return taken == null ? null : taken.mark();
  }

  int copies() {
    return copies;
  }
}
