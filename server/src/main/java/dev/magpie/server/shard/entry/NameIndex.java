package dev.magpie.server.shard.entry;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.magpie.protocol.ByteSink;
import java.security.SecureRandom;

/** Numbers the distinct names of one entry from 1, in order of first mention. Not thread-safe. */
final class NameIndex {
  // No output depends on the seed, so a sender cannot learn which names collide.
  private static final Hasher64 HASH = Hashing.komihash5_0(new SecureRandom().nextLong());

  private final ByteSink names;
  // Linear probing, at most two thirds full. A slot holds a name's number, or 0.
  private final int[] slots;
  // By number: where the name lies in `names`.
  private final int[] starts;
  private final int[] ends;
  private int count;

  NameIndex(int mentions) {
    names = new ByteSink(8 * mentions);
    slots = new int[Integer.highestOneBit(3 * mentions + 1)];
    starts = new int[mentions + 1];
    ends = new int[mentions + 1];
  }

  /** Returns the name's number if it was mentioned before, and otherwise 0. */
  int add(byte[] name, int offset, int length) {
    int mask = slots.length - 1;
    int slot = (int) HASH.hashBytesToLong(name, offset, length) & mask;
    for (int number; (number = slots[slot]) != 0; slot = (slot + 1) & mask) {
      if (names.holds(starts[number], ends[number], name, offset, length)) {
        return number;
      }
    }
    slots[slot] = ++count;
    starts[count] = names.unsigned(length).size();
    ends[count] = names.raw(name, offset, length).size();
    return 0;
  }

  /** The count, then each name after its length. */
  ByteSink list() {
    return new ByteSink(names.size() + 16).unsigned(count).raw(names);
  }
}
