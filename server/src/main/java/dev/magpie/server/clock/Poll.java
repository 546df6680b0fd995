package dev.magpie.server.clock;

import dev.magpie.server.clock.ClusterClock.Times;
import dev.magpie.server.clock.ClusterClock.Voter;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of the voters to one round of questions. Nothing is carried over to the next round,
 * so a voter that is silent has no say. Clocks are given as offsets from this node's elapsed time.
 *
 * @param voters how many were asked
 * @param tieBreaker the answer of a node without a vote, which has no part in any quorum
 */
record Poll(List<Reply> replies, int voters, @Nullable Reply tieBreaker) {
  static final Poll NONE = new Poll(List.of(), 0);

  /** Times that are no further apart than this agree. */
  static final long TOLERANCE_MS = 1000;

  /**
   * How far a wrong clock source can take a node's time between two corrections. A poll that waits
   * for a silent voter is half a second old when it ends, so this is more than the tolerance.
   */
  private static final long MAX_DRIFT_MS = 2 * TOLERANCE_MS;

  /** It was made at some moment between these two of this node's elapsed time. */
  record Reply(String address, Times times, long sentMs, long receivedMs) {
    long clock() {
      return offsetOf(times.clockMs());
    }

    /** What its clock shows, and the time that it keeps if its gaps count. */
    LongStream readings() {
      return times.timeline() == null
          ? LongStream.of(clock())
          : LongStream.of(clock(), keptWithout(0));
    }

    /** The time that it keeps, if this much of its elapsed time is left out. */
    long keptWithout(long leftOutMs) {
      Timeline theirs = Objects.requireNonNull(times.timeline());
      return offsetOf(theirs.timeAt(times.elapsedMs() - leftOutMs));
    }

    /** How fast its elapsed time ran, as a share of this node's, and 1 at most. */
    double paceSince(Reply earlier) {
      // Polls overlap, and may end in either order.
      long theirsMs = Math.abs(times.elapsedMs() - earlier.times.elapsedMs());
      long oursMs = Math.abs(middleMs() - earlier.middleMs());
      return theirsMs >= oursMs ? 1 : (double) theirsMs / (double) oursMs;
    }

    private long offsetOf(long timeMs) {
      return timeMs - middleMs();
    }

    private long middleMs() {
      return (sentMs + receivedMs) / 2;
    }

