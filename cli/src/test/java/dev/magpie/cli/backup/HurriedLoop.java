package dev.magpie.cli.backup;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/** A loop whose time stands still while it works, and races while it is idle. Thread-safe. */
final class HurriedLoop implements Loop, AutoCloseable {
  private record Task(long dueMs, long order, Runnable work) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::order));
  private final Thread driver = new Thread(this::drive, "hurried-loop");
  private volatile boolean closed;
  private long nowMs;
  private long order;

  HurriedLoop() {
    driver.start();
  }

  private void drive() {
    while (!closed) {
      runFor(25);
      LockSupport.parkNanos(2_000_000);
    }
  }

  @Override
  public synchronized long nowMs() {
    return nowMs;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public synchronized void schedule(long delayMs, Runnable task) {
    tasks.add(new Task(nowMs + delayMs, order++, task));
    if (!driver.equals(Thread.currentThread())) {
      LockSupport.unpark(driver);
    }
  }

  synchronized void runFor(long ms) {
    long endMs = nowMs + ms;
    while (!tasks.isEmpty() && tasks.element().dueMs() <= endMs) {
      nowMs = tasks.element().dueMs();
      tasks.remove().work().run();
    }
    nowMs = endMs;
  }

  synchronized void dropTasks() {
    tasks.clear();
  }

  @Override
  public void close() {
    closed = true;
  }
}
