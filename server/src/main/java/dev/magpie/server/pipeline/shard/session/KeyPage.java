package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSource;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A finished part of an {@link EntryIndex}. A hash's first bits pick a bucket of 16 to 32 sorted
 * ints, each with a hash's last bits and then its entry. Immutable.
 */
final class KeyPage {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int HEAD_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int KEYS_PER_BUCKET = 16;

  /** This object, its array's header, and its place in a queue. */
  private static final int OVERHEAD_BYTES = 56 + 24 + 8;

  final long generation;
  final long firstEntry;
  final long lastEntry;
  private final int bucketBits;
  private final int entryBits;
  // A checkpoint's item, so that a checkpoint need not copy it. Its body has the head, then where
  // each bucket begins and where the last ends, and then the buckets.
  private final byte[] item;
  private final int intsAt;

  private KeyPage(byte[] body) {
    ByteBuffer head = ByteBuffer.wrap(body);
    generation = head.getLong();
    firstEntry = head.getLong();
    lastEntry = head.getLong();
    bucketBits = head.getInt();
    entryBits = bitsOf(lastEntry - firstEntry);
    item = Checkpoint.itemOf(Checkpoint.Item.KEY_PAGE, body);
    intsAt = item.length - body.length + HEAD_BYTES;
  }

  static KeyPage of(KeyBuffer keys) {
    int bucketBits = bitsOf(keys.size() / KEYS_PER_BUCKET / 2);
    int entryBits = bitsOf(keys.lastEntry() - keys.firstEntry);
    int buckets = 1 << bucketBits;
    int[] ints = new int[buckets + 1 + keys.size()];
    // A counting sort: each bucket's place is first its end, and moves back as it is filled.
    ints[0] = buckets + 1;
    for (int key = 0; key < keys.size(); key++) {
      ints[bucketOf(keys.hashAt(key), bucketBits)]++;
    }
    for (int bucket = 1; bucket <= buckets; bucket++) {
      ints[bucket] += ints[bucket - 1];
    }
    for (int key = 0; key < keys.size(); key++) {
      long hash = keys.hashAt(key);
      ints[--ints[bucketOf(hash, bucketBits)]] = ((int) hash << entryBits) | keys.offsetAt(key);
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      Arrays.sort(ints, ints[bucket], ints[bucket + 1]);
    }
    ByteBuffer body = ByteBuffer.allocate(HEAD_BYTES + Integer.BYTES * ints.length);
    body.putLong(keys.generation).putLong(keys.firstEntry).putLong(keys.lastEntry());
    body.putInt(bucketBits).asIntBuffer().put(ints);
    return new KeyPage(body.array());
  }

  private static int bitsOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  private static int bucketOf(long hash, int bucketBits) {
    return (int) (hash >>> (KeyBuffer.HASH_BITS - bucketBits));
  }

  /**
   * A search misses the processor's cache two or three times. So all buckets are first touched in
   * loops without branches, whose misses overlap.
   */
  void find(long[] hashes, int[] scratch, LongConsumer entries) {
    for (int i = 0; i < hashes.length; i++) {
      scratch[i] = intAt(bucketOf(hashes[i], bucketBits));
    }
    int last = intAt(1 << bucketBits) - 1;
    for (int i = 0; i < hashes.length; i++) {
      scratch[i] =
          intAt(Math.min(last, scratch[i])) ^ intAt(Math.min(last, scratch[i] + KEYS_PER_BUCKET));
    }
    for (long hash : hashes) {
      find(hash, entries);
    }
  }

  private void find(long hash, LongConsumer entries) {
    int bucket = bucketOf(hash, bucketBits);
    int least = (int) hash << entryBits;
    int low = intAt(bucket);
    int end = intAt(bucket + 1);
    // Only keys that were chosen to share a bucket make it this long.
    for (int high = end; high - low > 4 * KEYS_PER_BUCKET; ) {
      int middle = (low + high) >>> 1;
      if (intAt(middle) < least) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    while (low < end && intAt(low) < least) {
      low++;
    }
    for (; low < end && (intAt(low) ^ least) >>> entryBits == 0; low++) {
      entries.accept(firstEntry + (intAt(low) ^ least));
    }
  }

  private int intAt(int place) {
    return (int) INTS.get(item, intsAt + Integer.BYTES * place);
  }

  /** With what a checkpoint copies of it. */
  long bytes() {
    return (long) OVERHEAD_BYTES + item.length + Checkpoint.copiedBytesOf(item);
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.add(item);
  }

  static KeyPage readFrom(ByteSource in) {
    return new KeyPage(in.sized());
  }
}
