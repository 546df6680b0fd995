package dev.magpie.lab.bench;

import dev.magpie.client.http.ResultFeed.Arrival;
import dev.magpie.lab.load.Timings;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Adds up what a run's windows showed. */
final class Scoreboard {
  private static final int VIOLATIONS_PER_WINDOW = 3;

  private final Schedule schedule;
  private final Histogram freshness = Timings.histogram();
  private final List<String> problems = new ArrayList<>();
  private final List<WindowResult> measuredResults = new ArrayList<>();
  private int complete;
  private int partial;
  private int wrong;
  private int unchecked;
  private long events;
  private long redated;
  private int certain = WindowResult.TOP;
  private double widestCount;
  private double widestLatency;

  Scoreboard(Schedule schedule) {
    this.schedule = schedule;
  }

  /** Returns a line about the window. The verdict is absent if it could not be checked. */
  String add(Arrival arrival, @Nullable Verdict verdict) {
    WindowResult result = arrival.result();
    boolean measured = result.window() >= schedule.measuredFrom();
    String name = "window " + result.window();
    if (result.complete()) {
      complete++;
    } else {
      partial++;
      problems.add(name + " is partial: " + result.missingShards().size() + " shards are missing");
    }
    if (verdict == null) {
      unchecked++;
      problems.add(name + " could not be checked");
    } else if (!verdict.holds()) {
      wrong++;
      verdict.violations().stream()
          .limit(VIOLATIONS_PER_WINDOW)
          .forEach(violation -> problems.add(name + ": " + violation));
    }
    if (measured) {
      measure(arrival, verdict);
    }
    return String.format(
        Locale.ROOT,
        "%s %s: %s after %,d ms, %,d events, %,d redated, %s",
        measured ? "window " : "warm-up",
        result.window(),
        result.complete() ? "complete" : "PARTIAL",
        arrival.freshnessMs(),
        result.events(),
        result.redatedEvents(),
        describe(verdict));
  }

  private void measure(Arrival arrival, @Nullable Verdict verdict) {
    if (arrival.result().complete()) {
      freshness.recordValue(Math.max(0, arrival.freshnessMs()));
    }
    measuredResults.add(arrival.result());
    events += arrival.result().events();
    redated += arrival.result().redatedEvents();
    if (verdict != null) {
      certain = Math.min(certain, verdict.certain());
      widestCount = Math.max(widestCount, verdict.widestCount());
      widestLatency = Math.max(widestLatency, verdict.widestLatency());
    }
  }

  private static String describe(@Nullable Verdict verdict) {
    if (verdict == null) {
      return "UNCHECKED";
    }
    return verdict.holds()
        ? "right (" + verdict.certain() + " certain)"
        : "WRONG: " + verdict.violations().get(0);
  }

  List<String> problems() {
    return List.copyOf(problems);
  }

  BenchReport.Windows windows() {
    int missing = (int) (schedule.last() - schedule.first() + 1) - complete - partial;
    return new BenchReport.Windows(
        schedule.measuredFrom(), schedule.last(), complete, partial, missing, wrong, unchecked);
  }

  Timings freshness() {
    return Timings.of(freshness);
  }

  double redatedShare() {
    return BenchReport.round((double) redated / Math.max(1, events));
  }

  double worstRedatedShare() {
    return BenchReport.round(
        measuredResults.stream()
            .mapToDouble(result -> (double) result.redatedEvents() / Math.max(1, result.events()))
            .max()
            .orElse(0));
  }

  BenchReport.Folds folds() {
    return new BenchReport.Folds(
        (int) measuredResults.stream().filter(result -> result.fold().secondRound()).count(),
        (long)
            mean(
                measuredResults.stream().mapToDouble(result -> (double) result.fold().rootBytes())),
        mean(measuredResults.stream().mapToDouble(Scoreboard::unlistedOverLast)),
        mean(
            measuredResults.stream()
                .flatMap(result -> result.regions().stream())
                .flatMap(region -> region.percentiles().stream())
                .mapToDouble(
                    p -> (p.upperUs() - p.lowerUs()) / Math.max(1.0, (double) p.valueUs()))));
  }

  private static double unlistedOverLast(WindowResult result) {
    List<WindowResult.Merchant> top = result.topMerchants();
    return top.isEmpty() ? 0 : (double) result.unlistedUpper() / top.get(top.size() - 1).count();
  }

  private static double mean(DoubleStream figures) {
    return BenchReport.round(figures.average().orElse(0));
  }

  BenchReport.Tightness tightness() {
    return new BenchReport.Tightness(
        certain, BenchReport.round(widestCount), BenchReport.round(widestLatency));
  }
}
