package dev.magpie.summary.wire;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * The frame around a summary that travels alone: a byte for its kind, a byte for the version of its
 * form, the body, and the CRC32C of all three (big-endian).
 *
 * @param kind a letter that no other type uses
 * @param version 1 to 255, raised whenever the body's form changes
 * @param oldest the oldest version that is still read
 */
public record Envelope(char kind, int version, int oldest) {
  private static final int HEADER_BYTES = 2;
  private static final int MOST_UNMEASURED_BYTES = 1 << 20;
  private static final int MOST_MEASURED_AT_ONCE = 256;

  public Envelope(char kind, int version) {
    this(kind, version, version);
  }

  public byte[] wrap(Consumer<WireWriter> body) {
    return withChecksum(write(body, new WireWriter()));
  }

  /** The same bytes. A large body is first run to measure it, so that no buffer has to grow. */
  public byte[] wrapMeasured(Consumer<WireWriter> body) {
    WireWriter out = write(body, new WireWriter(64, MOST_UNMEASURED_BYTES));
    if (out.dropped() > 0) {
      out = write(body, new WireWriter(out.dropped() + out.size(), Integer.MAX_VALUE));
    }
    return withChecksum(out);
  }

  /**
   * The same bytes, or none if their size is refused. That size is found first, without copying any
   * array of the body.
   */
  public Optional<byte[]> wrapIf(IntPredicate fits, Consumer<WireWriter> body) {
    WireWriter measure =
        write(body, new WireWriter(2 * MOST_MEASURED_AT_ONCE, MOST_MEASURED_AT_ONCE));
    int size = measure.dropped() + measure.size();
    return fits.test(size + Integer.BYTES)
        ? Optional.of(withChecksum(write(body, new WireWriter(size, Integer.MAX_VALUE))))
        : Optional.empty();
  }

  private WireWriter write(Consumer<WireWriter> body, WireWriter out) {
    out.writeByte(kind);
    out.writeByte(version);
    body.accept(out);
    return out;
  }

  private static byte[] withChecksum(WireWriter out) {
    byte[] bytes = out.toByteArray(Integer.BYTES);
    ByteBuffer.wrap(bytes).putInt(out.size(), checksum(bytes, out.size()));
    return bytes;
  }

  /**
   * Checks the frame and reads the body, which must use up its bytes. A constructor that refuses
   * what was read, or a sum that overflows, also counts as damage.
   *
   * @throws DamagedBytesException if anything is amiss
   */
  public <T> T unwrap(byte[] bytes, Function<WireReader, T> body) {
    return unwrapAny(bytes, (in, found) -> body.apply(in));
  }

  /** The same for a body that has had several forms. Its reader is told the version. */
  public <T> T unwrapAny(byte[] bytes, BiFunction<WireReader, Integer, T> body) {
    int checked = bytes.length - Integer.BYTES;
    WireReader.check(checked >= HEADER_BYTES, "it ends too early");
    WireReader.check(
        ByteBuffer.wrap(bytes).getInt(checked) == checksum(bytes, checked), "wrong checksum");
    WireReader in = new WireReader(bytes, 0, checked);
    WireReader.check(in.readByte() == kind, "it is another kind of summary");
    int found = in.readByte();
    if (found < oldest || found > version) {
      throw new DamagedBytesException("version " + found + ", but this build reads " + version);
    }
    try {
      T value = body.apply(in, found);
      WireReader.check(in.remaining() == 0, "bytes follow its end");
      return value;
    } catch (DamagedBytesException e) {
      throw e;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new DamagedBytesException(String.valueOf(e.getMessage()));
    }
  }

  /** A reader at the start of the body, with nothing checked. */
  public WireReader peek(byte[] bytes) {
    return new WireReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
