package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;

import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.WindowResult;
import java.time.Instant;
import java.util.List;

/** The answers for a range, as a person reads them. What they lack comes first. */
final class RollupView {
  private static final int MAX_MISSING_LINES = 10;

  private RollupView() {}

  static String render(Rollup rollup, int rows) {
    return heading(rollup.from(), rollup.to(), rollup.startMs(), rollup.endMs(), rollup.missing())
        + number(rollup.events())
        + " events in "
        + number(rollup.windows())
        + " windows, "
        + number(rollup.redatedEvents())
        + " redated\n"
        + ResultView.tables(rollup, rows);
  }

  static String render(MerchantHistory history) {
    TextTable table =
        new TextTable("START", ">WINDOWS", ">REQUESTS", "BOUNDS", ">OF ALL", "STATUS");
    for (MerchantHistory.Point point : history.points()) {
      table.add(
          Instant.ofEpochMilli(point.startMs()),
          point.to() - point.from() + 1,
          number(point.count()),
          number(point.lower()) + ".." + number(point.upper()),
          number(point.events()),
          point.status().equals(WindowResult.COMPLETE) ? "complete" : "PARTIAL");
      if (!point.status().equals(WindowResult.COMPLETE)) {
        table.stress(Terminal.Style.BAD);
      }
    }
    return heading(
            history.from(), history.to(), history.startMs(), history.endMs(), history.missing())
        + TextTable.printable(history.merchant())
        + " has "
        + number(history.lower())
        + ".."
        + number(history.upper())
        + " requests\n\n"
        + table;
  }

  private static String heading(
      long from, long to, long startMs, long endMs, List<Missing> missing) {
    StringBuilder text = new StringBuilder("windows " + from + " to " + to + ", ");
    text.append(Instant.ofEpochMilli(startMs)).append(" to ").append(Instant.ofEpochMilli(endMs));
    text.append(", ")
        .append(Terminal.OUT.verdict(missing.isEmpty(), "complete", "PARTIAL"))
        .append('\n');
    for (Missing run : missing.subList(0, Math.min(missing.size(), MAX_MISSING_LINES))) {
      String shards = run.whole() ? "" : " (" + ResultView.runs(run.shards()) + ")";
      text.append("  ").append(run.describe()).append(shards).append('\n');
    }
    if (missing.size() > MAX_MISSING_LINES) {
      text.append("  and ")
          .append(missing.size() - MAX_MISSING_LINES)
          .append(" more; see --json\n");
    }
    return text.toString();
  }
}
