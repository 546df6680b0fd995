package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Each region's percentiles over time. A point says what a rollup of its windows would. */
record SeriesQuestion(WindowRuns span, Step leastStep, LatencyQuestion latencies)
    implements Question<Series> {
  /** Regions in all points together: some 5 MB of JSON. */
  private static final int MAX_REGIONS = 20_000;

  /**
   * Regions times points: enough for 400 points of the 1,024 regions that are allowed by default.
   */
  private static final int MAX_COUNTS = 500_000;

  /** A point whose late events are known only once all later parts are read. */
  private record Draft(Series.Point point, List<LateTally.Part> parts) {
    Series.Point withLateEvents() {
      return new Series.Point(
          point.from(),
          point.to(),
          point.startMs(),
          point.endMs(),
          point.status(),
          parts.stream().anyMatch(part -> !part.cutShort().isEmpty()),
          point.events(),
          point.redatedEvents(),
          parts.stream().mapToLong(LateTally.Part::events).sum(),
          point.sampledEvents(),
          point.failedEvents(),
          point.regions(),
          point.allRegions());
    }
  }

  @Override
  public CompletableFuture<Series> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    List<Draft> drafts = new ArrayList<>();
    List<RangeSummary.Gap> gaps = new ArrayList<>();
    LateTally late = new LateTally(span, layout.windowMs(), merchant -> false);
    List<LateTally.Part> parts = new ArrayList<>();
    RangeMerger merger = new RangeMerger(context);
    return walk.forEach(
            grid.parts(),
            part -> {
              RangeSummary.extend(gaps, part.gaps());
              parts.add(late.add(part));
              merger.add(part);
              long next = part.to() + 1;
              if (grid.pointAt(next) != grid.pointAt(part.to()) || next == span.keptEnd()) {
                drafts.add(new Draft(pointOf(layout, merger.fold()), List.copyOf(parts)));
                parts.clear();
              }
              if (regionsIn(drafts) > MAX_REGIONS) {
                throw tooManyRegions();
              }
            })
        .thenCompose(done -> later)
        .thenAccept(late::finish)
        .thenApply(
            done -> {
              List<Series.Point> points = drafts.stream().map(Draft::withLateEvents).toList();
              List<Rollup.Missing> missing = span.missing(gaps);
              return new Series(
                  span.from(),
                  span.to(),
                  layout.startOf(span.from()),
                  layout.endOf(span.to()),
                  Rollup.statusOf(missing),
                  span.windowsWithout(missing),
                  missing,
                  WindowRuns.windowsOf(late.cutShort()),
                  late.events(),
                  late.isExact(),
                  grid.step(),
                  points,
                  regionEventsOf(points));
            });
  }

  @Override
  public Lacks lacksIn(Series answer) {
    return new Lacks(answer.missing(), answer.cutShort());
  }

  private static Refusal tooManyRegions() {
    return Refusal.invalid("step", "is too small for so many regions");
  }

  private static List<Series.RegionEvents> regionEventsOf(List<Series.Point> points) {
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
    return drafts.stream().mapToLong(draft -> draft.point.regions().size()).sum();
  }

  private Series.Point pointOf(Layout layout, RangeSummary range) {
    LatencyQuestion.Answer timed = latencies.answer(range, List.of());
    return new Series.Point(
        range.from(),
        range.to(),
        layout.startOf(range.from()),
        layout.endOf(range.to()),
        Rollup.statusOf(range.gaps()),
        !range.cutShort().isEmpty(),
        range.events(),
        range.redated(),
        0,
        range.sampled(),
        range.failures().total(),
        timed.regions(),
        timed.all());
  }
}
