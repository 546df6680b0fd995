package dev.magpie.server.failover.placement;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * How far behind this node is: the time that a batch of its groups now waits, from its sender to
 * the log. journal/decisions/failover/knowing-the-backlog.md compares the signals. Belongs to the
 * controller's loop.
 */
public final class NodeBacklog {
  /** Where a node's batches wait, and how many there are. Called on the controller's loop. */
  public interface Gauges {
    /** Until they are read, by their senders' stamps. 0 if that is not known. */
    long unreadMs();

    /** Completes when the threads of the port and of the groups have done all that now waits. */
    CompletableFuture<?> threadsCatchUp();

    /** How long the oldest entry of a typical group has waited for its copies. */
    long uncopiedMs();

    /** How many events its groups have logged since the last call. */
    long takeEvents();
  }

  /** Its mean and its greatest size between two results. */
  record Spell(long meanMs, long longestMs) {
    static final Spell NONE = new Spell(0, 0);
  }

  /** A healthy node that is half full has more only for a moment, at a window's close. */
  static final long SHORT_MS = 30;

  /** One tick is so small a part of the mean. */
  private static final int MEAN_TICKS = 20;

  private static final int RECENT_TICKS = 5;

  /** One stall counts only up to this length. Longer ones are for the standbys. */
  private static final long STALL_MS = 400;

  /**
   * No tick counts for more than twice the mean and this, so a brief peak hardly raises it. It
   * doubles while a result is due, when even such a peak does harm.
   */
  private static final long RISE_MS = 200;

  private final Loop loop;
  private final Gauges gauges;
  private final long[] recent = new long[RECENT_TICKS];
  private int next;
  private double meanMs;
  private LongSummaryStatistics spell = new LongSummaryStatistics();
  // When the work that the threads have yet to catch up with was due, if there is any.
  private long awaitedMs;
  private boolean awaitsThreads;
  private long stalledMs = Long.MIN_VALUE / 2;
  // The parts of the last measure.
  private long wayMs;
  private long threadsMs;
  private long copiesMs;

  NodeBacklog(Loop loop, Gauges gauges) {
    this.loop = loop;
    this.gauges = gauges;
  }

  /**
   * To be called at each tick while there is anything to measure.
   *
   * @param linkMs a round trip to other nodes, which is all that shows the way of batches without
   *     stamps
   */
  void measure(long linkMs, boolean resultIsDue) {
    wayMs = Math.max(gauges.unreadMs(), linkMs);
    if (awaitsThreads) {
      threadsMs = loop.nowMs() - awaitedMs;
    }
    // While its threads are prompt, an entry waits for disks, and any owner's would.
    copiesMs = threadsMs < SHORT_MS ? 0 : gauges.uncopiedMs();
    long ms = wayMs + Math.max(threadsMs, copiesMs);
    recent[next] = ms;
    next = (next + 1) % RECENT_TICKS;
    spell.accept(ms);
    if (!awaitsThreads || threadsMs <= STALL_MS) {
      meanMs += Math.min(ms - meanMs, meanMs + (resultIsDue ? 2 : 1) * RISE_MS) / MEAN_TICKS;
    } else {
      stalledMs = loop.nowMs();
    }
    if (!awaitsThreads) {
      awaitsThreads = true;
      awaitedMs = loop.dueMs();
      loop.after(gauges.threadsCatchUp(), done -> noteCaughtUp(), shutdown -> {});
    }
  }

  private void noteCaughtUp() {
    awaitsThreads = false;
    threadsMs = loop.nowMs() - awaitedMs;
  }

  /** For a node that has no batches, and whose threads may sleep. */
  void rest() {
    Arrays.fill(recent, 0);
    meanMs = 0;
    threadsMs = 0;
  }

  boolean hasStalledWithin(long ms) {
    return loop.nowMs() - stalledMs < ms;
  }

  /** The greater of the last two measures. */
  long latestMs() {
    return Math.max(
        recent[Math.floorMod(next - 1, RECENT_TICKS)],
        recent[Math.floorMod(next - 2, RECENT_TICKS)]);
  }

  /** Over the last half second. */
  long recentMs() {
    return LongStream.of(recent).sum() / RECENT_TICKS;
  }

  /** Over the last two seconds or so. */
  long meanMs() {
    return (long) meanMs;
  }

  Spell spell() {
    return new Spell((long) spell.getAverage(), Math.max(0, spell.getMax()));
  }

  void beginSpell() {
    spell = new LongSummaryStatistics();
  }

  @Override
  public String toString() {
    return "batches wait %d ms, and %d on average (now %d on their way, %d for threads, %d for copies)"
        .formatted(recentMs(), meanMs(), wayMs, threadsMs, copiesMs);
  }
}
