package dev.magpie.server.api.routes;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.FairBudget;
import dev.magpie.server.api.FairBudget.Caller;
import dev.magpie.server.api.Limits;
import dev.magpie.server.runtime.Loop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Congestion control for each sender's bodies and frames. A body costs much before any group can
 * refuse it, so a sender may have only a window of them between parsing and answer. The others wait
 * unparsed, which costs no processor and keeps their sender from trying again. Thread-safe.
 *
 * <p>The window grows by a body's weight with each prompt answer, and is halved by a slow one or by
 * backpressure. It counts bytes, so a light sender with many bodies gets as much through as a heavy
 * one with few. A sender that waits for each answer before its next body is never held up.
 */
public final class Pacer {
  /** No window is smaller, and no body weighs more. */
  static final int FULL_BYTES = 512 << 10;

  /** An answer that takes longer shows that the cluster is behind. */
  private static final long SLOW_MS = 500;

  /**
   * A body that waits for an owner that is gone must not keep its sender's others back for good.
   */
  private static final long LONGEST_TURN_MS = 2500;

  interface Timers {
    long nowMs();

    /** Runs the task later on another thread, unless it is cancelled. */
    Future<?> schedule(long delayMs, Runnable task);
  }

  private static final class SystemTimers implements Timers {
    private final ScheduledThreadPoolExecutor thread =
        new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("magpie-pace", true));

    SystemTimers() {
      thread.setRemoveOnCancelPolicy(true);
      // So that there is nothing to close.
      thread.setKeepAliveTime(10, SECONDS);
      thread.allowCoreThreadTimeOut(true);
    }

    @Override
    public long nowMs() {
      return NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public Future<?> schedule(long delayMs, Runnable task) {
      return thread.schedule(task, delayMs, MILLISECONDS);
    }
  }

  /** It exists only while its sender has a turn, or waits for one. */
  private static final class Lane {
    final Deque<Turn> waiting = new ArrayDeque<>();
    long windowBytes = FULL_BYTES;
    long runningBytes;
  }

  /** One body's place in its sender's window. */
  public final class Turn {
    private final Caller sender;
    private final Lane lane;
    private final int heldBytes;
    private final CompletableFuture<Turn> begun = new CompletableFuture<>();
    // Ends the wait, and later the turn.
    private Future<?> timer = CompletableFuture.completedFuture(null);
    private int bytes;
    private long begunMs;
    private boolean ended;

    private Turn(Caller sender, Lane lane, int bytes, int heldBytes) {
      this.heldBytes = heldBytes;
      this.sender = sender;
      this.lane = lane;
      this.bytes = bytes;
    }

    /** The body is answered, with this failure if any. */
    public void answered(@Nullable Throwable failure) {
      end(
          failure != null
              && Loop.cause(failure) instanceof Refusal refusal
              && refusal.status() == Refusal.OVERLOADED);
    }

    /** Only the first call counts. */
    void end(boolean backpressure) {
      long pauseMs;
      synchronized (Pacer.this) {
        if (!markEnded()) {
          return;
        }
        long tookMs = timers.nowMs() - begunMs;
        boolean congested = backpressure || tookMs > SLOW_MS;
        lane.windowBytes =
            congested
                ? Math.max(FULL_BYTES, lane.windowBytes / 2)
                : Math.min((long) mostWaiting * FULL_BYTES, lane.windowBytes + bytes);
        // Even one body at a time can be all that the cluster does, so the others get as long.
        boolean pause = congested && !lane.waiting.isEmpty();
        pauseMs = pause ? Math.min(Math.max(tookMs, SLOW_MS), LONGEST_TURN_MS - tookMs) : 0;
      }
      if (pauseMs > 0) {
        timers.schedule(pauseMs, this::free);
      } else {
        free();
      }
    }

    /** For a compressed body, once its size is known. */
    void weigh(int contentBytes) {
      synchronized (Pacer.this) {
        if (!ended) {
          lane.runningBytes += weightOf(contentBytes) - bytes;
          bytes = weightOf(contentBytes);
        }
      }
      advance(lane);
    }

    /** No answer is to be waited for. */
    public void cancel() {
      if (markEnded()) {
        free();
      }
    }

    private boolean markEnded() {
      synchronized (Pacer.this) {
        boolean first = !ended;
        ended = true;
        timer.cancel(false);
        return first;
      }
    }

