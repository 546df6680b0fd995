package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.fleet.Bookies;

/**
 * A time in which one connection has never been silent for {@link Bookies#OUT_OF_TOUCH_MS}. A
 * writer probes its members several times a second, and its connections do not outlast a resume. So
 * a spell that lasts shows that the writer has not been put back by more than that time.
 * Thread-safe.
 */
final class LinkSpell {
  private long heardNanos = System.nanoTime();

  /** A request has come. Gives the spell that it belongs to, which is a new one if this is over. */
  synchronized LinkSpell prolong() {
    if (isOver()) {
      return new LinkSpell();
    }
    heardNanos = System.nanoTime();
    return this;
  }

  synchronized boolean isOver() {
    return Futures.millisSince(heardNanos) > Bookies.OUT_OF_TOUCH_MS;
  }
}
