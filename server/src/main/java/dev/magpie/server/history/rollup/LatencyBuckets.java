package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Lacks;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.summary.latency.LatencySummary;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * For each region, how many events of a range provably took at most each of {@link #LIMITS_MS}, and
 * then how many it has in all.
 */
public record LatencyBuckets(Map<String, List<Long>> byRegion) {
  /** Those that Prometheus' clients have by default. */
  public static final List<Integer> LIMITS_MS =
      List.of(5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000);

  record Of(WindowRuns span) implements Question {
    @Override
    public CompletableFuture<Answer> answer(
        Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
      LatencyBuckets sum = new LatencyBuckets(new TreeMap<>());
      return walk.forEach(
              span.parts(Hours.of(context)),
              part ->
                  part.forEachRegion((region, latencies) -> sum.add(region, countsOf(latencies))))

          // A counter cannot tell what it lacks.
          .thenApply(done -> Answer.of(sum, Lacks.NOTHING));
    }
  }

  public void add(String region, List<Long> counts) {
    byRegion.merge(
        region,
        counts,
        (one, other) ->
            IntStream.range(0, one.size()).mapToObj(i -> one.get(i) + other.get(i)).toList());
  }

  private static List<Long> countsOf(LatencySummary latencies) {
    return Stream.concat(
            LIMITS_MS.stream().map(ms -> latencies.atMost(1000L * ms).lower()),
            Stream.of(latencies.count()))
        .toList();
  }
}
