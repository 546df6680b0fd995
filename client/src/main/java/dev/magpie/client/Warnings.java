package dev.magpie.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs trouble of one kind at most once in ten seconds, for all the clients of a process. */
final class Warnings {
  static final Warnings DROPPED = new Warnings();
  static final Warnings INVALID = new Warnings();
  static final Warnings UNSAVED = new Warnings();
  static final Warnings DELAYED = new Warnings();
  static final Warnings OTHER_CLUSTER = new Warnings();
  static final Warnings LISTENER = new Warnings();

  private static final Logger LOG = LoggerFactory.getLogger(MagpieClient.class);
  private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final AtomicLong quietUntilNanos = new AtomicLong(System.nanoTime());

  private Warnings() {}

  void warn(String format, Object... arguments) {
    long now = System.nanoTime();
    long until = quietUntilNanos.get();
    if (now - until >= 0 && quietUntilNanos.compareAndSet(until, now + GAP_NANOS)) {
      LOG.warn(format, arguments);
    }
  }
}
