package dev.magpie.server.engine.storage.fleet;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a ledger, in BookKeeper's CRC32C format.
 *
 * @param id its place in the ledger
 * @param previous the checksum of the entry before it. It is stored in the upper half of
 *     BookKeeper's field for {@code lastConfirmed}, and means nothing in a ledger of Magpie 0.3.
 * @param lastConfirmed every entry up to this id was durable when this one was made
 * @param ledgerBytes the size of the ledger's payloads up to and with this one
 */
public record LedgerEntry(
    long ledger,
    long id,
    int previous,
    long lastConfirmed,
    long ledgerBytes,
    int checksum,
    byte[] payload) {
  private static final int HEADER_BYTES = 4 * Long.BYTES;
  private static final int PAYLOAD_OFFSET = HEADER_BYTES + Integer.BYTES;
  private static final long ANNOUNCEMENT_ID = Long.MAX_VALUE;

  /** One that follows no other. */
  public static LedgerEntry of(
      long ledger, long id, long lastConfirmed, long ledgerBytes, byte[] payload) {
    return of(ledger, id, lastConfirmed < 0 ? -1 : 0, lastConfirmed, ledgerBytes, payload);
  }

  private static LedgerEntry of(
      long ledger, long id, int previous, long lastConfirmed, long ledgerBytes, byte[] payload) {
    CRC32C crc = new CRC32C();
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putLong(ledger).putLong(id);
    crc.update(
        header.putInt(previous).putInt(Math.toIntExact(lastConfirmed)).putLong(ledgerBytes).flip());
    crc.update(payload);
    return new LedgerEntry(
        ledger, id, previous, lastConfirmed, ledgerBytes, (int) crc.getValue(), payload);
  }

  /** The entry after this one. */
  public LedgerEntry next(long nowConfirmed, byte[] nextPayload) {
    return of(
        ledger, id + 1, checksum, nowConfirmed, ledgerBytes + nextPayload.length, nextPayload);
  }

  /** Whether it comes right after the other, but was written behind another version of that. */
  public boolean contradicts(@Nullable LedgerEntry before) {
    return before != null
        && before.id == id - 1
        && !before.isTombstone()
        && !isTombstone()
        && previous != before.checksum;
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
    for (ByteBuffer piece :
        bytes.nioBuffers(at + PAYLOAD_OFFSET, bytes.readableBytes() - PAYLOAD_OFFSET)) {
      crc.update(piece);
    }
    return (int) crc.getValue() == checksumOf(bytes);
  }

  public static long ledgerOf(ByteBuf bytes) {
    return bytes.getLong(bytes.readerIndex());
  }

  public static long idOf(ByteBuf bytes) {
    return bytes.getLong(bytes.readerIndex() + Long.BYTES);
  }

  public static int previousOf(ByteBuf bytes) {
    return bytes.getInt(bytes.readerIndex() + 2 * Long.BYTES);
  }

  public static long lastConfirmedOf(ByteBuf bytes) {
    return bytes.getInt(bytes.readerIndex() + 2 * Long.BYTES + Integer.BYTES);
  }

  public static int checksumOf(ByteBuf bytes) {
    return bytes.getInt(bytes.readerIndex() + HEADER_BYTES);
  }

  public static byte[] payloadOf(ByteBuf bytes) {
    return ByteBufUtil.getBytes(
        bytes, bytes.readerIndex() + PAYLOAD_OFFSET, bytes.readableBytes() - PAYLOAD_OFFSET);
  }

  /** A copy of the entry, or null if it is damaged. */
  public static @Nullable LedgerEntry parse(ByteBuf bytes) {
    if (!isIntact(bytes)) {
      return null;
    }
    ByteBuf in = bytes.slice();
    return new LedgerEntry(
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readInt(),
        in.readLong(),
        in.readInt(),
        ByteBufUtil.getBytes(in));
  }

  public int size() {
    return PAYLOAD_OFFSET + payload.length;
  }

  public ByteBuf writeTo(ByteBuf out) {
    out.writeLong(ledger).writeLong(id).writeInt(previous).writeInt((int) lastConfirmed);
    return out.writeLong(ledgerBytes).writeInt(checksum).writeBytes(payload);
  }
}
