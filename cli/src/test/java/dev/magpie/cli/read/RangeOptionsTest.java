package dev.magpie.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeOptionsTest {
  /** An hour has 360 windows, and those from 1,000 on are kept singly. */
  @ParameterizedTest
  @CsvSource({
    "365,725,360,1079",
    "360,720,360,719",
    "360,360,360,719",
    "5,1001,0,1079",
    "5,1081,0,1081",
    "1000,1001,1000,1001"
  })
  void onlyEndsThatAreKeptAsHoursAreWidened(long from, long to, long first, long last) {
    assertThat(RangeOptions.widened(new Rollup.Windows(from, to), Layout.of(10_000, 1, 1), 10_000))
        .isEqualTo(new Rollup.Windows(first, last));
  }

  @Test
  void theLongestRangeIsNotWidenedBeyondTheLimit() {
    long last = 400 * 8640 + 99;
    assertThat(RangeOptions.widened(new Rollup.Windows(100, last), Layout.of(10_000, 1, 1), last))
        .isEqualTo(new Rollup.Windows(360, last));
  }

  @Test
  void anOldMonthOfHourLongWindowsKeepsItsLastHour() {
    Rollup.Windows month = new Rollup.Windows(498_912, 499_655);
    assertThat(RangeOptions.widened(month, Layout.of(3_600_000, 1, 1), 499_680)).isEqualTo(month);
  }
}
