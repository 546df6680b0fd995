package dev.magpie.lab.verify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenciesTest {
  private static final int VALUES = 1_500_000;

  @Test
  void aSumThatCountsItsSmallValuesKeepsEveryRank() {
    Latencies eachOnce = new Latencies();
    for (int value = 0; value < VALUES; value++) {
      eachOnce.add(value);
    }
    Latencies thrice = new Latencies();
    for (int i = 0; i < 3; i++) {
      thrice.addAll(eachOnce);
    }
    Latencies sum = new Latencies();
    sum.addAll(eachOnce);
    sum.addAll(thrice);
    sum.add(Long.MAX_VALUE);

    for (long value : new long[] {0, 2047, 2048, (1 << 20) - 1, 1 << 20, VALUES - 1}) {
      assertThat(sum.smallest(4 * value + 1)).isEqualTo(value);
      assertThat(sum.smallest(4 * value + 4)).isEqualTo(value);
      assertThat(eachOnce.smallest(value + 1)).isEqualTo(value);
    }
    assertThat(sum.smallest(sum.size())).isEqualTo(Long.MAX_VALUE);
  }
}
