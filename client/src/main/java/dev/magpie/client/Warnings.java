package dev.magpie.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs trouble of one kind at most once in ten seconds, for all the clients of a process. */
final class Warnings {
  static final Warnings DROPPED = new Warnings();
  static final Warnings INVALID = new Warnings();
  static final Warnings IGNORED = new Warnings();
  static final Warnings UNSAVED = new Warnings();
  static final Warnings DELAYED = new Warnings();
  static final Warnings OTHER_CLUSTER = new Warnings();
  static final Warnings SPOOL = new Warnings();
  static final Warnings LEFTOVERS = new Warnings();
  static final Warnings CALLBACK = new Warnings();
  static final Warnings RESTARTED = new Warnings();

  private static final Logger LOG = LoggerFactory.getLogger(MagpieClient.class);
  private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final AtomicLong quietUntilNanos = new AtomicLong(System.nanoTime());

  private Warnings() {}

  /** A class whose initializer runs out of memory is unusable for good, so do it at the start. */
  static void load() {}

  /**
   * Never throws, since it is called while the heap is full, and the logger is the application's.
   *
   * @return whether it was this warning's turn
   */
  boolean warn(String format, Object subject, Object detail) {
    long now = System.nanoTime();
    long until = quietUntilNanos.get();
    if (now - until >= 0 && quietUntilNanos.compareAndSet(until, now + GAP_NANOS)) {
      try {
        LOG.warn(format, subject, detail);
      } catch (Throwable unlogged) {
        // The counts still tell.
      }
      return true;
    }
    return false;
  }
}
