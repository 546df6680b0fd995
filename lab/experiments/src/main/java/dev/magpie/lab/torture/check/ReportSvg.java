package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Draws a run as one SVG page: the verdicts, then faults, freshness and receipts on one axis. */
public final class ReportSvg {
  private static final int WIDTH = 1400;
  private static final int LEFT = 150;
  private static final int RIGHT = WIDTH - 30;
  private static final int PANEL = 120;
  private static final int ROW = 15;
  private static final double LETTER = 5.9;
  private static final String INK = "#222";
  private static final String GREY = "#777";
  private static final String BLUE = "#2166ac";
  private static final String GREEN = "#1b7837";
  private static final String AMBER = "#d98c00";
  private static final String RED = "#c0262d";

  private final RunFigures figures;
  private final RunTimeline timeline;
  private final StringBuilder svg = new StringBuilder();
  private double top = 30;

  private ReportSvg(Checker.Judgement judgement) {
    figures = judgement.figures();
    timeline = judgement.timeline();
  }

  public static String draw(Checker.Judgement judgement) {
    return new ReportSvg(judgement).page();
  }

  private String page() {
    verdicts();
    faults();
    freshness();
    receipts();
    rates();
    nodes();
    return format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%.0f' font-size='11'"
            + " font-family='sans-serif'>%n<rect width='100%%' height='100%%' fill='white'/>%n"
            + "%s</svg>%n",
        WIDTH, top, svg);
  }

  private void verdicts() {
    text(
        20,
        top,
        colourOf(figures.verdict()),
        "font-size='18' font-weight='bold'",
        format(
            "%s: %d faults in %d s, seed %d",
            figures.verdict(), figures.faults(), figures.seconds(), figures.seed()));
    top += 22;
    text(
        20,
        top,
        INK,
        "",
        format(
            "%,d events saved, %.2f%% redated. %d windows, %d partial. Freshness p50 %,d, p99 %,d,"
                + " max %,d ms. Receipts p50 %,d, p99 %,d ms. Longest stall %,d ms. %d takeovers.",
            figures.saved(),
            100 * figures.redatedShare(),
            figures.windows(),
            figures.partialWindows(),
            figures.freshnessMs().p50(),
            figures.freshnessMs().p99(),
            figures.freshnessMs().max(),
            figures.ackMs().p50(),
            figures.ackMs().p99(),
            figures.longestStallMs(),
            figures.takeovers()));
    top += 8;
    figures
        .promises()
        .forEach(
            (promise, finding) -> {
              top += ROW;
              text(
                  20, top, colourOf(finding.grade()), "font-weight='bold'", finding.grade().name());
              text(95, top, INK, "", format("%s (%,d checked)", promise.text(), finding.checked()));
              for (String example : finding.examples().stream().limit(3).toList()) {
                top += ROW;
                text(110, top, colourOf(finding.grade()), "", example);
              }
            });
    top += 30;
  }

  /** Each takes the first row in which its label has room. */
  private void faults() {
    heading("Faults");
    List<Double> rowEnds = new ArrayList<>();
    for (Fact.Fault fault : timeline.faults()) {
      double from = x(fault.atMs());
      double to = Math.max(from + 2, x(fault.endMs()));
      double labelWidth = LETTER * fault.what().length();
      double label = Math.min(from, WIDTH - labelWidth - 5);
      int row = 0;
      while (row < rowEnds.size() && rowEnds.get(row) > label) {
        row++;
      }
      if (row == rowEnds.size()) {
        rowEnds.add(0.0);
      }
      rowEnds.set(row, Math.max(to, label + labelWidth) + 8);
      box(from, top + row * 20 + 13, to - from, 4, RED, 0.8);
      text(label, top + row * 20 + 10, INK, "", fault.what());
    }
    top += rowEnds.size() * 20 + 28;
  }

  private void freshness() {
    heading("Freshness: from a window's end to its result (red: partial)");
    double most = logPanel(figures.freshnessMs().max(), 100);
    for (RunTimeline.Window window : timeline.windows()) {
      dot(
          x(window.endMs()),
          logY(window.freshnessMs(), 100, most),
          2.5,
          window.complete() ? BLUE : RED);
    }
    endPanel();
  }

  private void receipts() {
    heading("Time to a receipt, each second (blue: median, amber: 99th percentile)");
    long slowest = timeline.seconds().stream().mapToLong(s -> s.ackMs().p99()).max().orElse(0);
    double most = logPanel(slowest, 1);
    for (Fact.Second second : timeline.seconds()) {
      if (second.saved() > 0) {
        dot(x(second.atMs()), logY(second.ackMs().p99(), 1, most), 1.6, AMBER);
        dot(x(second.atMs()), logY(second.ackMs().p50(), 1, most), 1.6, BLUE);
      }
    }
    endPanel();
  }

  /** Bursts after an outage are cut off, or they would flatten the rest. */
  private void rates() {
    heading("Events saved each second (amber: redated)");
    TreeMap<Long, long[]> bySecond = new TreeMap<>();
    for (Fact.Second second : timeline.seconds()) {
      long[] sums = bySecond.computeIfAbsent(second.atMs() / 1000, first -> new long[2]);
      sums[0] += second.saved();
      sums[1] += second.redated();
    }
    double most = Math.max(1, 3.0 * figures.saved() / Math.max(1, bySecond.size()));
    frame();
    for (int i = 0; i <= 3; i++) {
      gridLine(top + PANEL - PANEL * i / 3.0, format("%,.0f", most * i / 3));
    }
    bySecond.forEach(
        (second, sums) -> {
          double from = x(second * 1000 - 1000);
          for (int i = 0; i < sums.length; i++) {
            double height = PANEL * Math.min(1, sums[i] / most);
            box(
                from,
                top + PANEL - height,
                x(second * 1000) - from,
                height,
                i == 0 ? BLUE : AMBER,
                0.8);
          }
        });
    endPanel();
  }

  private void nodes() {
    heading("What each node says (green: ready, amber: waiting, blank: no answer), and takeovers");
    List<String> names =
        timeline.statuses().stream().map(Fact.Status::node).distinct().sorted().toList();
    for (int i = 0; i < names.size(); i++) {
      text(LEFT - 6, top + i * ROW + 10, GREY, "text-anchor='end'", names.get(i));
    }
    double takeoverRow = top + (names.size() + 1.5) * ROW;
    text(LEFT - 6, takeoverRow, GREY, "text-anchor='end'", "takeovers");
    long epochs = 0;
    for (Fact.Status status : timeline.statuses()) {
      double from = x(status.atMs());
      double width = x(status.atMs() + 1_100) - from;
      box(
          from,
          top + names.indexOf(status.node()) * ROW,
          width,
          ROW - 3,
          status.ready() ? GREEN : AMBER,
          1);
      if (status.epochs() > epochs && epochs > 0) {
        double height = Math.min(1.5 * ROW, 3.0 + status.epochs() - epochs);
        box(from, takeoverRow - height, 2, height, INK, 1);
      }
      epochs = Math.max(epochs, status.epochs());
    }
    top = takeoverRow + 25;
  }

  private double logPanel(long largestMs, long leastMs) {
    double most = Math.pow(10, Math.ceil(Math.log10(Math.max(1e4, (double) largestMs))));
    frame();
    for (long ms = leastMs; ms <= most; ms *= 10) {
      gridLine(logY(ms, leastMs, most), ms < 1000 ? ms + " ms" : ms / 1000 + " s");
    }
    return most;
  }

  private double logY(long ms, long least, double most) {
    return top
        + PANEL
        - PANEL * Math.log(Math.max(least, ms) / (double) least) / Math.log(most / least);
  }

  private void frame() {
    for (Fact.Fault fault : timeline.faults()) {
      double from = x(fault.atMs());
      box(from, top, Math.max(1, x(fault.endMs()) - from), PANEL, RED, 0.07);
    }
  }

  private void gridLine(double y, String label) {
    box(LEFT, y, RIGHT - LEFT, 0.5, GREY, 0.5);
    text(LEFT - 6, y + 4, GREY, "text-anchor='end'", label);
  }

  private void endPanel() {
    top += PANEL;
    long step =
        LongStream.of(10, 30, 60, 120, 300, 600)
            .filter(s -> figures.seconds() / s < 20)
            .findFirst()
            .orElse(3600);
    for (long second = 0; second <= figures.seconds(); second += step) {
      double at = x(timeline.startMs() + second * 1000);
      box(at, top, 1, 4, GREY, 1);
      text(at, top + ROW, GREY, "text-anchor='middle'", second + " s");
    }
    top += 42;
  }

  private void heading(String title) {
    text(LEFT, top, INK, "font-weight='bold' font-size='12'", title);
    top += 10;
  }

  private double x(long timeMs) {
    double share =
        (timeMs - timeline.startMs()) / (double) Math.max(1, timeline.endMs() - timeline.startMs());
    return LEFT + (RIGHT - LEFT) * Math.max(0, Math.min(1, share));
  }

  private void box(double x, double y, double width, double height, String colour, double opacity) {
    if (height > 0) {
      svg.append(
          format(
              "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='%s' opacity='%.2f'/>%n",
              x, y, width, height, colour, opacity));
    }
  }

  private void dot(double x, double y, double radius, String colour) {
    svg.append(format("<circle cx='%.1f' cy='%.1f' r='%.1f' fill='%s'/>%n", x, y, radius, colour));
  }

  private void text(double x, double y, String colour, String style, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    svg.append(
        format("<text x='%.1f' y='%.1f' fill='%s' %s>%s</text>%n", x, y, colour, style, escaped));
  }

  private static String colourOf(Findings.Grade grade) {
    return switch (grade) {
      case PASS -> GREEN;
      case UNKNOWN -> AMBER;
      case FAIL -> RED;
    };
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
