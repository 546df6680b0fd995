package dev.magpie.protocol;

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
  private byte[] text = {};

  EventArrays(int room) {
    timesMs = new long[room];
    latenciesUs = new long[room];
    regions = new long[room];
    spare = new long[room];
    flagged = new long[room];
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

  /** From a byte of {@link EventFlags} for each of so many events. */
  void listFlags(byte[] flags, int at, int count) {
    for (int i = 0; i < count; i++) {
      if (flags[at + i] != 0) {
        flagged[flaggedCount++] = (long) i << Byte.SIZE | (flags[at + i] & 0xFF);
      }
    }
  }

  static EventArrays of(EventNumbers numbers, int size) {
    EventArrays arrays = withRoomFor(size);
    numbers.readTimes(arrays.timesMs, 0);
    numbers.readLatencies(arrays.latenciesUs, 0);
    for (int i = 0; i < size; i++) {
      arrays.regions[i] = numbers.regionIndex(i);
    }
    arrays.flaggedCount = numbers.flaggedCount();
    for (int i = 0; i < arrays.flaggedCount; i++) {
      arrays.flagged[i] = numbers.flagged(i);
    }
    return arrays;
  }
}
