package dev.magpie.archive;

import dev.magpie.protocol.ByteSink;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;

/**
 * Parquet's hybrid of runs and bit-packed numbers, for a whole page at once. The library's encoder
 * takes one number at a time, which cost a fifth of an export.
 */
final class PackedRuns {
  /** Numbers are packed in groups of so many. */
  private static final int GROUP = 8;

  /** A shorter run is packed, since it would save too little to pay for two more headers. */
  private static final int LEAST_RUN = 2 * GROUP;

  private PackedRuns() {}

  /** Each of the first {@code count} values must fit the width, which is in bits. */
  static BytesInput encode(int[] values, int count, int width) {
    ByteSink out = new ByteSink(count * width / Byte.SIZE + 64);
    int unwritten = 0;
    // A run begins only where a group could, since only the page's last group may be padded.
    for (int at = 0; at < count; ) {
      int end = at + 1;
      while (end < count && values[end] == values[at]) {
        end++;
      }
      if (end - at < LEAST_RUN) {
        at += GROUP;
      } else {
        pack(values, unwritten, at, width, out);
        out.unsigned((long) (end - at) << 1);
        out.raw(BytesUtils.intToBytes(values[at]), 0, BytesUtils.paddedByteCountFromBits(width));
        unwritten = at = end;
      }
    }
    pack(values, unwritten, count, width, out);
    return BytesInput.from(out.array(), 0, out.size());
  }

  private static void pack(int[] values, int from, int to, int width, ByteSink out) {
    int whole = (to - from) / GROUP;
    int groups = (to - from + GROUP - 1) / GROUP;
    if (groups == 0) {
      return;
    }
    BytePacker packer = Packer.LITTLE_ENDIAN.newBytePacker(width);
    byte[] packed = new byte[groups * width];
    for (int i = 0; i < whole; i++) {
      packer.pack8Values(values, from + i * GROUP, packed, i * width);
    }
    if (whole < groups) {
      int[] rest = Arrays.copyOfRange(values, from + whole * GROUP, to);
      packer.pack8Values(Arrays.copyOf(rest, GROUP), 0, packed, whole * width);
    }
    out.unsigned((long) groups << 1 | 1).raw(packed, 0, packed.length);
  }
}