    private void free() {
      synchronized (Pacer.this) {
        lane.runningBytes -= bytes;
        dropLaneIfIdle();
      }
      advance(lane);
    }

    private void giveUp() {
      synchronized (Pacer.this) {
        if (!lane.waiting.remove(this)) {
          return;
        }
        stopWaiting();
        dropLaneIfIdle();
      }
      begun.completeExceptionally(tooMuch());
    }

    private void stopWaiting() {
      timer.cancel(false);
      waitingRoom.giveBack(sender, heldBytes);
    }

    private void dropLaneIfIdle() {
      if (lane.runningBytes == 0 && lane.waiting.isEmpty()) {
        lanes.remove(sender);
      }
    }
  }

  private final Timers timers;
  private final int mostWaiting;
  private final long patienceMs;
  // Waiting bodies stay in the port's buffer, which is shared out by address and not by source. So
  // they get only half of it, or a flood would keep all others at its address from being received.
  private final FairBudget waitingRoom;
  private final Map<Caller, Lane> lanes = new HashMap<>();

  public static Pacer of(Limits limits) {
    return new Pacer(
        new SystemTimers(),
        Math.max(16, limits.connections() / 8),
        limits.patienceMs() / 12,
        limits.bufferBytes() / 2);
  }

  /** The last limit is for all senders together, and the others are for each. */
  Pacer(Timers timers, int mostWaiting, long patienceMs, long waitingBytes) {
    this.waitingRoom = new FairBudget(waitingBytes, 7);
    this.timers = timers;
    this.mostWaiting = mostWaiting;
    this.patienceMs = patienceMs;
  }

  /**
   * Completes when the body may be parsed, or fails with a {@link Refusal}.
   *
   * @param bytes its size once it is inflated, as far as that is known
   * @param heldBytes what it takes while it waits
   */
  public CompletableFuture<Turn> await(Caller caller, String source, int bytes, int heldBytes) {
    Caller sender = new Caller(caller.token(), caller.host() + "\n" + source);
    Turn turn;
    List<Turn> refused = new ArrayList<>();
    synchronized (this) {
      Lane lane = lanes.computeIfAbsent(sender, first -> new Lane());
      turn = new Turn(sender, lane, weightOf(bytes), heldBytes);
      if (lane.runningBytes < lane.windowBytes && lane.waiting.isEmpty()) {
        begin(turn);
        return CompletableFuture.completedFuture(turn);
      }
      if (lane.waiting.size() < mostWaiting && takeRoom(turn, refused)) {
        turn.timer = timers.schedule(patienceMs, turn::giveUp);
        lane.waiting.add(turn);
      } else {
        refused.add(turn);
      }
    }
    refused.forEach(each -> each.begun.completeExceptionally(tooMuch()));
    return turn.begun;
  }

  /**
   * Several floods leave less room than one large body needs. So the newest bodies of heavier
   * senders make way for it, and are added to those that are to be refused.
   */
  private boolean takeRoom(Turn turn, List<Turn> refused) {
    while (!waitingRoom.tryTake(turn.sender, 0, turn.heldBytes)) {
      Optional<Caller> heavier = waitingRoom.heavierThan(turn.sender, turn.heldBytes);
      if (heavier.isEmpty()) {
        return false;
      }
      Turn newest = requireNonNull(lanes.get(heavier.get())).waiting.removeLast();
      newest.stopWaiting();
      newest.dropLaneIfIdle();
      refused.add(newest);
    }
    return true;
  }

  private void advance(Lane lane) {
    List<Turn> due = new ArrayList<>();
    synchronized (this) {
      while (lane.runningBytes < lane.windowBytes && !lane.waiting.isEmpty()) {
        Turn turn = lane.waiting.remove();
        turn.stopWaiting();
        begin(turn);
        due.add(turn);
      }
    }
    due.forEach(turn -> turn.begun.complete(turn));
  }

  private void begin(Turn turn) {
    turn.begunMs = timers.nowMs();
    turn.timer = timers.schedule(LONGEST_TURN_MS, () -> turn.end(true));
    turn.lane.runningBytes += turn.bytes;
  }

  private static int weightOf(int bytes) {
    return Math.max(1, Math.min(FULL_BYTES, bytes));
  }

  private static Refusal tooMuch() {
    return Refusal.overloaded("this source sends more at once than the cluster can save");
  }
}
