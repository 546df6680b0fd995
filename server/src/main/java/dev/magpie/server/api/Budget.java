package dev.magpie.server.api;

import java.util.concurrent.atomic.AtomicLong;

/** An amount that many connections draw on. Thread-safe. */
public final class Budget {
  private final AtomicLong left;

  public Budget(long amount) {
    left = new AtomicLong(amount);
  }

  /** Takes all of the amount or none. A negative amount is given back, which cannot fail. */
  public boolean tryTake(long amount) {
    return amount == 0 || left.getAndUpdate(now -> now >= amount ? now - amount : now) >= amount;
  }

  public void giveBack(long amount) {
    tryTake(-amount);
  }
}
