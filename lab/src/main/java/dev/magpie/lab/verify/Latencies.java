package dev.magpie.lab.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every latency of one region, at four bytes each. A sum of many tallies counts each small value
 * instead, so that a window of billions fits the heap. Not thread-safe.
 */
public final class Latencies {
  private static final int MAX_CHUNK = 1 << 15;
  private static final int DIGIT_BITS = 11;
  private static final int COUNTED_BELOW = 1 << 20;

  // Invariant: a chunk in this list is full and never changes, so tallies may share it.
  private final List<int[]> chunks = new ArrayList<>();
  private int[] open = new int[16];
  private int openSize;
  // Those that do not fit an int: 36 minutes and more.
  private final List<Long> huge = new ArrayList<>();
  // By value, how many there are besides those in the chunks. Empty until that saves memory.
  private long[] counts = new long[0];
  private long size;

  Latencies() {}

  void add(long latencyUs) {
    size++;
    if (latencyUs > Integer.MAX_VALUE) {
      huge.add(latencyUs);
      return;
    }
    if (openSize == open.length) {
      chunks.add(open);
      open = new int[Math.min(MAX_CHUNK, 2 * open.length)];
      openSize = 0;
    }
    open[openSize++] = (int) latencyUs;
  }

  void addAll(Latencies other) {
    huge.addAll(other.huge);
    size += other.size;
    if (size <= 4L * COUNTED_BELOW) {
      chunks.addAll(other.allChunks());
      return;
    }
    if (counts.length == 0) {
      counts = new long[COUNTED_BELOW];
      chunks.replaceAll(this::countSmallValues);
    }
    other.allChunks().forEach(chunk -> chunks.add(countSmallValues(chunk)));
    for (int value = 0; value < other.counts.length; value++) {
      counts[value] += other.counts[value];
    }
  }

  /** Returns the others. */
  private int[] countSmallValues(int[] chunk) {
    IntStream.Builder large = IntStream.builder();
    for (int value : chunk) {
      if (value < COUNTED_BELOW) {
        counts[value]++;
      } else {
        large.add(value);
      }
    }
    return large.build().toArray();
  }

  public long size() {
    return size;
  }

  /** The {@code rank}-th smallest, counted from 1. Finds its digits from the top, a pass each. */
  public long smallest(long rank) {
    if (rank < 1 || rank > size) {
      throw new IllegalArgumentException("no rank " + rank + " among " + size);
    }
    long ints = size - huge.size();
    if (rank > ints) {
      return huge.stream().sorted().skip(rank - ints - 1).findFirst().orElseThrow();
    }
    long prefix = 0;
    for (int shift = 2 * DIGIT_BITS; shift >= 0; shift -= DIGIT_BITS) {
      long[] digits = countDigits(prefix, shift);
      int digit = 0;
      while (rank > digits[digit]) {
        rank -= digits[digit++];
      }
      prefix = (prefix << DIGIT_BITS) | digit;
    }
    return prefix;
  }

  private long[] countDigits(long prefix, int shift) {
    long[] digits = new long[1 << DIGIT_BITS];
    for (int[] chunk : allChunks()) {
      for (int value : chunk) {
        addDigit(digits, prefix, value >> shift, 1);
      }
    }
    for (int value = 0; value < counts.length; value++) {
      addDigit(digits, prefix, value >> shift, counts[value]);
    }
    return digits;
  }

  private static void addDigit(long[] digits, long prefix, int top, long times) {
    if (top >> DIGIT_BITS == prefix) {
      digits[top & ((1 << DIGIT_BITS) - 1)] += times;
    }
  }

  private List<int[]> allChunks() {
    List<int[]> all = new ArrayList<>(chunks);
    all.add(Arrays.copyOf(open, openSize));
    return all;
  }
}
