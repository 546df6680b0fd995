package dev.magpie.summary.view;

import java.security.SecureRandom;
import java.util.Arrays;

/** Numbers longs in the order in which they first come, and keeps a few more longs for each. */
final class LongIndex {
  /** No output depends on it, so a sender cannot learn it and crowd the table. */
  private static final long MULTIPLIER = new SecureRandom().nextLong() | 1;

  private final int stride;
  // For each number its key, and then its values.
  private long[] entries;
  // A number plus 1, or 0 for a free place. At most half are taken.
  private int[] places = new int[8];
  private int size;

  LongIndex(int valuesEach) {
    stride = 1 + valuesEach;
    entries = new long[stride * places.length / 2];
  }

  int numberOf(long key) {
    int place = placeOf(key);
    if (places[place] != 0) {
      return places[place] - 1;
    }
    if (2 * size == places.length) {
      grow();
      place = placeOf(key);
    }
    entries[stride * size] = key;
    places[place] = ++size;
    return size - 1;
  }

  private int placeOf(long key) {
    long mixed = key * MULTIPLIER;
    int mask = places.length - 1;
    // The second product breaks up the even steps that numbered keys take.
    int place = (int) (((mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32) & mask;
    while (places[place] != 0 && key(places[place] - 1) != key) {
      place = (place + 1) & mask;
    }
    return place;
  }

  private void grow() {
    entries = Arrays.copyOf(entries, 2 * entries.length);
    places = new int[2 * places.length];
    for (int number = 0; number < size; number++) {
      places[placeOf(key(number))] = number + 1;
    }
  }

  int size() {
    return size;
  }

  long key(int number) {
    return entries[stride * number];
  }

  long value(int number, int which) {
    return entries[stride * number + 1 + which];
  }

  /** Returns the new value. */
  long add(int number, int which, long more) {
    int at = stride * number + 1 + which;
    entries[at] += more;
    return entries[at];
  }

  long heapBytes() {
    return 64L + (long) Long.BYTES * entries.length + (long) Integer.BYTES * places.length;
  }
}
