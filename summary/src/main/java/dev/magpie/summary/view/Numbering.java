package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Numbers what a view keeps of one column's values, in the order of their first events. A listed
 * value is looked at only once, and a batch's own once for each run of its events.
 */
final class Numbering<T> {
  /** For an event that the view does not take. */
  static final int NONE = -1;

  /** Beside the key's own bytes: its entry in the map, its number, and its place in the list. */
  private static final int ENTRY_BYTES = 112;

  // The arrays of known numbers hold this much more, so that 0 means "not yet looked at".
  private static final int BIAS = 2;

  private final Function<T, @Nullable Key> keptOf;
  private final Map<Key, Integer> numbers = new HashMap<>();
  private final List<Key> keys = new ArrayList<>();
  private final Map<Long, int[]> knownByList = new HashMap<>();
  private long bytes = 256;

  /** The function gives null for a value that the view does not take. */
  Numbering(Function<T, @Nullable Key> keptOf) {
    this.keptOf = keptOf;
  }

  int numberOf(T value) {
    Key key = keptOf.apply(value);
    if (key == null) {
      return NONE;
    }
    Integer number = numbers.putIfAbsent(key, keys.size());
    if (number != null) {
      return number;
    }
    keys.add(key);
    bytes += ENTRY_BYTES + key.heapBytes();
    return keys.size() - 1;
  }

  /**
   * Fills {@code out} with the numbers of the events from {@code first} on. It looks up nothing for
   * those that are left out, so their numbers may be {@link #NONE}.
   */
  void number(Column<T> column, int first, BitSet leftOut, int[] out) {
    int[] given = column.numbers();
    int[] listed = knownOf(column);
    int[] own = new int[column.own()];
    for (int i = 0; i < out.length; i++) {
      i = numberKnown(given, first, listed, column.listed(), out, i);
      if (i < out.length) {
        int value = given[first + i];
        boolean isListed = value < column.listed();
        int place = isListed ? value : value - column.firstOwn();
        out[i] =
            value < 0 || leftOut.get(first + i)
                ? NONE
                : lookUp(column, value, isListed ? listed : own, place);
      }
    }
  }

  /** The usual case, in a loop that calls nothing. Returns the first event that it cannot do. */
  private static int numberKnown(
      int[] given, int first, int[] listed, int listedCount, int[] out, int from) {
    for (int i = from; i < out.length; i++) {
      int value = given[first + i];
      if (value < 0 || value >= listedCount || listed[value] == 0) {
        return i;
      }
      out[i] = listed[value] - BIAS;
    }
    return out.length;
  }

  private int lookUp(Column<T> column, int value, int[] known, int place) {
    if (known[place] == 0) {
      known[place] = numberOf(column.values().apply(value)) + BIAS;
    }
    return known[place] - BIAS;
  }

  private int[] knownOf(Column<T> column) {
    int[] known = knownByList.computeIfAbsent(column.listId(), id -> new int[0]);
    if (known.length < column.listed()) {
      bytes += (long) Integer.BYTES * (column.listed() - known.length);
      known = Arrays.copyOf(known, column.listed());
      knownByList.put(column.listId(), known);
    }
    return known;
  }

  int size() {
    return keys.size();
  }

  Key key(int number) {
    return keys.get(number);
  }

  long heapBytes() {
    return bytes + 96L * knownByList.size();
  }
}
