package dev.magpie.server.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Requests between nodes. Any may be lost, late or overtaken, and so may its reply. Thread-safe.
 */
public interface Peers {
  /** A record whose reply, also a record, is an {@code R}. */
  interface Request<R> {
    Class<R> replyType();

    /** Whether it or its reply may be large. The others never queue behind such a request. */
    default boolean bulky() {
      return false;
    }
  }

  /**
   * Asks the node at {@code host:port}, which may be this one. The future fails if the time runs
   * out, the node cannot be reached, it serves no such request, or its handler fails.
   */
  <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs);

  /** Answers one type of request from now on. The handler runs on any thread and must not block. */
  <R, Q extends Request<R>> void serve(Class<Q> type, Function<Q, CompletableFuture<R>> handler);
}
