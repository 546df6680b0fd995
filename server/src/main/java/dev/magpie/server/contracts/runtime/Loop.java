package dev.magpie.server.contracts.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs tasks one at a time, in order. An object that belongs to a loop touches its state only
 * there, and needs no locks. A task that throws has broken an invariant, and stops the node.
 */
public interface Loop extends Executor {
  /** Elapsed time, which never goes back and is the same for all loops of a node. */
  long nowMs();

  /** The processor time that this loop has used, if that is known. Call on the loop. */
  default long workedMs() {
    return 0;
  }

  void schedule(long delayMs, Runnable task);

  /**
   * Runs the task after about one period. The loop may choose a moment at which it wakes anyway.
   */
  default void atNextTick(long periodMs, Runnable task) {
    schedule(periodMs, task);
  }

  /** When the running task was due, if it is a tick, and otherwise now. Call on the loop. */
  default long dueMs() {
    return nowMs();
  }

  /** Whether it has ended a task within that time, and is in no other. If so, it does not hang. */
  default boolean hasGoneIdleWithin(long ms) {
    return false;
  }

  /** Runs the task now, and then at every tick. */
  default void repeat(long periodMs, Runnable task) {
    execute(
        new Runnable() {
          @Override
          public void run() {
            task.run();
            atNextTick(periodMs, this);
          }
        });
  }

  /** Continues on this loop. Unlike a future's own callbacks, these cannot swallow an exception. */
  default <T> void after(
      CompletableFuture<T> future, Consumer<T> then, Consumer<Throwable> failed) {
    future.whenComplete(
        (value, failure) ->
            execute(
                failure == null ? () -> then.accept(value) : () -> failed.accept(cause(failure))));
  }

  /** The failure itself, without the wrapper that a chain of futures puts around it. */
  static Throwable cause(Throwable failure) {
    Throwable inner = failure.getCause();
    return failure instanceof CompletionException && inner != null ? inner : failure;
  }
}
