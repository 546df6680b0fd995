package dev.magpie.server.pipeline.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.MerchantHistory.Point;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.counter.KeyCount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One merchant's count over time. Bounds of disjoint windows add, so no summaries are merged here.
 */
record MerchantQuestion(WindowRuns span, String merchant, Step leastStep)
    implements Question<MerchantHistory> {
  @Override
  public CompletableFuture<MerchantHistory> answer(Context context, ArchiveWalk walk) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    byte[] name = merchant.getBytes(UTF_8);
    int column = layout.columnOf(name, 0, name.length);
    Map<Long, Point> points = new TreeMap<>();
    List<RangeSummary.Gap> gaps = new ArrayList<>();
    List<RangeSummary.Run> cutShort = new ArrayList<>();
    return walk.forEach(
            grid.parts(),
            part -> {
              RangeSummary.extend(gaps, part.gaps());
              RangeSummary.extendRuns(cutShort, part.cutShort());
              points.merge(
                  grid.pointAt(part.from()),
                  pointOf(layout, part, part.countOf(name, column)),
                  MerchantQuestion::join);
            })
        .thenApply(
            done ->
                historyOf(
                    layout,
                    grid.step(),
                    List.copyOf(points.values()),
                    span.missing(gaps),
                    cutShort));
  }

  @Override
  public Lacks lacksIn(MerchantHistory answer) {
    return new Lacks(answer.missing(), answer.cutShort());
  }

  private static Point pointOf(Layout layout, RangeSummary part, KeyCount count) {
    return new Point(
        part.from(),
        part.to(),
        layout.startOf(part.from()),
        layout.endOf(part.to()),
        Rollup.statusOf(part.gaps()),
        !part.cutShort().isEmpty(),
        part.events(),
        part.sampled(),
        count.count(),
        part.doubts().leastOfMerchant(count.name(), count.lower()),
        count.upper());
  }

  private static Point join(Point earlier, Point later) {
    return new Point(
        earlier.from(),
        later.to(),
        earlier.startMs(),
        later.endMs(),
        earlier.status().equals(WindowResult.COMPLETE) ? later.status() : earlier.status(),
        earlier.cutShort() || later.cutShort(),
        earlier.events() + later.events(),
        earlier.sampledEvents() + later.sampledEvents(),
        earlier.count() + later.count(),
        earlier.lower() + later.lower(),
        earlier.upper() + later.upper());
  }

  private MerchantHistory historyOf(
      Layout layout,
      long step,
      List<Point> points,
      List<Rollup.Missing> missing,
      List<RangeSummary.Run> cutShort) {
    return new MerchantHistory(
        merchant,
        span.from(),
        span.to(),
        layout.startOf(span.from()),
        layout.endOf(span.to()),
        Rollup.statusOf(missing),
        span.windowsWithout(missing),
        missing,
        WindowRuns.windowsOf(cutShort),
        step,
        points.stream().mapToLong(Point::count).sum(),
        points.stream().mapToLong(Point::lower).sum(),
        points.stream().mapToLong(Point::upper).sum(),
        points);
  }
}
