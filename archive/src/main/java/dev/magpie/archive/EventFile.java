package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Makes one Parquet file in memory. journal/decisions/history/archive.md weighs its settings. */
final class EventFile {
  private static final String CONTENTS_KEY = "magpie.contents";
  private static final int TRUNCATE_BYTES = 128;
  private static final int ZSTD_LEVEL = 1;

  private final Memory memory = new Memory();
  private final Layout layout;
  private final List<String> keys;
  private final MessageType schema;
  private final ParquetFileWriter writer;
  private @Nullable RowGroup open;

  /** The keys are those of the labels that get a column of their own. */
  EventFile(Layout layout, List<String> keys) throws IOException {
    this.layout = layout;
    this.keys = keys;
    schema = EventColumns.schemaOf(keys);
    writer =
        new ParquetFileWriter(
            memory,
            schema,
            ParquetFileWriter.Mode.CREATE,
            /* rowGroupSize= */ 0,
            /* maxPaddingSize= */ 0,
            TRUNCATE_BYTES,
            TRUNCATE_BYTES,
            /* pageWriteChecksumEnabled= */ true);
    writer.start();
  }

  List<String> keys() {
    return keys;
  }

  /** Without the row group that is still open. */
  long bytes() {
    return memory.getPos();
  }

  /** Adds the events that count in this window, and returns their number. */
  long add(List<SavedBatch> batches, long window) throws IOException {
    long events = 0;
    for (SavedBatch batch : batches) {
      RowGroup group = open == null ? new RowGroup() : open;
      open = group;
      events += group.columns.write(batch, window);
      if (group.columns.isFull()) {
        endRowGroup();
      }
    }
    return events;
  }

  byte[] finish(Contents contents) throws IOException {
    endRowGroup();
    writer.end(Map.of(CONTENTS_KEY, new String(Json.toBytes(contents), UTF_8)));
    return memory.bytes.toByteArray();
  }

  private void endRowGroup() throws IOException {
    if (open != null && open.columns.rows() > 0) {
      writer.startBlock(open.columns.rows());
      open.columns.finish();
      open.pages.flushToFileWriter(writer);
      writer.endBlock();
    }
    open = null;
  }

  /** Reads the footer, which lies before its own length and four magic bytes. */
  static Contents contentsOf(String name, byte[] file) throws IOException {
    try {
      int end = file.length - 2 * Integer.BYTES;
      int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
      String json =
          Util.readFileMetaData(new ByteArrayInputStream(file, end - length, length))
              .getKey_value_metadata()
              .stream()
              .filter(entry -> entry.getKey().equals(CONTENTS_KEY))
              .findFirst()
              .orElseThrow()
              .getValue();
      return Json.MAPPER.readValue(json, Contents.class);
    } catch (IOException | RuntimeException e) {
      throw new IOException(name + " is damaged, or was not written by an exporter", e);
    }
  }

  private final class RowGroup {
    final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            new Compressor(), schema, HeapByteBufferAllocator.getInstance(), TRUNCATE_BYTES);
    final EventColumns columns = new EventColumns(layout, keys, pages);
  }

  private static final class Compressor implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      ByteArrayOutputStream plain = new ByteArrayOutputStream((int) page.size());
      page.writeAllTo(plain);
      return BytesInput.from(Zstd.compress(plain.toByteArray(), ZSTD_LEVEL));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }

  private static final class Memory extends PositionOutputStream implements OutputFile {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    @Override
    public long getPos() {
      return bytes.size();
    }

    @Override
    public void write(int value) {
      bytes.write(value);
    }

    @Override
    public void write(byte[] values, int offset, int length) {
      bytes.write(values, offset, length);
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
