package dev.magpie.server.engine.metadata;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the requests of a new session until its store is known to be that of our cluster. The
 * addresses may have passed to another cluster since the last session. Thread-safe.
 */
final class SessionGate {
  private final @Nullable Supplier<CompletableFuture<Boolean>> test;
  // In the order in which they were made, by their results.
  private final Map<CompletableFuture<?>, Runnable> held = new LinkedHashMap<>();
  private CompletableFuture<?> testing = CompletableFuture.completedFuture(null);
  private volatile boolean open;

  /** Without a test it is open from the start. */
  SessionGate(@Nullable Supplier<CompletableFuture<Boolean>> test) {
    this.test = test;
    open = test == null;
  }

  boolean isOpen() {
    return open;
  }

  /** Sends the request now or later, but never once its result has timed out. */
  void pass(CompletableFuture<?> result, Runnable send) {
    synchronized (this) {
      if (!open) {
        held.put(result, send);
        tryToOpen();
        return;
      }
    }
    send.run();
  }

  /** Call now and then, since a test fails while there is no connection. */
  synchronized void tryToOpen() {
    held.keySet().removeIf(CompletableFuture::isDone);
    if (!open && test != null && testing.isDone()) {
      testing = test.get().thenAccept(this::openIf);
    }
  }

  private synchronized void openIf(boolean passed) {
    if (passed) {
      held.keySet().removeIf(CompletableFuture::isDone);
      held.values().forEach(Runnable::run);
      held.clear();
      open = true;
    }
  }
}
