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
  // The low bits of the index of the last mention that hashed to each.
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

  /**
   * Gives the number of each name that is mentioned, by a {@link #spanOf span} in a {@link #copy}.
   * It takes four loops, so that no read waits for a write whose place is not yet known.
   */
  void number(int[] mentions, int[] numbers, int from, int to) {
    findSlots(mentions, numbers, from, to);
    for (int i = from; i < to; i++) {
      int slot = numbers[i];
      numbers[i] = (char) (i - slots[slot]);
      slots[slot] = (char) i;
    }
    compare(mentions, numbers, from, to);
    int next = count;
    for (int i = from; i < to; i++) {
      int distance = numbers[i];
      numbers[i] = MAX_FOUND;
      int known = numbers[i - distance];
      int isNew = (MAX_FOUND - 1 - known) >> 31;
      numbers[i] = known + ((next - known) & isNew);
      spans[next] = mentions[i];
      next -= isNew;
    }
    count = next;
  }

  private void findSlots(int[] mentions, int[] found, int from, int to) {
    int shift = Long.SIZE - slotBits;
    for (int i = from; i < to; i++) {
      int offset = mentions[i] >>> LENGTH_BITS;
      int length = mentions[i] & LENGTH_MASK;
      long hash = Words.get(bytes, offset) & MASKS[length + 2 * Long.BYTES];
      hash = hash * ODD + (Words.get(bytes, offset + Long.BYTES) & MASKS[length + Long.BYTES]);
      hash = hash * ODD + (Words.get(bytes, offset + 2 * Long.BYTES) & MASKS[length]);
      hash = Words.fold(hash, ODD);
      if (length > Words.USUAL_NAME_BYTES) {
        hash = hashWithTail(hash, offset, length);
      }
      found[i] = (int) (hash >>> shift);
    }
  }

  /** Sets to 0 each distance back to a mention that turns out to be of another name. */
  private void compare(int[] mentions, int[] distances, int from, int to) {
    for (int i = from; i < to; i++) {
      int span = mentions[i];
      int otherSpan = mentions[i - distances[i]];
      int one = span >>> LENGTH_BITS;
      int other = otherSpan >>> LENGTH_BITS;
      int length = span & LENGTH_MASK;
      long difference = (span ^ otherSpan) & LENGTH_MASK;
      difference |= differenceAt(one, other, 0) & MASKS[length + 2 * Long.BYTES];
      difference |= differenceAt(one, other, Long.BYTES) & MASKS[length + Long.BYTES];
      difference |= differenceAt(one, other, 2 * Long.BYTES) & MASKS[length];
      if (length > Words.USUAL_NAME_BYTES) {
        difference |= tailDifference(one, other, length);
      }
      distances[i] &= ~(int) ((difference | -difference) >> 63);
    }
  }

  private long differenceAt(int one, int other, int at) {
    return Words.get(bytes, one + at) ^ Words.get(bytes, other + at);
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
