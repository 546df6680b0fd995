package dev.magpie.summary.view;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Counter}s of one level of a view by their keys, and holds what an ordinary event
 * changes of them. So such an event touches one line of the cache here, and no object. No output
 * may depend on the number of a slot. Not thread-safe.
 */
final class Slots {
  static final int NONE = 0;

  // A slot's words. A free one has the next free one as its key.
  private static final int KEY = 0;
  static final int EVENTS = 1;

  /** The low part of a unit's sum, or a row's word for {@link RowCells}. */
  static final int MORE = 2;

  static final int WIDTH = 3;

  /** So that a sender cannot crowd the places. */
  private static final long SECRET = new SecureRandom().nextLong() | 1;

  /** So many that a key is nearly always at its first place, or else that is empty. */
  private static final int PLACES_PER_KEY = 4;

  private int[] places = new int[PLACES_PER_KEY];
  private @Nullable Counter[] counters = new Counter[1];
  private int size;
  private int free = NONE;

  /** Those of {@link #NONE} may be changed at will, which spares the quick loops a branch. */
  long[] words = new long[WIDTH];

  private static int placeOf(long key, int placeCount) {
    long mixed = key * SECRET;
    return (int) (((mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32) & (placeCount - 1);
  }

  int find(long key) {
    for (int at = placeOf(key, places.length); ; at = (at + 1) & (places.length - 1)) {
      int slot = places[at];
      if (slot == NONE || words[WIDTH * slot + KEY] == key) {
        return slot;
      }
    }
  }

  /**
   * The same for many keys, of which some may be negative.
   *
   * @param unsure is overwritten
   * @return how many have no slot
   */
  int findAll(long[] keys, int count, int[] found, int[] unsure) {
    int[] index = places;
    long[] all = words;
    // In a loop of their own, the misses of the cache overlap.
    for (int i = 0; i < count; i++) {
      found[i] = index[placeOf(keys[i], index.length)];
    }
    int missing = 0;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int slot = found[i];
      int differs = Long.signum(all[WIDTH * slot + KEY] ^ keys[i]) & (-slot >> 31);
      unsure[left] = i;
      left += differs & 1;
      missing += (slot - 1) >>> 31;
    }
    for (int at = 0; at < left; at++) {
      int slot = find(keys[unsure[at]]);
      found[unsure[at]] = slot;
      missing += (slot - 1) >>> 31;
    }
    return missing;
  }

  /** For a key that has none. */
  int take(long key, Counter counter, long events, long more) {
    int slot = free == NONE ? size + 1 : free;
    if (slot == counters.length) {
      counters = Arrays.copyOf(counters, 1 + 3 * slot / 2);
      words = Arrays.copyOf(words, WIDTH * counters.length);
    }
    free = free == NONE ? NONE : (int) words[WIDTH * slot + KEY];
    counters[slot] = counter;
    words[WIDTH * slot + KEY] = key;
    words[WIDTH * slot + EVENTS] = events;
    words[WIDTH * slot + MORE] = more;
    if (PLACES_PER_KEY * ++size > places.length) {
      int[] old = places;
      places = new int[2 * old.length];
      for (int other : old) {
        if (other != NONE) {
          place(other);
        }
      }
    }
    place(slot);
    return slot;
  }

  private void place(int slot) {
    int at = homeOf(slot);
    while (places[at] != NONE) {
      at = (at + 1) & (places.length - 1);
    }
    places[at] = slot;
  }

  private int homeOf(int slot) {
    return placeOf(words[WIDTH * slot + KEY], places.length);
  }

  /** The keys that had to pass its place move up. */
  void release(int slot) {
    int mask = places.length - 1;
    int hole = homeOf(slot);
    while (places[hole] != slot) {
      hole = (hole + 1) & mask;
    }
    for (int at = (hole + 1) & mask; places[at] != NONE; at = (at + 1) & mask) {
      if (((at - homeOf(places[at])) & mask) >= ((at - hole) & mask)) {
        places[hole] = places[at];
        hole = at;
      }
    }
    places[hole] = NONE;
    counters[slot] = null;
    words[WIDTH * slot + KEY] = free;
    free = slot;
    size--;
  }

  Counter counterIn(int slot) {
    return requireNonNull(counters[slot]);
  }

  /** Adds an event to a unit. */
  void addAmount(int slot, boolean failed, long amount) {
    long sum = moreOf(slot) + amount;
    words[WIDTH * slot + EVENTS]++;
    words[WIDTH * slot + MORE] = sum & Long.MAX_VALUE;
    if (sum < 0) {
      counterIn(slot).amountHigh++;
    }
    if (failed) {
      counterIn(slot).addFailure(amount);
    }
  }

  /**
   * The same for so many of the turn's events, whose slots are its numbers. Those that have none,
   * have failed or would overflow are its rest, whose length is returned.
   */
  int addAmounts(EventRun run, Turn turn, int count) {
    long[] all = words;
    int left = 0;
    for (int i = 0; i < count; i++) {
      int event = turn.some[i];
      int at = WIDTH * turn.numbers[i];
      long sum = all[at + MORE] + run.amounts[event];
      if (at == NONE || sum < 0 || run.failed[event]) {
        turn.rest[left++] = i;
      } else {
        all[at + EVENTS]++;
        all[at + MORE] = sum;
      }
    }
    return left;
  }

  /** Returns how many it then has. */
  long addEvents(int slot, long count) {
    words[WIDTH * slot + EVENTS] += count;
    return eventsOf(slot);
  }

  long eventsOf(int slot) {
    return words[WIDTH * slot + EVENTS];
  }

  long moreOf(int slot) {
    return words[WIDTH * slot + MORE];
  }

  void setMore(int slot, long word) {
    words[WIDTH * slot + MORE] = word;
  }

  /** Sets the first so many texts of each key. */
  void mark(BitSet used, int width) {
    for (int slot = 1; slot < counters.length; slot++) {
      for (int i = 0; i < width && counters[slot] != null; i++) {
        used.set(Texts.numberIn(words[WIDTH * slot + KEY], i));
      }
    }
  }

  long heapBytes() {
    return 96 + (long) Integer.BYTES * (places.length + counters.length) + 8L * words.length;
  }
}
