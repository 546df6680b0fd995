package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;

import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Claims;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.RangeAnswer;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.WindowResult;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answers for a range, as a person reads them. What they lack comes first. */
final class RollupView {
  private static final int MAX_MISSING_LINES = 10;

  private RollupView() {}

  static String render(Rollup rollup, int rows) {
    return heading(rollup)
        + number(rollup.events())
        + " events in "
        + number(rollup.windows())
        + " windows, "
        + number(rollup.redatedEvents())
        + " redated\n"
        + late(rollup)
        + ResultView.tables(rollup, List.of(), rows)
        + (rollup.events() == 0 ? "" : "\n" + furtherFigures(rollup, rollup.allRegions(), rows));
  }

  static String render(QueryAnswer answer, int rows) {
    String totals =
        heading(answer)
            + "%s events match in %s windows, %s failed, %s redated\n"
                .formatted(
                    number(answer.events()),
                    number(answer.windows()),
                    number(answer.failedEvents()),
                    number(answer.redatedEvents()))
            + late(answer);
    return answer.events() == 0
        ? totals
        : totals
            + ResultView.tables(answer, List.of(), rows)
            + (answer.failedEvents() == 0 ? "" : "\n" + failures(answer, rows))
            + "\n"
            + ResultView.sources(answer, rows)
            + "\n"
            + furtherFigures(answer, answer.allRegions(), rows);
  }

  private static TextTable failures(Claims answer, int rows) {
    TextTable table = new TextTable("REGION", ">FAILED", ">SHARE");
    answer.regions().stream()
        .filter(region -> region.failedEvents() > 0)
        .sorted(Comparator.comparingLong(WindowResult.Region::failedEvents).reversed())
        .limit(rows)
        .forEach(
            region ->
                table.add(
                    region.region(),
                    number(region.failedEvents()),
                    ResultView.percent((double) region.failedEvents() / region.events())));
    return table;
  }

  /** All regions together, and then what was asked about each beyond the usual percentiles. */
  private static TextTable furtherFigures(Claims rollup, Rollup.AllRegions all, int rows) {
    TextTable table = new TextTable("REGION", "FIGURE", "BOUNDS");
    addFigures(table, "all regions", all.percentiles(), all.under());
    rollup.regions().stream()
        .sorted(Comparator.comparingLong(WindowResult.Region::events).reversed())
        .limit(rows)
        .forEach(
            region ->
                addFigures(
                    table,
                    region.region(),
                    region.percentiles().stream()
                        .filter(one -> !WindowResult.QUANTILES.contains(one.q()))
                        .toList(),
                    region.under()));
    return table;
  }

  private static void addFigures(
      TextTable table,
      String region,
      List<WindowResult.Percentile> percentiles,
      WindowResult.@Nullable Under under) {
    for (WindowResult.Percentile one : percentiles) {
      table.add(
          region,
          BreakdownAnswer.nameOf(one) + " ms",
          ResultView.millis(one.lowerUs()) + ".." + ResultView.millis(one.upperUs()));
    }
    if (under != null) {
      table.add(
          region,
          "requests within the limit",
          number(under.lower()) + ".." + number(under.upper()));
    }
  }

  static String render(MerchantHistory history) {
    TextTable table =
        new TextTable("START", ">WINDOWS", ">REQUESTS", "BOUNDS", ">OF ALL", "STATUS");
    for (MerchantHistory.Point point : history.points()) {
      boolean complete = point.status().equals(WindowResult.COMPLETE);
      table.add(
          Instant.ofEpochMilli(point.startMs()),
          point.to() - point.from() + 1,
          number(point.count()),
          number(point.lower()) + ".." + number(point.upper()),
          number(point.events()),
          !complete ? "PARTIAL" : point.cutShort() ? "CUT SHORT" : "complete");
      if (!complete || point.cutShort()) {
        table.stress(Terminal.Style.BAD);
      }
    }
    return heading(history)
        + ResultView.sampled(
            history.points().stream().mapToLong(MerchantHistory.Point::sampledEvents).sum())
        + TextTable.printable(history.merchant())
        + " has "
        + number(history.lower())
        + ".."
        + number(history.upper())
        + " requests\n"
        + late(history)
        + foreign(history.foreignEvents())
        + "\n"
        + table;
  }

  static String late(RangeAnswer range) {
    return range.lateEvents() == 0
        ? ""
        : (range.lateEventsExact() ? "" : "at least ")
            + number(range.lateEvents())
            + " events of this time came late, and count in later windows\n";
  }

  static String foreign(long events) {
    return events == 0
        ? ""
        : "up to " + number(events) + " events that count here were redated from another time\n";
  }

  private static String describe(Missing run) {
    return run.describe() + (run.whole() ? "" : " (" + ResultView.runs(run.shards()) + ")");
  }

  static String heading(RangeAnswer range) {
    Lacks lacks = range.lacks();
    StringBuilder text = new StringBuilder("windows " + range.from() + " to " + range.to() + ", ");
    text.append(Instant.ofEpochMilli(range.startMs()))
        .append(" to ")
        .append(Instant.ofEpochMilli(range.endMs()));
    text.append(", ")
        .append(ResultView.verdict(lacks.missing().isEmpty() ? "" : "PARTIAL", lacks.mayBeShort()))
        .append('\n');
    List<String> lines = lacks.describe(RollupView::describe);
    lines.stream()
        .limit(MAX_MISSING_LINES)
        .forEach(line -> text.append("  ").append(line).append('\n'));
    if (lines.size() > MAX_MISSING_LINES) {
      text.append("  and ").append(lines.size() - MAX_MISSING_LINES).append(" more; see --json\n");
    }
    return text.toString();
  }
}
