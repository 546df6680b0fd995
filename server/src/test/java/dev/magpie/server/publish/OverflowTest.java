package dev.magpie.server.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.server.Context;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.log.LogWriter;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.takeover.Tenure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverflowTest {
  private record Task(long dueMs, long order, Runnable work) {}

  /** Each task takes a millisecond, so that a timer can come between any two. */
  private static final class SlowLoop implements Loop {
    private final Queue<Task> tasks =
        new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::order));
    private long nowMs;
    private long order;

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      tasks.add(new Task(nowMs + delayMs, order++, task));
    }

    void runUntil(long endMs) {
      while (nowMs++ < endMs) {
        if (tasks.element().dueMs() <= nowMs) {
          tasks.remove().work().run();
        }
      }
    }
  }

  private final SlowLoop loop = new SlowLoop();
  private final List<byte[]> entries = new ArrayList<>();

  /** The log looks for a failed writer at about 3,000 ms. */
  @ParameterizedTest
  @ValueSource(longs = {2994, 2995, 2996, 2997, 2998, 2999, 3000, 3001, 3002, 3003})
  @SuppressWarnings("NullAway")
  void aResultIsStoredWholeThoughItsWriterFailsBetweenTwoChunks(long putMs) {
    LogStore logs =
        Reflection.newProxy(
            LogStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("read")
                    ? completedFuture(List.of(entries.get(((Long) arguments[1]).intValue())))
                    : completedFuture(writer(entries.isEmpty())));
    Context context = new Context("n", null, 0, null, logs, null, null, null, null);
    Overflow overflow = new Overflow(context, new Tenure(Context.RESULTS_LOG, 1, loop));
    byte[] json = new byte[4_000_000];
    new Random(0).nextBytes(json);
    CompletableFuture<Overflow.Ref> stored = new CompletableFuture<>();

    loop.schedule(putMs, () -> overflow.put(json, stored::complete));
    loop.runUntil(10_000);

    assertThat(stored).isCompleted();
    assertThat(Overflow.read(logs, stored.join()).join()).isEqualTo(json);
  }

  private LogWriter writer(boolean failsAfterOneEntry) {
    long start = entries.size();
    AtomicBoolean failed = new AtomicBoolean();
    return Reflection.newProxy(
        LogWriter.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "start" -> start;
              case "hasFailed" -> failed.get();
              case "append" ->
                  failed.getAndSet(failsAfterOneEntry)
                      ? CompletableFuture.failedFuture(new IllegalStateException("a member left"))
                      : CompletableFuture.runAsync(
                          () -> entries.add((byte[]) arguments[0]), Runnable::run);
              default -> null;
            });
  }
}
