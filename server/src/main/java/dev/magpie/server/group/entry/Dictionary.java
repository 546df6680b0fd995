package dev.magpie.server.group.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Digits;
import dev.magpie.protocol.Slice;
import dev.magpie.protocol.Words;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The merchants of a <i>run</i>: consecutive entries of one log, which give a name once and then
 * call it by its number. The log's owner decides where a run begins, and the entry says so. Whoever
 * writes or reads the log keeps one of these, and gives it each entry in turn. Not thread-safe.
 *
 * <p>Names lie in cells of half a cache line, each behind its length. A long name takes several,
 * and a name's number is that of its first cell. Cell 0 is empty.
 *
 * <p>A name is looked for in one slot only, as LZ4 looks for a match. If another name has taken the
 * slot, it is listed again under a new number, which costs some bytes and changes no count. So no
 * choice of names can make a lookup slow, and the hash needs no secret.
 */
public final class Dictionary {
  /** An owner should begin a new run at this size, so that the next entry's numbers fit 16 bits. */
  public static final int FULL_SIZE = 56_000;

  /** The size of an empty one. */
  static final int FIRST_NUMBER = 1;

  /** A name with this number or a higher one is never found again. */
  private static final int MAX_FOUND = 1 << Character.SIZE;

  private static final int CELL_SHIFT = 5;

  /** With the array's own header, this puts the cells of a large array on half cache lines. */
  private static final int ORIGIN = 16;

  /** After the last name, so that whole words can be read and written. */
  static final int MARGIN = Words.USUAL_NAME_BYTES + Long.BYTES;

  private static final long ODD = 0x9E3779B97F4A7C15L;

  private static final int SLOTS_PER_CELL = 16;
  private static final int SLOTS_PER_LINE = 32;

