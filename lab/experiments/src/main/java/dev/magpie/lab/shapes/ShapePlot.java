package dev.magpie.lab.shapes;

import dev.magpie.lab.shapes.Measurement.Family;
import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * One family's measurements as SVG: a row of panels for each spread, a column for each measure. In
 * a panel each tree has a line and each summary a dot on it; a dashed rule marks exact counting.
 */
public final class ShapePlot {
  /** Okabe and Ito's colours, which stay apart for colour-blind readers. */
  private static final List<String> COLOURS =
      List.of("#0072b2", "#e69f00", "#cc79a7", "#009e73", "#d55e00", "#56b4e9");

  private static final int LEFT = 120;
  private static final int TOP = 66;
  private static final int PANEL_WIDTH = 170;
  private static final int PANEL_STEP = PANEL_WIDTH + 30;
  private static final int LINE_HEIGHT = 24;
  private static final int ABOVE_PANEL = 26;
  private static final int BELOW_PANEL = 30;

  private record Measure(String title, ToDoubleFunction<Measurement> value) {}

  /** Logarithmic between two powers of ten. If a value is zero, zero gets a place left of them. */
  private record Axis(int fromPower, int toPower, boolean hasZero) {
    static Axis over(List<Measurement> rows, Measure measure) {
      DoubleSummaryStatistics positive =
          rows.stream().mapToDouble(measure.value).filter(value -> value > 0).summaryStatistics();
      int from = positive.getCount() == 0 ? 0 : (int) Math.floor(Math.log10(positive.getMin()));
      int to = positive.getCount() == 0 ? 1 : (int) Math.ceil(Math.log10(positive.getMax()));
      return new Axis(from, Math.max(to, from + 1), positive.getCount() < rows.size());
    }

    double place(double value) {
      double start = hasZero ? 34 : 0;
      return value == 0
          ? 8
          : start + (PANEL_WIDTH - start) * (Math.log10(value) - fromPower) / (toPower - fromPower);
    }
  }

  private final StringBuilder svg = new StringBuilder();
  private final List<Measurement> rows;
  private final List<String> trees;
  private final List<String> summaries;

  private ShapePlot(List<Measurement> rows) {
    this.rows = rows;
    List<Measurement> dots = rows.stream().filter(row -> !isExact(row)).toList();
    this.trees = dots.stream().map(Measurement::tree).distinct().toList();
    this.summaries = dots.stream().map(Measurement::summary).distinct().toList();
  }

  /** The rows, at least one, are of one family. */
  public static String render(List<Measurement> rows) {
    return new ShapePlot(rows).draw(rows.get(0).family());
  }

  private String draw(Family family) {
    List<Measure> measures =
        List.of(
            new Measure("Stated, " + family.errorUnit(), row -> row.accuracy().stated()),
            new Measure("Actual, " + family.errorUnit(), row -> row.accuracy().actual()),
            new Measure("Root size, KB", row -> row.rootBytes() / 1e3),
            new Measure("Peak memory, KB", row -> row.peakBytes() / 1e3),
            new Measure("Fold time, ms", Measurement::foldMs));
    List<Integer> spreads = rows.stream().map(Measurement::spread).distinct().toList();
    int rowHeight = ABOVE_PANEL + trees.size() * LINE_HEIGHT + BELOW_PANEL;
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
            + " font-size='11' fill='#222'>",
        LEFT + measures.size() * PANEL_STEP, TOP + spreads.size() * rowHeight);
    add("<rect width='100%%' height='100%%' fill='white'/>");
    add("<text x='12' y='24' font-size='15'>%s</text>", ShapeTable.heading(family));
    legend();
    for (int row = 0; row < spreads.size(); row++) {
      add("<g transform='translate(%d %d)'>", LEFT, TOP + row * rowHeight + ABOVE_PANEL);
      add(
          "<text x='-10' y='-8' text-anchor='end' font-weight='bold'>Spread %d</text>",
          spreads.get(row));
      for (int line = 0; line < trees.size(); line++) {
        label(-10, (line + 0.5) * LINE_HEIGHT + 4, "end", trees.get(line));
      }
      for (int column = 0; column < measures.size(); column++) {
        add("<g transform='translate(%d)'>", column * PANEL_STEP);
        panel(spreads.get(row), measures.get(column));
        add("</g>");
      }
      add("</g>");
    }
    add("</svg>");
    return svg.toString();
  }

  private void legend() {
    int x = 18;
    for (String summary : summaries) {
      add("<circle cx='%d' cy='46' r='4' fill='%s'/>", x, colour(summary));
      label(x + 9, 50, "start", summary);
      x += 40 + 7 * summary.length();
    }
    add("<path d='M%d 39v14' stroke='#222' stroke-dasharray='4 2'/>", x);
    label(x + 9, 50, "start", "exact. Further left is better; the scales are logarithmic.");
  }

  private void panel(int spread, Measure measure) {
    Axis axis = Axis.over(rows, measure);
    int height = trees.size() * LINE_HEIGHT;
    add("<text y='-8' font-weight='bold'>%s</text>", measure.title);
    for (int line = 0; line < trees.size(); line += 2) {
      add(
          "<rect y='%d' width='%d' height='%d' fill='#f2f2f2'/>",
          line * LINE_HEIGHT, PANEL_WIDTH, LINE_HEIGHT);
    }
    if (axis.hasZero) {
      label(axis.place(0), height + 14, "middle", "0");
    }
    int labelEvery = 1 + (axis.toPower - axis.fromPower) / 5;
    for (int power = axis.fromPower; power <= axis.toPower; power++) {
      double x = axis.place(Math.pow(10, power));
      add("<path d='M%.1f 0v%d' stroke='#ccc'/>", x, height);
      if ((power - axis.fromPower) % labelEvery == 0) {
        label(x, height + 14, "middle", powerOfTen(power));
      }
    }
    for (Measurement row : rows.stream().filter(row -> row.spread() == spread).toList()) {
      double value = measure.value.applyAsDouble(row);
      if (isExact(row)) {
        add(
            "<path d='M%.1f 0v%d' stroke='#222' stroke-dasharray='4 2'/>",
            axis.place(value), height);
      } else {
        // Each summary has its own height within the line, so equal values do not hide each other.
        double within = (summaries.indexOf(row.summary()) + 1.0) / (summaries.size() + 1);
        add(
            "<circle cx='%.1f' cy='%.1f' r='3' fill='%s'><title>%.5g</title></circle>",
            axis.place(value),
            (trees.indexOf(row.tree()) + within) * LINE_HEIGHT,
            colour(row.summary()),
            value);
      }
    }
  }

  private String colour(String summary) {
    return COLOURS.get(summaries.indexOf(summary) % COLOURS.size());
  }

  private static String powerOfTen(int power) {
    int thousands = Math.max(0, Math.min(3, power / 3));
    return BigDecimal.ONE.scaleByPowerOfTen(power - 3 * thousands).toPlainString()
        + List.of("", "k", "M", "G").get(thousands);
  }

  private static boolean isExact(Measurement row) {
    return row.summary().equals(Subject.EXACT);
  }

  private void label(double x, double y, String anchor, String text) {
    add("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
  }

  @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not on the class path.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
