package dev.magpie.server.result.publish;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** A loop whose time passes only when the test says so. */
public final class SteppedLoop implements Loop {
  private record Task(long dueMs, long order, Runnable work) {}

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

  public void runUntil(long endMs) {
    while (!tasks.isEmpty() && tasks.element().dueMs() <= endMs) {
      nowMs = tasks.element().dueMs();
      tasks.remove().work().run();
    }
  }

  /** Each task takes a millisecond, so that a timer can come between any two. */
  void runSlowlyUntil(long endMs) {
    while (nowMs++ < endMs) {
      if (tasks.element().dueMs() <= nowMs) {
        tasks.remove().work().run();
      }
    }
  }
}
