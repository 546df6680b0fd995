package dev.magpie.summary.counter;

import dev.magpie.summary.counter.FullWindow.Traffic;
import dev.magpie.summary.counter.FullWindow.Twist;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the rest of the table in summary/proofs-counters.md. That takes minutes, so it runs only
 * when named: -Dtest=CounterSurvey.
 */
@Tag("full-size")
class CounterSurvey {
  @ParameterizedTest
  @CsvSource({
    "1000000, 1.1, 0, 1, NONE",
    "1000000, 1.1, 0, 16, NONE",
    "1000000, 1.1, 0, 256, NONE",
    "1000000, 0.8, 0, 1, NONE",
    "1000000, 0.8, 0, 256, NONE",
    "10000000, 0.8, 0, 16, NONE",
    "1000000, 0.8, 0, 16, TAKEOVER",
    "1000000, 0.8, 0.6, 16, NONE",
    "1000000, 0.8, 0.95, 16, NONE",
    "1000000, 0.8, 0.9, 16, LONG_FLOOD",
    "1000000, 1.1, 0, 16, STICKY",
    "1000000, 0.8, 0, 16, STICKY",
    "1000000, 0.5, 0, 16, NONE",
    "25000, 0, 0, 1, NONE",
    "25000, 0, 0, 16, NONE",
    "25000, 0, 0, 256, NONE",
    "1000000, 0, 0, 16, NONE"
  })
  void boundsHoldOnHarderTraffic(
      int merchants, double zipf, double flood, int spread, Twist twist) {
    CounterAccuracyTest.run(new Traffic(merchants, zipf, flood, spread, twist));
  }
}
