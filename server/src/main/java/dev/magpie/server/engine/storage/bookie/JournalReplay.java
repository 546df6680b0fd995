package dev.magpie.server.engine.storage.bookie;

import static dev.magpie.server.engine.storage.bookie.JournalRecord.HEADER_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the intact entries that an earlier run's last checkpoint did not cover from its journal
 * into the ledgers' files, and finds out whether one that may have been acknowledged is missing. It
 * changes no byte of the journal, so it can fail at any point and be run again.
 *
 * <p>A power cut or a failed write tears a journal's end, maybe on every machine at once, and that
 * is not damage. It leaves sectors unwritten, which read as zeros. So a missing record is damage if
 * a later one says that it was synced, or if it is there in full and fails its checksum.
 */
final class JournalReplay implements Closeable {
  private static final int SECTOR_BYTES = 512;
  private static final int SEARCH_BYTES = 4096;
  // A record whose tag has rotted must still be noticed. Chance comes this close once in 10^13.
  private static final int TAG_BITS_OFF = 4;

  enum Outcome {
    WHOLE,
    DAMAGED,
    /** A read failed, which may pass. */
    UNREADABLE
  }

  /** What there is of an entry, from worst to best. A replay never puts a worse over a better. */
  private enum Copy {
    /** It is missing or damaged. */
    NONE,
    TOMBSTONE,
    ENTRY;

    static Copy ofIntact(ByteBuf entry) {
      return LedgerEntry.isTombstone(entry) ? TOMBSTONE : ENTRY;
    }
  }

  /** Where a record lies, with its header. */
  private record Place(long number, Path file, long at, int bytes) {}

  private final long tag;
  private final Path ledgers;
  private final Set<Long> discarded;
  private final boolean givesUpReading;
  // By ledger, the bytes that its roll-back dropped, less those of its entries in the journal.
  private final Map<Long, Long> owed = new HashMap<>();
  private final Map<Long, LedgerFiles.Appender> appenders = new HashMap<>();
  private final Set<Long> found = new HashSet<>();
  // The last records, which no later one says were synced.
  private final Deque<Place> tail = new ArrayDeque<>();
  private long next;
  // The records from the first number up to the second must all be found.
  private long checkpointed;
  private long synced;
  private boolean unreadable;
  private boolean keeping;

  private JournalReplay(long tag, Disk disk, boolean givesUpReading) {
    this.givesUpReading = givesUpReading;
    this.tag = tag;
    this.ledgers = disk.ledgers();
    this.discarded = disk.discarded();
  }

  /**
   * Returns once the entries are synced.
   *
   * @param givesUpReading what cannot be read is taken for damage, and not for a passing failure
   */
  static Outcome replay(Path journal, long tag, Disk disk, boolean givesUpReading)
      throws IOException {
    try (JournalReplay replay = new JournalReplay(tag, disk, givesUpReading);
        Stream<Path> files = Files.list(journal)) {
      List<Path> inOrder =
          files.map(replay::withRecords).filter(file -> !Files.notExists(file)).sorted().toList();
      replay.scan(inOrder);
      for (Path file : inOrder) {
        replay.syncTail(file);
      }
      // Only now is it known which records the last checkpoint covered.
      replay.keeping = true;
      replay.scan(inOrder);
      for (LedgerFiles.Appender appender : replay.appenders.values()) {
        appender.commit();
      }
      Disk.sync(disk.ledgers());
      if (replay.unreadable) {
        return Outcome.UNREADABLE;
      }
      // A crash leaves nothing unindexed that is not in the journal, so more is a damaged index.
      return replay.owed.values().stream().allMatch(bytes -> bytes <= 0)
              && LongStream.range(replay.checkpointed, replay.synced)
                  .allMatch(replay.found::contains)
          ? Outcome.WHOLE
          : Outcome.DAMAGED;
    }
  }

  @Override
  public void close() throws IOException {
    for (LedgerFiles.Appender appender : appenders.values()) {
      appender.close();
    }
  }

  private Path withRecords(Path file) {
    return SharedFiles.isMarker(file)
        ? SharedFiles.pathOf(ledgers, SharedFiles.numberOf(file))
        : file;
  }

  private void scan(List<Path> files) throws IOException {
    next = 0;
    for (Path file : files) {
      scan(file);
    }
  }

