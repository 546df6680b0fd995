package dev.magpie.summary.counter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatedKeysTest {
  private static void add(RepeatedKeys sample, String key, int times) {
    byte[] bytes = ("." + key).getBytes(UTF_8);
    for (int i = 0; i < times; i++) {
      sample.add(bytes, 1, bytes.length - 1);
    }
  }

  @Test
  void ranksWithinEachLimit() {
    RepeatedKeys sample = new RepeatedKeys(1 << 20);
    add(sample, "once", 1);
    add(sample, "twice", 2);
    add(sample, "thrice", 3);
    add(sample, "größte", 9);

    assertThat(sample.busiest(1, 9, 99)).containsExactly("größte", "thrice", "twice");
    assertThat(sample.busiest(3, 9, 99)).containsExactly("größte", "thrice");
    assertThat(sample.busiest(1, 1, 99)).containsExactly("größte");
    assertThat(sample.busiest(1, 9, 13)).containsExactly("größte");
  }

  @Test
  void aFullSampleOfUnevenTrafficCoversNearlyWhatTheBestKeysDo() {
    SplittableRandom random = new SplittableRandom(1);
    RepeatedKeys sample = new RepeatedKeys(Long.MAX_VALUE);
    while (!sample.isFull()) {
      add(sample, "m" + zipf(random), 1);
    }
    List<String> ranking = sample.busiest(3, 16_383, Long.MAX_VALUE);
    Set<String> listed = new HashSet<>(ranking);
    int[] later = IntStream.range(0, 200_000).map(i -> zipf(random)).toArray();

    assertThat(ranking).doesNotHaveDuplicates().startsWith("m1", "m2", "m3");
    assertThat(IntStream.of(later).filter(rank -> listed.contains("m" + rank)).count())
        .isGreaterThan(IntStream.of(later).filter(rank -> rank <= 16_383).count() - 6_000);
  }

  /** A million keys, with an exponent of one. */
  private static int zipf(SplittableRandom random) {
    return (int) Math.pow(1e6, random.nextDouble());
  }

  @Test
  void noKeysTakeMoreThanTheGivenMemory() {
    for (String prefix : List.of("", "x".repeat(120))) {
      RepeatedKeys sample = new RepeatedKeys(200_000);
      for (int key = 0; key < 100_000; key++) {
        add(sample, prefix + key, 3);
      }

      assertThat(sample.isFull()).isTrue();
      assertThat(sample.heapBytes()).isLessThanOrEqualTo(200_000);
      assertThat(sample.busiest(3, 100_000, Long.MAX_VALUE)).isNotEmpty().doesNotHaveDuplicates();
    }
  }
}
