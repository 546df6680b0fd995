package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs numbers in [0, 2^58] as adaptive Exp-Golomb codes, lowest bit first. Most numbers in a
 * latency summary need two or three bits, where a varint takes eight.
 *
 * <p>At order k, let m = value + 2^k have its highest bit at position w. The code is w − k zeros, a
 * one, and the w bits of m below its highest.
 */
final class BitWriter {
  /** The most bits that one unaligned long is sure to hold. */
  static final int CHUNK_BITS = 56;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[256];
  private int fullBytes;

  // The unfinished byte. Invariant: held < 8, and bits above those are zero.
  private long partial;
  private int held;

  void write(long value, Scale scale) {
    int order = scale.order();
    long shifted = value + (1L << order);
    int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(shifted);
    int zeros = width - order;
    long tail = (shifted - (1L << width)) << 1 | 1;
    if (zeros + 1 + width <= CHUNK_BITS) {
      append(tail << zeros, zeros + 1 + width);
    } else {
      appendLong(0, zeros);
      appendLong(tail, 1 + width);
    }
    scale.observe(value);
  }

  /** Writes a number within ±2^57, as 0, −1, 1, −2, ... in turn. */
  void writeSigned(long value, Scale scale) {
    write((value << 1) ^ (value >> 63), scale);
  }

  /** Writes the number of bytes, then the bytes, the last one filled with zeros. */
  void finish(WireWriter out) {
    int length = fullBytes + Integer.signum(held);
    out.writeVarint(length);
    out.writeBytes(bytes, 0, length);
  }

  private void appendLong(long bits, int count) {
    int half = count / 2;
    append(bits & ((1L << half) - 1), half);
    append(bits >>> half, count - half);
  }

  private void append(long bits, int count) {
    if (fullBytes + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    long word = partial | bits << held;
    LONGS.set(bytes, fullBytes, word);
    int total = held + count;
    fullBytes += total >> 3;
    partial = word >>> (total & ~7);
    held = total & 7;
  }
}
