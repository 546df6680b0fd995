package dev.magpie.summary.counter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The quick ways to sort and to cut, against the plain ones. */
class SortingTest {
  private final Random random = new Random(1);

  /**
   * Zeros look like a key's end, and few kinds of byte make long common prefixes and equal keys.
   */
  @Test
  void entriesAreSortedByTheirUnsignedBytes() {
    for (int round = 0; round < 300; round++) {
      int shared = random.nextInt(110);
      int longest = shared + 1 + random.nextInt(18);
      List<Entry> entries =
          Stream.generate(() -> new Entry(key(shared, longest), 0, 1, 1))
              .limit(random.nextInt(600))
              .toList();

      assertThat(Entry.sorted(entries)).isEqualTo(entries.stream().sorted(Entry.BY_KEY).toList());
    }
  }

  @Test
  void aCutKeepsTheLargestCountsAndTheLaterOfEqualOnes() {
    for (int round = 0; round < 1000; round++) {
      long least = 1 + (random.nextLong() >>> (2 + random.nextInt(62)));
      long[] counts =
          random.longs(random.nextInt(200), least, least + (1L << random.nextInt(61))).toArray();
      int keep = random.nextInt(220);
      List<Integer> rising =
          IntStream.range(0, counts.length)
              .boxed()
              .sorted((a, b) -> Long.compare(counts[a], counts[b]))
              .toList();
      int dropped = Math.max(0, counts.length - keep);
      int[] expected = rising.stream().skip(dropped).mapToInt(i -> i).sorted().toArray();

      Cut cut = new Cut(counts, keep);
      assertThat(cut.threshold()).isEqualTo(dropped == 0 ? 0 : counts[rising.get(dropped - 1)]);
      assertThat(cut.kept(counts)).isEqualTo(expected);
      assertThat(IntStream.range(0, counts.length).filter(i -> cut.keeps(counts[i])).toArray())
          .isEqualTo(expected);
    }
  }

  private byte[] key(int shared, int longest) {
    byte[] key = new byte[shared + 1 + random.nextInt(longest - shared)];
    Arrays.fill(key, 0, shared, (byte) 'a');
    for (int i = shared; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(4) == 0 ? 0xFF : 0);
    }
    return key;
  }
}
