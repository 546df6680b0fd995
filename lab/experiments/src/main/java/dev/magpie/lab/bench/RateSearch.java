package dev.magpie.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the highest rate that a cluster sustains, to within a tenth, by steps and then halving. */
public final class RateSearch {
  private static final double STEP = 1.5;
  private static final double PRECISION = 1.1;
  private static final int MAX_TRIALS = 12;
  private static final long MAX_ACK_P99_MS = 500;
  private static final long MAX_AFTER_GRACE_MS = 1_500;
  private static final double MAX_REDATED_SHARE = 0.001;
  private static final double MIN_SAVED_SHARE = 0.98;

  /** Measures one rate. */
  public interface Runner {
    BenchReport at(long rate) throws IOException, InterruptedException;
  }

  /** {@code limit} says why the rate was not sustained, if it was not. */
  public record Trial(long rate, @Nullable String limit, long generatorLagMs) {}

  /** {@code ok} needs a rate that was sustained, and no wrong answer at any rate. */
  public record Report(boolean ok, long maxRate, List<Trial> trials, @Nullable BenchReport best) {}

  private RateSearch() {}

  public static Report run(long firstRate, long graceMs, Runner runner, Consumer<String> progress)
      throws IOException, InterruptedException {
    List<Trial> trials = new ArrayList<>();
    BenchReport best = null;
    long good = 0;
    long bad = Long.MAX_VALUE;
    boolean wrong = false;
    for (long rate = firstRate; !wrong && trials.size() < MAX_TRIALS && bad > good * PRECISION; ) {
      BenchReport report = runner.at(rate);
      String limit = limitOf(report, graceMs).orElse(null);
      trials.add(new Trial(rate, limit, report.generatorLagMs()));
      progress.accept(rate + " events/s: " + (limit == null ? "sustained" : limit));
      wrong = report.windows().wrong() > 0;
      if (limit == null) {
        good = rate;
        best = report;
      } else {
        bad = rate;
      }
      rate = bad == Long.MAX_VALUE ? Math.round(good * STEP) : (good + bad + 1) / 2;
    }
    return new Report(best != null && !wrong, good, trials, best);
  }

  private static Optional<String> limitOf(BenchReport report, long graceMs) {
    if (!report.ok()) {
      return Optional.of(report.problems().get(0));
    }
    if (report.savedPerSecond() < MIN_SAVED_SHARE * report.rate()) {
      return Optional.of("only " + report.savedPerSecond() + " were saved a second");
    }
    if (report.ackMs().p99() > MAX_ACK_P99_MS) {
      return Optional.of("ack p99 was " + report.ackMs().p99() + " ms");
    }
    if (report.freshnessMs().max() > graceMs + MAX_AFTER_GRACE_MS) {
      return Optional.of("a result took " + report.freshnessMs().max() + " ms");
    }
    if (report.redatedShare() > MAX_REDATED_SHARE) {
      return Optional.of("a share of " + report.redatedShare() + " was redated");
    }
    return Optional.empty();
  }
}
