package dev.magpie.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

class InterleavedRangesTest {
  private static final FoldSettings SETTINGS = FoldSettings.of(2, 2);
  private static final ShardSet SECOND = ShardSet.of(new int[] {1});

  private final RangeSummary withAHole =
      RangeSummary.fold(List.of(window(1), lost(2), lost(3), window(4).asCutShort()), SETTINGS);

  @Test
  void aPartFillsTheGapOfAnother() {
    RangeSummary all =
        RangeSummary.fromBytes(
            RangeSummary.interleave(List.of(window(5), withAHole, window(3).asCutShort()), SETTINGS)
                .toBytes());

    assertThat(all).hasToString("windows 1 to 5, 4 events");
    assertThat(all.gaps())
        .containsExactly(
            new Gap(1, 1, SECOND), new Gap(2, 2, ShardSet.of(), true), new Gap(3, 5, SECOND));
    assertThat(all.cutShort()).containsExactly(new Run(3, 4));
  }

  @Test
  void noWindowCountsTwiceOrIsPassedOver() {
    for (long window : List.of(4L, 6L)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> RangeSummary.interleave(List.of(withAHole, window(window)), SETTINGS));
    }
  }

  @Test
  void aShorterRangeSaysNothingOfLaterWindows() {
    RangeSummary three = RangeSummary.fold(List.of(window(1), lost(2), lost(3)), SETTINGS);

    RangeSummary two =
        RangeSummary.fromBytes(three.asCutShort().withoutIdleWindowsFrom(3).toBytes());

    assertThat(two).hasToString("windows 1 to 2, 1 events");
    assertThat(two.gaps()).endsWith(new Gap(2, 2, ShardSet.of(), true));
    assertThat(two.cutShort()).containsExactly(new Run(1, 2));
  }

  /** With one event, and without its second shard. */
  private static RangeSummary window(long window) {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    shard.add("shop", "eu", 1000);
    return RangeSummary.of(shard.seal(window), 0);
  }

  private static RangeSummary lost(long window) {
    return RangeSummary.lost(SETTINGS, window);
  }
}
