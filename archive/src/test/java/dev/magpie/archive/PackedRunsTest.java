package dev.magpie.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.junit.jupiter.api.Test;

class PackedRunsTest {
  @Test
  void theLibraryReadsRunsOfAnyLengthAtAnyPlaceAndWidth() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 3000; trial++) {
      int width = 1 + trial % 24;
      int[] values = new int[1 + random.nextInt(300)];
      for (int at = 0, end; at < values.length; at = end) {
        end = Math.min(values.length, at + 1 + (random.nextInt(4) == 0 ? random.nextInt(40) : 0));
        Arrays.fill(values, at, end, random.nextInt(1 << width));
      }
      int count = 1 + random.nextInt(values.length);

      InputStream bytes = PackedRuns.encode(values, count, width).toInputStream();
      RunLengthBitPackingHybridDecoder decoder = new RunLengthBitPackingHybridDecoder(width, bytes);
      int[] read = new int[count];
      for (int i = 0; i < count; i++) {
        read[i] = decoder.readInt();
      }
      assertThat(read).as("trial %d", trial).isEqualTo(Arrays.copyOf(values, count));
      assertThat(bytes.available()).isZero();
    }
  }
}
