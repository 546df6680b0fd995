package dev.magpie.summary.counter;

import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Bounds every key's count from above, and names none. Keys are hashed to cells, and a table gives
 * each cell the highest upper count in it. These add up over tables with no cut, at a few bytes for
 * each key. Not thread-safe.
 *
 * <p>Invariant: in the streams that were added, no key was seen more often than the floor of its
 * column plus the excess of its cell. A poor hash makes that looser, never false.
 */
public final class Ceilings {
  /** For all columns together: five for each key that a row of 16 tables can hold. */
  private static final int CELLS = 1 << 19;

  private static final Envelope ENVELOPE = new Envelope('U', 1);

  private final int cellsPerColumn;
  private final long[] floors;
  private final long[] excesses;
  // Within one addition, the highest excess in each cell. Otherwise zeros.
  private final long[] highest;
  private long total;

  public Ceilings(int columns) {
    cellsPerColumn = cellsPerColumn(columns);
    highest = new long[cellsPerColumn];
    floors = new long[columns];
    excesses = new long[columns * cellsPerColumn];
  }

  /** Adds a stream that is disjoint from those before, and has keys of this column only. */
  public void add(CounterTable table, int column) {
    long floor = table.floor();
    int firstCell = column * cellsPerColumn;
    int[] cells = table.cells(cellsPerColumn);
    for (int entry = 0; entry < cells.length; entry++) {
      long more = table.upper(entry) - floor - highest[cells[entry]];
      // A maximum, without the branch that would often be guessed wrong.
      highest[cells[entry]] += more & ~(more >> 63);
    }
    for (int cell : cells) {
      excesses[firstCell + cell] += highest[cell];
      highest[cell] = 0;
    }
    floors[column] += floor;
    total += table.total();
  }

  /**
   * Adds the streams behind another's {@link #toBytes}.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else. This one
   *     must not be used afterwards
   */
  public void add(byte[] bytes) {
    ENVELOPE.unwrap(bytes, this::addFrom);
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(
        out -> {
          out.writeVarint(floors.length);
          out.writeVarint(total);
          Arrays.stream(floors).forEach(out::writeVarint);
          int previous = -1;
          for (int cell : occupied()) {
            out.writeVarint(cell - previous);
            out.writeVarint(excesses[cell]);
            previous = cell;
          }
        });
  }

  /** The highest cells that reach {@code count}, {@code limit} of them at most. */
  public Shortlist shortlist(long count, int limit) {
    long[] others = floors.clone();
    int[] cells = occupied();
    long[] ceilings = new long[cells.length];
    for (int i = 0; i < cells.length; i++) {
      ceilings[i] = floors[cells[i] / cellsPerColumn] + excesses[cells[i]];
    }
    Cut cut = new Cut(ceilings, limit);
    IntStream.Builder chosen = IntStream.builder();
    for (int i = 0; i < cells.length; i++) {
      if (cut.keeps(ceilings[i]) && ceilings[i] >= count) {
        chosen.add(cells[i]);
      } else {
        // A cell that is not kept raises the bound on the other keys of its column.
        int column = cells[i] / cellsPerColumn;
        others[column] = Math.max(others[column], ceilings[i]);
      }
    }
    return new Shortlist(chosen.build().toArray(), others, total);
  }

  /** The cells with an excess. Each of the others is overwritten by the next. */
  private int[] occupied() {
    int[] cells = new int[excesses.length];
    int size = 0;
    for (int cell = 0; cell < excesses.length; cell++) {
      cells[size] = cell;
      size += (int) (-excesses[cell] >>> 63);
    }
    return Arrays.copyOf(cells, size);
  }

  static int cellsPerColumn(int columns) {
    return Math.max(1, CELLS / columns);
  }

  private Ceilings addFrom(WireReader in) {
    in.readInt("the number of columns", floors.length, floors.length);
    long events = in.readLong("the number of events", 0, Long.MAX_VALUE / 2 - total);
    total += events;
    for (int column = 0; column < floors.length; column++) {
      floors[column] += in.readLong("a floor", 0, events);
    }
    for (int cell = -1; in.remaining() > 0; ) {
      cell += in.readInt("the way to a cell", 1, excesses.length - 1 - cell);
      excesses[cell] += in.readLong("an excess", 1, events);
    }
    return this;
  }
}
