package dev.magpie.summary;

import dev.magpie.summary.counter.Ceilings;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.counter.Recount;

/**
 * A shard's whole counter table, of which its seal ships only the heaviest keys. It only reads, so
 * threads may share it once the shard gets no more events.
 */
public final class ShardTable {
  private final CounterTable table;
  private final int column;
  private final int columns;

  ShardTable(CounterTable table, int column, int columns) {
    this.table = table;
    this.column = column;
    this.columns = columns;
  }

  public long heapBytes() {
    return 400 + table.memoryBytes() + table.pinnedBytes();
  }

  public void addTo(Ceilings ceilings) {
    ceilings.add(table, column);
  }

  public Recount recount(int[] cells) {
    return Recount.of(table, column, columns, cells);
  }
}
