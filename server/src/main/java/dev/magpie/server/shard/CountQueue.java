package dev.magpie.server.shard;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.summary.ShardRecorder;

/**
 * Counts that wait for one shard's table. Taken as they come, each would miss the processor's cache
 * twice; some thousand together are worth fetching the whole table for. Not thread-safe.
 */
final class CountQueue {
  private static final int FULL_BYTES = 60_000;

  /** The most that a count takes beside its name. */
  static final int ITEM_BYTES = 6;

  /** The array doubles as it grows. */
  static final int MAX_HEAP_BYTES = 2 * (FULL_BYTES + 200);

  private final ShardRecorder shard;
  private ByteSink waiting = new ByteSink(0);

  CountQueue(ShardRecorder shard) {
    this.shard = shard;
  }

  void add(byte[] merchant, int offset, int length, int events) {
    waiting.unsigned(events).unsigned(length).raw(merchant, offset, length);
    if (waiting.size() >= FULL_BYTES) {
      drain();
    }
  }

  /** Drains, and gives up the array too. */
  void release() {
    if (waiting.size() > 0) {
      drain();
    }
    waiting = new ByteSink(0);
  }

  void drain() {
    byte[] counts = waiting.toBytes();
    waiting.clear();
    shard.prefetch();
    for (ByteSource in = new ByteSource(counts); in.hasMore(); ) {
      int events = (int) in.unsigned();
      int length = in.count();
      shard.addCount(counts, in.skip(length), length, events);
    }
  }
}
