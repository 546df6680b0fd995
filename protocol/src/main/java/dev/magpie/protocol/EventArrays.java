package dev.magpie.protocol;

import java.util.Arrays;

/** Working memory for one batch's events, while they are decoded, checked and packed. */
final class EventArrays {
  /** A thread keeps no larger arrays from one batch to the next. */
  private static final int MOST_KEPT = 1 << 14;

  private static final ThreadLocal<EventArrays> OF_THREAD =
      ThreadLocal.withInitial(() -> new EventArrays(0));

  final long[] timesMs;
  final long[] latenciesUs;
  final long[] regions;
  final long[] spare;
  // As EventNumbers lists them.
  final long[] flagged;
  int flaggedCount;
  final int[] numbers;
  final int[] hashes;
  final int[] places;
  final byte[] highs;
  private byte[] text = {};
  private ByteSink sink = new ByteSink(0);
  private char[] slots = {};

  EventArrays(int room) {
    timesMs = new long[room];
    latenciesUs = new long[room];
    regions = new long[room];
    spare = new long[room];
    flagged = new long[room];
    numbers = new int[room + Math.max(NumberColumn.SLACK, RiceColumn.SLACK)];
    highs = new byte[room + RiceColumn.SLACK];
    places = new int[room];
    hashes = new int[room + 1];
  }

  /** Valid until this thread asks again. */
  static EventArrays withRoomFor(int size) {
    EventArrays arrays = OF_THREAD.get();
    if (arrays.timesMs.length < size) {
      arrays = new EventArrays(Math.max(size, Math.min(MOST_KEPT, 2 * arrays.timesMs.length)));
      if (size <= MOST_KEPT) {
        OF_THREAD.set(arrays);
      }
    }
    arrays.flaggedCount = 0;
    return arrays;
  }

  /** At least so many bytes for names, with any content. Valid until this thread asks again. */
  static byte[] text(int needed) {
    EventArrays arrays = OF_THREAD.get();
    if (needed > Words.USUAL_NAME_BYTES * MOST_KEPT) {
      return new byte[needed];
    }
    arrays.text = arrays.text.length < needed ? new byte[needed + needed / 2] : arrays.text;
    return arrays.text;
  }

  /** An empty sink for encoding one batch. Valid until this thread asks again. */
  static ByteSink sink() {
    EventArrays arrays = OF_THREAD.get();
    if (arrays.sink.array().length > Words.USUAL_NAME_BYTES * MOST_KEPT) {
      arrays.sink = new ByteSink(0);
    }
    arrays.sink.clear();
    return arrays.sink;
  }

  /** A hash table whose first so many slots are zero. */
  char[] slots(int count) {
    slots = slots.length < count ? new char[count] : slots;
    Arrays.fill(slots, 0, count, (char) 0);
    return slots;
  }

  /** From a byte of {@link EventFlags} for each of so many events. */
  void listFlags(byte[] flags, int at, int count) {
    for (int i = 0; i < count; i++) {
      if (flags[at + i] != 0) {
        flagged[flaggedCount++] = (long) i << Byte.SIZE | (flags[at + i] & 0xFF);
      }
    }
  }

  static EventArrays of(DecodedEvents events) {
    int size = events.size();
    EventArrays arrays = withRoomFor(size);
    System.arraycopy(events.timesMs(), 0, arrays.timesMs, 0, size);
    System.arraycopy(events.latenciesUs(), 0, arrays.latenciesUs, 0, size);
    int[] regions = events.regions();
    for (int i = 0; i < size; i++) {
      arrays.regions[i] = regions[i];
    }
    arrays.flaggedCount = events.flaggedCount();
    for (int i = 0; i < arrays.flaggedCount; i++) {
      arrays.flagged[i] = (long) events.flaggedEvents()[i] << Byte.SIZE | events.flags()[i];
    }
    return arrays;
  }

  static EventArrays of(EventNumbers numbers, int size) {
    EventArrays arrays = withRoomFor(size);
    numbers.readTimes(arrays.timesMs, 0);
    numbers.readLatencies(arrays.latenciesUs, 0);
    numbers.readRegionIndexes(arrays.regions);
    arrays.flaggedCount = numbers.flaggedCount();
    for (int i = 0; i < arrays.flaggedCount; i++) {
      arrays.flagged[i] = numbers.flagged(i);
    }
    return arrays;
  }
}
