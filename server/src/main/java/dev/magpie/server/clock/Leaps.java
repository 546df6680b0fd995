package dev.magpie.server.clock;

import static com.google.common.base.Preconditions.checkState;
import static dev.magpie.server.clock.ClusterClock.AGREEMENT_MS;
import static dev.magpie.server.clock.Poll.TOLERANCE_MS;

import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.clock.ClusterClock.LeapOrder;
import dev.magpie.server.clock.ClusterClock.Leapt;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the time to clocks that are too far off for a slew: when all of them have agreed for
 * minutes, or when an operator says so. It belongs to the loop, but for {@link #explain}.
 */
final class Leaps {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  private final Loop loop;
  private final KeptTime time;
  private final Agreement agreement;
  private final long windowMs;
  private @Nullable TimeFloor floor;
  // The floor is being raised for a leap that no operator ordered.
  private boolean storing;

  Leaps(Loop loop, KeptTime time, Agreement agreement, long windowMs) {
    this.loop = loop;
    this.time = time;
    this.agreement = agreement;
    this.windowMs = windowMs;
  }

  static boolean isTooFar(long leapMs, long windowMs) {
    return leapMs / windowMs > ClusterClock.MAX_LEAP_WINDOWS;
  }

  void storeIn(TimeFloor floor) {
    this.floor = floor;
  }

  /** Every node counts the clocks' agreement, but only a voter acts on it. */
  void consider(Poll poll, boolean voter, long pauseMs) {
    checkState(poll.hasQuorum(), "a leap needs a quorum");
    if (time.timeline().halfSpeed()) {
      if (voter && poll.majorityClock().stream().noneMatch(clock -> time.aheadMs(clock) < 0)) {
        time.resume(time.timeMs(), false);
      }
      return;
    }
    OptionalLong unanimous = poll.unanimousClock();
    if (unanimous.isEmpty() || Math.abs(time.aheadMs(unanimous.getAsLong())) <= TOLERANCE_MS) {
      agreement.end();
      return;
    }
    long clock = unanimous.getAsLong();
    if (!agreement.isOn(clock)) {
      agreement.beginOn(clock);
      LOG.warn("{}", explain(time.aheadMs(clock), poll));
      return;
    }
    agreement.extend(clock, pauseMs);
    // Another voter may hear one that this one does not. Two quorums always share a voter.
    if (voter
        && !storing
        && Math.min(agreement.forMs(), poll.agreedForMs()) > AGREEMENT_MS
        && !isTooFar(time.aheadMs(clock), windowMs)) {
      storing = true;
      loop.after(leapTo(clock), done -> storing = false, failure -> storing = false);
    }
  }

  CompletableFuture<Leapt> obey(LeapOrder order, Poll poll) {
    checkState(poll.hasQuorum(), "a leap needs a quorum");
    long clock =
        poll.majorityClock()
            .orElseThrow(() -> Refusal.conflict("no majority of the voters' clocks agrees"));
    long aheadMs = time.aheadMs(clock);
    if (aheadMs / windowMs > order.maxWindows()) {
      throw Refusal.conflict(
          "a leap of %s would publish %d empty windows; if that is meant, raise max_windows"
              .formatted(Durations.roughly(aheadMs), aheadMs / windowMs));
    }
    if (aheadMs > 0 || (aheadMs < -TOLERANCE_MS && !time.timeline().halfSpeed())) {
      return leapTo(clock).thenApply(done -> new Leapt(aheadMs));
    }
    return CompletableFuture.completedFuture(new Leapt(aheadMs));
  }

  String explain(long aheadMs, Poll poll) {
    String outlook;
    if (time.timeline().halfSpeed()) {
      outlook = "It runs at half speed, and meets them in " + Durations.roughly(-2 * aheadMs);
    } else if (poll.unanimousClock().isEmpty()) {
      outlook = "They do not all agree. Mend the wrong ones, or follow these with 'magpie leap'";
    } else if (isTooFar(aheadMs, windowMs)) {
      outlook = "That is too far to leap unasked. Mend them, or follow them with 'magpie leap'";
    } else {
      outlook =
          "Unless they are mended, it %s in %s"
              .formatted(
                  aheadMs > 0 ? "leaps to them" : "slows to half speed",
                  Durations.roughly(Math.max(0, AGREEMENT_MS - poll.agreedForMs())));
    }
    return "The voters' clocks are %s %s the cluster's time. %s."
        .formatted(
            Durations.roughly(Math.abs(aheadMs)), aheadMs > 0 ? "ahead of" : "behind", outlook);
  }

  /**
   * Groups seal by the new time at once, so the floor must have it before. That write is the
   * decision: if this voter then crashes, the others find the floor ahead and finish the leap.
   */
  private CompletableFuture<Void> leapTo(long clock) {
    if (time.aheadMs(clock) <= TOLERANCE_MS) {
      time.leapBy(time.aheadMs(clock));
      return CompletableFuture.completedFuture(null);
    }
    if (floor == null) {
      return CompletableFuture.failedFuture(Refusal.unavailable("this voter has not joined yet"));
    }
    long gapsMs = time.gapsMs();
    return floor
        .leapTo(loop.nowMs() + clock)
        .handleAsync(
            (raised, failure) -> {
              if (failure != null || !time.acceptPollFrom(gapsMs)) {
                throw Refusal.unavailable(
                    "the metadata store has not confirmed the leap, which may still happen");
              }
              // It may have followed another voter meanwhile.
              if (time.aheadMs(clock) > TOLERANCE_MS) {
                time.leapBy(time.aheadMs(clock));
              }
              return null;
            },
            loop);
  }

  static Refusal noQuorum() {
    return Refusal.unavailable("too few voters answer to change the cluster's time");
  }
}
