package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Rollup.AllRegions;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.protocol.WindowResult.Under;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.suspect.RangeLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a reader wants to know about the latencies of a range.
 *
 * @param quantiles the usual three are added to them
 * @param underUs asks how many events took at most so long
 */
public record LatencyQuestion(List<Double> quantiles, @Nullable Long underUs) {
  public static final LatencyQuestion USUAL = new LatencyQuestion(List.of(), null);

  public record Answer(List<Region> regions, AllRegions all) {}

  public LatencyQuestion {
    quantiles =
        Stream.concat(WindowResult.QUANTILES.stream(), quantiles.stream())
            .distinct()
            .sorted()
            .toList();
  }

  /** A percentile that is among {@code published}, for the same events, is taken from there. */
  Answer answer(RangeSummary range, List<Region> published) {
    return answer(range::visitRegions, range.failures(), range.doubts(), range.limits(), published);
  }

  public Answer answer(QuerySummary found) {
    return answer(
        found::visitRegions, found.failures(), found.doubts(), RangeLimits.NONE, List.of());
  }

  private Answer answer(
      Function<BiConsumer<String, LatencySummary>, LatencySummary> visitRegions,
      Failures failures,
      Doubts doubts,
      RangeLimits limits,
      List<Region> published) {
    Map<String, List<Percentile>> known = new HashMap<>();
    published.forEach(region -> known.put(region.region(), region.percentiles()));
    List<Region> regions = new ArrayList<>();
    LatencySummary all =
        visitRegions.apply(
            (name, region) ->
                regions.add(
                    new Region(
                        name,
                        region.count(),
                        failures.in(name),
                        limits.commonTo(name, region.count()),
                        percentilesOf(
                            region, doubts.inRegion(name), known.getOrDefault(name, List.of())),
                        underOf(region, doubts.inRegion(name)),
                        doubts.inRegion(name))));
    return new Answer(
        List.copyOf(regions),
        new AllRegions(
            all.count(),
            percentilesOf(all, doubts.total(), List.of()),
            underOf(all, doubts.total())));
  }

  private List<Percentile> percentilesOf(
      LatencySummary latencies, long doubtful, List<Percentile> known) {
    if (latencies.count() == 0) {
      return List.of();
    }
    return quantiles.stream()
        .map(
            q ->
                known.stream()
                    .filter(one -> one.q() == q)
                    .findAny()
                    .orElseGet(() -> Results.percentileOf(q, latencies.quantile(q, doubtful))))
        .toList();
  }

  private @Nullable Under underOf(LatencySummary latencies, long doubtful) {
    if (underUs == null) {
      return null;
    }
    CountBounds bounds = latencies.atMost(underUs);
    return new Under(Math.max(0, bounds.lower() - doubtful), bounds.upper());
  }
}
