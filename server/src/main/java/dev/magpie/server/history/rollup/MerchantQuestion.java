package dev.magpie.server.history.rollup;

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
  /** What counts in one part of the range, and what came late for it. */
  private record Counted(Point point, LateTally.Part late) {}

  @Override
  public CompletableFuture<MerchantHistory> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    byte[] name = merchant.getBytes(UTF_8);
    int column = layout.columnOf(name, 0, name.length);
    List<Counted> parts = new ArrayList<>();
    List<RangeSummary.Gap> gaps = new ArrayList<>();
    LateTally late = new LateTally(span, layout.windowMs(), merchant::equals);
    return walk.forEach(
            grid.parts(),
            part -> {
              RangeSummary.extend(gaps, part.gaps());
              parts.add(
                  new Counted(pointOf(layout, part, part.countOf(name, column)), late.add(part)));
            })
        .thenCompose(done -> later)
        .thenAccept(late::finish)
        .thenApply(done -> historyOf(layout, grid, parts, span.missing(gaps), late));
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
        0,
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
        earlier.lateEvents() + later.lateEvents(),
        earlier.count() + later.count(),
        earlier.lower() + later.lower(),
        earlier.upper() + later.upper());
  }

  private static Point withLateEvents(Point point, LateTally.Share late) {
    return new Point(
        point.from(),
        point.to(),
        point.startMs(),
        point.endMs(),
        point.status(),
        !late.cutShort().isEmpty(),
        point.events(),
        point.sampledEvents(),
        late.events(),
        point.count(),
        point.lower(),
        point.upper() + late.uncounted());
  }

  private MerchantHistory historyOf(
      Layout layout, Grid grid, List<Counted> parts, List<Rollup.Missing> missing, LateTally late) {
    Map<Long, Point> byNumber = new TreeMap<>();
    List<RangeSummary.Run> cutShort = new ArrayList<>();

    for (Counted part : parts) {
      LateTally.Share share = part.late.shareOf(merchant, part.point.lower());
      RangeSummary.extendRuns(cutShort, share.cutShort());

      byNumber.merge(
          grid.pointAt(part.point.from()),
          withLateEvents(part.point, share),
          MerchantQuestion::join);
    }

    List<Point> points = List.copyOf(byNumber.values());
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
        late.eventsOf(merchant),
        late.isExactForEachMerchant(),
        grid.step(),
        points.stream().mapToLong(Point::count).sum(),
        points.stream().mapToLong(Point::lower).sum(),
        points.stream().mapToLong(Point::upper).sum(),
        points);
  }
}
