package dev.magpie.server.contracts.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadLoopTest {
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();

  @Test
  void runsTasksInOrderAndTimersAfterTheirDelay() throws Exception {
    try (ThreadLoop loop = new ThreadLoop("test", fatal::complete)) {
      List<Integer> order = new ArrayList<>();
      IntStream.range(0, 1000).forEach(i -> loop.execute(() -> order.add(i)));
      long start = loop.nowMs();
      CompletableFuture<Long> fired = new CompletableFuture<>();
      loop.schedule(50, () -> fired.complete(loop.nowMs()));
      assertThat(fired.get(30, SECONDS) - start).isGreaterThanOrEqualTo(50);
      assertThat(order).hasSize(1000).isSorted();
    }
  }

  @Test
  void aFailingTimerIsFatalAndNothingRunsAfterIt() throws Exception {
    AtomicBoolean ran = new AtomicBoolean();
    Error failure = new OutOfMemoryError("thrown on purpose");
    try (ThreadLoop loop = new ThreadLoop("test", fatal::complete)) {
      loop.schedule(
          1,
          () -> {
            loop.execute(() -> ran.set(true));
            throw failure;
          });
      assertThat(fatal.get(30, SECONDS)).isSameAs(failure);
    }
    assertThat(ran).isFalse();
  }

  @Test
  void aLoopThatIsInATaskDoesNotPassForIdle() throws Exception {
    try (ThreadLoop loop = new ThreadLoop("test", fatal::complete)) {
      loop.execute(() -> {});
      assertThat(
              CompletableFuture.supplyAsync(() -> loop.hasGoneIdleWithin(60_000), loop)
                  .get(30, SECONDS))
          .isFalse();
    }
  }

  @Test
  void aTickIsDueAtAMultipleOfItsPeriodAndNeverRunsEarly() throws Exception {
    try (ThreadLoop loop = new ThreadLoop("test", fatal::complete)) {
      CompletableFuture<List<Long>> dueAndRun = new CompletableFuture<>();
      loop.atNextTick(20, () -> dueAndRun.complete(List.of(loop.dueMs(), loop.nowMs())));
      assertThat(dueAndRun.get(30, SECONDS)).isSorted();
      assertThat(dueAndRun.get().get(0) % 20).isZero();
    }
  }

  @Test
  void aClosedLoopIgnoresTasks() {
    AtomicBoolean ran = new AtomicBoolean();
    ThreadLoop loop = new ThreadLoop("test", fatal::complete);
    loop.close();
    loop.execute(() -> ran.set(true));
    loop.schedule(1, () -> ran.set(true));
    assertThat(ran).isFalse();
    assertThat(fatal).isNotDone();
  }
}
