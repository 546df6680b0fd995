package dev.magpie.summary.counter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.counter.FullWindow.Traffic;
import dev.magpie.summary.counter.FullWindow.Twist;
import java.util.Locale;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The accuracy targets, at full size and with the default settings. Other seeds: -Dseed. */
@Tag("full-size")
class CounterAccuracyTest {
  private static final long SEED = Long.getLong("seed", 1);

  record Outcome(TopKeys top, long hundredth, long widest, int largestLeafBytes) {}

  @Test
  void theReferenceLoadIsExactAndCertainEvenIfNamesShareNothing() {
    Outcome outcome = run(new Traffic(1_000_000, 1.1, 0, 16, Twist.RANDOM_NAMES));

    assertThat(outcome.widest()).isZero();
    assertThat(outcome.top().entries()).hasSize(100).allMatch(KeyCount::certain);
    assertThat(outcome.largestLeafBytes()).isLessThanOrEqualTo(26_000);
  }

  @ParameterizedTest
  @CsvSource({"0, NONE", "0.9, NONE", "0.6, LONG_FLOOD"})
  void intervalsStayWithinOnePercentOfTheHundredthCount(double flood, Twist twist) {
    Outcome outcome = run(new Traffic(1_000_000, 0.8, flood, 16, twist));

    assertThat(outcome.widest()).isLessThanOrEqualTo(outcome.hundredth() / 100);
  }

  /** Checks the answer against exact counts, and the error against the proved bound. */
  static Outcome run(Traffic traffic) {
    FullWindow window = new FullWindow(traffic, SEED);
    CounterSummary root = window.fold(CounterSummary.DEFAULT_MERGE_KEEP);
    TopKeys top = root.top(100);
    Truth truth = window.truth();
    truth.check(top, 100, root.maxError());
    CounterTable table = new CounterTable(CounterTable.DEFAULT_CAPACITY);
    int held = Math.min(CounterTable.DEFAULT_KEEP, table.guaranteedCapacity() / 2);
    assertThat(root.total()).isEqualTo(FullWindow.EVENTS);
    assertThat(root.maxError()).isLessThanOrEqualTo(FullWindow.EVENTS / (held + 1));
    assertThat(window.largestTableBytes).isLessThanOrEqualTo(table.maxMemoryBytes());

    Outcome outcome =
        new Outcome(
            top,
            truth.descending().get(99),
            top.entries().stream()
                .mapToLong(line -> line.upper() - line.lower())
                .max()
                .orElseThrow(),
            window.leaves.stream().mapToInt(leaf -> leaf.toBytes().length).max().orElseThrow());
    System.out.printf(
        Locale.ROOT,
        "%s: 100th %d, widest %d (%.2f%%), certain %d, shipped %d B, table %d B%n",
        traffic,
        outcome.hundredth(),
        outcome.widest(),
        100.0 * outcome.widest() / outcome.hundredth(),
        top.entries().stream().filter(KeyCount::certain).count(),
        outcome.largestLeafBytes(),
        window.largestTableBytes);
    return outcome;
  }
}
