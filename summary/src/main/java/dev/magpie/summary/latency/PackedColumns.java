package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs rows of numbers in [0, 2^58] as adaptive Exp-Golomb codes, lowest bit first. Most numbers
 * in a latency summary need two or three bits, where a varint takes eight. A number has one code
 * only.
 *
 * <p>At order k, let m = value + 2^k have its highest bit at position w. The code is w − k zeros, a
 * one, and the w bits of m below its highest. Each column's order is a moving average of the bit
 * lengths of its numbers so far, so writer and reader agree on it without sending it.
 *
 * <p>With many regions these two loops are much of a close, so they keep their state in locals.
 */
final class PackedColumns {
  private static final long MAX_NUMBER = 1L << 58;
  private static final int MAX_WIDTH = 59;

  /** The most bits that one unaligned long is sure to hold. */
  private static final int CHUNK_BITS = 56;

  /** The longest code, and a long that is read or written at its end. */
  private static final int SPARE_BYTES = 24;

  private static final String TOO_LARGE = "a number is too large";

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedColumns() {}

  /** Writes the number of bytes, then the bytes, the last one filled with zeros. */
  static void write(long[] numbers, int count, int columns, WireWriter out) {
    byte[] bytes = new byte[count + SPARE_BYTES];
    int[] averages = new int[columns];
    long position = 0;
    // The bits of the unfinished byte.
    long partial = 0;
    for (int i = 0, column = 0; i < count; i++, column = column + 1 == columns ? 0 : column + 1) {
      if ((position >> 3) + SPARE_BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length);
      }
      int order = averages[column] >> 3;
      averages[column] += lengthOf(numbers[i]) - order;
      long shifted = numbers[i] + (1L << order);
      int width = lengthOf(shifted) - 1;
      int zeros = width - order;
      long tail = (shifted - (1L << width)) << 1 | 1;
      int length = zeros + 1 + width;
      if (length <= CHUNK_BITS) {
        long word = partial | tail << zeros << (position & 7);
        LONGS.set(bytes, (int) (position >> 3), word);
        partial = word >>> (((position & 7) + length) & ~7);
      } else {
        for (long bit = position + zeros; tail != 0; bit++, tail >>>= 1) {
          bytes[(int) (bit >> 3)] |= (byte) ((tail & 1) << (bit & 7));
        }
        partial = bytes[(int) ((position + length) >> 3)] & 0xFF;
      }
      position += length;
    }
    int length = (int) ((position + 7) >> 3);
    out.writeVarint(length);
    out.writeBytes(bytes, 0, length);
  }

  /**
   * Reads what {@link #write} wrote, and trusts none of it.
   *
   * @param margin so many places are left free before the numbers, and after them
   */
  static long[] read(WireReader in, int count, int columns, int margin) {
    int size = in.readCount("the length of a packed column", 1);
    long end = (long) size * Byte.SIZE;
    WireReader.check(count <= end, "it lists more numbers than its bytes can hold");
    byte[] bytes = new byte[size + SPARE_BYTES];
    in.readBytes(bytes, 0, size);
    long[] numbers = new long[count + 2 * margin];
    int[] averages = new int[columns];
    long position = 0;
    for (int i = 0, column = 0; i < count; i++, column = column + 1 == columns ? 0 : column + 1) {
      int order = averages[column] >> 3;
      long word = peek(bytes, position);
      int zeros = Long.numberOfTrailingZeros(word);
      int width = zeros + order;
      long tail = word >>> (zeros + 1);
      if (zeros + 1 + width > CHUNK_BITS) {
        zeros = Long.numberOfTrailingZeros(peekAll(bytes, position));
        width = zeros + order;
        WireReader.check(width <= MAX_WIDTH || position + MAX_WIDTH - order >= end, TOO_LARGE);
        tail = peekAll(bytes, position + zeros + 1);
      }
      position += zeros + 1 + width;
      WireReader.check(position <= end, "it ends too early");
      long number = (1L << width | (tail & ((1L << width) - 1))) - (1L << order);
      WireReader.check(number <= MAX_NUMBER, TOO_LARGE);
      averages[column] += lengthOf(number) - order;
      numbers[margin + i] = number;
    }
    WireReader.check(
        end - position < Byte.SIZE && peek(bytes, position) == 0, "bits follow the last number");
    return numbers;
  }

  /** Maps 0, −1, 1, −2, ... to 0, 1, 2, 3, ... */
  static long unsigned(long value) {
    return (value << 1) ^ (value >> 63);
  }

  static long signed(long number) {
    return (number >>> 1) ^ -(number & 1);
  }

  private static int lengthOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  /** At least {@link #CHUNK_BITS} bits. */
  private static long peek(byte[] bytes, long position) {
    return (long) LONGS.get(bytes, (int) (position >> 3)) >>> (position & 7);
  }

  private static long peekAll(byte[] bytes, long position) {
    return peek(bytes, position) | peek(bytes, position + Integer.SIZE) << Integer.SIZE;
  }
}
