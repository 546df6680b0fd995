package dev.magpie.server.storage.fleet;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a ledger, in BookKeeper's CRC32C format.
 *
 * @param id its place in the ledger
 * @param lastConfirmed every entry up to this id was durable when this one was made
 * @param ledgerBytes the size of the ledger's payloads up to and with this one
 */
public record LedgerEntry(
    long ledger, long id, long lastConfirmed, long ledgerBytes, int checksum, byte[] payload) {
  private static final int HEADER_BYTES = 4 * Long.BYTES;
  private static final int PAYLOAD_OFFSET = HEADER_BYTES + Integer.BYTES;
  private static final long ANNOUNCEMENT_ID = Long.MAX_VALUE;

  public static LedgerEntry of(
      long ledger, long id, long lastConfirmed, long ledgerBytes, byte[] payload) {
    CRC32C crc = new CRC32C();
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    crc.update(
        header.putLong(ledger).putLong(id).putLong(lastConfirmed).putLong(ledgerBytes).flip());
    crc.update(payload);
    return new LedgerEntry(ledger, id, lastConfirmed, ledgerBytes, (int) crc.getValue(), payload);
  }

  /** Takes the place of an entry that was given up. It confirms nothing. */
  public static LedgerEntry tombstone(long ledger, long id) {
    return of(ledger, id, -1, -1, new byte[0]);
  }

  /**
   * An append that is not stored. It only brings a bookie the writer's count of roll-overs, and is
   * answered without the disk.
   */
  public static LedgerEntry announcement(long ledger) {
    return of(ledger, ANNOUNCEMENT_ID, -1, 0, new byte[0]);
  }

  public static boolean isAnnouncement(ByteBuf bytes) {
    return idOf(bytes) == ANNOUNCEMENT_ID;
  }

  public boolean isTombstone() {
    return ledgerBytes < 0;
  }

  public static boolean isTombstone(ByteBuf bytes) {
    return bytes.getLong(bytes.readerIndex() + 3 * Long.BYTES) < 0;
  }

  public static boolean isIntact(ByteBuf bytes) {
    if (bytes.readableBytes() < PAYLOAD_OFFSET) {
      return false;
    }
    int at = bytes.readerIndex();
    CRC32C crc = new CRC32C();
    crc.update(bytes.nioBuffer(at, HEADER_BYTES));
    crc.update(bytes.nioBuffer(at + PAYLOAD_OFFSET, bytes.readableBytes() - PAYLOAD_OFFSET));
    return (int) crc.getValue() == bytes.getInt(at + HEADER_BYTES);
  }

  public static long ledgerOf(ByteBuf bytes) {
    return bytes.getLong(bytes.readerIndex());
  }

  public static long idOf(ByteBuf bytes) {
    return bytes.getLong(bytes.readerIndex() + Long.BYTES);
  }

  public static byte[] payloadOf(ByteBuf bytes) {
    return ByteBufUtil.getBytes(
        bytes, bytes.readerIndex() + PAYLOAD_OFFSET, bytes.readableBytes() - PAYLOAD_OFFSET);
  }

  /** A copy of the entry, or null if it is damaged. */
  static @Nullable LedgerEntry parse(ByteBuf bytes) {
    if (!isIntact(bytes)) {
      return null;
    }
    ByteBuf in = bytes.slice();
    return new LedgerEntry(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        ByteBufUtil.getBytes(in));
  }

  public int size() {
    return PAYLOAD_OFFSET + payload.length;
  }

  public ByteBuf writeTo(ByteBuf out) {
    out.writeLong(ledger).writeLong(id).writeLong(lastConfirmed).writeLong(ledgerBytes);
    return out.writeInt(checksum).writeBytes(payload);
  }
}
