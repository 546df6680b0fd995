package dev.magpie.archive;

import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;

/** One row group's column of booleans. */
final class FlagColumn {
  private final ColumnDescriptor column;
  private final PageWriter pages;
  private final int[] rows = new int[EventColumns.PAGE_ROWS];
  private int rowCount;

  FlagColumn(ColumnDescriptor column, PageWriter pages) {
    this.column = column;
    this.pages = pages;
  }

  void write(boolean value) {
    rows[rowCount++] = value ? 1 : 0;
  }

  void endPage() throws IOException {
    BytesInput runs = PackedRuns.encode(rows, rowCount, 1);
    pages.writePageV2(
        rowCount,
        0,
        rowCount,
        BytesInput.empty(),
        BytesInput.empty(),
        Encoding.RLE,
        BytesInput.concat(BytesInput.fromInt((int) runs.size()), runs),
        Statistics.noopStats(column.getPrimitiveType()));
    rowCount = 0;
  }
}
