package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.MerchantHistory.Point;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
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
record MerchantQuestion(WindowRuns span, String merchant, Step leastStep) implements Question {
  /** What counts in one part of the range. What came late for it is known only at the end. */
  private record Counted(
      LateTally.Part late,
      String status,
      long events,
      long sampled,
      long count,
      long lower,
      long upper) {
    static Counted in(RangeSummary part, KeyCount count, LateTally.Part late) {
      return new Counted(
          late,
          Rollup.statusOf(part.gaps()),
          part.events(),
          part.sampled(),
          count.count(),
          part.doubts().leastOfMerchant(count.name(), count.lower()),
          count.upper());
    }

    Point toPoint(Layout layout, LateTally.Share share) {
      RangeSummary.Run run = late.run();
      return new Point(
          run.from(),
          run.to(),
          layout.startOf(run.from()),
          layout.endOf(run.to()),
          status,
          !share.cutShort().isEmpty(),
          events,
          sampled,
          share.events(),
          count,
          lower,
          upper + share.uncounted());
    }
  }

  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    byte[] name = merchant.getBytes(UTF_8);
    int column = layout.columnOf(name, 0, name.length);
    List<Counted> parts = new ArrayList<>();
    LateTally late = new LateTally(span, layout.windowMs(), merchant::equals);
    return late.addAll(
            walk,
            grid,
            later,
            (part, itsLate) -> parts.add(Counted.in(part, part.countOf(name, column), itsLate)))
        .thenApply(missing -> historyOf(layout, grid, parts, missing, late))
        .thenApply(history -> Answer.of(history, history.missing(), history.cutShort()));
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

  private MerchantHistory historyOf(
      Layout layout, Grid grid, List<Counted> parts, List<Rollup.Missing> missing, LateTally late) {
    Map<Long, Point> byNumber = new TreeMap<>();
    List<RangeSummary.Run> cutShort = new ArrayList<>();

    for (Counted part : parts) {
      LateTally.Share share = part.late.shareOf(merchant, part.lower);
      RangeSummary.extendRuns(cutShort, share.cutShort());

      byNumber.merge(
          grid.pointAt(part.late.run().from()),
          part.toPoint(layout, share),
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
