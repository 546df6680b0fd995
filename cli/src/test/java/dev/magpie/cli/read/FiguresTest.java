package dev.magpie.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.WindowResult.Percentile;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void aShareIsOneNumberOnlyIfBothCountsAreExact() {
    assertThat(Figures.share(new Bounds(2, 2), new Bounds(5, 5))).isEqualTo("40.00%");
    assertThat(Figures.share(new Bounds(0, 2000), new Bounds(3000, 5000)))
        .isEqualTo("0.00%..66.67%");
    assertThat(Figures.share(new Bounds(1, 9), new Bounds(0, 9))).isEqualTo("11.11%..100.00%");
  }

  @Test
  void aPercentileIsOneNumberOnlyWithinOneCell() {
    assertThat(Figures.latency(new Percentile(0.99, 1007, 992, 1023))).isEqualTo("1.007");
    assertThat(Figures.latency(new Percentile(0.99, 1007, 992, 2047))).isEqualTo("0.992..2.047");
    assertThat(Figures.latency(new Percentile(0.99, 1007, 992, Event.LATENCY_LIMIT_US - 1)))
        .isEqualTo("0.992..?");
  }

  @Test
  void aSumWithRoomForAnyAmountHasAnOpenEnd() {
    BigInteger lower = BigInteger.valueOf(1234);
    assertThat(Figures.sum(new Amounts.Sum(lower, lower))).isEqualTo("1,234");
    assertThat(Figures.sum(new Amounts.Sum(lower, lower.add(BigInteger.ONE))))
        .isEqualTo("1,234..1,235");
    assertThat(Figures.sum(new Amounts.Sum(lower, lower.add(BigInteger.valueOf(Amount.LIMIT - 1)))))
        .isEqualTo("1,234..?");
  }
}
