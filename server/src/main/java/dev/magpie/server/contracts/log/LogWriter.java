package dev.magpie.server.contracts.log;

import java.util.concurrent.CompletableFuture;

/** The right to append to one log, until another writer fences it. For one thread at a time. */
public interface LogWriter {
  /** The index that this writer's first entry gets. The rest follow in the order of the calls. */
  long start();

  /**
   * Completes when this entry and all before it are durable; futures complete in order. After a
   * failure, which may mean that the log was taken over, the entry may or may not be in the log and
   * every later append fails too.
   */
  CompletableFuture<Void> append(byte[] entry);

  /** The same, but the entry may wait this long to be sent together with those of other logs. */
  default CompletableFuture<Void> append(byte[] entry, long mayWaitMs) {
    return append(entry);
  }

  /**
   * Gives an index below which all entries are durable, and from which on none was called durable
   * before this call. A writer cannot know that by itself, since its machine may have been resumed
   * from a snapshot. Fails unless a quorum of the log's storage nodes agrees. Thread-safe.
   */
  CompletableFuture<Long> confirmEnd();

  /** Thread-safe. */
  DurableMark mark();

  /**
   * Whether the log that this writer took over has the very entries that the mark called durable.
   */
  boolean follows(DurableMark earlier);

  /** False while disks are so full that only the few entries which free space should be written. */
  boolean hasRoom();

  /** Whether the disks' reserve is spent too. What is left must last until something expires. */
  boolean isSpent();

  /** Nearly full disks might refuse a larger entry, which would hold up all that follow it. */
  long fittingBytes();

  /** How many nodes new entries reach: three, or two while one is away. */
  int copies();

  /** Whether enough of the log's storage nodes seem well for an entry to become durable. */
  boolean reachesQuorum();

  /**
   * An idle writer cannot tell that disks hang. For as long as this keeps being called, it sends
   * them trial writes, which add nothing to the log. False while too few have passed theirs.
   */
  boolean tryDisks();

  /** Whether every append would fail. A writer can fail while it is idle. Thread-safe. */
  boolean hasFailed();

  /** Lets go of the log, without waiting. Appends that are under way may fail. */
  void close();
}
