package dev.magpie.lab.verify;

import dev.magpie.lab.verify.ExactTally.Count;
import dev.magpie.protocol.Claims;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Holds every claim of a published result against the truth. */
public final class ResultChecker {
  private final Claims result;
  private final ExactTally truth;
  private final List<String> violations = new ArrayList<>();
  private double widestCount;
  private double widestLatency;

  private ResultChecker(Claims result, ExactTally truth) {
    this.result = result;
    this.truth = truth;
  }

  /** {@code truth} must hold the window's events from just the shards that the result includes. */
  public static Verdict check(Layout layout, WindowResult result, ExactTally truth) {
    return checkAllButSuspects(layout, result, truth).with(truth.wrongSuspectsIn(result));
  }

  /** For a tally that was made without the result's limits for slow events. */
  public static Verdict checkAllButSuspects(Layout layout, WindowResult result, ExactTally truth) {
    return checkClaims(layout, result.window(), result.window(), result.complete(), result, truth)
        .with(checkShards(layout, result))
        .with(checkSources(result, truth));
  }

  /** Who was behind leaves no trace in the events. A result of version 0.2 counts no sources. */
  private static List<String> checkSources(WindowResult result, ExactTally truth) {
    WindowResult.Sources sources = result.sources();
    return sources == null || truth.sources() == 0 || sources.reporting() == truth.sources()
        ? List.of()
        : List.of("sources.reporting is " + sources.reporting() + ", not " + truth.sources());
  }

  /** What a result and a rollup both claim, for these windows. */
  static Verdict checkClaims(
      Layout layout, long from, long to, boolean complete, Claims result, ExactTally truth) {
    ResultChecker checker = new ResultChecker(result, truth);
    checker.expect("start_ms", result.startMs(), layout.startOf(from));
    checker.expect("end_ms", result.endMs(), layout.endOf(to));
    checker.expect("events", result.events(), truth.events());
    checker.expect("redated_events", result.redatedEvents(), truth.redatedEvents());
    checker.expect("sampled_events", result.sampledEvents(), truth.sampledEvents());
    checker.expect("failed_events", result.failedEvents(), truth.failedEvents());
    checker.checkMerchants();
    checker.checkRegions();
    return new Verdict(
        from,
        complete,
        result.events(),
        checker.violations,
        (int) result.topMerchants().stream().filter(Merchant::certain).count(),
        checker.widestCount,
        checker.widestLatency);
  }

  /** ceil(q·n) in decimal arithmetic, where q is what the JSON says and not its nearest double. */
  static long rankOf(double q, long n) {
    return BigDecimal.valueOf(q)
        .multiply(BigDecimal.valueOf(n))
        .setScale(0, RoundingMode.CEILING)
        .longValueExact();
  }

  private static List<String> checkShards(Layout layout, WindowResult result) {
    List<String> violations = new ArrayList<>();
    List<Integer> missing = result.missingShards();
    String status = missing.isEmpty() ? WindowResult.COMPLETE : WindowResult.PARTIAL;
    if (!status.equals(result.status())) {
      violations.add("status is " + result.status() + " with missing shards " + missing);
    }
    if (missing.stream().filter(s -> s >= 0 && s < layout.shards()).distinct().count()
        != missing.size()) {
      violations.add("missing_shards is not a set of shards: " + missing);
    }
    return violations;
  }

  private void checkMerchants() {
    List<Merchant> listed = result.topMerchants();
    expect(
        "the length of top_merchants",
        listed.size(),
        Math.min(WindowResult.TOP, truth.merchants()));
    // One more than are listed, so the largest unlisted merchant is among them, if there is one.
    List<Count> largest = truth.top(Math.max(WindowResult.TOP, listed.size()) + 1);
    Set<String> names = new HashSet<>();
    long previous = Long.MAX_VALUE;
    for (Merchant merchant : listed) {
      if (!names.add(merchant.merchant())) {
        violations.add(merchant.merchant() + " is listed twice");
      }
      if (merchant.count() > previous) {
        violations.add(merchant.merchant() + " is listed after a smaller count");
      }
      previous = merchant.count();
      checkMerchant(merchant, largest);
    }
    long unlisted =
        largest.stream()
            .filter(count -> !names.contains(count.merchant()))
            .mapToLong(Count::count)
            .max()
            .orElse(0);
    if (unlisted > result.unlistedUpper()) {
      violations.add(
          "unlisted_upper is " + result.unlistedUpper() + ", but one has " + unlisted + " events");
    }
  }

  private void checkMerchant(Merchant merchant, List<Count> largest) {
    String name = merchant.merchant();
    long count = truth.countOf(name);
    if (count == 0) {
      violations.add(name + " is listed but has no events");
    }
    expectWithin(name + ": the true count", count, merchant.lower(), merchant.upper());
    expectWithin(name + ": count", merchant.count(), merchant.lower(), merchant.upper());
    if (merchant.certain()
        && largest.stream().filter(other -> other.count() > count).count() >= WindowResult.TOP) {
      violations.add(name + " is certain, but " + WindowResult.TOP + " others are larger");
    }
    if (merchant.certain() && truth.sampledEvents() > 0) {
      violations.add(name + " is certain, but some events are sampled");
    }
    widestCount = Math.max(widestCount, width(merchant.lower(), merchant.upper(), count));
  }

  private void checkRegions() {
    Set<String> unseen = new HashSet<>(truth.regions().keySet());
    for (Region region : result.regions()) {
      Latencies latencies = truth.regions().get(region.region());
      if (latencies == null) {
        violations.add("region " + region.region() + " is listed but has no events");
      } else if (!unseen.remove(region.region())) {
        violations.add("region " + region.region() + " is listed twice");
      } else {
        checkRegion(region, latencies);
      }
    }
    unseen.forEach(region -> violations.add("region " + region + " has events but is not listed"));
  }

  private void checkRegion(Region region, Latencies latencies) {
    expect(region.region() + ": events", region.events(), latencies.size());
    expect(
        region.region() + ": failed_events",
        region.failedEvents(),
        truth.failedIn(region.region()));
    List<Double> given = region.percentiles().stream().map(Percentile::q).toList();
    if (!given.containsAll(WindowResult.QUANTILES)
        || !given.stream().allMatch(q -> q > 0 && q <= 1)) {
      violations.add(region.region() + " has the percentiles " + given);
      return;
    }
    for (Percentile claim : region.percentiles()) {
      String name = region.region() + " at q=" + claim.q();
      long exact = latencies.smallest(rankOf(claim.q(), latencies.size()));
      expectWithin(name + ": the true latency", exact, claim.lowerUs(), claim.upperUs());
      expectWithin(name + ": value_us", claim.valueUs(), claim.lowerUs(), claim.upperUs());
      widestLatency = Math.max(widestLatency, width(claim.lowerUs(), claim.upperUs(), exact));
    }
  }

  private void expect(String what, long claimed, long exact) {
    if (claimed != exact) {
      violations.add(what + " is " + claimed + ", not " + exact);
    }
  }

  private void expectWithin(String what, long value, long lower, long upper) {
    if (value < lower || value > upper) {
      violations.add(what + " " + value + " is outside [" + lower + ", " + upper + "]");
    }
  }

  private static double width(long lower, long upper, long exact) {
    return (upper - lower) / (double) Math.max(1, exact);
  }
}
