package dev.magpie.peer.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Writes numbers and names into a buffer that is used again and again. */
public final class Output {
  private static final int LONGEST_NUMBER = 10;

  private byte[] buffer = new byte[256];
  private int end;

  /** The value must not be negative. */
  public Output number(long value) {
    reserve(LONGEST_NUMBER);
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      buffer[end++] = (byte) (rest | 0x80);
    }
    buffer[end++] = (byte) rest;
    return this;
  }

  public Output name(String name) {
    return blob(name.getBytes(UTF_8));
  }

  public Output blob(byte[] bytes) {
    return blob(bytes, 0, bytes.length);
  }

  public Output blob(byte[] bytes, int offset, int length) {
    return number(length).copy(bytes, offset, length);
  }

  /** Moves all that the other holds to the end of this one. */
  public Output drain(Output other) {
    copy(other.buffer, 0, other.end);
    other.end = 0;
    return this;
  }

  /** Returns what was written, and starts afresh. */
  public byte[] take() {
    byte[] written = Arrays.copyOf(buffer, end);
    end = 0;
    return written;
  }

  private Output copy(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, end, length);
    end += length;
    return this;
  }

  private void reserve(int more) {
    if (end + more > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * (end + more));
    }
  }
}
