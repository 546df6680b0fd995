package dev.magpie.server.pipeline.shard.session;

import static com.google.common.base.Preconditions.checkArgument;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The latest keys of an {@link EntryIndex}, in a hash table with chains. Not thread-safe. */
final class KeyBuffer {
  // A record has a hash, its entry's offset from the first, and 1 + the chain's next place.
  private static final int LINK_BITS = 17;
  private static final int OFFSET_BITS = 12;
  static final int HASH_BITS = Long.SIZE - OFFSET_BITS - LINK_BITS;

  private static final int MAX_LINK = (1 << LINK_BITS) - 1;
  private static final int MAX_OFFSET = (1 << OFFSET_BITS) - 1;
  private static final int BYTES_IN_CHECKPOINT = 7;

  /** This object, its arrays' headers, and its numbers in a checkpoint. */
  private static final int OVERHEAD_BYTES = 40 + 2 * 16 + 20;

  /** Secret, so that no choice of spans can make a chain long. No outcome depends on it. */
  private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

  final long generation;
  final long firstEntry;
  // In the order in which they came. A chain begins with its latest.
  private long[] records = new long[4];
  private int[] chains = new int[2];
  private int size;

  KeyBuffer(long generation, long firstEntry) {
    this.generation = generation;
    this.firstEntry = firstEntry;
  }

  boolean hasRoomFor(long entry) {
    return size < MAX_LINK && entry - firstEntry <= MAX_OFFSET;
  }

  void add(long hash, long entry) {
    checkArgument(hasRoomFor(entry) && entry >= lastEntry(), "entry %s is out of place", entry);
    int offset = (int) (entry - firstEntry);
    for (int at = chains[chainOf(hash)] - 1; at >= 0 && offsetAt(at) == offset; at = nextOf(at)) {
      if (hashAt(at) == hash) {
        return;
      }
    }
    if (size == records.length) {
      records = Arrays.copyOf(records, 2 * size);
      chains = new int[size];
      for (int at = 0; at < size; at++) {
        link(at);
      }
    }
    records[size] = ((hash << OFFSET_BITS) | offset) << LINK_BITS;
    link(size++);
  }

  private void link(int at) {
    int chain = chainOf(hashAt(at));
    records[at] = (records[at] & ~MAX_LINK) | chains[chain];
    chains[chain] = at + 1;
  }

  /** It walks all chains a step at a time, so that their misses of the cache overlap. */
  void find(long[] hashes, int[] places, LongConsumer entries) {
    long[] sought = hashes.clone();
    int left = 0;
    for (long hash : hashes) {
      sought[left] = hash;
      places[left] = chains[chainOf(hash)] - 1;
      left += places[left] >= 0 ? 1 : 0;
    }
    while (left > 0) {
      int goOn = 0;
      for (int i = 0; i < left; i++) {
        int at = places[i];
        if (hashAt(at) == sought[i]) {
          entries.accept(firstEntry + offsetAt(at));
        }
        sought[goOn] = sought[i];
        places[goOn] = nextOf(at);
        goOn += nextOf(at) >= 0 ? 1 : 0;
      }
      left = goOn;
    }
  }

  private int chainOf(long hash) {
    return (int) ((hash * MULTIPLIER) >>> Long.numberOfLeadingZeros(chains.length - 1));
  }

  private int nextOf(int at) {
    return ((int) records[at] & MAX_LINK) - 1;
  }

  int size() {
    return size;
  }

  long hashAt(int at) {
    return records[at] >>> (OFFSET_BITS + LINK_BITS);
  }

  int offsetAt(int at) {
    return (int) (records[at] >>> LINK_BITS) & MAX_OFFSET;
  }

  long lastEntry() {
    return firstEntry + (size == 0 ? 0 : offsetAt(size - 1));
  }

  /** With its copy in a checkpoint. */
  long bytes() {
    return OVERHEAD_BYTES
        + (long) Long.BYTES * records.length
        + (long) Integer.BYTES * chains.length
        + (long) BYTES_IN_CHECKPOINT * size;
  }

  void writeTo(Checkpoint checkpoint) {
    ByteSink out = new ByteSink(BYTES_IN_CHECKPOINT * size + 20);
    out.unsigned(generation).unsigned(firstEntry);
    for (int at = 0; at < size; at++) {
      out.unsigned(records[at] >>> LINK_BITS);
    }
    checkpoint.add(Checkpoint.itemOf(Checkpoint.Item.KEY_BUFFER, out.toBytes()));
  }

  static KeyBuffer readFrom(ByteSource item) {
    ByteSource in = new ByteSource(item.sized());
    KeyBuffer keys = new KeyBuffer(in.unsigned(), in.unsigned());
    while (in.hasMore()) {
      long record = in.unsigned();
      keys.add(record >>> OFFSET_BITS, keys.firstEntry + (record & MAX_OFFSET));
    }
    return keys;
  }
}