  private void scan(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ)) {
      for (long at = 0, size = file.size(); at < size; ) {
        ByteBuffer block = read(file, at, SEARCH_BYTES + Long.BYTES);
        int skip = 0;
        while (skip < SEARCH_BYTES && Long.bitCount(block.getLong(skip) ^ tag) > TAG_BITS_OFF) {
          skip++;
        }
        at += skip + (skip < SEARCH_BYTES ? take(path, file, at + skip) : 0);
      }
    }
  }

  /**
   * The ledgers' files must hold nothing that a power cut could still take from the journal. After
   * a failed sync, Linux keeps the pages readable but calls them clean, so a second sync would skip
   * them. The records that it may have concerned are therefore written over themselves first.
   */
  private void syncTail(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      while (!tail.isEmpty() && tail.getFirst().file().equals(path)) {
        Place place = tail.removeFirst();
        ByteBuffer bytes = ByteBuffer.allocate(place.bytes());
        tryToRead(bytes, file, place.at());
        for (bytes.flip(); bytes.hasRemaining(); ) {
          file.write(bytes, place.at() + bytes.position());
        }
      }
      file.force(false);
    }
  }

  /** Deals with the record that begins here, and says how much to skip. */
  private int take(Path path, FileChannel file, long at) throws IOException {
    JournalRecord record = JournalRecord.parse(read(file, at, HEADER_BYTES));
    if (record == null) {
      if (!isTorn(file, at, HEADER_BYTES)) {
        synced = Math.max(synced, next + 1);
      }
      next++;
      return Long.BYTES;
    }
    next = record.number() + 1;
    synced = Math.max(synced, record.synced());
    checkpointed = Math.max(checkpointed, record.checkpointed());
    if (!keeping) {
      while (!tail.isEmpty() && tail.getFirst().number() < record.synced()) {
        tail.removeFirst();
      }
      tail.addLast(new Place(record.number(), path, at, HEADER_BYTES + record.entryBytes()));
    }
    if (!keeping || record.number() < checkpointed) {
      return HEADER_BYTES + record.entryBytes();
    }
    ByteBuf entry = Unpooled.wrappedBuffer(read(file, at + HEADER_BYTES, record.entryBytes()));
    if (record.entryBytes() == 0 || discarded.contains(record.ledger())) {
      found.add(record.number());
    } else if (LedgerEntry.isIntact(entry)
        || !isTorn(file, at + HEADER_BYTES, record.entryBytes())) {
      found.add(record.number());
      keep(record, entry, record.stays() ? pointerTo(record, path, at).toBytes() : entry);
    }
    return HEADER_BYTES + record.entryBytes();
  }

  private static Pointer pointerTo(JournalRecord record, Path file, long at) {
    return new Pointer(
        SharedFiles.numberOf(file), Math.toIntExact(at + HEADER_BYTES), record.entryBytes());
  }

  /** Whether a sector's worth of zeros reaches into these bytes. */
  private boolean isTorn(FileChannel file, long at, int length) {
    long from = Math.max(0, at - SECTOR_BYTES + 1);
    ByteBuffer around = read(file, from, (int) (at - from) + length + SECTOR_BYTES - 1);
    int zeros = 0;
    while (around.hasRemaining() && zeros < SECTOR_BYTES) {
      zeros = around.get() == 0 ? zeros + 1 : 0;
    }
    return zeros == SECTOR_BYTES;
  }

  /** An entry that has rotted is marked in its ledger's index, and casts no doubt on the others. */
  private void keep(JournalRecord record, ByteBuf entry, ByteBuf entryOrPointer)
      throws IOException {
    LedgerFiles files = new LedgerFiles(ledgers, record.ledger());
    Long before = owed.get(record.ledger());
    if (before == null && files.isBlockedByDamage()) {
      if (!givesUpReading) {
        throw new LedgerFiles.DamagedException(record.ledger(), null);
      }
      files.salvage();
    }
    owed.put(record.ledger(), (before == null ? files.rollBack() : before) - record.ledgerBytes());
    LedgerFiles.Appender appender = appenders.get(record.ledger());
    Copy offered = LedgerEntry.isIntact(entry) ? Copy.ofIntact(entry) : Copy.NONE;
    boolean replayed = appender != null && appender.has(record.entryId());
    Copy stored = storedCopy(files, record.entryId(), offered == Copy.ENTRY ? entry : null);
    if (replayed ? offered != Copy.ENTRY : stored != Copy.NONE && stored.compareTo(offered) >= 0) {
      return;
    }
    if (appender == null) {
      appender = files.appender();
      appenders.put(record.ledger(), appender);
    }
    if (offered == Copy.NONE) {
      appender.markLost(record.entryId());
    } else {
      appender.append(new long[] {record.entryId()}, entryOrPointer);
    }
  }

  /**
   * @param later an intact entry from the journal. Repair has put it in the place of any other
   *     version.
   */
  private static Copy storedCopy(LedgerFiles files, long entryId, @Nullable ByteBuf later)
      throws IOException {
    try (OpenFiles open = new OpenFiles()) {
      ByteBuf stored = files.read(entryId, open);
      if (stored == null) {
        return Copy.NONE;
      }
      Copy copy = later == null || later.equals(stored) ? Copy.ofIntact(stored) : Copy.NONE;
      stored.release();
      return copy;
    } catch (LedgerFiles.DamagedException e) {
      return Copy.NONE;
    }
  }

  /** With zeros for what lies beyond the end, or cannot be read. */
  private ByteBuffer read(FileChannel file, long at, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    tryToRead(bytes, file, at);
    return bytes.clear();
  }

  private void tryToRead(ByteBuffer bytes, FileChannel file, long at) {
    try {
      Disk.readInto(bytes, file, at);
    } catch (IOException e) {
      unreadable = true;
    }
  }
}
