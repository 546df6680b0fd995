package dev.magpie.protocol;

/**
 * A small value for only some of a batch's events.
 *
 * <pre>
 * sparse = count gaps value*
 * </pre>
 *
 * The gaps are a {@link RiceColumn} of how many events lie between one of these and the one before.
 * The values are {@link Bits}.
 */
final class SparseColumn {
  static final SparseColumn EMPTY = new SparseColumn(new ByteSource(new byte[1]), 0, 0, 0, 0);

  private final byte[] bytes;
  private final RiceColumn gaps;
  private final int valuesAt;
  private final int width;

  /** Checks and passes over a column of a batch with so many events. */
  SparseColumn(ByteSource in, int events, int width, int leastValue, int mostValue) {
    this.bytes = in.array();
    this.width = width;
    int count = in.atMost(events);
    gaps = new RiceColumn(in, count, Character.SIZE);
    valuesAt = in.take(Bits.bytesOf(count, width));
    if (gaps.sum() + count > events) {
      throw ByteSource.malformed("a column names an event beyond the last");
    }
    int spare = 0;
    boolean allAreValid = leastValue == 0 && mostValue == Bits.maskOf(width);
    for (int i = 0; !allAreValid && i < count; i++) {
      int value = valueAt(i);
      spare |= (value - leastValue) | (mostValue - value);
    }
    if (spare < 0) {
      throw ByteSource.malformed("an event has an unknown region or flag");
    }
  }

  /** The indexes must rise, and are overwritten. */
  static void write(long[] indexes, long[] values, int count, int width, ByteSink out) {
    for (int i = count - 1; i > 0; i--) {
      indexes[i] -= indexes[i - 1] + 1;
    }
    RiceColumn.write(indexes, count, 0, out.unsigned(count));
    out.column(values, count, 0, width);
  }

  int count() {
    return gaps.count();
  }

  boolean allAre(int value) {
    int differences = 0;
    for (int i = 0; i < count(); i++) {
      differences |= valueAt(i) ^ value;
    }
    return differences == 0;
  }

  private int valueAt(int place) {
    int bit = place * width;
    return (int) ((Words.get(bytes, valuesAt + (bit >>> 3)) >>> (bit & 7)) & Bits.maskOf(width));
  }

  /** The events and the working memory need {@link RiceColumn#SLACK}. */
  void read(int[] events, int[] values, byte[] spare) {
    gaps.read(1, events, spare);
    for (int i = 0, event = -1; i < count(); i++) {
      event += events[i];
      events[i] = event;
      values[i] = valueAt(i);
    }
  }
}
