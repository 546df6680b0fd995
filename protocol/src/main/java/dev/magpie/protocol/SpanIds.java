package dev.magpie.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The time and the {@link Fingerprint} of each span in a batch of an OpenTelemetry export, in the
 * order of its events. They travel beside the batch and lie in the log, so that a group knows a
 * span again in any company. Immutable.
 */
public final class SpanIds {
  /** For every batch that is not part of an export. */
  public static final SpanIds NONE = new SpanIds(new byte[0]);

  /** A span's time in milliseconds has at most 44 bits, since it came in nanoseconds. */
  private static final int TIME_BYTES = 6;

  public static final int BYTES_EACH = TIME_BYTES + Fingerprint.BYTES;

  private final byte[] bytes;

  /** Takes what {@link #write} wrote. The array must not change afterwards. */
  public SpanIds(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes the first {@link Fingerprint#BYTES} of a cryptographic digest. */
  public static void write(ByteSink out, long timeMs, byte[] digest) {
    byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(timeMs).array();
    out.raw(time, Long.BYTES - TIME_BYTES, TIME_BYTES).raw(digest, 0, Fingerprint.BYTES);
  }

  void copy(int span, ByteSink out) {
    out.raw(bytes, span * BYTES_EACH, BYTES_EACH);
  }

  public int size() {
    return bytes.length / BYTES_EACH;
  }

  public long timeMs(int span) {
    long word = ByteBuffer.wrap(bytes).getLong(span * BYTES_EACH);
    return word >>> (Byte.SIZE * (Long.BYTES - TIME_BYTES));
  }

  public byte[] fingerprint(int span) {
    return Arrays.copyOfRange(bytes, span * BYTES_EACH + TIME_BYTES, (span + 1) * BYTES_EACH);
  }

  /** The encoded form itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }
}
