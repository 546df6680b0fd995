package dev.magpie.server.engine.storage.bookie;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.magpie.server.engine.storage.fleet.BookieFrames;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One ledger on disk. {@code ID.entries} holds its entries, or a {@link Pointer} to each, in the
 * order of their arrival, and {@code ID.index} has a slot for each entry id that says where that
 * entry is.
 *
 * <p>Invariant: a slot is written only after its entry is synced, and the slot of an entry that
 * never came is marked as such. Once the journal has been replayed, a slot that leads to no intact
 * entry is therefore proof of damage, never a trace of a crash. So are bytes that no slot accounts
 * for at the end of the entries.
 *
 * <p>Each reader opens the files anew, so reads are thread-safe and deleting frees the space at
 * once.
 */
record LedgerFiles(Path folder, long ledger) {
  private static final int SLOTS_AT_ONCE = 4096;
  // A disk or a file system loses this much at a time, or a multiple.
  private static final int BLOCK_BYTES = 4096;

  /** Where an entry is. */
  record Slot(long offset, long size) {
    static final int BYTES = 2 * Long.BYTES;
    static final Slot NEVER_CAME = new Slot(-1, -1);
    static final Slot LOST = new Slot(-2, -2);

    static Slot readFrom(ByteBuffer bytes) {
      return new Slot(bytes.getLong(), bytes.getLong());
    }

    boolean holdsPointer() {
      return size == Pointer.BYTES && liesWithin(Long.MAX_VALUE);
    }

    boolean liesWithin(long fileBytes) {
      return size > 0
          && size <= BookieFrames.MAX_FRAME_BYTES
          && offset >= 0
          && offset <= fileBytes - size;
    }
  }

  /** How far the slots that were given an entry reach, in the index and in the entries. */
  private record Extent(long slots, long bytes) {}

