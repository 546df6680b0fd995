package dev.magpie.server.history.rollup;

import com.google.common.collect.Streams;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Each region's percentiles over time. A point says what a rollup of its windows would. */
public record SeriesQuestion(WindowRuns span, Step leastStep, LatencyQuestion latencies)
    implements Question {
  /** Regions in all points together: some 5 MB of JSON. */
  private static final int MAX_REGIONS = 20_000;

  /**
   * Regions times points: enough for 400 points of the 1,024 regions that are allowed by default.
   */
  private static final int MAX_COUNTS = 500_000;

  /** A point whose late events are known only once all later parts are read. */
  private record Draft(long events, long redated, long failed, LatencyQuestion.Answer timed) {
    Series.Point within(RangeFacts step) {
      return new Series.Point(
          step.from(),
          step.to(),
          step.startMs(),
          step.endMs(),
          step.status(),
          !step.cutShort().isEmpty(),
          events,
          redated,
          step.lateEvents(),
          step.sampledEvents(),
          failed,
          timed.regions(),
          timed.all(),
          null,
          null);
    }
  }

  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    RangeDoubt doubt =
        new RangeDoubt(context, span, Grid.of(span, leastStep, Hours.of(context)), Set.of());
    List<Draft> drafts = new ArrayList<>();
    RangeMerger merger = new RangeMerger(context);
    return doubt
        .read(
            walk,
            later,
            (part, step) -> {
              merger.add(part);
              if (part.to() == doubt.steps().get(step).run().to()) {
                drafts.add(draftOf(merger.fold()));
              }
              if (regionsIn(drafts) > MAX_REGIONS) {
                throw tooManyRegions();
              }
            })
        .thenApply(done -> seriesOf(doubt.facts(), drafts))
        .thenApply(series -> Answer.of(series, series.lacks()));
  }

  private static Series seriesOf(RangeFacts.Stepped facts, List<Draft> drafts) {
    RangeFacts whole = facts.whole();
    List<Series.Point> points =
        Streams.zip(drafts.stream(), facts.points().stream(), Draft::within).toList();
    return new Series(
        whole.from(),
        whole.to(),
        whole.startMs(),
        whole.endMs(),
        whole.status(),
        whole.windows(),
        whole.missing(),
        whole.cutShort(),
        facts.lacks().lateHiddenIn(),
        whole.lateEvents(),
        whole.lateEventsExact(),
        facts.step(),
        points,
        regionEventsOf(points),
        null);
  }

  private static Refusal tooManyRegions() {
    return Refusal.invalid("step", "is too small for so many regions");
  }

  public static List<Series.RegionEvents> regionEventsOf(List<Series.Point> points) {
    Map<String, List<Long>> counts = new TreeMap<>();
    for (int i = 0; i < points.size(); i++) {
      for (WindowResult.Region region : points.get(i).regions()) {
        counts
            .computeIfAbsent(
                region.region(), first -> new ArrayList<>(Collections.nCopies(points.size(), 0L)))
            .set(i, region.events());
      }
      if (counts.size() * points.size() > MAX_COUNTS) {
        throw tooManyRegions();
      }
    }
    return counts.entrySet().stream()
        .map(region -> new Series.RegionEvents(region.getKey(), region.getValue()))
        .toList();
  }

  private static long regionsIn(List<Draft> drafts) {
    return drafts.stream().mapToLong(draft -> draft.timed.regions().size()).sum();
  }

  private Draft draftOf(RangeSummary range) {
    return new Draft(
        range.events(),
        range.redated(),
        range.failures().total(),
        latencies.answer(range, List.of()));
  }
}
