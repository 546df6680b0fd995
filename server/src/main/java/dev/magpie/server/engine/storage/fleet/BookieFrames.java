package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.contracts.log.LogStore;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.zip.CRC32C;

/**
 * What travels between a node and a bookie. A frame is its length, a header, the checksum of those
 * two, and a body. A body holds only entries, which have checksums of their own.
 *
 * <p>A connection can outlive the resume of either machine from a snapshot. It may then bring the
 * reply to a forgotten request, or a frame that is spliced from old and new bytes. So a reply names
 * its request by id and checksum, and a request's checksum covers that of its entry.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals go on the wire, and FormatShapesTest holds them fast.
public final class BookieFrames {
  public static final int MAX_FRAME_BYTES = LogStore.MAX_ENTRY_BYTES + (1 << 20);

  /** Enough for either kind of header. */
  public static final int HEADER_BYTES = 64;

  /**
   * A probe and its answer are longer than a packet. So a link that loses full packets, as with a
   * wrong MTU, fails them just as it fails entries.
   */
  public static final int PROBE_BYTES = 1500;

  /** Each stands for the method of {@link Bookies} with its name. */
  public enum Operation {
    APPEND,
    RESTORE,
    OFFER,
    FENCE_AND_READ,
    READ,
    PROBE,
    EXTENT;

    boolean storesAnEntry() {
      return this == APPEND || this == RESTORE || this == OFFER;
    }
  }

  private static final Operation[] OPERATIONS = Operation.values();

  /**
   * A request's header.
   *
   * @param run the latest run of the addressee's bookie that the sender knows of
   * @param argument how many roll-overs an append counts, or how many entries a read wants
   * @param entryChecksum that of the entry in the body, if there is one
   */
  public record Request(
      Operation operation,
      BookieIncarnation to,
      long run,
      long ledger,
      long entryId,
      int argument,
      int entryChecksum) {
    /** Gives what the reply must repeat. */
    public Ticket writeTo(ByteBuf out, long id, int bodyBytes) {
      int start = out.writerIndex();
      out.writeInt(0).writeLong(id).writeByte(operation.ordinal());
      out.writeLong(to.name()).writeLong(run).writeLong(ledger).writeLong(entryId);
      out.writeInt(argument).writeInt(entryChecksum);
      return new Ticket(id, seal(out, start, bodyBytes));
    }
  }

  /** Names one request. */
  public record Ticket(long id, int checksum) {}

  public record Received(Ticket ticket, Request request) {
    /** Leaves the frame at its body. */
    public static Received readFrom(ByteBuf frame) {
      int start = frame.readerIndex();
      long id = frame.skipBytes(Integer.BYTES).readLong();
      Request request =
          new Request(
              OPERATIONS[frame.readByte()],
              new BookieIncarnation(frame.readLong()),
              frame.readLong(),
              frame.readLong(),
              frame.readLong(),
              frame.readInt(),
              frame.readInt());
      Ticket ticket = new Ticket(id, verify(frame, start));
      if (frame.isReadable()
          && !(LedgerEntry.isIntact(frame)
              && LedgerEntry.checksumOf(frame) == request.entryChecksum())) {
        throw new CorruptedFrameException("an entry was damaged on its way");
      }
      return new Received(ticket, request);
    }
  }

  /**
   * A reply's header. In its body, each entry follows its size.
   *
   * @param outcome one of the constants here, or the ordinal of {@link Bookies.Added} or {@link
   *     Bookies.Knows}
   */
  public record Reply(Ticket ticket, int outcome) {
    public static final int DONE = 0;
    public static final int FAILED = -1;

    /** The request was for another node, or for a later run. */
    public static final int MISADDRESSED = -2;

    public void writeTo(ByteBuf out, int bodyBytes) {
      int start = out.writerIndex();
      out.writeInt(0).writeLong(ticket.id()).writeInt(ticket.checksum()).writeByte(outcome);
      seal(out, start, bodyBytes);
    }

    /** Leaves the frame at its body. */
    static Reply readFrom(ByteBuf frame) {
      int start = frame.readerIndex();
      frame.skipBytes(Integer.BYTES);
      Reply reply = new Reply(new Ticket(frame.readLong(), frame.readInt()), frame.readByte());
      verify(frame, start);
      return reply;
    }
  }

  private BookieFrames() {}

  public static ChannelHandler splitter() {
    LengthFieldBasedFrameDecoder splitter =
        new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES);
    // A frame that takes several reads is then not copied together.
    splitter.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    return splitter;
  }

  /** Fills in the length, and ends the header with its checksum. */
  private static int seal(ByteBuf out, int start, int bodyBytes) {
    // The length leaves out its own four bytes, and counts those of the checksum.
    out.setInt(start, out.writerIndex() - start + bodyBytes);
    int checksum = checksumOf(out, start, out.writerIndex());
    out.writeInt(checksum);
    return checksum;
  }

  private static int verify(ByteBuf frame, int start) {
    int checksum = checksumOf(frame, start, frame.readerIndex());
    if (frame.readInt() != checksum) {
      throw new CorruptedFrameException("a header was damaged on its way");
    }
    return checksum;
  }

  private static int checksumOf(ByteBuf bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.nioBuffer(from, to - from));
    return (int) crc.getValue();
  }
}
