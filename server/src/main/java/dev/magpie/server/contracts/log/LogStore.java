package dev.magpie.server.contracts.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/**
 * Named logs of entries, indexed from 0 without gaps. An entry is <em>durable</em> once it is
 * fsynced on two machines; from then on it keeps its index and its bytes until it is trimmed.
 *
 * <p>Thread-safe, and no method blocks. Every future completes within some seconds; a failure's
 * message tells an operator what the call was waiting for, and the caller may try again.
 */
public interface LogStore {
  int MAX_ENTRY_BYTES = 4 << 20;

  /**
   * Becomes the log's only writer, creating the log if need be. Every entry that an earlier writer
   * was told, or will ever be told, is durable lies below the new writer's {@link LogWriter#start},
   * and all entries below that are durable.
   *
   * <p>Fails if a higher epoch has taken the log, so that a slow loser cannot oust the winner.
   */
  CompletableFuture<LogWriter> takeOver(String log, long epoch);

  /**
   * The same for a log in which no index may be used twice, whatever is lost. If an operator has
   * given up the log's end and nothing says how long it was, the other call skips one index.
   *
   * @param pastLoss is then given the first index that is lost, and names one that the earlier
   *     writers cannot have reached. The new writer starts there. May be called on any thread.
   */
  default CompletableFuture<LogWriter> takeOver(
      String log, long epoch, LongUnaryOperator pastLoss) {
    return takeOver(log, epoch);
  }

  /**
   * Reads the entries of {@code [from, to)}, which the caller knows to be durable. To bound memory
   * it may stop early, after at least one. Fails if they are trimmed or no copy can be reached. It
   * stops before entries that an operator has given up, and fails with {@link LostEntries} if it
   * begins at one.
   */
  CompletableFuture<List<byte[]>> read(String log, long from, long to);

  /**
   * Whether a read of {@code [from, to)} could begin without the metadata store, at a storage node
   * that is known to answer. Any other read may take seconds to fail.
   */
  default boolean isWithinReach(String log, long from, long to) {
    return true;
  }

  /**
   * How many entries of {@code [from, to)} each storage node that answers should hold. It goes by
   * what is known here now, which may be nothing.
   */
  default Map<String, Long> holdersOf(String log, long from, long to) {
    return Map.of();
  }

  /** Prepares for reads below a mark, so that they need not wait for the metadata store. */
  void expectReads(String log, DurableMark mark);

  /**
   * The same for a mark that has come through other nodes, and may be older than an earlier one.
   */
  void expectReadsByHearsay(String log, DurableMark mark);

  /**
   * How long this node's own way to storage is holding its calls up. A slow or dead storage node
   * does not count while others answer, since no other node would reach it any better.
   */
  long delayMs();

  /**
   * Whether enough of the log's storage nodes answer this one for a {@link #takeOver} to fence
   * them. It goes by what is known here now, and is true if that is nothing.
   */
  boolean canFence(String log);

  /** Whether any writer has taken the log before the call. Without one, it is not repaired. */
  CompletableFuture<Boolean> exists(String log);

  /** The index of the oldest entry that is not trimmed. It may lag behind a recent trim. */
  CompletableFuture<Long> firstIndex(String log);

  /** Gives back the space of entries below the index, or of as many of them as is convenient. */
  CompletableFuture<Void> trim(String log, long before);
}
