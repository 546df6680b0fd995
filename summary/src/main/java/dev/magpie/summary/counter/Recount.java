package dev.magpie.summary.counter;

import dev.magpie.summary.wire.Envelope;
import java.util.Arrays;
import java.util.List;

/**
 * What whole tables know about the keys in the cells of one {@link Shortlist}. Immutable.
 *
 * <p>It keeps the invariant of a {@link CounterSummary} for those keys, and says nothing of others.
 */
public final class Recount {
  /** Four keys for each cell of a full shortlist. It binds only if keys crowd into few cells. */
  private static final int KEEP = 4 * CounterSummary.DEFAULT_MERGE_KEEP;

  private static final Envelope ENVELOPE = new Envelope('V', 1);

  private final CounterSummary summary;

  private Recount(CounterSummary summary) {
    this.summary = summary;
  }

  /** The column is as for {@link CounterTable#summarize}. */
  public static Recount of(CounterTable table, int column, int columns, int[] cells) {
    int cellsPerColumn = Ceilings.cellsPerColumn(columns);
    int firstCell = column * cellsPerColumn;
    byte[] asked = new byte[cellsPerColumn];
    for (int cell : cells) {
      if (cell >= firstCell && cell < firstCell + cellsPerColumn) {
        asked[cell - firstCell] = 1;
      }
    }
    int[] cellOf = table.cells(cellsPerColumn);
    int[] chosen = new int[cellOf.length];
    int size = 0;
    for (int entry = 0; entry < cellOf.length; entry++) {
      chosen[size] = entry;
      size += asked[cellOf[entry]];
    }
    return new Recount(table.select(column, columns, Arrays.copyOf(chosen, size), 0));
  }

  /** The parts are of disjoint streams, and of the same cells. */
  public static Recount merge(List<Recount> parts) {
    return new Recount(CounterSummary.merge(parts.stream().map(Recount::summary).toList(), KEEP));
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(summary::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static Recount fromBytes(byte[] bytes) {
    return new Recount(ENVELOPE.unwrap(bytes, in -> CounterCodec.read(in, false)));
  }

  CounterSummary summary() {
    return summary;
  }
}
