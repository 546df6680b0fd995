package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
  private record Draft(
      List<LateTally.Part> parts,
      String status,
      long events,
      long redated,
      long sampled,
      long failed,
      LatencyQuestion.Answer timed) {
    Series.Point toPoint(Layout layout) {
      long from = parts.get(0).run().from();
      long to = parts.get(parts.size() - 1).run().to();
      return new Series.Point(
          from,
          to,
          layout.startOf(from),
          layout.endOf(to),
          status,
          parts.stream().anyMatch(part -> !part.cutShort().isEmpty()),
          events,
          redated,
          parts.stream().mapToLong(LateTally.Part::events).sum(),
          sampled,
          failed,
          timed.regions(),
          timed.all(),
          null);
    }
  }

  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    List<Draft> drafts = new ArrayList<>();
    LateTally late = new LateTally(span, layout.windowMs(), merchant -> false);
    List<LateTally.Part> parts = new ArrayList<>();
    RangeMerger merger = new RangeMerger(context);
    return late.addAll(
            walk,
            grid,
            later,
            (part, itsLate) -> {
              parts.add(itsLate);
              merger.add(part);
              long next = part.to() + 1;
              if (grid.pointAt(next) != grid.pointAt(part.to()) || next == span.keptEnd()) {
                drafts.add(draftOf(merger.fold(), List.copyOf(parts)));
                parts.clear();
              }
              if (regionsIn(drafts) > MAX_REGIONS) {
                throw tooManyRegions();
              }
            })
        .thenApply(missing -> seriesOf(layout, grid, drafts, missing, late))
        .thenApply(series -> Answer.of(series, series.missing(), series.cutShort()));
  }

  private Series seriesOf(
      Layout layout, Grid grid, List<Draft> drafts, List<Rollup.Missing> missing, LateTally late) {
    List<Series.Point> points = drafts.stream().map(draft -> draft.toPoint(layout)).toList();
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

  private Draft draftOf(RangeSummary range, List<LateTally.Part> parts) {
    return new Draft(
        parts,
        Rollup.statusOf(range.gaps()),
        range.events(),
        range.redated(),
        range.sampled(),
        range.failures().total(),
        latencies.answer(range, List.of()));
  }
}
