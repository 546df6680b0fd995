package dev.magpie.protocol;

/** Decodes the events of a {@link Batch} that has them one after the other. */
final class EventRows {
  private static final long FIRST_TWO_TOP_BITS = 0x8080;

  private EventRows() {}

  /** Fills the arrays, and returns where each event's merchant lies. Values are not checked. */
  static int[] read(byte[] bytes, int position, int size, EventArrays events) {
    return read(bytes, position, bytes.length, size, events);
  }

  /** Likewise for whole events in only a part of the array. */
  static int[] read(byte[] bytes, int position, int end, int size, EventArrays events) {
    int[] names = new int[size];
    long[] timesMs = events.timesMs;
    long[] latenciesUs = events.latenciesUs;
    long[] regions = events.regions;
    int lastWord = bytes.length - Long.BYTES;
    long timeMs = 0;
    for (int i = 0; i < size; i++) {
      int length = position < bytes.length ? bytes[position] : -1;
      int numbers = position + 1 + length;
      long word = length >= 0 && numbers <= lastWord ? Words.get(bytes, numbers) : -1;
      int latency = (int) (word >>> Short.SIZE);
      int ends = ~latency & (int) Words.TOP_BITS;
      if ((word & FIRST_TWO_TOP_BITS) == 0 && ends != 0) {
        // The usual event. Its latency's length is as good as random, so nothing branches on it.
        long step = word >>> Byte.SIZE & 0xFF;
        names[i] = Slice.of(position + 1, length);
        regions[i] = word & 0xFF;
        timeMs += (step >>> 1) ^ -(step & 1);
        latenciesUs[i] = Words.varintIn(latency, ends);
        position = numbers + 3 + (Integer.numberOfTrailingZeros(ends) >>> 3);
      } else {
        ByteSource in = new ByteSource(bytes, position);
        names[i] = Slice.read(in);
        regions[i] = in.unsigned();
        timeMs += in.signed();
        latenciesUs[i] = in.unsigned();
        position = in.position();
      }
      timesMs[i] = timeMs;
    }
    if (position < end) {
      readFlags(bytes, position, size, events);
    }
    return names;
  }

  private static void readFlags(byte[] bytes, int position, int size, EventArrays events) {
    ByteSource in = new ByteSource(bytes, position);
    if (in.unsigned() == size && bytes.length - in.position() == size) {
      events.listFlags(bytes, in.position(), size);
    }
    if (events.flaggedCount == 0) {
      throw ByteSource.malformed("bytes follow the last event");
    }
  }
}
