package dev.magpie.server.metadata.voter;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.zip.Adler32;

/**
 * Mends what a power cut leaves at the end of ZooKeeper's newest log. It can strike all voters at
 * once, so it must not pass for damage. A write that it tore was never synced, nor acknowledged.
 */
final class LogEnd {
  private static final int FILE_HEADER_BYTES = 16;
  // A record is a checksum, a length, that many bytes, and one that marks its end.
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int SECTOR_BYTES = 512;

  private LogEnd() {}

  static void mend(Path log) throws IOException {
    byte[] bytes = Files.readAllBytes(log);
    if (isBlank(bytes, 0, bytes.length)) {
      Files.delete(log);
      return;
    }
    int torn = tornRecordIn(bytes);
    if (torn > 0) {
      try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
        file.truncate(torn).force(true);
      }
    }
  }

  /** Where the last record begins if it fails its checksum and lacks a whole sector, or else 0. */
  private static int tornRecordIn(byte[] bytes) {
    ByteBuffer log = ByteBuffer.wrap(bytes);
    int record = FILE_HEADER_BYTES;
    while (record + RECORD_HEADER_BYTES < bytes.length) {
      int body = record + RECORD_HEADER_BYTES;
      int length = log.getInt(record + Long.BYTES);
      if (length <= 0 || length >= bytes.length - body) {
        return 0;
      }
      int end = body + length + 1;
      Adler32 checksum = new Adler32();
      checksum.update(bytes, body, length);
      if (checksum.getValue() != log.getLong(record)) {
        return isBlank(bytes, end, bytes.length) && lacksSector(bytes, body, end) ? record : 0;
      }
      record = end;
    }
    return 0;
  }

  private static boolean lacksSector(byte[] bytes, int from, int to) {
    return IntStream.range((from + SECTOR_BYTES - 1) / SECTOR_BYTES, to / SECTOR_BYTES)
        .anyMatch(sector -> isBlank(bytes, sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES));
  }

  private static boolean isBlank(byte[] bytes, int from, int to) {
    return IntStream.range(from, to).allMatch(at -> bytes[at] == 0);
  }
}