  /** By a name's length: the bits of its third word that are its own. */
  private static final long[] MASKS =
      IntStream.rangeClosed(-2 * Long.BYTES, 0xFF)
          .mapToLong(own -> own >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, own))) - 1)
          .toArray();

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private int fetched;

  private final Runnable beforeRestart;
  private byte[] bytes = {};
  private int room;
  private int size = FIRST_NUMBER;
  private int sizeBefore;
  // For a writer: the number of the last name that hashed to each.
  private char[] slots = {};
  private boolean slotsAreEmpty = true;
  private boolean looksUp = true;
  private int entriesToSkip;
  private int addedInEntry;

  public Dictionary() {
    this(() -> {});
  }

  /** {@code beforeRestart} is the last chance to look up the numbers of a run that ends. */
  public Dictionary(Runnable beforeRestart) {
    this.beforeRestart = beforeRestart;
  }

  /** All numbers lie below this. */
  public int size() {
    return size;
  }

  /** What the size can reach before any array grows. */
  public int room() {
    return room;
  }

  /** The array in which the names lie. */
  public byte[] bytes() {
    return bytes;
  }

  public String nameOf(int number) {
    return new String(bytes(), offsetOf(number), lengthOf(number), UTF_8);
  }

  public int offsetOf(int number) {
    return ORIGIN + 1 + (number << CELL_SHIFT);
  }

  public int lengthOf(int number) {
    return bytes[offsetOf(number) - 1] & 0xFF;
  }

  /** The next name's number, or the size. Number 0 comes before the first name. */
  public int after(int number) {
    return number + cellsOf(lengthOf(number));
  }

  public long heapBytes() {
    return bytes.length + (long) Character.BYTES * slots.length;
  }

  /** Begins a run. The arrays are kept, unless the last two runs have had little use for them. */
  public void restart() {
    beforeRestart.run();
    if (room > Math.min(2 * MAX_FOUND, 4 * Math.max(size, sizeBefore))) {
      bytes = new byte[0];
      slots = new char[0];
      room = 0;
    }
    if (!slotsAreEmpty) {
      Arrays.fill(slots, (char) 0);
      slotsAreEmpty = true;
    }
    sizeBefore = size;
    size = FIRST_NUMBER;
  }

  private static int cellsOf(int length) {
    return 1 + (length >>> CELL_SHIFT);
  }

  /** Gives the next number to a name of this length, whose bytes the caller must write. */
  private int add(int length) {
    int number = size;
    if (number + cellsOf(length) > room) {
      grow();
    }
    size += cellsOf(length);
    bytes[offsetOf(number) - 1] = (byte) length;
    return number;
  }

  private void grow() {
    int cells = room < MAX_FOUND ? Math.max(16, 2 * room) : room + MAX_FOUND / 4;
    bytes = Arrays.copyOf(bytes, offsetOf(cells) + MARGIN);
    room = cells;
  }

  /** For a writer, before the names of an entry with so many events. */
  void beginEntry(int events) {
    addedInEntry = 0;
    looksUp = entriesToSkip == 0;
    entriesToSkip = Math.max(0, entriesToSkip - 1);
    if (looksUp && events > slots.length / SLOTS_PER_LINE) {
      // They touch most lines of the slots, which are cheaper to read in order.
      int sum = 0;
      for (int i = 0; i < slots.length; i += SLOTS_PER_LINE) {
        sum += slots[i];
      }
      fetched = sum;
    }
  }

  int addedInEntry() {
    return addedInEntry;
  }

  /** If this entry's names were looked up, those of the next so many are all taken for new. */
  void skipLookups(int entries) {
    entriesToSkip = looksUp ? entries : entriesToSkip;
  }

  /**
   * Gives the number of each name, and lists those that are new. A rare name's slot and cell have
   * left the cache since the last entry. So a loop that does nothing else fetches them first, and
   * the processor waits for dozens at once.
   *
   * @param names each a {@link Slice} of the batch, after which {@link #MARGIN} bytes can be read
   * @param unknown working memory, with a place for each name
   */
  void number(byte[] batch, int[] names, int[] numbers, int[] unknown) {
    if (!looksUp) {
      for (int i = 0; i < names.length; i++) {
        numbers[i] = copy(batch, Slice.offset(names[i]), Slice.length(names[i]));
      }
      return;
    }
    int firstNew = size;
    slotsAreEmpty = false;
    if (slots.length < slotsWanted() || room == 0) {
      makeSlots();
    }
    hashAll(batch, names, numbers);
    fetched = fetch(numbers, names.length);
    int unknownCount = findKnown(batch, names, numbers, unknown, slots, bytes);
    for (int u = 0; u < unknownCount; u++) {
      int i = unknown[u];
      int offset = Slice.offset(names[i]);
      int length = Slice.length(names[i]);
      int number = slots[numbers[i] & (slots.length - 1)];
      int own = offsetOf(number);
      // Only a long name can be there after all, or one that this batch has listed twice.
      boolean isThere =
          (length > Words.USUAL_NAME_BYTES || number >= firstNew)
              && Arrays.equals(bytes, own, own + lengthOf(number), batch, offset, offset + length);
      numbers[i] = isThere ? number : list(batch, offset, length, numbers[i]);
    }
  }

  /**
   * Replaces the hash of each known name of a usual length by its number, and lists the others.
   * Which names are known is as good as random, so there is no branch on it.
   */
  private static int findKnown(
      byte[] batch, int[] names, int[] hashes, int[] unknown, char[] slots, byte[] bytes) {
    int count = 0;
    for (int i = 0; i < names.length; i++) {
      int offset = Slice.offset(names[i]);
      int length = Slice.length(names[i]);
      int hash = hashes[i];
      int number = slots[hash & (slots.length - 1)];
      int own = ORIGIN + 1 + (number << CELL_SHIFT);
      long difference =
          (bytes[own - 1] ^ length)
              | (Words.USUAL_NAME_BYTES - length) >>> 31
              | ((Words.get(bytes, own) ^ Words.get(batch, offset)) & MASKS[length + 16])
              | ((Words.get(bytes, own + 8) ^ Words.get(batch, offset + 8)) & MASKS[length + 8])
              | ((Words.get(bytes, own + 16) ^ Words.get(batch, offset + 16)) & MASKS[length]);
      int differs = (int) ((difference | -difference) >> 63);
      hashes[i] = (hash & differs) | (number & ~differs);
      unknown[count] = i;
      count -= differs;
    }
    return count;
  }

  private static void hashAll(byte[] batch, int[] names, int[] hashes) {
    for (int i = 0; i < names.length; i++) {
      int offset = Slice.offset(names[i]);
      int length = Slice.length(names[i]);
      long hash = Words.get(batch, offset) & MASKS[length + 16];
      hash = Long.rotateLeft(hash * ODD, 29) + (Words.get(batch, offset + 8) & MASKS[length + 8]);
      hash = Long.rotateLeft(hash * ODD, 29) + (Words.get(batch, offset + 16) & MASKS[length]);
      if (length > Words.USUAL_NAME_BYTES) {
        hash = hashWithTail(hash, batch, offset, length);
      }
      hashes[i] = (int) (Words.fold(hash, ODD) >>> 47);
    }
  }

  private static long hashWithTail(long hash, byte[] name, int offset, int length) {
    for (int at = Words.USUAL_NAME_BYTES; at < length; at += Long.BYTES) {
      hash = Words.fold(hash, ODD) + Words.ofName(name, offset, length, at);
    }
    return hash;
  }

  private int fetch(int[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slots[hashes[i] & (slots.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      sum += lengthOf(slots[hashes[i] & (slots.length - 1)]);
    }
    return sum;
  }

  private int copy(byte[] batch, int offset, int length) {
    int number = add(length);
    copyWords(batch, offset, bytes, offsetOf(number), length);
    addedInEntry++;
    return number;
  }

  private int list(byte[] batch, int offset, int length, int hash) {
    int number = copy(batch, offset, length);
    if (slots.length < slotsWanted()) {
      makeSlots();
    } else if (number < MAX_FOUND) {
      slots[hash & (slots.length - 1)] = (char) number;
    }
    return number;
  }

  private int slotsWanted() {
    return Math.min(SLOTS_PER_CELL * room, 2 * MAX_FOUND);
  }

  private void makeSlots() {
    if (room == 0) {
      grow();
    }
    slots = new char[slotsWanted()];
    int[] one = new int[1];
    for (int at = FIRST_NUMBER; at < Math.min(size, MAX_FOUND); at += cellsOf(lengthOf(at))) {
      one[0] = Slice.of(offsetOf(at), lengthOf(at));
      hashAll(bytes, one, one);
      slots[one[0] & (slots.length - 1)] = (char) at;
    }
  }

  /**
   * Adds three columns with the names from this number on. The first has three bytes for each
   * series of like names: how many they are, the length of the start that each shares with the name
   * before, and its own length. The rest of each name is in the second, or as {@link Digits} in the
   * third.
   */
  void pack(int from, int events, List<byte[]> columns, Scratch memory) {
    byte[] lengths = memory.lengths(3 * (size - from));
    byte[] rests = memory.rests((size - from) << CELL_SHIFT);
    int count = 0;
    int written = 0;
    for (int number = from, before = 0, lengthBefore = 0; number < size; ) {
      int offset = offsetOf(number);
      int length = lengthOf(number);
      int shared = sharedBytes(before, offset, Math.min(lengthBefore, length));
      if (length != lengthBefore
          || (byte) shared != lengths[count - 2]
          || lengths[count - 3] == -1) {
        lengths[count++] = 0;
        lengths[count++] = (byte) shared;
        lengths[count++] = (byte) length;
      }
      lengths[count - 3]++;
      copyWords(bytes, offset + shared, rests, written, length - shared);
      written += length - shared;
      before = offset;
      lengthBefore = length;
      number += cellsOf(length);
    }
    columns.add(Packing.packUnlessSmall(lengths, count, events));
    byte[] digits = Digits.pack(rests, written);
    columns.add(Packing.pack(rests, digits == null ? written : 0));
    columns.add(digits == null ? new byte[0] : digits);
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

  /** Takes the names that {@link #pack} stored. To take the same ones again does no harm. */
  void unpack(int from, byte[] packedLengths, byte[] packedRests, byte[] digits, Scratch memory) {
    if (from == FIRST_NUMBER) {
      restart();
    } else if (from > size) {
      throw new IllegalStateException("an entry is read without the start of its run");
    }
    size = from;
    int count = Packing.plainSize(packedLengths);
    byte[] lengths = Packing.unpack(packedLengths, memory.lengths(count));
    byte[] rests =
        digits.length > 0
            ? Digits.unpack(digits, memory.rests(Digits.plainSize(digits)))
            : Packing.unpack(packedRests, memory.rests(Packing.plainSize(packedRests)));
    for (int i = 0, before = 0, read = 0; i < count; i += 3) {
      int shared = lengths[i + 1] & 0xFF;
      int length = lengths[i + 2] & 0xFF;
      for (int left = lengths[i] & 0xFF; left > 0; left--) {
        int offset = offsetOf(add(length));
        for (int at = 0; at < shared; at += Long.BYTES) {
          Words.set(bytes, offset + at, Words.get(bytes, before + at));
        }
        copyWords(rests, read, bytes, offset + shared, length - shared);
        read += length - shared;
        before = offset;
      }
    }
  }
}
