package dev.magpie.server.clock;

import static com.google.common.base.Preconditions.checkState;
import static dev.magpie.server.clock.Poll.TOLERANCE_MS;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Counts for how long all clocks have agreed on a time that the cluster does not follow. It counts
 * in polls, so that no time passes for it while this node is paused or cut off.
 */
final class Agreement {
  // Since the last poll, a voter has asked whose clock disagrees with this one's.
  private final AtomicBoolean heardDissent = new AtomicBoolean();
  private volatile long forMs;
  private long clock;

  /** Zero while there is none. Thread-safe. */
  long forMs() {
    return forMs;
  }

  /** Thread-safe. */
  void noteDissent() {
    heardDissent.set(true);
  }

  void end() {
    forMs = 0;
  }

  boolean isOn(long agreedClock) {
    return forMs > 0 && Math.abs(agreedClock - clock) <= TOLERANCE_MS;
  }

  void beginOn(long agreedClock) {
    clock = agreedClock;
    forMs = 1;
  }

  void extend(long agreedClock, long pauseMs) {
    checkState(isOn(agreedClock), "the clocks have not been agreeing on this time");
    long longerMs = forMs + pauseMs;
    forMs = heardDissent.getAndSet(false) ? 1 : longerMs;
    // A step of about the tolerance must restart the wait now or never, not minutes later.
    clock = agreedClock;
  }
}
