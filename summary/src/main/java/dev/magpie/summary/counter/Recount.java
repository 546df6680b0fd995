package dev.magpie.summary.counter;

import dev.magpie.summary.wire.Envelope;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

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
    BitSet asked = new BitSet();
    for (int cell : cells) {
      if (cell >= firstCell && cell < firstCell + cellsPerColumn) {
        asked.set(cell - firstCell);
      }
    }
    int[] chosen =
        IntStream.range(0, table.size())
            .filter(entry -> asked.get(Ceilings.cellOf(table.hash(entry), cellsPerColumn)))
            .toArray();
    return new Recount(table.select(column, columns, chosen, 0));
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