    Stream<Estimate> estimate(long leftOutMs) {
      Timeline theirs = times.timeline();
      if (theirs == null) {
        return Stream.empty();
      }
      // Both nodes round their elapsed time to whole milliseconds.
      long timeMs = theirs.timeAt(times.elapsedMs() - leftOutMs);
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

  Poll(List<Reply> replies, int voters) {
    this(replies, voters, null);
  }

  /** Whether the voters that answer are an even number, and so have no middle. */
  boolean isTied() {
    return hasQuorum() && replies.size() % 2 == 0;
  }

  Poll withTieBreaker(Poll ofOneNode) {
    return new Poll(replies, voters, ofOneNode.replies.stream().findAny().orElse(null));
  }

  /** Without the answers of other nodes that were found at these voters' addresses. */
  Poll from(List<Voter> asked) {
    return new Poll(
        replies.stream()
            .filter(reply -> asked.contains(new Voter(reply.times().node(), reply.address())))
            .toList(),
        voters);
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

  /** With that of the tie-breaker. */
  LongStream allClocks() {
    return Stream.concat(replies.stream(), Stream.ofNullable(tieBreaker)).mapToLong(Reply::clock);
  }

  OptionalLong medianClockWith(List<Reply> others) {
    return new Poll(Stream.concat(replies.stream(), others.stream()).toList(), voters)
        .medianClock();
  }

  /** The median of the clocks that are no further than this from the given one. */
  OptionalLong medianClockNear(long clock, long reachMs) {
    long[] near = clocksNear(clock, reachMs);
    // The lower of two, since sealing late does less harm than sealing early.
    return near.length == 0 ? OptionalLong.empty() : OptionalLong.of(near[(near.length - 1) / 2]);
  }

  /**
   * The median of the times that the voters remember from before they started. Of two it is the
   * earlier, since the later may be that of a restore drill. The floor has any leap.
   */
  OptionalLong rememberedMs() {
    List<Long> times =
        replies.stream()
            .map(reply -> reply.times().rememberedMs())
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    return times.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(times.get(Math.max(0, Math.min(voters / 2, times.size() - 2))));
  }

  /**
   * The median of the times that the voters keep on the newest timeline.
   *
   * <p>Those differ by more than a moment only where a machine's elapsed time has stood still, as
   * when it was suspended. So a time that the clocks bear out is preferred, and the later of two.
   */
  Optional<Estimate> keptTime(long nowMs) {
    List<Estimate> all = estimates();
    return all.stream()
        .map(Estimate::earliest)
        .max(Comparator.comparingLong(Timeline::beganMs).thenComparing(Timeline::halfSpeed))
        .map(newest -> all.stream().filter(one -> one.earliest().isSameAs(newest)).toList())
        .map(current -> preferBorneOut(current, nowMs))
        .map(this::breakTie)
        .map(
            best ->
                new Estimate(
                    median(best.stream().map(Estimate::earliest)),
                    median(best.stream().map(Estimate::latest))));
  }

  /** Whether most of the voters' clocks show about the time of this timeline. */
  boolean bearsOut(Timeline timeline, long nowMs) {
    return majorityClock().stream()
        .anyMatch(clock -> Math.abs(timeline.timeAt(nowMs) - nowMs - clock) <= TOLERANCE_MS);
  }

  /** The pace that more than half of all voters have kept since that poll, or else 0. */
  double paceSince(Poll earlier) {
    return replies.stream()
        .flatMap(
            reply ->
                earlier.replies.stream()
                    .filter(before -> before.address().equals(reply.address()))
                    .map(reply::paceSince))
        .sorted(Comparator.reverseOrder())
        .skip(voters / 2)
        .findFirst()
        .orElse(0.0);
  }

  /** For how long each voter that answered has found all clocks to agree on another time. */
  long agreedForMs() {
    return replies.stream().mapToLong(reply -> reply.times().agreedForMs()).min().orElse(0);
  }

  /**
   * A voter that may have jumped is heard only if no other keeps the time, and without its gap.
   * Without a quorum nobody can tell a jump from a pause, so it is not heard at all.
   */
  private List<Estimate> estimates() {
    List<Estimate> sound =
        replies.stream()
            .filter(reply -> !mayHaveJumped(reply))
            .flatMap(reply -> reply.estimate(0))
            .toList();
    return sound.isEmpty() && hasQuorum()
        ? replies.stream().flatMap(reply -> reply.estimate(reply.times().gapMs())).toList()
        : sound;
  }

  /**
   * A gap in a voter's elapsed time was a pause if a quorum answers, and nobody in it says that the
   * time is still within the gap. A voter says so if its clock or its own time is there, and
   * neither has reached the gap's end. So a clock that is wrong in any other way has no say.
   */
  private boolean mayHaveJumped(Reply voter) {
    if (voter.times().gapMs() == 0) {
      return false;
    }
    long start = voter.keptWithout(voter.times().gapMs()) - TOLERANCE_MS;
    long end = voter.keptWithout(0);
    Predicate<Reply> isWithinGap =
        other ->
            other.readings().anyMatch(reading -> start <= reading && reading < end)
                && other.readings().allMatch(reading -> Math.abs(reading - end) > TOLERANCE_MS);
    return !hasQuorum() || replies.stream().anyMatch(isWithinGap);
  }

  private List<Estimate> preferBorneOut(List<Estimate> estimates, long nowMs) {
    List<Estimate> borneOut =
        estimates.stream().filter(one -> bearsOut(one.earliest(), nowMs)).toList();
    return borneOut.isEmpty() ? estimates : borneOut;
  }

  /**
   * Times that drift apart come from a clock source that is fast or slow, and a third machine can
   * tell which. Times that are far apart may come from a suspension, which it may have shared.
   */
  private List<Estimate> breakTie(List<Estimate> estimates) {
    LongSummaryStatistics offsets =
        estimates.stream().mapToLong(one -> one.earliest().offsetMs()).summaryStatistics();
    if (tieBreaker == null
        || tieBreaker.times().gapMs() > 0
        || estimates.size() % 2 == 1
        || offsets.getMax() - offsets.getMin() > MAX_DRIFT_MS) {
      return estimates;
    }
    Timeline theirs = estimates.get(0).earliest();
    return Stream.concat(
            estimates.stream(),
            tieBreaker.estimate(0).filter(one -> one.earliest().isSameAs(theirs)))
        .toList();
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
