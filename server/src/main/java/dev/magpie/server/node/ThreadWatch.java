package dev.magpie.server.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.contracts.runtime.Threads;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when a thread dies. A node that has lost a thread still answers pings while part
 * of its work stands still, whereas the cluster knows how to take over from one that is gone.
 */
final class ThreadWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadWatch.class);
  private static final long SWEEP_MS = 1000;

  /**
   * The engines' threads that nothing restarts, and that come with handlers of their own.
   * ZooKeeper's only logs a warning. BookKeeper's calls exit(), whose shutdown hook then waits for
   * that very thread. Their other threads serve one connection or one term, or are supervised.
   */
  private static final List<String> VITAL_CLASSES =
      List.of(
          "org.apache.bookkeeper.bookie.BookieCriticalThread",
          "org.apache.bookkeeper.bookie.Journal$",
          "org.apache.zookeeper.ClientCnxn$");

  private final ScheduledExecutorService sweeper = Threads.scheduler("thread-watch");
  private volatile boolean stopping;

  ThreadWatch() {
    Thread.setDefaultUncaughtExceptionHandler(this::died);
    // The engines offer no hook for new threads, and make them anew at each restart.
    sweeper.scheduleWithFixedDelay(this::adoptVitalThreads, 0, SWEEP_MS, MILLISECONDS);
  }

  private void adoptVitalThreads() {
    Thread[] threads = new Thread[2 * Thread.activeCount()];
    int count = Thread.enumerate(threads);
    for (int i = 0; i < count; i++) {
      if (VITAL_CLASSES.stream().anyMatch(threads[i].getClass().getName()::startsWith)) {
        threads[i].setUncaughtExceptionHandler(this::died);
      }
    }
  }

  private void died(Thread thread, Throwable failure) {
    if (stopping) {
      LOG.debug("Thread {} died while the node stopped", thread.getName(), failure);
      return;
    }
    try {
      LOG.error("Thread {} has died, so this node stops", thread.getName(), failure);
    } finally {
      ThreadLoop.HALT.accept(failure);
    }
  }

  /** Call before the node's parts are closed, since they may then fail for lack of each other. */
  @Override
  public void close() {
    stopping = true;
    sweeper.shutdown();
  }
}
