package dev.magpie.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Slice;
import java.security.SecureRandom;
import java.util.Arrays;

/** An exact count for each name, with no object per name. Not thread-safe. */
final class NameCounts {
  /** Sees a name as a slice of an array that it must not keep. */
  interface Visitor {
    void visit(byte[] bytes, int offset, int length, long count);
  }

  // Senders choose the names, so they must not be able to tell which ones collide.
  private static final Hasher64 HASH = Hashing.polymurHash2_0(0, new SecureRandom().nextLong());

  // Pairs of (32 bits of hash and the name's place in names, count), probed linearly.
  // Invariant: at most half are used, and a count of zero marks a free pair.
  private long[] slots = new long[2 * 64];
  // Each name behind one byte with its length.
  private byte[] names = new byte[1024];
  private int namesEnd;
  private int size;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private int fetched;

  void add(byte[] name, int offset, int length, long count) {
    add((int) HASH.hashBytesToLong(name, offset, length), name, offset, length, count);
  }

  /**
   * Each name is a {@link Slice} of the bytes. Their slots are fetched first, so that the waits for
   * memory overlap.
   */
  void addAll(byte[] bytes, int[] slices, int[] counts) {
    int[] hashes = new int[slices.length];
    for (int i = 0; i < slices.length; i++) {
      hashes[i] =
          (int) HASH.hashBytesToLong(bytes, Slice.offset(slices[i]), Slice.length(slices[i]));
    }
    int sum = 0;
    for (int hash : hashes) {
      sum += names[(int) slots[hash & (slots.length - 2)]];
    }
    fetched = sum;
    for (int i = 0; i < slices.length; i++) {
      if (counts[i] > 0) {
        add(hashes[i], bytes, Slice.offset(slices[i]), Slice.length(slices[i]), counts[i]);
      }
    }
  }

  private void add(int hash, byte[] name, int offset, int length, long count) {
    int slot = find(hash, name, offset, length);
    boolean isNew = slots[slot + 1] == 0;
    slots[slot + 1] += count;
    if (isNew) {
      slots[slot] = ((long) hash << 32) | store(name, offset, length);
      if (++size > slots.length / 4) {
        grow();
      }
    }
  }

  long countOf(String text) {
    byte[] name = text.getBytes(UTF_8);
    return slots[find((int) HASH.hashBytesToLong(name), name, 0, name.length) + 1];
  }

  int size() {
    return size;
  }

  void forEach(Visitor visitor) {
    for (int slot = 0; slot < slots.length; slot += 2) {
      if (slots[slot + 1] != 0) {
        int place = (int) slots[slot];
        visitor.visit(names, place + 1, lengthAt(place), slots[slot + 1]);
      }
    }
  }

  /** The name's slot, or the free one where it belongs. Equal hashes alone prove nothing. */
  private int find(int hash, byte[] name, int offset, int length) {
    int mask = slots.length - 2;
    for (int slot = hash & mask; ; slot = (slot + 2) & mask) {
      if (slots[slot + 1] == 0) {
        return slot;
      }
      int start = (int) slots[slot] + 1;
      if ((int) (slots[slot] >> 32) == hash
          && Arrays.equals(
              names, start, start + lengthAt(start - 1), name, offset, offset + length)) {
        return slot;
      }
    }
  }

  private int lengthAt(int place) {
    return Byte.toUnsignedInt(names[place]);
  }

  private int store(byte[] name, int offset, int length) {
    if (length > Names.MAX_BYTES) {
      throw new IllegalArgumentException("a name of " + length + " bytes is too long");
    }
    if (namesEnd + 1 + length > names.length) {
      names = Arrays.copyOf(names, Math.addExact(names.length, names.length / 2));
    }
    int place = namesEnd;
    names[place] = (byte) length;
    System.arraycopy(name, offset, names, place + 1, length);
    namesEnd += 1 + length;
    return place;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 2;
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int to = (int) (old[from] >> 32) & mask;
        while (slots[to + 1] != 0) {
          to = (to + 2) & mask;
        }
        slots[to] = old[from];
        slots[to + 1] = old[from + 1];
      }
    }
  }
}
