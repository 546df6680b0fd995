package dev.magpie.summary.counter;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A key that a summary lists. Nobody changes the array, so summaries share it. */
record Entry(byte[] key, int column, long lower, long upper) {
  static final Comparator<Entry> BY_KEY = (a, b) -> Arrays.compareUnsigned(a.key, b.key);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int FEW = 16;

  /** The same key in another part. */
  Entry plus(Entry other) {
    if (other.column != column) {
      throw new IllegalArgumentException(
          "one key is in columns " + column + " and " + other.column);
    }
    return new Entry(key, column, lower + other.lower, upper + other.upper);
  }

  /** With a part that does not list the key. Columns beyond its floors have no events. */
  Entry plusUnlisted(long[] floors) {
    long floor = column < floors.length ? floors[column] : 0;
    return floor == 0 ? this : new Entry(key, column, lower, upper + floor);
  }

  static List<Entry> sorted(List<Entry> entries) {
    Entry[] sorted = entries.toArray(new Entry[0]);
    sort(sorted, 0, sorted.length, 0);
    return Arrays.asList(sorted);
  }

  /**
   * Sorts entries whose keys agree in their first {@code depth} bytes. Comparing keys is dear, so
   * it sorts numbers: the next few bytes of each key, above the entry's position.
   */
  private static void sort(Entry[] entries, int from, int to, int depth) {
    if (to - from <= FEW || depth >= CounterTable.MAX_KEY_BYTES) {
      Arrays.sort(entries, from, to, BY_KEY);
      return;
    }
    Entry[] unsorted = Arrays.copyOfRange(entries, from, to);
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(unsorted.length);
    int bytes = Math.min(5, (Long.SIZE - 1 - positionBits) / Byte.SIZE);
    long[] numbers = new long[unsorted.length];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = unsorted[i].bytesAt(depth, bytes) << positionBits | i;
    }
    Arrays.sort(numbers);
    int alikeFrom = 0;
    for (int i = 0; i < numbers.length; i++) {
      entries[from + i] = unsorted[(int) (numbers[i] & ((1L << positionBits) - 1))];
      if (i + 1 == numbers.length || (numbers[i] ^ numbers[i + 1]) >>> positionBits != 0) {
        if (alikeFrom < i) {
          sort(entries, from + alikeFrom, from + i + 1, depth + bytes);
        }
        alikeFrom = i + 1;
      }
    }
  }

  /** Big-endian, with zeros beyond the key's end. */
  private long bytesAt(int offset, int count) {
    boolean fits = offset + Long.BYTES <= key.length;
    byte[] from =
        fits ? key : Arrays.copyOfRange(key, Math.min(offset, key.length), offset + Long.BYTES);
    return (long) WORDS.get(from, fits ? offset : 0) >>> (Long.SIZE - Byte.SIZE * count);
  }
}