  /** The disk has, or had, something that it cannot give intact. */
  static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedException(long ledger, @Nullable Exception cause) {
      super("ledger " + ledger + " is damaged", cause);
    }
  }

  /** Adds entries. One thread at a time may use it, and it is of no use after a failure. */
  final class Appender implements Closeable {
    private final FileChannel entries;
    private final TreeMap<Long, Slot> slots = new TreeMap<>();
    private long end;

    private Appender() throws IOException {
      entries = FileChannel.open(entriesFile(), CREATE, WRITE);
      end = entries.size();
      entries.position(end);
    }

    /** Writes the entries or pointers with these ids, and gives the offset of the first. */
    long append(long[] ids, ByteBuf... batch) throws IOException {
      long first = end;
      ByteBuffer[] buffers = new ByteBuffer[batch.length];
      for (int i = 0; i < batch.length; i++) {
        buffers[i] = batch[i].nioBuffer();
        slots.put(ids[i], new Slot(end, buffers[i].remaining()));
        end += buffers[i].remaining();
      }
      while (buffers[batch.length - 1].hasRemaining()) {
        entries.write(buffers);
      }
      return first;
    }

    /** Whether this has been given the entry intact, or its tombstone. */
    boolean has(long entryId) {
      return !slots.getOrDefault(entryId, Slot.LOST).equals(Slot.LOST);
    }

    /** Records that the entry came and is damaged, unless this has been given it intact. */
    void markLost(long entryId) {
      slots.putIfAbsent(entryId, Slot.LOST);
    }

    /** Syncs the entries, then indexes them and syncs that. The caller syncs the folder. */
    void commit() throws IOException {
      entries.force(false);
      try (FileChannel index = FileChannel.open(indexFile(), CREATE, READ, WRITE)) {
        long known = index.size() / Slot.BYTES;
        long until = slots.lastKey() + 1;
        if (slots.tailMap(known).size() < until - known) {
          // A power cut can leave zeros in what is added to a file. The journal mends the slots of
          // entries, but not those of a gap, so these must be durable before any that follows them.
          rewrite(index, known, until, (id, old) -> Slot.NEVER_CAME);
        }
        rewrite(index, Math.min(known, slots.firstKey()), until, slots::getOrDefault);
      }
    }

    @Override
    public void close() throws IOException {
      entries.close();
    }
  }

  static Set<Long> ledgersIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[1-8]?\\d{1,18}\\.(entries|index)(\\.tail)?"))
          .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
          .collect(Collectors.toSet());
    }
  }

  Appender appender() throws IOException {
    return new Appender();
  }

  /** One more than the highest id in the index. */
  long slots() throws IOException {
    return sizeOf(indexFile()) / Slot.BYTES;
  }

  /**
   * The intact entry, or null if there is no sign that it ever came.
   *
   * @throws IOException if a file cannot be opened just now, which says nothing about the entry
   */
  @Nullable ByteBuf read(long entryId, OpenFiles open) throws IOException {
    Slot slot = slotOf(entryId, open);
    return slot.equals(Slot.NEVER_CAME) ? null : read(entryId, slot, open);
  }

  ByteBuf read(long entryId, Slot slot, OpenFiles open) throws IOException {
    if (!slot.holdsPointer()) {
      return read(entryId, entriesFile(), slot, open);
    }
    try {
      return read(entryId, pointerAt(open.get(entriesFile()), slot), open);
    } catch (NoSuchFileException e) {
      throw new DamagedException(ledger, e);
    }
  }

  ByteBuf read(long entryId, Pointer pointer, OpenFiles open) throws IOException {
    Path shared = SharedFiles.pathOf(folder, pointer.file());
    return read(entryId, shared, new Slot(pointer.offset(), pointer.size()), open);
  }

  private ByteBuf read(long entryId, Path file, Slot slot, OpenFiles open) throws IOException {
    try {
      FileChannel entries = open.get(file);
      if (!slot.liesWithin(Long.MAX_VALUE)) {
        throw new DamagedException(ledger, null);
      }
      int size = (int) slot.size();
      ByteBuf entry = PooledByteBufAllocator.DEFAULT.directBuffer(size);
      try {
        ByteBuffer bytes = entry.nioBuffer(0, size);
        fill(entries, bytes, slot.offset());
        entry.writerIndex(bytes.position());
        if (!bytes.hasRemaining()
            && LedgerEntry.isIntact(entry)
            && LedgerEntry.ledgerOf(entry) == ledger
            && LedgerEntry.idOf(entry) == entryId) {
          return entry.retain();
        }
        throw new DamagedException(ledger, null);
      } finally {
        entry.release();
      }
    } catch (NoSuchFileException e) {
      throw new DamagedException(ledger, e);
    }
  }

  /** By entry id, those that the index leads to. */
  Map<Long, Pointer> pointers() throws IOException {
    Map<Long, Pointer> pointers = new LinkedHashMap<>();
    try (FileChannel entries = FileChannel.open(entriesFile(), READ);
        FileChannel index = FileChannel.open(indexFile(), READ)) {
      for (long first = 0, until = slots(); first < until; first += SLOTS_AT_ONCE) {
        ByteBuffer run = readSlots(index, first, until);
        for (long id = first; run.hasRemaining(); id++) {
          Slot slot = Slot.readFrom(run);
          if (slot.holdsPointer()) {
            pointers.put(id, pointerAt(entries, slot));
          }
        }
      }
      return pointers;
    } catch (NoSuchFileException e) {
      return Map.of();
    }
  }

  /** What lies beyond the file's end reads as zeros, which lead nowhere. */
  private Pointer pointerAt(FileChannel entries, Slot slot) throws DamagedException {
    ByteBuffer bytes = ByteBuffer.allocate(Pointer.BYTES);
    fill(entries, bytes, slot.offset());
    return Pointer.readFrom(bytes.clear());
  }

  /** Whether the entries go on beyond those in the index. Meaningless while some await a commit. */
  boolean hasLostSlots() throws IOException {
    long bytes = sizeOf(entriesFile());
    try (FileChannel index = FileChannel.open(indexFile(), READ)) {
      return extentOf(index, bytes).bytes() < bytes;
    } catch (NoSuchFileException e) {
      return bytes > 0;
    }
  }

  /**
   * Drops what a commit that never ended has left behind, before the journal supplies it again.
   *
   * <p>After a failed sync, Linux keeps the pages readable but calls them clean, so that no later
   * sync writes them. The index is therefore written once more, although it reads well.
   *
   * @return how many bytes of entries it dropped
   */
  long rollBack() throws IOException {
    try (FileChannel entries = FileChannel.open(entriesFile(), CREATE, WRITE);
        FileChannel index = FileChannel.open(indexFile(), CREATE, READ, WRITE)) {
      long bytes = entries.size();
      Extent extent = extentOf(index, bytes);
      entries.truncate(extent.bytes());
      entries.force(false);
      index.truncate(extent.slots() * Slot.BYTES);
      rewrite(index, 0, extent.slots(), (id, old) -> old);
      return bytes - extent.bytes();
    }
  }

  /**
   * Whether a block cannot be read without which no entry can be added: any of the index, or the
   * last of the indexed entries, which the file system must read in order to write behind it.
   */
  boolean isBlockedByDamage() throws IOException {
    try (FileChannel entries = FileChannel.open(entriesFile(), CREATE, READ, WRITE);
        FileChannel index = FileChannel.open(indexFile(), CREATE, READ, WRITE)) {
      long end = extentOf(index, entries.size()).bytes();
      fill(entries, ByteBuffer.allocate(1), Math.max(0, end - 1));
      return false;
    } catch (DamagedException e) {
      return true;
    }
  }

  /**
   * Ends that state, by means of new files that have all that can still be read at its old offset.
   * What cannot be read goes on looking damaged, so repair fetches it. The caller syncs the folder.
   */
  void salvage() throws IOException {
    ByteBuffer lostSlots = ByteBuffer.allocate(BLOCK_BYTES);
    while (lostSlots.hasRemaining()) {
      lostSlots.putLong(Slot.LOST.offset()).putLong(Slot.LOST.size());
    }
    salvage(indexFile(), lostSlots.array());
    if (isBlockedByDamage()) {
      salvage(entriesFile(), new byte[BLOCK_BYTES]);
    }
  }

  private void salvage(Path file, byte[] inPlaceOfBadBlock) throws IOException {
    // One name for all, so that crashes leave one such file at most.
    Path copy = folder.resolve("salvaged");
    try {
      try (FileChannel from = FileChannel.open(file, READ);
          FileChannel to = FileChannel.open(copy, CREATE, WRITE, TRUNCATE_EXISTING)) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        for (long at = 0, size = from.size(); at < size; at += BLOCK_BYTES) {
          int length = (int) Math.min(BLOCK_BYTES, size - at);
          try {
            fill(from, block.clear().limit(length), at);
          } catch (DamagedException e) {
            block.clear().put(inPlaceOfBadBlock, 0, length);
          }
          for (block.flip(); block.hasRemaining(); ) {
            to.write(block);
          }
        }
        to.force(false);
      }
      Files.move(copy, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  void delete() throws IOException {
    Files.deleteIfExists(entriesFile());
    Files.deleteIfExists(indexFile());
  }

  List<Path> paths() {
    return List.of(entriesFile(), indexFile());
  }

  private Slot slotOf(long entryId, OpenFiles open) throws IOException {
    try {
      ByteBuffer slot = ByteBuffer.allocate(Slot.BYTES);
      fill(open.get(indexFile()), slot, entryId * Slot.BYTES);
      return slot.hasRemaining() ? Slot.NEVER_CAME : Slot.readFrom(slot.flip());
    } catch (NoSuchFileException e) {
      return Slot.NEVER_CAME;
    }
  }

  private Extent extentOf(FileChannel index, long fileBytes) throws IOException {
    long used = 0;
    long end = 0;
    for (long first = 0, until = slots(); first < until; first += SLOTS_AT_ONCE) {
      ByteBuffer run = readSlots(index, first, until);
      for (long id = first; run.hasRemaining(); id++) {
        Slot slot = Slot.readFrom(run);
        used = slot.size() == 0 || slot.equals(Slot.NEVER_CAME) ? used : id + 1;
        end = slot.liesWithin(fileBytes) ? Math.max(end, slot.offset() + slot.size()) : end;
      }
    }
    return new Extent(used, end);
  }

  /** Writes this range of slots, each made from its id and its old value, and syncs them. */
  private void rewrite(
      FileChannel index, long from, long until, BiFunction<Long, Slot, Slot> change)
      throws IOException {
    for (long first = from; first < until; first += SLOTS_AT_ONCE) {
      ByteBuffer run = readSlots(index, first, until);
      for (long id = first; run.hasRemaining(); id++) {
        Slot slot = change.apply(id, Slot.readFrom(run));
        run.position(run.position() - Slot.BYTES).putLong(slot.offset()).putLong(slot.size());
      }
      for (run.flip(); run.hasRemaining(); ) {
        index.write(run, first * Slot.BYTES + run.position());
      }
    }
    index.force(false);
  }

  /** The first slots of this range, with zeros for those beyond the file's end. */
  private ByteBuffer readSlots(FileChannel index, long first, long until) throws DamagedException {
    ByteBuffer run = ByteBuffer.allocate((int) Math.min(SLOTS_AT_ONCE, until - first) * Slot.BYTES);
    fill(index, run, first * Slot.BYTES);
    return run.clear();
  }

  /** Reads until the buffer is full or the file ends. The kernel has retried a read that fails. */
  private void fill(FileChannel file, ByteBuffer bytes, long offset) throws DamagedException {
    try {
      Disk.readInto(bytes, file, offset);
    } catch (IOException e) {
      throw new DamagedException(ledger, e);
    }
  }

  private static long sizeOf(Path file) throws IOException {
    try {
      return Files.size(file);
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  private Path entriesFile() {
    return fileEndingIn(".entries");
  }

  private Path indexFile() {
    return fileEndingIn(".index");
  }

  private Path fileEndingIn(String ending) {
    return folder.resolve(ledger + ending + (ManifestTail.isStoredAs(ledger) ? ".tail" : ""));
  }
}
