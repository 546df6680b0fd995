package dev.magpie.server.contracts.runtime;

import dev.magpie.protocol.Version;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Requests between nodes. Any may be lost, late or overtaken, and so may its reply. Thread-safe.
 */
public interface Peers {
  /** The name under which a request travels. It is part of the format, and the class's is not. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.TYPE)
  @interface Named {
    String value();
  }

  /** A record that is {@link Named}, and whose reply, also a record, is an {@code R}. */
  interface Request<R> {
    /** The class that stands for {@code R} where the record is declared. */
    @SuppressWarnings("unchecked")
    default Class<R> replyType() {
      return (Class<R>) ReplyTypes.OF.get(getClass());
    }

    default boolean bulky() {
      return false;
    }

    /**
     * Whether a node of another cluster may get this request, because the request and its reply
     * name their clusters and both sides act on that. It refuses all others.
     */
    default boolean crossesClusters() {
      return false;
    }
  }

  /** It or its reply may be large. The others never queue behind such a request. */
  interface BulkyRequest<R> extends Request<R> {
    @Override
    default boolean bulky() {
      return true;
    }
  }

  /**
   * Asks the node at {@code host:port}, which may be this one. The future fails if the time runs
   * out, the node cannot be reached or belongs to another cluster, it serves no such request, or
   * its handler fails.
   */
  <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs);

  /**
   * False while this node has an empty data directory and has not joined. It then serves, and is
   * served by, the nodes of any cluster.
   */
  default boolean hasCluster() {
    return true;
  }

  /** The format in which this node must write and speak. It only rises. */
  default int format() {
    return Version.RELEASE.oldestFormat();
  }

  /**
   * Completes once each thread that carries messages has come round, with how long that took. Until
   * then a late answer may lie unread at this node.
   */
  default CompletableFuture<Long> ownDelayMs() {
    return CompletableFuture.completedFuture(0L);
  }

  /** Answers one type of request from now on. The handler runs on any thread and must not block. */
  <R, Q extends Request<R>> void serve(Class<Q> type, Function<Q, CompletableFuture<R>> handler);
}
