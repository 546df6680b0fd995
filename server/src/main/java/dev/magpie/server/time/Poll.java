package dev.magpie.server.time;

import dev.magpie.server.time.ClusterClock.Times;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of the voters to one round of questions. Nothing is carried over to the next round,
 * so a voter that is silent has no say. Clocks are given as offsets from this node's elapsed time.
 *
 * @param voters how many were asked
 */
record Poll(List<Reply> replies, int voters) {
  static final Poll NONE = new Poll(List.of(), 0);

  /** Times that are no further apart than this agree. */
  static final long TOLERANCE_MS = 1000;

  /** It was made at some moment between these two of this node's elapsed time. */
  record Reply(String address, Times times, long sentMs, long receivedMs) {
    long clock() {
      return times.clockMs() - (sentMs + receivedMs) / 2;
    }

    Stream<Estimate> estimate() {
      Timeline theirs = times.timeline();
      if (theirs == null) {
        return Stream.empty();
      }
      // Both nodes round their elapsed time to whole milliseconds.
      long timeMs = theirs.timeAt(times.elapsedMs());
      return Stream.of(
          new Estimate(theirs.through(timeMs - 1, receivedMs), theirs.through(timeMs + 1, sentMs)));
    }
  }

  /** Another node's timeline, in terms of this node's elapsed time, lies between these two. */
  record Estimate(Timeline earliest, Timeline latest) {
    /**
     * Moves only as far as is proven. Errors of measurement therefore cannot pile up among nodes
     * that follow each other.
     */
    Timeline correct(@Nullable Timeline own) {
      if (own == null || !own.isSameAs(earliest) || own.offsetMs() < earliest.offsetMs()) {
        return earliest;
      }
      return own.offsetMs() > latest.offsetMs() ? latest : own;
    }
  }

  boolean hasQuorum() {
    return replies.size() > voters / 2;
  }

  boolean isComplete() {
    return replies.size() == voters;
  }

  boolean includes(String node) {
    return replies.stream().anyMatch(reply -> reply.times().node().equals(node));
  }

  /** The clock that more than half of all voters agree on. */
  OptionalLong majorityClock() {
    return clockOf(voters / 2 + 1);
  }

  /** The clock that all who answered agree on, if they are a quorum. */
  OptionalLong unanimousClock() {
    return hasQuorum() ? clockOf(replies.size()) : OptionalLong.empty();
  }

  /** Of all clocks, whether they agree or not. */
  OptionalLong medianClock() {
    return medianClockNear(0, Long.MAX_VALUE);
  }

  /** The median of the clocks that are no further than this from the given one. */
  OptionalLong medianClockNear(long clock, long reachMs) {
    long[] near = clocksNear(clock, reachMs);
    // The lower of two, since sealing late does less harm than sealing early.
    return near.length == 0 ? OptionalLong.empty() : OptionalLong.of(near[(near.length - 1) / 2]);
  }

  /** The median of the times that the voters remember from before they started. */
  OptionalLong rememberedMs() {
    List<Long> times =
        replies.stream()
            .map(reply -> reply.times().rememberedMs())
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    return times.isEmpty() ? OptionalLong.empty() : OptionalLong.of(times.get(times.size() / 2));
  }

  /**
   * The median of the times that the voters keep on the newest timeline.
   *
   * <p>Those differ by more than a moment only where a machine's elapsed time has stood still, as
   * when it was suspended. So a time that the clocks bear out is preferred, and the later of two.
   */
  Optional<Estimate> keptTime(long nowMs) {
    List<Estimate> all = replies.stream().flatMap(Reply::estimate).toList();
    return all.stream()
        .map(Estimate::earliest)
        .max(Comparator.comparingLong(Timeline::beganMs).thenComparing(Timeline::halfSpeed))
        .map(newest -> all.stream().filter(one -> one.earliest().isSameAs(newest)).toList())
        .map(current -> preferBorneOut(current, nowMs))
        .map(
            best ->
                new Estimate(
                    median(best.stream().map(Estimate::earliest)),
                    median(best.stream().map(Estimate::latest))));
  }

  private List<Estimate> preferBorneOut(List<Estimate> estimates, long nowMs) {
    OptionalLong clock = majorityClock();
    if (clock.isEmpty()) {
      return estimates;
    }
    long clockMs = nowMs + clock.getAsLong();
    List<Estimate> borneOut =
        estimates.stream()
            .filter(one -> Math.abs(one.earliest().timeAt(nowMs) - clockMs) <= TOLERANCE_MS)
            .toList();
    return borneOut.isEmpty() ? estimates : borneOut;
  }

  private static Timeline median(Stream<Timeline> timelines) {
    List<Timeline> sorted = timelines.sorted(Comparator.comparingLong(Timeline::offsetMs)).toList();
    return sorted.get(sorted.size() / 2);
  }

  private OptionalLong clockOf(int needed) {
    return clocks()
        .filter(clock -> clocksNear(clock, TOLERANCE_MS).length >= needed)
        .map(clock -> medianClockNear(clock, TOLERANCE_MS).orElseThrow())
        .findFirst();
  }

  /** Ascending. */
  private LongStream clocks() {
    return replies.stream().mapToLong(Reply::clock).sorted();
  }

  private long[] clocksNear(long centre, long reachMs) {
    return clocks().filter(clock -> Math.abs(clock - centre) <= reachMs).toArray();
  }
}
