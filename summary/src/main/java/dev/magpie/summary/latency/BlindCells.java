package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;

/**
 * Takes most values of a long stream by raising a counter, and forgets where in its cell each one
 * lay. It does so only while the values above a cell allow that much rank error. That allowance
 * never shrinks, so no later value can break a bound. The values that find no room stay with the
 * recorder, and are called <i>kept</i>. Not thread-safe.
 *
 * <p>Invariant: a cell's count is at most {@code errorOfTier(1)} times the counts of the cells
 * above it, plus {@code errorForBlindCells()} times the kept values above it.
 */
final class BlindCells {
  private static final int OCTAVE_BITS = 9;

  /** A cell is a float's exponent and first bits, which one instruction finds. */
  private static final int DROPPED_BITS = 23 - OCTAVE_BITS;

  /** Longer latencies may be rounded on their way to a float, and so have no cells. */
  private static final int END_CELL = cellOf(1 << 24);

  /** Eight octaves. */
  private static final int COUNT = 8 << OCTAVE_BITS;

  /** Latencies have a long tail, so more of the cells lie above the typical value. */
  private static final int BELOW_TYPICAL = 3 << OCTAVE_BITS;

  private static final int PLACES_PER_CACHE_LINE = 32;

  static final int HEAP_BYTES = 200 + (2 * Character.BYTES + Integer.BYTES) * COUNT;

  private final LatencySettings settings;
  private final int firstCell;
  private final int firstWithRoom;

  // By cell, from the first.
  private final char[] room = new char[COUNT];
  // A cell's count is what it was granted, less its room.
  private final int[] granted = new int[COUNT];
  // No more than the kept values. The last place is for all higher cells.
  private final char[] kept = new char[COUNT + 1];

  private long seen;
  private long taken;
  private long seenAtGrant;
  private long takenAtGrant;
  private boolean open = true;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private int fetched;

  /**
   * Lies around these unsigned kept values. Room is only above the least, so the minimum is kept.
   */
  BlindCells(LatencySettings settings, int[] values, int size) {
    this.settings = settings;
    int lowest = Integer.MAX_VALUE;
    long sum = 0;
    for (int i = 0; i < size; i++) {
      int cell = cellOf(values[i]);
      lowest = Math.min(lowest, cell);
      sum += cell;
    }
    int wanted = Math.min((int) (sum / size) - BELOW_TYPICAL, END_CELL - COUNT);
    firstCell = Math.max(wanted, cellOf(1));
    firstWithRoom = Math.max(0, lowest + 1 - firstCell);
    // No cell has room yet.
    take(values, 0, size);
    seen = size;
    grant();
  }

  /** Goes on exactly as those would that wrote this. */
  BlindCells(LatencySettings settings, WireReader in) {
    this.settings = settings;
    firstCell = in.readInt("the first cell", cellOf(1), END_CELL - COUNT);
    firstWithRoom = in.readInt("the first cell with room", 0, Integer.MAX_VALUE);
    in.readChars(room, room.length);
    in.readInts(granted, granted.length);
    in.readChars(kept, kept.length);
    seen = in.readVarint();
    taken = in.readVarint();
    seenAtGrant = in.readVarint();
    takenAtGrant = in.readVarint();
    open = in.readFlag();
  }

  void writeTo(WireWriter out) {
    out.writeVarint(firstCell);
    out.writeVarint(firstWithRoom);
    out.writeChars(room, room.length);
    out.writeInts(granted, granted.length);
    out.writeChars(kept, kept.length);
    out.writeVarint(seen);
    out.writeVarint(taken);
    out.writeVarint(seenAtGrant);
    out.writeVarint(takenAtGrant);
    out.writeFlag(open);
  }

  /** How many values it has taken. */
  long count() {
    return taken;
  }

  /** False for good once it is not worth asking, as when latencies are narrow. */
  boolean isOpen() {
    return open;
  }

  /**
   * Takes what it can of these unsigned values. It moves the others to the front, and returns where
   * they end. The caller must keep them.
   */
  int sift(int[] values, int from, int to) {
    int left = take(values, from, to);
    taken += to - left;
    seen += to - from;
    if (seen >= seenAtGrant + seenAtGrant / 2) {
      open = 5 * (taken - takenAtGrant) >= seen - seenAtGrant;
      grant();
    }
    return left;
  }

  private int take(int[] values, int from, int to) {
    char[] free = room;
    int sum = 0;
    for (int i = 0; i < COUNT; i += PLACES_PER_CACHE_LINE) {
      sum += free[i];
    }
    fetched = sum;
    int first = firstCell;
    int left = from;
    for (int i = from; i < to; i++) {
      int value = values[i];
      int place = cellOf(value) - first;
      if (place >= 0 && place < free.length && free[place] > 0) {
        free[place]--;
      } else {
        values[left++] = value;
      }
    }
    // Apart, since the loop above is quicker the less it holds.
    for (int i = from; i < left; i++) {
      int noted = Math.min(cellOf(values[i]) - first, COUNT);
      if (noted >= 0 && kept[noted] < Character.MAX_VALUE) {
        kept[noted]++;
      }
    }
    return left;
  }

  /** Gives each cell the room that the values so far allow it. */
  private void grant() {
    seenAtGrant = seen;
    takenAtGrant = taken;
    long ofCounted = settings.errorOfTier(1);
    long ofKept = settings.errorForBlindCells();
    // In units of RankSummary.ERROR_UNIT. It stops where the counts would overflow.
    long allowance = ofKept * kept[COUNT];
    for (int place = COUNT - 1; place >= firstWithRoom; place--) {
      int count = granted[place] - room[place];
      int free = (int) Math.min((allowance >>> 30) - count, Character.MAX_VALUE);
      room[place] = (char) free;
      granted[place] = count + free;
      allowance = Math.min(allowance + ofCounted * count + ofKept * kept[place], 1L << 60);
    }
  }

  /** Each of these cells lies within one of the histogram's. */
  void addTo(CellCounts histogram) {
    for (int place = 0; place < COUNT; place++) {
      int count = granted[place] - room[place];
      if (count > 0) {
        histogram.add(Cells.of(lowest(place)), count);
      }
    }
  }

  /**
   * The staircase of all values, with the error {@code errorOfTier(1)}.
   *
   * @param keptValues has at least those that were noted, and at most the error {@code
   *     errorOfTier(0)}
   */
  RankSummary addTo(RankSummary keptValues) {
    long[] steps = new long[3 * (COUNT + 2)];
    int at = 0;
    long above = 0;
    long start = Long.MAX_VALUE;
    for (int place = COUNT - 1; place >= 0; place--) {
      int count = granted[place] - room[place];
      if (count > 0) {
        long end = lowest(place + 1);
        if (end < start) {
          at = RankSummary.putStep(steps, at, end, above, above);
        }
        start = lowest(place);
        at = RankSummary.putStep(steps, at, start, above, above + count);
        above += count;
      }
    }
    return keptValues.plusLoose(steps, at, above, settings.errorOfTier(1));
  }

  /** The least value in this cell or a higher one. Below 512, most cells have none. */
  private long lowest(int place) {
    return (long) Math.ceil(Float.intBitsToFloat((firstCell + place) << DROPPED_BITS));
  }

  /** From 2^31 on, an unsigned value gets a negative float, and so a cell above all others. */
  private static int cellOf(int value) {
    return Float.floatToRawIntBits((float) value) >>> DROPPED_BITS;
  }
}
