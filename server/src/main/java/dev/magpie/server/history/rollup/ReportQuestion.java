package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.MerchantReport;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
              LateTally late = new LateTally(span, layout.windowMs(), listed::contains);
              Table table = new Table(layout, grid, top.stream().map(KeyCount::key).toList(), late);
              return late.addAll(walk, grid, later, table::add)
                  .thenApply(missing -> encode(table.toReport(span, missing)));
            });
  }

  private Answer encode(MerchantReport report) {
    return new Answer(
        asCsv ? report.toCsv(MerchantReport::asText).getBytes(UTF_8) : Json.toBytes(report),
        new Lacks(report.missing(), report.cutShort()));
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
    @SuppressWarnings("ArrayRecordComponent")
    private record Column(long from, long[] lowers, long[] uppers, List<LateTally.Part> parts) {}

    private final Layout layout;
    private final Grid grid;
    private final List<byte[]> names;
    private final List<Column> columns = new ArrayList<>();
    private final Set<Long> sampledPoints = new HashSet<>();
    private final LateTally late;

    Table(Layout layout, Grid grid, List<byte[]> names, LateTally late) {
      this.late = late;
      this.layout = layout;
      this.grid = grid;
      this.names = names;
    }

    void add(RangeSummary part, LateTally.Part itsLate) {
      long point = grid.pointAt(part.from());
      if (part.sampled() > 0) {
        sampledPoints.add(point);
      }
      if (columns.isEmpty() || grid.pointAt(part.from() - 1) != point) {
        columns.add(
            new Column(
                part.from(), new long[names.size()], new long[names.size()], new ArrayList<>()));
      }
      Column column = columns.get(columns.size() - 1);
      column.parts.add(itsLate);
      List<KeyCount> counts = part.countsOf(names, name -> layout.columnOf(name, 0, name.length));
      for (int i = 0; i < counts.size(); i++) {
        column.lowers[i] +=
            part.doubts().leastOfMerchant(counts.get(i).name(), counts.get(i).lower());
        column.uppers[i] += counts.get(i).upper();
      }
    }

    MerchantReport toReport(WindowRuns span, List<Rollup.Missing> missing) {
      List<RangeSummary.Run> cutShort = cutShort();
      List<MerchantReport.Point> points = new ArrayList<>();
      for (int i = 0; i < columns.size(); i++) {
        Column column = columns.get(i);
        long end = i + 1 < columns.size() ? columns.get(i + 1).from : span.keptEnd();
        points.add(
            new MerchantReport.Point(
                layout.startOf(column.from),
                layout.startOf(end),
                statusOf(grid.pointAt(column.from), missing, cutShort),
                IntStream.range(0, names.size()).mapToObj(row -> countIn(column, row)).toList()));
      }
      missing.stream()
          .filter(Rollup.Missing::whole)
          .map(
              run ->
                  new MerchantReport.Point(
                      layout.startOf(run.from()), layout.endOf(run.to()), run.reason(), List.of()))
          .forEach(points::add);
      points.sort(Comparator.comparingLong(MerchantReport.Point::startMs));
      return new MerchantReport(
          missing, WindowRuns.windowsOf(cutShort), late.events(), late.isExact(), points);
    }

    /** By all events, and then each step that is left by the events of each of its rows. */
    private List<RangeSummary.Run> cutShort() {
      List<RangeSummary.Run> runs = new ArrayList<>(late.cutShort());
      for (Column column : columns) {
        if (column.parts.stream().allMatch(part -> part.cutShort().isEmpty())
            && IntStream.range(0, names.size())
                .anyMatch(
                    row -> LateTally.mayBeShort(column.parts, nameOf(row), column.lowers[row]))) {
          column.parts.forEach(part -> runs.add(part.run()));
        }
      }
      return RangeSummary.union(runs);
    }

    private String nameOf(int row) {
      return new String(names.get(row), UTF_8);
    }

    private MerchantReport.Count countIn(Column column, int row) {
      String name = nameOf(row);
      long uncounted = column.parts.stream().mapToLong(part -> part.uncountedOf(name)).sum();
      return new MerchantReport.Count(name, column.lowers[row], column.uppers[row] + uncounted);
    }

    /** The worst reason for which an upper bound may be below the real traffic. */
    private String statusOf(
        long point, List<Rollup.Missing> missing, List<RangeSummary.Run> cutShort) {
      if (missing.stream().anyMatch(run -> touches(run.from(), run.to(), point))) {
        return WindowResult.PARTIAL;
      }
      if (cutShort.stream().anyMatch(run -> touches(run.from(), run.to(), point))) {
        return "cut_short";
      }
      return sampledPoints.contains(point) ? "sampled" : WindowResult.COMPLETE;
    }

    private boolean touches(long from, long to, long point) {
      return grid.pointAt(from) <= point && point <= grid.pointAt(to);
    }
  }
}
