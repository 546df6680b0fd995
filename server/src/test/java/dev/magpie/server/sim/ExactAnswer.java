package dev.magpie.server.sim;

import dev.magpie.protocol.Claims;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges a result by counting and sorting the events that it speaks of. */
final class ExactAnswer {
  static final long UNDER_US = 3001;

  private ExactAnswer() {}

  static void check(Scheduler judge, Claims result, List<Model.Saved> events) {
    Map<String, Long> counts = new HashMap<>();
    events.forEach(saved -> counts.merge(saved.event().merchant(), 1L, Long::sum));
    long redated = events.stream().filter(Model.Saved::redated).count();
    judge.check(
        result.events() == events.size()
            && result.redatedEvents() == redated
            && result.topMerchants().size() == Math.min(WindowResult.TOP, counts.size()),
        Promise.COUNTED_ONCE,
        () -> events.size() + " events, " + redated + " redated, but " + result);
    long sampled = events.stream().filter(Model.Saved::sampled).count();
    judge.check(
        result.sampledEvents() == sampled
            && (sampled == 0
                || result.topMerchants().stream().noneMatch(WindowResult.Merchant::certain)),
        Promise.COUNTED_ONCE,
        () -> sampled + " events are sampled, but " + result);
    long doubtful = events.stream().filter(Model.Saved::doubtful).count();
    judge.check(
        result.doubtfulEvents() == doubtful,
        Promise.COUNTED_ONCE,
        () -> doubtful + " events are doubtful, but " + result);
    long failed = events.stream().filter(saved -> saved.event().failed()).count();
    judge.check(
        result.failedEvents() == failed,
        Promise.COUNTED_ONCE,
        () -> failed + " events failed, but " + result);
    if (result instanceof WindowResult one) {
      long sources = events.stream().map(saved -> saved.id().source()).distinct().count();
      judge.check(
          one.sources() != null && one.sources().reporting() == sources,
          Promise.COUNTED_ONCE,
          () -> sources + " sources have events, but " + one.sources());
      ExactSuspects.check(judge, one, events);
    }
    checkMerchants(judge, result, counts);
    checkRegions(judge, result.regions(), events);
  }

  static void checkRegions(
      Scheduler judge, List<WindowResult.Region> regions, List<Model.Saved> events) {
    Map<String, List<Long>> latencies = new HashMap<>();
    Map<String, Long> failed = new HashMap<>();
    for (Model.Saved saved : events) {
      failed.merge(saved.event().region(), saved.event().failed() ? 1L : 0, Long::sum);
      latencies
          .computeIfAbsent(saved.event().region(), region -> new ArrayList<>())
          .add(saved.event().latencyUs());
    }
    judge.check(
        regions.size() == latencies.size(),
        Promise.COUNTED_ONCE,
        () -> latencies.keySet() + " have events, but " + regions);
    for (WindowResult.Region region : regions) {
      judge.check(
          region.failedEvents() == failed.getOrDefault(region.region(), 0L),
          Promise.COUNTED_ONCE,
          () -> failed + " failed, but " + region);
      checkRegion(judge, region, latencies.getOrDefault(region.region(), new ArrayList<>()));
    }
  }

  static void checkAllRegions(Scheduler judge, Rollup.AllRegions all, List<Model.Saved> events) {
    if (all.events() > 0 || !events.isEmpty()) {
      checkRegion(
          judge,
          new WindowResult.Region("all", all.events(), 0, null, all.percentiles(), all.under(), 0),
          new ArrayList<>(events.stream().map(saved -> saved.event().latencyUs()).toList()));
    }
  }

  private static void checkMerchants(Scheduler judge, Claims result, Map<String, Long> counts) {
    Map<String, Long> unlisted = new HashMap<>(counts);
    for (WindowResult.Merchant merchant : result.topMerchants()) {
      long count = counts.getOrDefault(merchant.merchant(), 0L);
      long larger = counts.values().stream().filter(other -> other > count).count();
      unlisted.remove(merchant.merchant());
      judge.check(
          merchant.lower() <= Math.min(count, merchant.count())
              && Math.max(count, merchant.count()) <= merchant.upper()
              && (!merchant.certain() || larger < WindowResult.TOP),
          Promise.BOUNDS_HOLD,
          () -> merchant + " has " + count);
      if (merchant.lower() < merchant.upper()) {
        judge.reach(Rare.INEXACT_COUNT);
      }
    }
    judge.check(
        unlisted.values().stream().allMatch(count -> count <= result.unlistedUpper()),
        Promise.BOUNDS_HOLD,
        () -> "an unlisted merchant exceeds " + result.unlistedUpper());
  }

  private static void checkRegion(Scheduler judge, WindowResult.Region region, List<Long> values) {
    boolean counted = !values.isEmpty() && region.events() == values.size();
    judge.check(counted, Promise.COUNTED_ONCE, () -> region + " has " + values.size());
    if (!counted) {
      return;
    }
    WindowResult.Under under = region.under();
    if (under != null) {
      long quick = values.stream().filter(value -> value <= UNDER_US).count();
      judge.check(
          under.lower() <= quick && quick <= under.upper(),
          Promise.BOUNDS_HOLD,
          () -> under + " is " + quick);
    }
    Collections.sort(values);
    for (WindowResult.Percentile percentile : region.percentiles()) {
      int rank =
          BigDecimal.valueOf(percentile.q())
              .multiply(BigDecimal.valueOf(values.size()))
              .setScale(0, RoundingMode.CEILING)
              .intValueExact();
      long exact = values.get(rank - 1);
      judge.check(
          percentile.lowerUs() <= Math.min(exact, percentile.valueUs())
              && Math.max(exact, percentile.valueUs()) <= percentile.upperUs(),
          Promise.BOUNDS_HOLD,
          () -> percentile + " is " + exact);
      if (percentile.lowerUs() < percentile.upperUs()) {
        judge.reach(Rare.INEXACT_PERCENTILE);
      }
    }
  }
}
