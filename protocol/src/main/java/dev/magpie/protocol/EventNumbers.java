package dev.magpie.protocol;

import java.util.Arrays;

/**
 * All of a batch's events but their merchants, as columns of {@link Bits}. Logs before format 11
 * hold these very bytes, and a reader decodes only the columns that it needs. Immutable.
 *
 * <pre>
 * numbers = firstMs leastStep latencyWidth regionWidth stepWidth flaggedCount
 *           latency* regionIndex* step* flagged*
 * </pre>
 *
 * The first line is written by {@link ByteSink}, with two signed numbers. An event's time is that
 * of the event before, or {@code firstMs}, plus {@code leastStep} and its own step. Only the events
 * that have {@link EventFlags} are listed as flagged, in order, with 24 bits for 256 * index +
 * flags.
 */
public final class EventNumbers {
  private static final int FLAGGED_WIDTH = 24;
  private static final int MAX_LATENCY_WIDTH = Bits.widthOf(Event.LATENCY_LIMIT_US - 1);
  private static final int MAX_HEAD_BYTES = 48;

  /** Those of no events. */
  public static final EventNumbers NONE = of(new EventArrays(0), 0, 0);

  private final byte[] bytes;
  private final int from;
  private final int size;
  private final long firstMs;
  private final long leastStep;
  private final int latencyWidth;
  private final int regionWidth;
  private final int stepWidth;
  private final int flaggedCount;
  private final int latenciesAt;
  private final int regionsAt;
  private final int stepsAt;
  private final int flaggedAt;
  private final int end;

  /** Passes over the numbers of so many events. It checks their extent, and not their values. */
  public EventNumbers(ByteSource in, byte[] bytes, int size) {
    this.bytes = bytes;
    this.size = size;
    from = in.position();
    firstMs = in.signed();
    leastStep = in.signed();
    latencyWidth = in.atMost(MAX_LATENCY_WIDTH);
    regionWidth = in.atMost(Character.SIZE);
    stepWidth = in.atMost(Bits.MAX_WIDTH);
    flaggedCount = in.atMost(size);
    latenciesAt = in.skip(Bits.bytesOf(size, latencyWidth));
    regionsAt = in.skip(Bits.bytesOf(size, regionWidth));
    stepsAt = in.skip(Bits.bytesOf(size, stepWidth));
    flaggedAt = in.skip(Bits.bytesOf(flaggedCount, FLAGGED_WIDTH));
    end = in.position();
    if (end + Bits.PADDING > bytes.length) {
      throw ByteSource.malformed("a column does not end");
    }
  }

  /** The values must have been checked. */
  static EventNumbers of(EventArrays events, int size, int regionCount) {
    long[] timesMs = events.timesMs;
    long[] latenciesUs = events.latenciesUs;
    long[] steps = events.spare;
    long firstMs = size == 0 ? 0 : timesMs[0];
    long before = firstMs;
    long stepBits = 0;
    long latencyBits = 0;
    for (int i = 0; i < size; i++) {
      long step = timesMs[i] - before;
      before += step;
      steps[i] = step;
      stepBits |= step;
      latencyBits |= latenciesUs[i];
    }
    long leastStep = 0;
    if (stepBits < 0) {
      long mostStep = 0;
      for (int i = 0; i < size; i++) {
        leastStep = Math.min(leastStep, steps[i]);
        mostStep = Math.max(mostStep, steps[i]);
      }
      stepBits = mostStep - leastStep;
    }
    int latencyWidth = Bits.widthOf(latencyBits);
    int regionWidth = Bits.widthOf(Math.max(0, regionCount - 1));
    int stepWidth = Bits.widthOf(stepBits);
    ByteSink head = new ByteSink(MAX_HEAD_BYTES).signed(firstMs).signed(leastStep);
    head.unsigned(latencyWidth).unsigned(regionWidth).unsigned(stepWidth);
    int at = head.unsigned(events.flaggedCount).size();
    int length =
        Bits.bytesOf(size, latencyWidth)
            + Bits.bytesOf(size, regionWidth)
            + Bits.bytesOf(size, stepWidth)
            + Bits.bytesOf(events.flaggedCount, FLAGGED_WIDTH);
    byte[] out = Arrays.copyOf(head.array(), at + length + Bits.PADDING);
    at = Bits.pack(latenciesUs, size, 0, latencyWidth, out, at);
    at = Bits.pack(events.regions, size, 0, regionWidth, out, at);
    at = Bits.pack(steps, size, leastStep, stepWidth, out, at);
    Bits.pack(events.flagged, events.flaggedCount, 0, FLAGGED_WIDTH, out, at);
    return new EventNumbers(new ByteSource(out), out, size);
  }

  /** The length of what {@link #writeTo} writes. */
  public int length() {
    return end - from;
  }

  /** Without the padding that must follow. */
  public void writeTo(ByteSink out) {
    out.raw(bytes, from, length());
  }

  int size() {
    return size;
  }

  long firstMs() {
    return firstMs;
  }

  long stepMs(int event) {
    return leastStep + Bits.get(bytes, stepsAt, stepWidth, event);
  }

  public long latencyUs(int event) {
    return Bits.get(bytes, latenciesAt, latencyWidth, event);
  }

  public int regionIndex(int event) {
    return (int) Bits.get(bytes, regionsAt, regionWidth, event);
  }

  public void readTimes(long[] timesMs, int at) {
    Bits.unpack(bytes, stepsAt, stepWidth, size, timesMs, at);
    long timeMs = firstMs;
    for (int i = at, end = at + size; i < end; i++) {
      timeMs += leastStep + timesMs[i];
      timesMs[i] = timeMs;
    }
  }

  void readRegionIndexes(long[] regions) {
    Bits.unpack(bytes, regionsAt, regionWidth, size, regions, 0);
  }

  public void readLatencies(long[] latenciesUs, int at) {
    Bits.unpack(bytes, latenciesAt, latencyWidth, size, latenciesUs, at);
  }

  /** How many events have flags. */
  public int flaggedCount() {
    return flaggedCount;
  }

  /** For one of those events, 256 * its index + its flags. */
  public int flagged(int place) {
    return (int) Bits.get(bytes, flaggedAt, FLAGGED_WIDTH, place);
  }

  public int flagsOf(int event) {
    for (int low = 0, high = flaggedCount; low < high; ) {
      int middle = (low + high) >>> 1;
      int found = flagged(middle);
      if (found >>> Byte.SIZE == event) {
        return found & 0xFF;
      } else if (found >>> Byte.SIZE < event) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 0;
  }
}
