package dev.magpie.server.history.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Layout;
import dev.magpie.server.result.publish.SteppedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultsFirstTest {
  /** Window 0 ends at 10,000 ms. */
  @ParameterizedTest
  @CsvSource({"9800,10200,9800", "9950,10200,10200", "10300,10200,10300", "10000,99999,11900"})
  void workWaitsForAResultThatIsDueButNotForLong(long askedMs, long publishedMs, long runMs) {
    SteppedLoop loop = new SteppedLoop();
    Executor threads =
        new ResultsFirst(
            Runnable::run,
            loop,
            Layout.of(10_000, 1, 1),
            loop::nowMs,
            () -> loop.nowMs() < publishedMs ? -1 : 0);
    List<Long> runs = new ArrayList<>();

    loop.schedule(askedMs, () -> threads.execute(() -> runs.add(loop.nowMs())));
    loop.runUntil(20_000);

    assertThat(runs).containsExactly(runMs);
  }
}
