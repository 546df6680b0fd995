package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class NumbersTest {
  @Test
  void everyLengthIsWrittenAndReadAlikeWhateverFollows() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      long power = 1L << bits;
      for (long value : new long[] {power - 1, power, power | (power - 1) / 3, -power}) {
        byte[] expected = plainly(value);
        assertThat(new ByteSink(0).unsigned(value).toBytes()).isEqualTo(expected);
        for (int more = 0; more <= Long.BYTES; more++) {
          byte[] followed = Arrays.copyOf(expected, expected.length + more);
          Arrays.fill(followed, expected.length, followed.length, (byte) (0x7F + more));
          ByteSource in = new ByteSource(followed);
          assertThat(in.unsigned()).isEqualTo(value);
          assertThat(in.position()).isEqualTo(expected.length);
        }
      }
    }
  }

  private static byte[] plainly(long value) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    do {
      out.write((int) (value & 0x7F) | (value >>> 7 == 0 ? 0 : 0x80));
      value >>>= 7;
    } while (value != 0);
    return out.toByteArray();
  }
}
