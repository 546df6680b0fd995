package dev.magpie.server.contracts.runtime;

/** Runs tasks at once, and its time stands still. */
public final class DirectLoop implements Loop {
  @Override
  public long nowMs() {
    return 0;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {}

  @Override
  public void execute(Runnable task) {
    task.run();
  }
}
