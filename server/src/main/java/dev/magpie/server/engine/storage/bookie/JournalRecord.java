package dev.magpie.server.engine.storage.bookie;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header that goes before each entry in the journal.
 *
 * <p>It begins with the journal's <em>tag</em>, a random number by which a replay finds the records
 * without believing any length. No sender knows the tag, so none can make its events pass for one.
 *
 * @param number the records of a journal count from 0
 * @param synced when this one was made, the records below this number were synced
 * @param checkpointed and those below this number were safe in the ledgers' files
 * @param ledger with the next, names the entry even if its own bytes rot
 * @param entryBytes 0 in a record that only reports those two numbers
 * @param stays the entry stays where it is, and its ledger's file gets a {@link Pointer} to it.
 *     This is stored in the top bit of the size.
 */
record JournalRecord(
    long number,
    long synced,
    long checkpointed,
    long ledger,
    long entryId,
    int entryBytes,
    boolean stays) {
  static final int HEADER_BYTES = 6 * Long.BYTES + 2 * Integer.BYTES;
  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  ByteBuf writeTo(ByteBuf out, long tag) {
    int start = out.writerIndex();
    out.writeLong(tag).writeLong(number).writeLong(synced).writeLong(checkpointed);
    out.writeLong(ledger)
        .writeLong(entryId)
        .writeInt(stays ? entryBytes | Integer.MIN_VALUE : entryBytes);
    return out.writeInt(checksumOf(out.nioBuffer(start, CHECKED_BYTES)));
  }

  /** Null if it is not intact. */
  static @Nullable JournalRecord parse(ByteBuffer header) {
    if (checksumOf(header.slice(0, CHECKED_BYTES)) != header.getInt(CHECKED_BYTES)) {
      return null;
    }
    int size = header.getInt(CHECKED_BYTES - Integer.BYTES);
    header.position(Long.BYTES);
    return new JournalRecord(
        header.getLong(),
        header.getLong(),
        header.getLong(),
        header.getLong(),
        header.getLong(),
        size & Integer.MAX_VALUE,
        size < 0);
  }

  /** What it adds to its ledger's file. */
  int ledgerBytes() {
    return stays ? Pointer.BYTES : entryBytes;
  }

  private static int checksumOf(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
