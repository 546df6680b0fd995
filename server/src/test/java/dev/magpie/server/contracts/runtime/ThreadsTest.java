package dev.magpie.server.contracts.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  @Test
  void aPeriodicTaskThatThrowsIsReportedLikeADeadThread() throws Exception {
    RuntimeException bug = new IllegalStateException("bug");
    CompletableFuture<Throwable> reported = new CompletableFuture<>();
    ScheduledExecutorService scheduler = Threads.scheduler("test");
    try {
      scheduler.execute(
          () ->
              Thread.currentThread()
                  .setUncaughtExceptionHandler((thread, failure) -> reported.complete(failure)));
      scheduler.schedule(() -> {}, 0, MILLISECONDS).cancel(false);
      scheduler.scheduleWithFixedDelay(
          () -> {
            throw bug;
          },
          1,
          1,
          MILLISECONDS);
      assertThat(reported.get(10, SECONDS)).isSameAs(bug);
    } finally {
      scheduler.shutdownNow();
    }
  }
}
