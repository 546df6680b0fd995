package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;
import static dev.magpie.server.engine.storage.bookie.BlockFile.BLOCK_BYTES;
import static dev.magpie.server.engine.storage.bookie.JournalRecord.HEADER_BYTES;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.storage.fleet.AppendBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A journal that is also the store. It appends to the {@link SharedFiles}, with one write and one
 * sync for each group of records. Its own folder holds only an empty file for each of those that a
 * replay would need.
 *
 * <p>Each group is padded to whole blocks. So no write touches a block with acknowledged entries,
 * and a power cut cannot tear one. Thread-safe.
 */
final class SharedJournal implements StoreJournal {
  // The entries of a beat come from several nodes, within about this time.
  private static final long GROUP_WAIT_NANOS = 2_000_000;
  private static final int BUFFER_STEP_BYTES = 1 << 20;
  // Not zeros, which a replay takes for the trace of a power cut.
  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  static {
    Arrays.fill(PADDING, (byte) -1);
  }

  /** The records that share a write and a sync. */
  private static final class Group {
    final long file;
    final long dueNanos = System.nanoTime() + GROUP_WAIT_NANOS;
    final List<ByteBuf> blocks = new ArrayList<>();
    final List<Consumer<Boolean>> waiting = new ArrayList<>();

    Group(long file) {
      this.file = file;
    }
  }

  private final Path folder;
  private final long tag;
  private final SharedFiles shared;
  private final Disk disk;
  private final boolean direct;
  private final Consumer<Exception> onFailure;
  private final Thread thread = Threads.daemon("storage-journal", this::run);
  // The numbers of the files that a replay would need.
  private final NavigableSet<Long> needed = new ConcurrentSkipListSet<>();

  // Guarded by this, which is never held over I/O. The buffer's readable bytes belong to the last
  // group, and begin on a block's boundary both in memory and in the file.
  private final Deque<Group> groups = new ArrayDeque<>();
  private ByteBuf buffer = alignedBuffer(BLOCK_BYTES);
  private long file;
  private int offset;
  private boolean closed;

  // These belong to the thread.
  private @Nullable BlockFile open;
  private long openNumber;

  SharedJournal(
      Path folder,
      long tag,
      SharedFiles shared,
      Disk disk,
      boolean direct,
      Consumer<Exception> onFailure) {
    this.folder = folder;
    this.tag = tag;
    this.shared = shared;
    this.disk = disk;
    this.direct = direct && BlockFile.suitsDirectWrites(folder);
    this.onFailure = onFailure;
    file = shared.firstOfThisRun();
    // With this block, a disk that cannot be written ends the run before writers choose it.
    groups.add(new Group(file));
    pad(BLOCK_BYTES);
    thread.start();
  }

  @Override
  public synchronized Appended append(
      JournalRecord header, ByteBuf entry, Consumer<Boolean> whenDone) throws IOException {
    if (closed) {
      throw new IOException("it was closed");
    }
    int size = HEADER_BYTES + header.entryBytes();
    makeRoom(size);
    // An entry that waits for its ledger's file must not keep the whole buffer from being reused.
    ByteBuf copy = header.stays() ? null : AppendBuffers.POOL.directBuffer(size);
    if (groups.isEmpty() || groups.getLast().file != file) {
      groups.add(new Group(file));
      notifyAll();
    }
    groups.getLast().waiting.add(whenDone);
    int start = buffer.writerIndex();
    header.writeTo(buffer, tag).writeBytes(entry, entry.readerIndex(), header.entryBytes());
    Pointer pointer = new Pointer(file, offset + HEADER_BYTES, header.entryBytes());
    offset += size;
    return copy == null
        ? new Appended(buffer.retainedSlice(start, size), pointer)
        : new Appended(copy.writeBytes(buffer, start, size), null);
  }

  @Override
  public synchronized Mark mark() {
    // On a full disk, the padding of seals would otherwise use up the room that is kept for them.
    leaveFileAt(disk.hasRoom() ? disk.fileMegabytes() << 20 : 1);
    long oldest = file;
    return () -> {
      for (long full : List.copyOf(needed.headSet(oldest))) {
        needed.remove(full);
        Files.deleteIfExists(SharedFiles.markerOf(folder, full));
        shared.takeFromJournal(full);
      }
    };
  }

