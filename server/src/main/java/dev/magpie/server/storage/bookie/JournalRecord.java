package dev.magpie.server.storage.bookie;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header that goes before each entry in the journal, whose own framing has no checksums.
 *
 * <p>It begins with the journal's <em>tag</em>, a random number by which a replay finds the records
 * without believing any length. No sender knows the tag, so none can make its events pass for one.
 *
 * @param number the records of a journal count from 0
 * @param synced when this one was made, the records below this number were synced
 * @param checkpointed and those below this number were safe in the ledgers' files
 * @param ledger with the next, names the entry even if its own bytes rot
 * @param entryBytes 0 in a record that only reports those two numbers
 */
record JournalRecord(
    long number, long synced, long checkpointed, long ledger, long entryId, int entryBytes) {
  static final int HEADER_BYTES = 6 * Long.BYTES + 2 * Integer.BYTES;
  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  /** Into an empty buffer. */
  ByteBuf writeTo(ByteBuf out, long tag) {
    out.writeLong(tag).writeLong(number).writeLong(synced).writeLong(checkpointed);
    out.writeLong(ledger).writeLong(entryId).writeInt(entryBytes);
    return out.writeInt(checksumOf(out.nioBuffer()));
  }

  /** Null if it is not intact. */
  static @Nullable JournalRecord parse(ByteBuffer header) {
    if (checksumOf(header.slice(0, CHECKED_BYTES)) != header.getInt(CHECKED_BYTES)) {
      return null;
    }
    header.position(Long.BYTES);
    return new JournalRecord(
        header.getLong(),
        header.getLong(),
        header.getLong(),
        header.getLong(),
        header.getLong(),
        header.getInt());
  }

  private static int checksumOf(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
