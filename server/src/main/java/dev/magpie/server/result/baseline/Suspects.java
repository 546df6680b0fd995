package dev.magpie.server.result.baseline;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Suspect;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SourceSummary;
import dev.magpie.summary.suspect.SuspectSummary;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the sources and merchants that have far more than their share of one kind of bad events.
 * summary/proofs-suspects.md proves the bounds.
 */
final class Suspects {
  /** Of sources and of merchants, for each kind, so that neither crowds the other out. */
  private static final int LISTED = 10;

  private static final int MIN_TIMES = 3;

  private static final Comparator<Suspect> WORST_FIRST =
      Comparator.comparingLong(Suspect::atLeastTimes)
          .thenComparingLong(Suspect::lower)
          .reversed()
          .thenComparing(Suspect::name);

  /**
   * A region's events, and the share of them that is slow.
   *
   * @param usual at most so much of that share is nobody's fault
   */
  private record Tail(long events, double now, double usual) {}

  private final Kind kind;
  private final SuspectSummary summary;
  private final Doubts doubts;
  // At least so many of all events are requests.
  private final long events;
  // At most so many bad events were not counted, since their group had a higher limit.
  private final long uncounted;
  // Both have the highest share first.
  private final List<Tail> byNow;
  private final List<Tail> byUsual;
  private final long badUpper;

  private Suspects(
      Kind kind,
      SuspectSummary summary,
      Doubts doubts,
      long events,
      long uncounted,
      List<Tail> tails) {
    this.kind = kind;
    this.summary = summary;
    this.doubts = doubts.among(kind);
    this.events = Math.max(1, events - doubts.total());
    this.uncounted = uncounted;
    this.byNow = tails.stream().sorted(Comparator.comparingDouble(Tail::now).reversed()).toList();
    this.byUsual =
        tails.stream().sorted(Comparator.comparingDouble(Tail::usual).reversed()).toList();
    this.badUpper = summary.merchants(kind).total() + uncounted;
  }

  /** An event is slow if it exceeds the lowest limit that any group had for its region. */
  static List<Suspect> of(
      WindowResult result,
      Contribution root,
      SuspectSummary summary,
      Doubts doubts,
      SlowLimits planned,
      Layout layout) {
    long uncounted = 0;
    List<Tail> tails = new ArrayList<>();
    for (WindowResult.Region region : result.regions()) {
      SuspectSummary.Limits used = summary.limitsOf(region.region());
      if (used.lowest() == SuspectSummary.NO_LIMIT) {
        continue;
      }
      LatencySummary latencies = root.latenciesOf(region.region());
      long slow = latencies.countAbove(used.lowest()).upper();
      if (used.lowest() != used.highest()) {
        uncounted += slow - latencies.countAbove(used.highest()).lower();
      }
      double now = (double) slow / region.events();
      SlowLimits.Step plan = planned.stepOf(region.region(), result.window());
      double usual = plan == null ? 1 : plan.usualShare();
      if (plan != null && used.lowest() < plan.slowUs()) {
        // While results are late, a group uses an older limit. What only that calls slow is not.
        usual += (double) (slow - latencies.countAbove(plan.slowUs()).lower()) / region.events();
      }
      tails.add(new Tail(region.events(), now, Math.min(usual, now)));
    }
    List<Suspect> all = new ArrayList<>();
    for (Suspects suspects :
        List.of(
            new Suspects(Kind.FAILED, summary, doubts, result.events(), 0, List.of()),
            new Suspects(Kind.SLOW, summary, doubts, result.events(), uncounted, tails))) {
      suspects.sources().sorted(WORST_FIRST).limit(LISTED).forEach(all::add);
      suspects.merchants(root, layout).sorted(WORST_FIRST).limit(LISTED).forEach(all::add);
    }
    all.sort(WORST_FIRST);
    return all;
  }

  private Stream<Suspect> sources() {
    return summary.sources().lines().stream().flatMap(line -> judge(line).stream());
  }

  private Stream<Suspect> merchants(Contribution root, Layout layout) {
    return summary.merchants(kind).countedAtLeast(SuspectSummary.MIN_BAD_EVENTS).stream()
        .flatMap(bad -> judge(bad, MerchantBaseline.countOf(bad.key(), root, layout)).stream());
  }

  private Optional<Suspect> judge(SourceSummary.Line line) {
    return judge(
        line.source(),
        null,
        doubts.leastOfSource(line.source(), line.lower().of(kind)),
        line.upper().of(kind),
        line.upper().events());
  }

  private Optional<Suspect> judge(KeyCount bad, KeyCount all) {
    return judge(
        null,
        bad.name(),
        doubts.leastOfMerchant(bad.name(), bad.lower()),
        bad.upper(),
        all.upper());
  }

  private Optional<Suspect> judge(
      @Nullable String source,
      @Nullable String merchant,
      long lower,
      long upper,
      long eventsUpper) {
    // While a large region has no limit yet, fewer than 1% of all events are slow.
    double rate = Math.max((double) badUpper / events, kind == Kind.SLOW ? RegionBaseline.TAIL : 0);
    if (lower < SuspectSummary.MIN_BAD_EVENTS
        || !isFarAbove((double) lower, rate * (double) eventsUpper)
        || mayBeItsRegion((double) lower, eventsUpper)) {
      return Optional.empty();
    }
    return Optional.of(
        new Suspect(
            source,
            merchant,
            kind == Kind.SLOW ? Suspect.SLOW : Suspect.FAILED,
            lower,
            Math.min(upper + uncounted, eventsUpper),
            eventsUpper,
            product(lower, events).divide(product(eventsUpper, badUpper)).longValueExact()));
  }

  private static boolean isFarAbove(double bad, double share) {
    return bad >= MIN_TIMES * share && Chance.isTooMany(bad, share);
  }

  /** A rough limit excuses only a name that may be as fast as the rest of its region. */
  private boolean mayBeItsRegion(double bad, long count) {
    return !isFarAbove(bad, mostAmong(count, byUsual, Tail::usual))
        && !Chance.isTooManyOf(bad, mostAmong(count, byNow, Tail::now), (double) count);
  }

  /** How many of so many events are slow, if they are from the least lucky regions. */
  private static double mostAmong(long count, List<Tail> tails, ToDoubleFunction<Tail> share) {
    double slow = 0;
    long left = count;
    for (int i = 0; i < tails.size() && left > 0; i++) {
      long taken = Math.min(left, tails.get(i).events);
      slow += (double) taken * share.applyAsDouble(tails.get(i));
      left -= taken;
    }
    return slow;
  }

  private static BigInteger product(long one, long other) {
    return BigInteger.valueOf(one).multiply(BigInteger.valueOf(other));
  }
}
