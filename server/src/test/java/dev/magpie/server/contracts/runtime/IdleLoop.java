package dev.magpie.server.contracts.runtime;

import java.util.function.LongSupplier;

/** A loop that tells the test's time, and runs nothing. */
public record IdleLoop(LongSupplier clock) implements Loop {
  @Override
  public long nowMs() {
    return clock.getAsLong();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {}

  @Override
  public void execute(Runnable task) {}
}
