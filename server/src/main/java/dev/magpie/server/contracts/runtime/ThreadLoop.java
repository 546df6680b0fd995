package dev.magpie.server.contracts.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop with a daemon thread of its own. */
public final class ThreadLoop implements Loop, AutoCloseable {
  /** Ends the process at once. Shutdown hooks are skipped, since they would act on broken state. */
  public static final Consumer<Throwable> HALT = failure -> Runtime.getRuntime().halt(1);

  private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final String name;
  private final Consumer<Throwable> onFatal;
  private final EventExecutor executor;
  private volatile boolean stopped;
  private volatile long idleSinceMs = NEVER;
  private long tickDueMs = NEVER;

  /** The first task that throws is the last to run, and {@code onFatal} gets what it threw. */
  public ThreadLoop(String name, Consumer<Throwable> onFatal) {
    this(name, onFatal, new DefaultEventExecutor(new DefaultThreadFactory(name, true)));
  }

  /** On a thread that may also serve sockets. Closing the loop ends that thread. */
  public ThreadLoop(String name, Consumer<Throwable> onFatal, EventExecutor executor) {
    this.name = name;
    this.onFatal = onFatal;
    this.executor = executor;
  }

  @Override
  public long nowMs() {
    return TickSchedule.nowMs();
  }

  @Override
  public long workedMs() {
    return THREADS.getCurrentThreadCpuTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    if (stopped) {
      return;
    }
    Runnable guarded = () -> run(task);
    try {
      if (delayMs <= 0) {
        executor.execute(guarded);
      } else {
        executor.schedule(guarded, delayMs, MILLISECONDS);
      }
    } catch (RejectedExecutionException closedMeanwhile) {
      LOG.debug("{} is closed", name);
    }
  }

  @Override
  public void atNextTick(long periodMs, Runnable task) {
    if (!stopped) {
      TickSchedule.atNext(
          executor,
          periodMs,
          dueMs -> {
            tickDueMs = dueMs;
            run(task);
            tickDueMs = NEVER;
          });
    }
  }

  @Override
  public long dueMs() {
    return tickDueMs == NEVER ? nowMs() : tickDueMs;
  }

  @Override
  public boolean hasGoneIdleWithin(long ms) {
    return !stopped && nowMs() - idleSinceMs <= ms;
  }

  private void run(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      idleSinceMs = NEVER;
      task.run();
      idleSinceMs = nowMs();
    } catch (Throwable failure) {
      stopped = true;
      try {
        LOG.error("A task of {} failed, so this node stops", name, failure);
      } finally {
        // Logging itself fails when memory has run out.
        onFatal.accept(failure);
      }
    }
  }

  /** Waits briefly for the running task, and drops the others, now and later. */
  @Override
  public void close() {
    stopped = true;
    executor.shutdownGracefully(0, 0, SECONDS);
    if (!executor.inEventLoop()) {
      executor.terminationFuture().awaitUninterruptibly(5, SECONDS);
    }
  }
}
