package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns a column's numbers into what they stand for. A listed value is made once, and a batch's own
 * again only if many others came between. Not thread-safe.
 */
final class ColumnReader<T, V> {
  private static final int OWN_PLACES = 64;

  private final IntFunction<@Nullable V[]> newArray;
  private final Function<T, V> ofListed;
  private final Function<T, V> ofOwn;
  private final ToLongFunction<V> bytesOf;
  private final Map<Long, @Nullable V[]> byList = new HashMap<>();
  private final int[] ownNumbers = new int[OWN_PLACES];
  private final @Nullable V[] own;
  private long bytes;

  ColumnReader(
      IntFunction<@Nullable V[]> newArray,
      Function<T, V> ofListed,
      Function<T, V> ofOwn,
      ToLongFunction<V> bytesOf) {
    this.newArray = newArray;
    this.ofListed = ofListed;
    this.ofOwn = ofOwn;
    this.bytesOf = bytesOf;
    this.own = newArray.apply(OWN_PLACES);
  }

  /** For the events from {@code first} on. Those that are skipped or have no value get null. */
  @Nullable V[] read(Column<T> column, int first, boolean[] skipped) {
    @Nullable V[] out = newArray.apply(skipped.length);
    @Nullable V[] listed = listedOf(column);
    int[] numbers = column.numbers();
    int listedCount = column.listed();
    Arrays.fill(ownNumbers, -1);
    for (int i = 0; i < out.length; i++) {
      int number = numbers[first + i];
      if (skipped[i] || number < 0) {
        continue;
      }
      V known = number < listedCount ? listed[number] : null;
      out[i] = known != null ? known : make(column, number, listed);
    }
    return out;
  }

  private @Nullable V make(Column<T> column, int number, @Nullable V[] listed) {
    if (number < column.listed()) {
      V made = ofListed.apply(column.values().apply(number));
      bytes += bytesOf.applyAsLong(made);
      listed[number] = made;
      return made;
    }
    int place = number % OWN_PLACES;
    if (ownNumbers[place] != number) {
      ownNumbers[place] = number;
      own[place] = ofOwn.apply(column.values().apply(number));
    }
    return own[place];
  }

  private @Nullable V[] listedOf(Column<T> column) {
    if (column.listed() == 0) {
      return own;
    }
    @Nullable V[] known = byList.computeIfAbsent(column.listId(), id -> newArray.apply(0));
    if (known.length < column.listed()) {
      bytes += 96 + 4L * (column.listed() - known.length);
      known = Arrays.copyOf(known, column.listed());
      byList.put(column.listId(), known);
    }
    return known;
  }

  long heapBytes() {
    return bytes;
  }
}
