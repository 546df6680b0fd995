package dev.magpie.cli.read;

import static dev.magpie.cli.read.Figures.count;
import static dev.magpie.cli.terminal.TextTable.number;
import static java.util.stream.Collectors.joining;

import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownAnswer.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** A breakdown as a person reads it. A figure that is not exact shows both its bounds. */
final class BreakdownView {
  private static final int MAX_UNITS = 3;

  private BreakdownView() {}

  static String render(BreakdownAnswer answer) {
    return heading(answer)
        + (answer.rows().isEmpty() ? "" : "\n" + table(answer))
        + footing(answer);
  }

  static String heading(BreakdownAnswer answer) {
    return RollupView.heading(answer)
        + "%s events in %s windows, from %s\n"
            .formatted(
                count(new Bounds(answer.events(), answer.eventsUpper())),
                number(answer.windows()),
                answer.view() == null
                    ? "the saved events"
                    : "the view " + TextTable.printable(answer.view()))
        + RollupView.late(answer)
        + RollupView.foreign(answer.foreignEvents())
        + ResultView.sampled(answer.sampledEvents());
  }

  static String footing(BreakdownAnswer answer) {
    return (answer.unlistedUpper() == 0
            ? ""
            : "No row that is left out has more than "
                + number(answer.unlistedUpper())
                + " events.\n")
        + (answer.advice() == null
            ? ""
            : "Some events have expired, and " + TextTable.printable(answer.advice()) + "\n");
  }

  private static TextTable table(BreakdownAnswer answer) {
    boolean hasAmounts = answer.rows().stream().anyMatch(row -> !row.amounts().isEmpty());
    List<String> headings = new ArrayList<>();
    answer.by().forEach(key -> headings.add(key.toUpperCase(Locale.ROOT)));
    headings.addAll(List.of(">REQUESTS", ">FAILED", ">SHARE"));
    answer
        .rows()
        .get(0)
        .percentiles()
        .forEach(one -> headings.add(">" + BreakdownAnswer.nameOf(one) + " ms"));
    if (hasAmounts) {
      headings.addAll(List.of(">AMOUNT", ">FAILED AMOUNT"));
    }
    TextTable table = new TextTable(headings.toArray(String[]::new));
    for (Row row : answer.rows()) {
      List<String> cells = new ArrayList<>();
      answer.by().forEach(key -> cells.add(row.labels().getOrDefault(key, "(none)")));
      cells.add(count(row.events()));
      cells.add(count(row.failedEvents()));
      cells.add(Figures.share(row.failedEvents(), row.events()));
      row.percentiles().forEach(one -> cells.add(Figures.latency(one)));
      if (hasAmounts) {
        cells.add(amounts(row.amounts(), Amounts::sum));
        cells.add(amounts(row.amounts(), Amounts::failedSum));
      }
      table.add(cells.toArray());
    }
    return table;
  }

  static String amounts(List<Amounts> amounts, Function<Amounts, Amounts.Sum> which) {
    return amounts.stream()
            .limit(MAX_UNITS)
            .map(one -> (Figures.sum(which.apply(one)) + " " + one.unit()).strip())
            .collect(joining(", "))
        + (amounts.size() > MAX_UNITS ? " and more" : "");
  }
}
