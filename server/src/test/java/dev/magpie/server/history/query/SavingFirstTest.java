package dev.magpie.server.history.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.result.publish.SteppedLoop;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SavingFirstTest {
  private final SteppedLoop loop = new SteppedLoop();
  private int steps;

  /** The reader would take a step in each of 10,000 ms. */
  @ParameterizedTest
  @CsvSource({"1,9900,10001", "10,9900,10001", "60,2000,3000", "1000,900,1200", "99999,900,1100"})
  void aReaderGetsLessTheLongerSavingTakesForATurnButNeverNothing(
      long turnMs, int leastSteps, int mostSteps) {
    read(new SavingFirst(loop, () -> Futures.after(loop, turnMs)).on(Runnable::run));

    loop.runUntil(10_000);

    assertThat(steps).isBetween(leastSteps, mostSteps);
  }

  private void read(Executor readers) {
    readers.execute(
        () -> {
          steps++;
          loop.schedule(1, () -> read(readers));
        });
  }
}
