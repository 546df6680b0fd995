package dev.magpie.server.contracts.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedExecutorTest {
  private final AtomicLong nowMs = new AtomicLong();
  private final AtomicLong workedMs = new AtomicLong();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final WatchedExecutor compute =
      new WatchedExecutor(tasks::add, nowMs::get, workedMs::get);

  @Test
  void aSecondHangOfTheComputeThreadsIsFoundAsSoonAsTheFirst() {
    runTask(30_000, 100);

    nowMs.addAndGet(60_000);
    compute.execute(() -> {});
    nowMs.addAndGet(4001);
    assertThat(compute.overdueMs()).isPositive();
  }

  @Test
  void oneAfterAHangOfOneThreadBesideOthersThatWorkedIsAsSoonSlow() {
    compute.execute(() -> {});
    Runnable hung = tasks.remove();
    for (int second = 0; second < 30; second++) {
      runTask(1000, 500);
    }
    hung.run();

    nowMs.addAndGet(60_000);
    compute.execute(() -> {});
    nowMs.addAndGet(4001);
    assertThat(compute.isSlow()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {30_000, 4000})
  void slowWorkIsNotTakenForAHangTwiceEvenOnCrowdedProcessors(long processorMs) {
    runTask(30_000, processorMs);

    compute.execute(() -> {});
    nowMs.addAndGet(60_000);
    assertThat(compute.overdueMs()).isZero();
    nowMs.addAndGet(1);
    assertThat(compute.overdueMs()).isPositive();
  }

  private void runTask(long lastsMs, long processorMs) {
    compute.execute(() -> {});
    nowMs.addAndGet(lastsMs);
    workedMs.addAndGet(processorMs);
    tasks.remove().run();
  }
}
