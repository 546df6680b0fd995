package dev.magpie.protocol;

/**
 * Decodes a batch's events into arrays, many at a time, for the passes that every event goes
 * through. It takes half the time of a {@link Batch.Cursor}. Not thread-safe.
 */
public final class EventReader {
  /** A span is the offset of a merchant's name in the batch, above this many bits of its length. */
  public static final int LENGTH_BITS = 8;

  public static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  private static final long FIRST_TWO_TOP_BITS = 0x8080;

  private final byte[] bytes;
  private final int[] spans;
  private final int[] regions;
  private final long[] timesMs;
  private final long[] latenciesUs;
  private int position;
  private long timeMs;

  /** The regions will be indexes into {@link Batch#regions}. */
  public EventReader(Batch batch, int[] spans, int[] regions, long[] timesMs, long[] latenciesUs) {
    this.bytes = batch.bytes();
    this.position = batch.eventsOffset();
    this.spans = spans;
    this.regions = regions;
    this.timesMs = timesMs;
    this.latenciesUs = latenciesUs;
  }

  /** Puts the next events into {@code [from, to)} of the arrays. */
  public void read(int from, int to) {
    for (int i = readUsual(from, to); i < to; i = readUsual(i + 1, to)) {
      readAny(i);
    }
  }

  /**
   * Reads for as long as the region and the time step take one byte each, and the latency at most
   * four. Its length is as good as random, so nothing branches on it. Returns where it stopped.
   */
  private int readUsual(int from, int to) {
    int at = position;
    long time = timeMs;
    int i = from;
    for (; i < to && at < bytes.length; i++) {
      int length = bytes[at];
      int numbers = at + 1 + length;
      if (length < 0 || numbers > bytes.length - Long.BYTES) {
        break;
      }
      long word = Words.get(bytes, numbers);
      int latency = (int) (word >>> Short.SIZE);
      int ends = ~latency & (int) Words.TOP_BITS;
      if ((word & FIRST_TWO_TOP_BITS) != 0 || ends == 0) {
        break;
      }
      spans[i] = (at + 1) << LENGTH_BITS | length;
      at = numbers + 3 + (Integer.numberOfTrailingZeros(ends) >>> 3);
      regions[i] = (int) word & 0xFF;
      int step = (int) word >>> Byte.SIZE & 0xFF;
      time += (step >>> 1) ^ -(step & 1);
      timesMs[i] = time;
      latenciesUs[i] = Words.varintIn(latency, ends);
    }
    position = at;
    timeMs = time;
    return i;
  }

  /** A length or a region that is far too large comes out as one that is too large. */
  private void readAny(int i) {
    ByteSource in = new ByteSource(bytes, position);
    int length = in.count();
    spans[i] = in.skip(length) << LENGTH_BITS | Math.min(length, LENGTH_MASK);
    long region = in.unsigned();
    regions[i] = region >= 0 && region < Integer.MAX_VALUE ? (int) region : Integer.MAX_VALUE;
    timeMs += in.signed();
    timesMs[i] = timeMs;
    latenciesUs[i] = in.unsigned();
    position = in.position();
  }

  boolean isAtEnd() {
    return position == bytes.length;
  }
}
