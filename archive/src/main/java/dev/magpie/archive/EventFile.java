package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteSource;
import com.google.common.io.CountingOutputStream;
import dev.magpie.archive.store.Scratch;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Writes one Parquet file. journal/decisions/history/archive.md weighs its settings. */
final class EventFile {
  private static final String CONTENTS_KEY = "magpie.contents";
  private static final int TRUNCATE_BYTES = 128;
  private static final int ZSTD_LEVEL = 1;

  private final Output output;
  private final Layout layout;
  private final List<String> keys;
  private final MessageType schema;
  private final ParquetFileWriter writer;
  private @Nullable RowGroup open;

  /** The keys are those of the labels that get a column of their own. */
  EventFile(Layout layout, List<String> keys, Scratch into) throws IOException {
    output = new Output(into.rewrite());
    this.layout = layout;
    this.keys = keys;
    schema = EventColumns.schemaOf(keys);
    writer =
        new ParquetFileWriter(
            output,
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
    return output.getPos();
  }

  /** Adds the events that count in this window, and returns their number. */
  long add(SavedBatch batch, long window) throws IOException {
    RowGroup group = open == null ? new RowGroup() : open;
    open = group;
    long events = group.columns.write(batch, window);
    if (group.columns.isFull()) {
      endRowGroup();
    }
    return events;
  }

  void finish(Contents contents) throws IOException {
    endRowGroup();
    writer.end(Map.of(CONTENTS_KEY, new String(Json.toBytes(contents), UTF_8)));
    output.flush();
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

  /** The footer lies before its own length and four magic bytes. */
  static FileMetaData footerOf(ByteSource file) throws IOException {
    long end = file.size() - 2 * Integer.BYTES;
    byte[] tail = file.slice(end, Integer.BYTES).read();
    int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt();
    try (InputStream in = file.slice(end - length, length).openBufferedStream()) {
      return Util.readFileMetaData(in);
    }
  }

  static Contents contentsOf(String name, ByteSource file) throws IOException {
    try {
      String json =
          footerOf(file).getKey_value_metadata().stream()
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

  private static final class Output extends PositionOutputStream implements OutputFile {
    private final CountingOutputStream bytes;

    Output(OutputStream out) {
      bytes = new CountingOutputStream(out);
    }

    @Override
    public long getPos() {
      return bytes.getCount();
    }

    @Override
    public void write(int value) throws IOException {
      bytes.write(value);
    }

    @Override
    public void write(byte[] values, int offset, int length) throws IOException {
      bytes.write(values, offset, length);
    }

    @Override
    public void flush() throws IOException {
      bytes.flush();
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
