package dev.magpie.lab.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every latency of one region, exactly. Each takes four bytes until there are many, and then the
 * usual ones become a count for each microsecond. Not thread-safe.
 */
public final class Latencies {
  private static final int MAX_CHUNK = 1 << 15;
  private static final int DIGIT_BITS = 11;

  /** The counts fit a processor's own cache, and as many latencies are counted at a time. */
  private static final int COUNTED_BELOW_US = 1 << 18;

  // Invariant: a chunk in this list is full and never changes, so tallies may share it.
  private final List<int[]> chunks = new ArrayList<>();
  private int[] open = new int[16];
  private int openSize;
  // Those that do not fit an int: 36 minutes and more.
  private final List<Long> huge = new ArrayList<>();
  private int[] countsByUs = {};
  // The chunks before this one were left over from counting.
  private int siftedChunks;
  private long unsifted;
  private long size;

  Latencies() {}

  void add(long latencyUs) {
    size++;
    if (latencyUs > Integer.MAX_VALUE) {
      huge.add(latencyUs);
      return;
    }
    if (openSize == open.length) {
      addChunk(open);
      open = new int[Math.min(MAX_CHUNK, 2 * open.length)];
      openSize = 0;
    }
    open[openSize++] = (int) latencyUs;
  }

  void addAll(Latencies other) {
    other.allChunks().forEach(this::addChunk);
    if (countsByUs.length == 0) {
      countsByUs = other.countsByUs.clone();
    } else if (other.countsByUs.length > 0) {
      Arrays.setAll(countsByUs, us -> Math.addExact(countsByUs[us], other.countsByUs[us]));
    }
    huge.addAll(other.huge);
    size += other.size;
  }

  private void addChunk(int[] chunk) {
    chunks.add(chunk);
    unsifted += chunk.length;
    if (unsifted < COUNTED_BELOW_US) {
      return;
    }
    int[] counts = countsByUs.length == 0 ? new int[COUNTED_BELOW_US] : countsByUs;
    IntStream.Builder rest = IntStream.builder();
    List<int[]> fresh = chunks.subList(siftedChunks, chunks.size());
    for (int[] values : fresh) {
      for (int us : values) {
        if (us < counts.length) {
          counts[us] = Math.incrementExact(counts[us]);
        } else {
          rest.add(us);
        }
      }
    }
    fresh.clear();
    chunks.add(rest.build().toArray());
    countsByUs = counts;
    siftedChunks = chunks.size();
    unsifted = 0;
  }

  long heapBytes() {
    long listed = open.length + chunks.stream().mapToLong(chunk -> chunk.length).sum();
    return Integer.BYTES * (listed + countsByUs.length);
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
    for (int us = 0; us < countsByUs.length; us++) {
      if (us >> shift >> DIGIT_BITS == prefix) {
        digits[us >> shift & ((1 << DIGIT_BITS) - 1)] += countsByUs[us];
      }
    }
    for (int[] chunk : allChunks()) {
      for (int value : chunk) {
        int top = value >> shift;
        if (top >> DIGIT_BITS == prefix) {
          digits[top & ((1 << DIGIT_BITS) - 1)]++;
        }
      }
    }
    return digits;
  }

  private List<int[]> allChunks() {
    List<int[]> all = new ArrayList<>(chunks);
    all.add(Arrays.copyOf(open, openSize));
    return all;
  }
}
