package dev.magpie.archive;

import static dev.magpie.archive.EventColumns.PAGE_ROWS;

import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;

/** One row group's column of numbers, as differences, and with each page's least and greatest. */
final class LongColumn {
  /** In place of a number, in an optional column. */
  static final long NONE = Long.MIN_VALUE;

  private final ColumnDescriptor column;
  private final PageWriter pages;
  private final long[] rows = new long[PAGE_ROWS];
  private int rowCount;

  LongColumn(ColumnDescriptor column, PageWriter pages) {
    this.column = column;
    this.pages = pages;
  }

  void write(long value) {
    rows[rowCount++] = value;
  }

  void endPage() throws IOException {
    boolean optional = column.getMaxDefinitionLevel() > 0;
    int[] present = new int[optional ? rowCount : 0];
    int count = rowCount;
    if (optional) {
      count = 0;
      for (int i = 0; i < rowCount; i++) {
        present[i] = rows[i] == NONE ? 0 : 1;
        rows[count] = rows[i];
        count += present[i];
      }
    }
    try (ValuesWriter deltas =
        new DeltaBinaryPackingValuesWriterForLong(
            1 << 16, Long.BYTES * PAGE_ROWS, HeapByteBufferAllocator.getInstance())) {
      for (int i = 0; i < count; i++) {
        deltas.writeLong(rows[i]);
      }
      pages.writePageV2(
          rowCount,
          rowCount - count,
          rowCount,
          BytesInput.empty(),
          optional ? PackedRuns.encode(present, rowCount, 1) : BytesInput.empty(),
          Encoding.DELTA_BINARY_PACKED,
          deltas.getBytes(),
          statisticsOfFirst(count));
    }
    rowCount = 0;
  }

  private Statistics<?> statisticsOfFirst(int count) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, rows[i]);
      greatest = Math.max(greatest, rows[i]);
    }
    Statistics<?> statistics = Statistics.createStats(column.getPrimitiveType());
    statistics.incrementNumNulls(rowCount - count);
    if (count > 0) {
      statistics.updateStats(least);
      statistics.updateStats(greatest);
    }
    return statistics;
  }
}
