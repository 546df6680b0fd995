package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.MerchantReport;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.counter.KeyCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The counts of a range's largest merchants in each of its steps. A rollup names them, and then
 * their bounds are added up as for one merchant.
 */
record ReportQuestion(WindowRuns span, Step step, int merchants, boolean asCsv)
    implements Question {
  private static final int MAX_ROWS = 40_000;

  /** About what a row takes beside its name, in either format. */
  private static final int ROW_BYTES = 70;

  /** Every node encodes the most rows with the longest names, unless those need escapes. */
  static final long LEAST_ROOM_BYTES = 8 << 20;

  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, step, Hours.of(context));
    checkSize(grid, layout);
    RangeMerger merger = new RangeMerger(context);
    return walk.forEach(span.parts(Hours.of(context)), merger::add)
        .thenApply(
            done -> merger.isEmpty() ? List.<KeyCount>of() : merger.fold().top(merchants).entries())
        .thenCompose(
            top -> {
              checkBytes(top, pointsOf(grid), context.heap());
              Set<String> listed = top.stream().map(KeyCount::name).collect(Collectors.toSet());
              Table table =
                  new Table(layout, grid, top, new RangeDoubt(context, span, grid, listed));
              return table
                  .doubt
                  .read(walk, later, table::add)
                  .thenApply(done -> encode(table.toReport()));
            });
  }

  private Answer encode(MerchantReport report) {
    return new Answer(
        asCsv ? report.toCsv(MerchantReport::asText).getBytes(UTF_8) : Json.toBytes(report),
        new Lacks(report.missing(), report.cutShort(), report.lateHiddenIn()));
  }

  private long pointsOf(Grid grid) {
    return grid.pointAt(span.keptEnd() - 1) - grid.pointAt(span.keptFrom()) + 1;
  }

  /** For one answer's bytes. */
  static long roomIn(HeapShares heap) {
    return Math.max(LEAST_ROOM_BYTES, heap.rangeFold());
  }

  /** Each row repeats its name, in which a control character takes six bytes. */
  private void checkBytes(List<KeyCount> top, long points, HeapShares heap) {
    long room = roomIn(heap);
    for (int fitting = 0; fitting < top.size(); fitting++) {
      String name = new String(top.get(fitting).key(), UTF_8);
      room -=
          points * (ROW_BYTES + Json.toBytes(asCsv ? MerchantReport.asText(name) : name).length);
      if (room < 0) {
        throw Refusal.invalid(
            "top", "must be at most " + fitting + " for these names to fit this node's memory");
      }
    }
  }

  private void checkSize(Grid grid, Layout layout) {
    if (step.inHours() && grid.step() > step.length() * Hours.HOUR_MS / layout.windowMs()) {
      throw Refusal.invalid("step", "cuts the range into more than " + Grid.MAX_POINTS + " steps");
    }
    long points = pointsOf(grid);
    if (points * merchants > MAX_ROWS) {
      throw Refusal.invalid("top", "must be at most " + MAX_ROWS / points + " for so many steps");
    }
  }

  private static final class Table {
    private final Layout layout;
    private final Grid grid;
    private final List<byte[]> keys;
    private final List<String> names;
    private final RangeDoubt doubt;
    // By step, and then by row.
    private final long[][] lowers;
    private final long[][] uppers;

    Table(Layout layout, Grid grid, List<KeyCount> top, RangeDoubt doubt) {
      this.grid = grid;
      this.layout = layout;
      this.keys = top.stream().map(KeyCount::key).toList();
      this.names = top.stream().map(KeyCount::name).toList();
      this.doubt = doubt;
      this.lowers = new long[doubt.steps().size()][top.size()];
      this.uppers = new long[doubt.steps().size()][top.size()];
    }

    void add(RangeSummary part, int step) {
      List<KeyCount> counts = part.countsOf(keys, name -> layout.columnOf(name, 0, name.length));
      for (int row = 0; row < counts.size(); row++) {
        lowers[step][row] += counts.get(row).lower();
        uppers[step][row] += counts.get(row).upper();
      }
    }

    MerchantReport toReport() {
      RangeFacts.Stepped facts = doubt.facts();
      RangeFacts whole = facts.whole();
      List<Rollup.Windows> cutShort = new ArrayList<>();
      List<MerchantReport.Point> points = new ArrayList<>();
      for (int step = 0; step < lowers.length; step++) {
        points.add(pointOf(step, cutShort));
      }
      whole.missing().stream()
          .filter(Rollup.Missing::whole)
          .map(
              run ->
                  new MerchantReport.Point(
                      layout.startOf(run.from()), layout.endOf(run.to()), run.reason(), List.of()))
          .forEach(points::add);
      points.sort(Comparator.comparingLong(MerchantReport.Point::startMs));
      return new MerchantReport(
          whole.missing(),
          Rollup.Windows.joined(cutShort),
          facts.lacks().lateHiddenIn(),
          whole.lateEvents(),
          doubt.whole().namesAllLateEvents(),
          points);
    }

    /**
     * A step is judged by all events, and by those of each row. Its marks are added to the list.
     */
    private MerchantReport.Point pointOf(int step, List<Rollup.Windows> cutShort) {
      RunDoubt one = doubt.steps().get(step);
      RangeFacts all = one.facts();
      List<Rollup.Windows> marks = all.cutShort();
      List<MerchantReport.Count> counts = new ArrayList<>();
      boolean hasForeign = false;
      for (int row = 0; row < names.size(); row++) {
        String name = names.get(row);
        long lower = lowers[step][row];
        RangeFacts own =
            one.factsOf(name, marks.isEmpty() ? one.cutShortFor(name, lower) : List.of());
        marks = marks.isEmpty() ? own.cutShort() : marks;
        hasForeign |= Math.min(lower, own.foreignEvents()) > lower / 100;
        Bounds bounds = own.withLate(new Bounds(lower, uppers[step][row]));
        counts.add(new MerchantReport.Count(name, bounds.lower(), bounds.upper()));
      }
      cutShort.addAll(marks);
      // A day whose first hours have expired is partial, though its step begins after them.
      long point = grid.pointAt(all.from());
      List<Rollup.Missing> missing =
          doubt.whole().facts().missing().stream()
              .filter(run -> grid.pointAt(run.from()) <= point && point <= grid.pointAt(run.to()))
              .toList();
      String status = new Lacks(missing, marks, all.lateHiddenIn()).word(all.allSampled());
      boolean isRedated = hasForeign && status.equals(WindowResult.COMPLETE);
      return new MerchantReport.Point(
          all.startMs(), all.endMs(), isRedated ? MerchantReport.REDATED : status, counts);
    }
  }
}
