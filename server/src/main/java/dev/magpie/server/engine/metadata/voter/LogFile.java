package dev.magpie.server.engine.metadata.voter;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.TxnLogEntry;
import org.apache.zookeeper.server.util.SerializeUtils;

/**
 * One of ZooKeeper's logs, as a crash or a failed write left it. Those can strike all voters at
 * once, so they must not pass for damage. A write that they tore was never synced, nor
 * acknowledged, and neither was any behind it.
 */
final class LogFile {
  /** A write's position, and the time that its leader gave it. */
  record Stamp(long zxid, long timeMs) {}

  private static final int FILE_HEADER_BYTES = 16;
  // A record is a checksum, a length, that many bytes, and one that marks its end.
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  // A write begins with its session, its number in that, and its position.
  private static final int ZXID_OFFSET = RECORD_HEADER_BYTES + Long.BYTES + Integer.BYTES;
  private static final byte END_MARK = 'B';
  // ZooKeeper reads no longer record.
  private static final int MAX_RECORD_BYTES = 2 << 20;
  private static final int SECTOR_BYTES = 512;
  private static final int BLOCK_BYTES = 64 << 10;

  private final Path path;
  private final long size;
  // Where the sound records end, and where the last byte that is not padding does.
  private final long soundEnd;
  private final long dataEnd;
  private final boolean torn;

  /**
   * Only reads. Throws on damage that ZooKeeper would take for the end of the log.
   *
   * @param first the position of its first write
   * @param synced the writes up to this one are known to have been synced
   */
  LogFile(Path path, long first, long synced) throws IOException {
    this.path = path;
    try (FileChannel file = FileChannel.open(path)) {
      size = file.size();
      dataEnd = dataEnd(file);
      long at = FILE_HEADER_BYTES;
      long lastSound = first - 1;
      for (long next = endOfRecord(file, at); next > 0; next = endOfRecord(file, at)) {
        lastSound = read(file, at + ZXID_OFFSET, Long.BYTES).getLong();
        at = next;
      }
      soundEnd = at;
      torn =
          dataEnd > soundEnd
              && isTorn(read(file, at, RECORD_HEADER_BYTES + MAX_RECORD_BYTES), lastSound < synced);
    }
  }

  /**
   * Drops a torn write and all behind it, and puts the rest on disk. What we have just read may be
   * only in the kernel's cache, and after a failed fsync no later one would write it, so we write
   * it again.
   */
  void settle() throws IOException {
    if (dataEnd == 0 || size < FILE_HEADER_BYTES || (torn && soundEnd == FILE_HEADER_BYTES)) {
      Files.delete(path);
      return;
    }
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      if (torn) {
        file.truncate(soundEnd);
      }
      long end = Math.min(soundEnd, size);
      for (long at = 0; at < end; at += BLOCK_BYTES) {
        ByteBuffer block = read(file, at, (int) Math.min(BLOCK_BYTES, end - at));
        while (block.hasRemaining()) {
          file.write(block, at + block.position());
        }
      }
      file.force(true);
    }
  }

  /** Shows the sound writes at the start of a log, until {@code more} says no. Only reads. */
  static void visitWrites(Path path, Predicate<Stamp> more) throws IOException {
    visitEntries(
        path,
        write -> more.test(new Stamp(write.getHeader().getZxid(), write.getHeader().getTime())));
  }

  /** The same, with the whole of each write. */
  static void visitEntries(Path path, Predicate<TxnLogEntry> more) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      long at = FILE_HEADER_BYTES;
      for (long next = endOfRecord(file, at); next > 0; next = endOfRecord(file, at)) {
        long start = at + RECORD_HEADER_BYTES;
        byte[] write = read(file, start, (int) (next - 1 - start)).array();
        if (!more.test(SerializeUtils.deserializeTxn(write))) {
          return;
        }
        at = next;
      }
    }
  }

  /** Negative unless a sound record begins here. */
  private static long endOfRecord(FileChannel file, long at) throws IOException {
    ByteBuffer header = read(file, at, RECORD_HEADER_BYTES);
    int length = header.getInt(Long.BYTES);
    if (length <= 0 || length > MAX_RECORD_BYTES) {
      return -1;
    }
    byte[] body = read(file, at + RECORD_HEADER_BYTES, length + 1).array();
    Adler32 checksum = new Adler32();
    checksum.update(body, 0, length);
    return checksum.getValue() == header.getLong(0) && body[length] == END_MARK
        ? at + RECORD_HEADER_BYTES + length + 1
        : -1;
  }

  /** Whether the unsound record that begins these bytes lacks a sector, and may end the log. */
  private boolean isTorn(ByteBuffer record, boolean wasSynced) throws IOException {
    long data = Math.min(record.limit(), dataEnd - soundEnd);
    Adler32 checksum = new Adler32();
    for (int at = RECORD_HEADER_BYTES; at < data - 1; at++) {
      checksum.update(record.get(at));
      if (checksum.getValue() == record.getLong(0) && record.get(at + 1) != 0) {
        throw new IOException(path.getFileName() + " has a whole write with a damaged frame");
      }
    }
    long end = RECORD_HEADER_BYTES + 1L + record.getInt(Long.BYTES);
    if ((wasSynced && soundEnd + end < dataEnd) || end > record.limit()) {
      return false;
    }
    // The first sector may also hold earlier records. A checksum's upper half is always zeros.
    for (int from = 0, to = SECTOR_BYTES - (int) (soundEnd % SECTOR_BYTES);
        from < end;
        from = to, to += SECTOR_BYTES) {
      if (to > Integer.BYTES
          && IntStream.range(from, Math.min(to, record.limit()))
              .allMatch(at -> record.get(at) == 0)) {
        return true;
      }
    }
    return false;
  }

  private static long dataEnd(FileChannel file) throws IOException {
    for (long end = file.size(); end > 0; end -= BLOCK_BYTES) {
      long start = Math.max(0, end - BLOCK_BYTES);
      ByteBuffer block = read(file, start, (int) (end - start));
      for (int at = block.limit(); at > 0; at--) {
        if (block.get(at - 1) != 0) {
          return start + at;
        }
      }
    }
    return 0;
  }

  /** Beyond the end of the file, the bytes are zeros, like its padding. */
  private static ByteBuffer read(FileChannel file, long at, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    int got = 0;
    while (bytes.hasRemaining() && got >= 0) {
      got = file.read(bytes, at + bytes.position());
    }
    return bytes.clear();
  }
}
