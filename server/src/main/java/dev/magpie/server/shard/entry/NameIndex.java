package dev.magpie.server.shard.entry;

import dev.magpie.protocol.Names;
import dev.magpie.protocol.Words;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The merchants of one entry, numbered from 0 in order of first mention. It keeps its arrays from
 * one entry to the next. Not thread-safe.
 *
 * <p>A name is looked for in one slot only, as LZ4 looks for a match. If another name has taken the
 * slot, it is listed again under a new number, which costs some bytes and changes no count. So no
 * choice of names can make a lookup slow, and a lookup needs no branch on its outcome.
 */
public final class NameIndex {
  /** A name with this number or a higher one is never found again. */
  static final int MAX_FOUND = Short.MAX_VALUE;

  private static final int LENGTH_BITS = 8;
  private static final int LENGTH_MASK = 0xFF;
  private static final int MAX_SLOT_BITS = 16;

  /** Before the first name and after the last, so that whole words can be read and written. */
  private static final int MARGIN = Names.MAX_BYTES + Words.USUAL_NAME_BYTES;

  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** By a name's length: the bits of its third word that are its own. */
  private static final long[] MASKS =
      IntStream.rangeClosed(-2 * Long.BYTES, LENGTH_MASK)
          .mapToLong(own -> own >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, own))) - 1)
          .toArray();

  private byte[] bytes = {};
  private int used;
  // By number: where the name begins in `bytes`, and its length.
  private int[] spans = {};
  private int count;
  // The number of the last name that hashed to each. Any name may be compared with name 0.
  private char[] slots = {};
  private int slotBits;

  // The two columns, unpacked.
  private byte[] lengths = {};
  private byte[] rests = {};

  NameIndex() {}

  public int count() {
    return count;
  }

  /** The array in which the names lie. */
  public byte[] bytes() {
    return bytes;
  }

  public int offsetOf(int number) {
    return spans[number] >>> LENGTH_BITS;
  }

  public int lengthOf(int number) {
    return spans[number] & LENGTH_MASK;
  }

  /** Starts again, for batches of this many events and bytes in all. */
  void clear(int events, int batchBytes) {
    empty(events, batchBytes);
    slotBits = Math.min(MAX_SLOT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(2 * events + 1));
    if (slots.length < 1 << slotBits) {
      slots = new char[1 << slotBits];
    }
    Arrays.fill(slots, 0, 1 << slotBits, (char) 0);
    spans[0] = MARGIN << LENGTH_BITS;
  }

  private void empty(int names, int nameBytes) {
    used = MARGIN;
    count = 0;
    if (spans.length <= names) {
      spans = new int[Events.roomFor(names + 1)];
    }
    bytes = Events.withRoom(bytes, nameBytes + 2 * MARGIN);
  }

  /** Takes a copy of a whole batch, and returns where that begins. */
  int copy(byte[] batch) {
    System.arraycopy(batch, 0, bytes, used, batch.length);
    used += batch.length;
    return used - batch.length;
  }

  static int spanOf(int offset, int length) {
    return offset << LENGTH_BITS | length;
  }

  /** Replaces each {@link #spanOf span} within a {@link #copy} by the number of its name. */
  void number(int[] mentions, int from, int to) {
    byte[] bytes = this.bytes;
    int[] spans = this.spans;
    char[] slots = this.slots;
    int shift = Long.SIZE - slotBits;
    int next = count;
    for (int i = from; i < to; i++) {
      int span = mentions[i];
      int offset = span >>> LENGTH_BITS;
      int length = span & LENGTH_MASK;
      long firstMask = MASKS[length + 2 * Long.BYTES];
      long secondMask = MASKS[length + Long.BYTES];
      long thirdMask = MASKS[length];
      long first = Words.get(bytes, offset) & firstMask;
      long second = Words.get(bytes, offset + Long.BYTES) & secondMask;
      long third = Words.get(bytes, offset + 2 * Long.BYTES) & thirdMask;
      long hash = Words.fold((first * ODD + second) * ODD + third, ODD);
      if (length > Words.USUAL_NAME_BYTES) {
        hash = hashWithTail(hash, offset, length);
      }
      int slot = (int) (hash >>> shift);
      int known = slots[slot];
      int other = spans[known] >>> LENGTH_BITS;
      long difference =
          ((spans[known] ^ span) & LENGTH_MASK)
              | ((Words.get(bytes, other) & firstMask) ^ first)
              | ((Words.get(bytes, other + Long.BYTES) & secondMask) ^ second)
              | ((Words.get(bytes, other + 2 * Long.BYTES) & thirdMask) ^ third);
      if (length > Words.USUAL_NAME_BYTES) {
        difference |= tailDifference(offset, other, length);
      }
      int isNew = (int) ((difference | -difference) >> 63);
      int number = known + ((next - known) & isNew);
      spans[next] = span;
      next -= isNew;
      slots[slot] = (char) (number < MAX_FOUND ? number : known);
      mentions[i] = number;
    }
    count = next;
  }

  private long hashWithTail(long hash, int offset, int length) {
    for (int at = Words.USUAL_NAME_BYTES; at < length; at += Long.BYTES) {
      hash = Words.fold(hash + Words.ofName(bytes, offset, length, at), ODD);
    }
    return hash;
  }

  private long tailDifference(int one, int other, int length) {
    long difference = 0;
    for (int at = Words.USUAL_NAME_BYTES; at < length; at += Long.BYTES) {
      difference |= Words.ofName(bytes, one, length, at) ^ Words.ofName(bytes, other, length, at);
    }
    return difference;
  }

  /**
   * Adds two packed columns. The first has two bytes for each name: the length of the start that it
   * shares with the name before, and its own length. The second has the rest of each name. Most
   * names have a prefix, and the compressor is slow to find it again and again.
   */
  void pack(List<byte[]> columns) {
    lengths = Events.withRoom(lengths, 2 * count);
    rests = Events.withRoom(rests, used + MARGIN);
    int written = 0;
    for (int number = 0, before = 0, lengthBefore = 0; number < count; number++) {
      int offset = offsetOf(number);
      int length = lengthOf(number);
      int shared = sharedBytes(before, offset, Math.min(lengthBefore, length));
      lengths[2 * number] = (byte) shared;
      lengths[2 * number + 1] = (byte) length;
      copyWords(bytes, offset + shared, rests, written, length - shared);
      written += length - shared;
      before = offset;
      lengthBefore = length;
    }
    columns.add(Packing.pack(lengths, 2 * count));
    columns.add(Packing.pack(rests, written));
  }

  private int sharedBytes(int one, int other, int most) {
    for (int at = 0; at < most; at += Long.BYTES) {
      long difference = Words.get(bytes, one + at) ^ Words.get(bytes, other + at);
      if (difference != 0) {
        return Math.min(most, at + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    return most;
  }

  /** May copy up to three words too many, which is quicker than stopping at the right byte. */
  private static void copyWords(byte[] from, int offset, byte[] to, int at, int length) {
    Words.set(to, at, Words.get(from, offset));
    Words.set(to, at + Long.BYTES, Words.get(from, offset + Long.BYTES));
    Words.set(to, at + 2 * Long.BYTES, Words.get(from, offset + 2 * Long.BYTES));
    if (length > Words.USUAL_NAME_BYTES) {
      System.arraycopy(from, offset, to, at, length);
    }
  }

  /** Starts again with the names that {@link #pack} stored. None can be added to them. */
  void unpack(Iterator<byte[]> columns) {
    byte[] packed = columns.next();
    int names = Packing.plainSize(packed) / 2;
    lengths = Packing.unpack(packed, Events.withRoom(lengths, 2 * names));
    packed = columns.next();
    rests = Packing.unpack(packed, Events.withRoom(rests, Packing.plainSize(packed) + MARGIN));
    int nameBytes = 0;
    for (int number = 0; number < names; number++) {
      nameBytes += lengths[2 * number + 1] & LENGTH_MASK;
    }
    empty(names, nameBytes);
    for (int number = 0, before = 0, offset = used, read = 0; number < names; number++) {
      int shared = lengths[2 * number] & LENGTH_MASK;
      int length = lengths[2 * number + 1] & LENGTH_MASK;
      for (int at = 0; at < shared; at += Long.BYTES) {
        Words.set(bytes, offset + at, Words.get(bytes, before + at));
      }
      copyWords(rests, read, bytes, offset + shared, length - shared);
      spans[number] = spanOf(offset, length);
      read += length - shared;
      before = offset;
      offset += length;
    }
    count = names;
  }
}
