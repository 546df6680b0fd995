package dev.magpie.server.contracts.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Threads for work that may block, and so has no place on a {@link Loop}. All are daemons. Whatever
 * escapes from their tasks reaches the handler for uncaught exceptions, which ends a node.
 */
public final class Threads {
  private Threads() {}

  /** Not started yet. */
  public static Thread daemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  /**
   * One thread, for timed tasks. The JDK's own would keep a task's exception in a future that
   * nobody reads, and never run a periodic task again.
   */
  public static ScheduledExecutorService scheduler(String name) {
    return new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory(name, true)) {
      @Override
      protected void afterExecute(Runnable task, @Nullable Throwable none) {
        if (task instanceof Future<?> run && run.isDone() && !run.isCancelled() && !isShutdown()) {
          try {
            run.get();
          } catch (ExecutionException failed) {
            report(failed.getCause());
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        }
      }
    };
  }

  /** Up to so many threads, which end after a minute without work. */
  public static Executor onDemand(String name, int count) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            count,
            count,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Netty only logs it when one of its loops dies, and that loop's sockets then hang for ever. */
  public static void watch(EventExecutorGroup loops) {
    loops.forEach(
        loop ->
            loop.terminationFuture()
                .addListener(
                    end -> {
                      if (!end.isSuccess()) {
                        report(new IllegalStateException("an event loop has died", end.cause()));
                      }
                    }));
  }

  private static void report(@Nullable Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }
}
