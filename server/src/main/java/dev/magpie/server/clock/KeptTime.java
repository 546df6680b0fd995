package dev.magpie.server.clock;

import static com.google.common.base.Preconditions.checkState;
import static dev.magpie.server.clock.Poll.TOLERANCE_MS;

import dev.magpie.server.clock.Stopwatch.Reading;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the cluster's time. It is {@code UNKNOWN} until it is first set, and then
 * goes back and forth between {@code CONFIRMED} and {@code IN_DOUBT}.
 *
 * <p>Any thread may read it. Only the loop changes it.
 */
final class KeptTime {
  enum State {
    /** No poll has given the time yet, so it must not be read. */
    UNKNOWN,
    /** The elapsed time has had no gap since the poll by which the time was set. */
    CONFIRMED,
    /** There was a gap, which does not count until a later poll sets the time. */
    IN_DOUBT
  }

  /** The timeline accounts for the stopwatch's gaps up to this reading. */
  private record Kept(Timeline timeline, Reading polled) {
    long gapMs(Reading now) {
      return now.gapsMs() - polled.gapsMs();
    }

    /** Only the first gap's second is taken on trust, or a series of jumps would add up. */
    long timeAt(Reading now) {
      long leftOutMs = Math.max(0, now.doubtfulMsSince(polled) - Stopwatch.SMOOTH_MS);
      return timeline.timeAt(now.elapsedMs() - leftOutMs);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  private final Loop loop;
  private final Stopwatch stopwatch;
  private final Runnable onJump;
  private final CompletableFuture<Void> known = new CompletableFuture<>();
  private volatile @Nullable Kept kept;
  // It has the stopwatch's gaps from when the poll that is being acted on was sent.
  private Reading polled = Reading.START;

  /**
   * @param onJump runs whenever the time moves by more than the tolerance, or changes its speed
   */
  KeptTime(Loop loop, Runnable onJump) {
    this.loop = loop;
    this.stopwatch = new Stopwatch(loop::nowMs);
    this.onJump = onJump;
  }

  State state() {
    Kept own = kept;
    Reading now = stopwatch.read();
    if (own == null) {
      return State.UNKNOWN;
    }
    return own.gapMs(now) > 0 ? State.IN_DOUBT : State.CONFIRMED;
  }

  boolean isKnown() {
    return kept != null;
  }

  CompletableFuture<Void> whenKnown() {
    return known.copy();
  }

  long timeMs() {
    return kept().timeAt(stopwatch.read());
  }

  Timeline timeline() {
    return kept().timeline();
  }

  long sinceGapMs() {
    return stopwatch.sinceGapMs();
  }

  /** The sum of all gaps in the elapsed time so far. */
  long gapsMs() {
    return stopwatch.read().gapsMs();
  }

  /** How far a clock, given as an offset from elapsed time, is ahead of the cluster's time. */
  long aheadMs(long clock) {
    long nowMs = loop.nowMs();
    return nowMs + clock - timeline().timeAt(nowMs);
  }

  /** The parts of {@link ClusterClock.Times} that must be read together. */
  record Snapshot(long elapsedMs, @Nullable Timeline timeline, long gapMs) {
    Snapshot withoutTime() {
      return new Snapshot(elapsedMs, null, 0);
    }
  }

  Snapshot snapshot() {
    Kept own = kept;
    Reading now = stopwatch.read();
    return own == null
        ? new Snapshot(now.elapsedMs(), null, 0)
        : new Snapshot(now.elapsedMs(), own.timeline(), now.doubtfulMsSince(own.polled()));
  }

  /**
   * A poll tells the time in terms of elapsed time, and so is worthless after a gap in that.
   *
   * @param gapsMs what {@link #gapsMs} was when the poll was sent
   * @return whether the time may now be set by that poll
   */
  boolean acceptPollFrom(long gapsMs) {
    Reading now = stopwatch.read();
    if (now.gapsMs() != gapsMs) {
      return false;
    }
    polled = now;
    return true;
  }

  /** Begins a new timeline at a time that only clocks speak for. */
  void takeOnTrust(long timeMs) {
    set(new Timeline(timeMs, false, 0, timeMs).through(timeMs, loop.nowMs()));
  }

  /** Begins a new timeline at a time that the cluster has reached. */
  void resume(long timeMs, boolean halfSpeed) {
    set(new Timeline(timeMs, halfSpeed, 0, timeline().trustedMs()).through(timeMs, loop.nowMs()));
  }

  /** The time never leaps back. It runs at half speed instead. */
  void leapBy(long ms) {
    if (ms > 0) {
      takeOnTrust(timeMs() + ms);
    } else {
      resume(timeMs(), ms < 0);
    }
  }

  void set(Timeline next) {
    Kept before = kept;
    checkState(
        before == null || before.gapMs(polled) >= 0, "a gap that has counted is in doubt again");
    kept = new Kept(next, polled);
    if (before != null) {
      Timeline last = before.timeline();
      long movedMs = timeMs() - last.timeAt(loop.nowMs());
      if (Math.abs(movedMs) > TOLERANCE_MS || last.halfSpeed() != next.halfSpeed()) {
        onJump.run();
        LOG.warn(
            "The cluster's time moves by {} ms, and runs at {} speed",
            movedMs,
            next.halfSpeed() ? "half" : "full");
      }
    }
    known.complete(null);
  }

  private Kept kept() {
    return Objects.requireNonNull(kept, "the cluster's time is not known yet");
  }
}