  @Override
  public Optional<Path> deletedFile() {
    // A checkpoint may release one while we look.
    return needed.stream()
        .flatMap(
            number ->
                Stream.of(SharedFiles.markerOf(folder, number), shared.pathOf(number))
                    .filter(path -> Files.notExists(path) && needed.contains(number)))
        .findFirst();
  }

  @Override
  public void shutdown() {
    synchronized (this) {
      closed = true;
      groups.forEach(group -> group.blocks.forEach(ByteBuf::release));
      groups.clear();
      buffer.release();
      buffer = Unpooled.EMPTY_BUFFER;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void makeRoom(int size) {
    leaveFileAt(disk.fileMegabytes() << 20);
    if (buffer.writableBytes() < size + BLOCK_BYTES) {
      ByteBuf fresh = alignedBuffer(size + BLOCK_BYTES);
      endBlocks();
      buffer.release();
      buffer = fresh;
    }
  }

  /** An empty one with room for so many bytes, which begins on a block's boundary in memory. */
  private static ByteBuf alignedBuffer(int bytes) {
    int capacity =
        (bytes + BLOCK_BYTES + BUFFER_STEP_BYTES - 1) / BUFFER_STEP_BYTES * BUFFER_STEP_BYTES;
    ByteBuf fresh = AppendBuffers.POOL.directBuffer(capacity, capacity);
    int start = Math.floorMod(-fresh.nioBuffer(0, 1).alignmentOffset(0, BLOCK_BYTES), BLOCK_BYTES);
    return fresh.setIndex(start, start);
  }

  private void leaveFileAt(int fileBytes) {
    if (offset >= fileBytes) {
      endBlocks();
      file++;
      offset = 0;
    }
  }

  /** Pads what is in the buffer, and hands it to its group. */
  private void endBlocks() {
    if (buffer.isReadable()) {
      pad(Math.floorMod(-offset, BLOCK_BYTES));
      verify(buffer.readableBytes() % BLOCK_BYTES == 0, "a group began inside a block");
      groups.getLast().blocks.add(buffer.readRetainedSlice(buffer.readableBytes()));
    }
  }

  private void pad(int bytes) {
    buffer.writeBytes(PADDING, 0, bytes);
    offset += bytes;
  }

  private void run() {
    try {
      try {
        for (Group group = takeGroup(); group != null; group = takeGroup()) {
          writeAndSync(group);
          group.waiting.forEach(append -> append.accept(true));
        }
      } finally {
        closeFile();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      onFailure.accept(e);
    }
  }

  /** Null once it is closed. */
  private @Nullable Group takeGroup() throws InterruptedException {
    long dueNanos;
    synchronized (this) {
      while (groups.isEmpty()) {
        if (closed) {
          return null;
        }
        wait();
      }
      dueNanos = groups.getFirst().dueNanos;
    }
    LockSupport.parkNanos(dueNanos - System.nanoTime());
    synchronized (this) {
      endBlocks();
      return groups.poll();
    }
  }

  private void writeAndSync(Group group) throws IOException {
    BlockFile target;
    try {
      target = open != null && openNumber == group.file ? open : begin(group.file);
      target.append(group.blocks.stream().map(ByteBuf::nioBuffer).toArray(ByteBuffer[]::new));
    } catch (IOException e) {
      throw new IOException("its journal cannot be written: " + e.getMessage(), e);
    } finally {
      group.blocks.forEach(ByteBuf::release);
    }
    try {
      target.sync();
    } catch (IOException e) {
      throw new IOException("its journal cannot be synced: " + e.getMessage(), e);
    }
  }

  private BlockFile begin(long number) throws IOException {
    closeFile();
    Path path = shared.pathOf(number);
    BlockFile begun = new BlockFile(path, direct);
    open = begun;
    openNumber = number;
    Files.createFile(SharedFiles.markerOf(folder, number));
    needed.add(number);
    Disk.sync(path.resolveSibling(""));
    Disk.sync(folder);
    return begun;
  }

  private void closeFile() throws IOException {
    if (open != null) {
      open.close();
    }
  }
}
