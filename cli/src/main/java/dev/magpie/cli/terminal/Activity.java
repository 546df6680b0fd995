package dev.magpie.cli.terminal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Says on standard error what a command is busy with, until it is closed. A terminal gets one line
 * that is kept current and then erased, and anything else a line now and then. Thread-safe.
 */
public final class Activity implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";
  private static final long SECONDS_PER_PLAIN_LINE = 10;

  /** A line that wraps cannot be erased. */
  private static final int MAX_WIDTH = 70;

  private final ScheduledExecutorService ticks = Executors.newSingleThreadScheduledExecutor();
  private final long beganNanos = System.nanoTime();
  private volatile String what;
  private boolean drawn;

  public Activity(String what) {
    this.what = what;
    long periodS = Terminal.ERR.canRedraw() ? 1 : SECONDS_PER_PLAIN_LINE;
    ticks.scheduleWithFixedDelay(this::show, periodS, periodS, SECONDS);
  }

  public void update(String now) {
    what = now;
  }

  private synchronized void show() {
    if (ticks.isShutdown()) {
      return;
    }
    String elapsed = " (" + NANOSECONDS.toSeconds(System.nanoTime() - beganNanos) + "s)";
    String text = TextTable.printable(what);
    if (Terminal.ERR.canRedraw()) {
      System.err.print(
          ERASE_LINE + text.substring(0, Math.min(text.length(), MAX_WIDTH)) + elapsed);
      System.err.flush();
      drawn = true;
    } else {
      System.err.println(text + elapsed);
    }
  }

  @Override
  public synchronized void close() {
    ticks.shutdown();
    if (drawn) {
      System.err.print(ERASE_LINE);
      System.err.flush();
    }
  }
}
