package dev.magpie.summary.view;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One decoded batch. A recorder asks only for the columns that its views need, changes none, and
 * keeps none. An array may be longer than the batch.
 */
public interface EventColumns {
  /**
   * A number for each event, and what the numbers stand for. A number below {@code listed} is a
   * rank in a list, and means the same in every batch with that {@code listId}. The others hold for
   * this batch alone. Two may stand for equal values.
   */
  record Column<T>(int[] numbers, long listId, int listed, IntFunction<T> values) {
    /** Without a list. */
    public static <T> Column<T> of(int[] numbers, IntFunction<T> values) {
      return new Column<>(numbers, 0, 0, values);
    }
  }

  int size();

  String source();

  /** In [0, 2^40). */
  long latencyUs(int event);

  BitSet failed();

  /** The events that count in another window. */
  BitSet leftOut();

  /**
   * Null if no event has a label. A tuple is its number of labels, and then each key and value in
   * UTF-8 behind its length, as a batch has them.
   */
  @Nullable Column<byte[]> labels();

  Column<String> regions();

  Column<String> merchants();

  /** Null if no event has an amount. One without has the number -1. */
  @Nullable Column<String> units();

  /** In [0, 2^48). It is asked only for an event that has a unit. */
  long amount(int event);
}
