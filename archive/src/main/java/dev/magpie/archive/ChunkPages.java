package dev.magpie.archive;

import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one column of a row group, of the kind that {@link EventFile} writes. The library
 * decodes them, but its own reader of files needs Hadoop.
 */
final class ChunkPages implements PageReader {
  private final ColumnDescriptor column;
  private final long values;
  private final InputStream in;
  private final @Nullable DictionaryPage dictionary;
  private long valuesRead;

  ChunkPages(ByteSource file, ColumnDescriptor column, ColumnMetaData chunk) throws IOException {
    this.column = column;
    values = chunk.getNum_values();
    boolean hasDictionary = chunk.getDictionary_page_offset() > 0;
    long start = hasDictionary ? chunk.getDictionary_page_offset() : chunk.getData_page_offset();
    in = file.slice(start, chunk.getTotal_compressed_size()).openBufferedStream();
    dictionary = hasDictionary ? dictionary(Util.readPageHeader(in)) : null;
  }

  private DictionaryPage dictionary(PageHeader header) throws IOException {
    byte[] packed = in.readNBytes(header.getCompressed_page_size());
    return new DictionaryPage(
        BytesInput.from(Zstd.decompress(packed, header.getUncompressed_page_size())),
        header.getDictionary_page_header().getNum_values(),
        Encoding.PLAIN);
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    return dictionary;
  }

  @Override
  public long getTotalValueCount() {
    return values;
  }

  @Override
  public @Nullable DataPage readPage() {
    try {
      return valuesRead == values ? null : page(Util.readPageHeader(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DataPage page(PageHeader header) throws IOException {
    if (!header.isSetData_page_header_v2()) {
      throw new IOException("a page is of another kind than an exporter writes");
    }
    DataPageHeaderV2 page = header.getData_page_header_v2();
    byte[] bytes = in.readNBytes(header.getCompressed_page_size());
    int levels = page.getDefinition_levels_byte_length();
    byte[] data = Arrays.copyOfRange(bytes, levels, bytes.length);
    boolean isPacked = page.isIs_compressed() && data.length > 0;
    valuesRead += page.getNum_values();
    return DataPageV2.uncompressed(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        BytesInput.empty(),
        BytesInput.from(bytes, 0, levels),
        Encoding.valueOf(page.getEncoding().name()),
        BytesInput.from(
            isPacked ? Zstd.decompress(data, header.getUncompressed_page_size() - levels) : data),
        Statistics.noopStats(column.getPrimitiveType()));
  }
}
