package dev.magpie.lab.csv;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.magpie.summary.wire.WireWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts records by window in bounded memory, keeping their order within a window. When memory is
 * full, it goes to a temporary file as one sorted run; draining merges the runs.
 */
public final class WindowSorter implements Closeable {
  /** Gets whole records of one window. Windows never fall, and one may come several times. */
  public interface Chunks {
    void accept(long window, byte[] records) throws IOException;
  }

  /** What {@link Chunks} gets in one call. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(long window, byte[] records) {}

  /** Buffers double as they grow, so the sorter may hold twice this. */
  private static final long SORT_BYTES = 32 << 20;

  /** What an open window costs beside its records, so that tiny windows count as well. */
  private static final int BYTES_PER_WINDOW = 200;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Small pages stay in the processor's cache while they are copied. */
  private static final int PAGE_BYTES = 60 << 10;

  /** One window's records in memory. */
  private static final class Pages {
    final Queue<byte[]> full = new ArrayDeque<>();
    final WireWriter last = new WireWriter();

    void turn() {
      full.add(last.toByteArray());
      last.clear();
    }

    Queue<byte[]> all() {
      if (last.size() > 0) {
        turn();
      }
      return full;
    }
  }

  /** The next chunk of a run that ends at {@code runEnd} in the file. */
  private record Cursor(long window, long position, int length, long runEnd) {}

  private final long memoryBytes;
  private final NavigableMap<Long, Pages> windows = new TreeMap<>();
  private final PriorityQueue<Cursor> runs =
      new PriorityQueue<>(
          Comparator.comparingLong(Cursor::window).thenComparingLong(Cursor::position));
  private long heldBytes;
  private @Nullable FileChannel file;

  public WindowSorter() {
    this(SORT_BYTES);
  }

  WindowSorter(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  public void add(long window, Consumer<WireWriter> record) throws IOException {
    Pages pages = windows.computeIfAbsent(window, unused -> new Pages());
    WireWriter out = pages.last;
    int before = out.size();
    record.accept(out);
    heldBytes += out.size() - before + (before == 0 ? BYTES_PER_WINDOW : 0);
    if (out.size() >= PAGE_BYTES) {
      pages.turn();
    }
    if (heldBytes > memoryBytes) {
      spill();
    }
  }

  public void drain(Chunks chunks) throws IOException {
    for (Chunk chunk = next(); chunk != null; chunk = next()) {
      chunks.accept(chunk.window, chunk.records);
    }
  }

  /** Null at the end. Nothing may be added after the first call. */
  public @Nullable Chunk next() throws IOException {
    if (file == null) {
      Map.Entry<Long, Pages> first = windows.firstEntry();
      if (first == null) {
        return null;
      }
      byte[] page = first.getValue().all().remove();
      if (first.getValue().all().isEmpty()) {
        windows.pollFirstEntry();
      }
      return new Chunk(first.getKey(), page);
    }
    if (!windows.isEmpty()) {
      spill();
    }
    Cursor next = runs.poll();
    if (next == null) {
      return null;
    }
    enqueue(next.position + next.length, next.runEnd);
    return new Chunk(next.window, read(next.position, next.length).array());
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void spill() throws IOException {
    long start = file().position();
    for (Map.Entry<Long, Pages> window : windows.entrySet()) {
      for (byte[] page : window.getValue().all()) {
        ByteBuffer[] chunk = {
          ByteBuffer.allocate(HEADER_BYTES).putLong(window.getKey()).putInt(page.length).flip(),
          ByteBuffer.wrap(page)
        };
        while (chunk[1].hasRemaining()) {
          file().write(chunk);
        }
      }
    }
    windows.clear();
    heldBytes = 0;
    enqueue(start, file().position());
  }

  private void enqueue(long position, long runEnd) throws IOException {
    if (position < runEnd) {
      ByteBuffer header = read(position, HEADER_BYTES);
      runs.add(new Cursor(header.getLong(), position + HEADER_BYTES, header.getInt(), runEnd));
    }
  }

  private ByteBuffer read(long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file().read(bytes, position + bytes.position()) < 0) {
        throw new EOFException("the temporary file was cut short");
      }
    }
    return bytes.flip();
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile("magpie-sort", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }
}
