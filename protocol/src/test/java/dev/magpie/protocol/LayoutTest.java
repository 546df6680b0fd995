package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutTest {
  /** If this changed, a retry could reach another shard than its first try, and count twice. */
  @Test
  void routingNeverChanges() {
    long fingerprint = 0;
    for (Layout layout :
        new Layout[] {
          Layout.of(100, 256, 1),
          Layout.of(100, 256, 16),
          Layout.of(100, 256, 256),
          Layout.of(100, 4095, 15)
        }) {
      for (int i = 0; i < 2000; i++) {
        int shard = layout.shardOf("api-" + i, "é".repeat(i % 62) + i);
        fingerprint = fingerprint * 1_000_003 + shard * 4096L + layout.groupOf(shard);
      }
    }
    assertThat(fingerprint).isEqualTo(-8554443944690963458L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 256})
  void aMerchantFillsAColumnAndASourceARow(int spread) {
    Layout layout = Layout.of(100, 256, spread);
    assertThat(IntStream.range(0, 10_000).map(i -> layout.shardOf("s" + i, "hot")).distinct())
        .hasSize(spread);
    int row = layout.rowStartOf("s");
    assertThat(
            IntStream.range(0, 10_000).map(i -> layout.shardOf("s", "m" + i)).distinct().sorted())
        .isEqualTo(IntStream.range(row, row + 256 / spread).boxed().toList());

    int[] load = new int[256];
    IntStream.range(0, 256_000).forEach(i -> load[layout.shardOf("api-" + i, "acct_" + i)]++);
    assertThat(Arrays.stream(load)).allMatch(events -> 850 < events && events < 1150);
  }

  @Test
  void groupsAreEvenRunsThatCoverEveryShardOnce() {
    for (int shards : new int[] {1, 2, 7, 100, 256, Layout.MAX_SHARDS}) {
      for (int groups = 1; groups <= shards; groups += 1 + groups / 20) {
        Layout layout = new Layout(100, shards, 1, groups);
        assertThat(layout.firstShardOf(0)).isZero();
        assertThat(layout.firstShardOf(groups)).isEqualTo(shards);
        for (int group = 0; group < groups; group++) {
          int first = layout.firstShardOf(group);
          int end = layout.firstShardOf(group + 1);
          assertThat(end - first).isBetween(shards / groups, shards / groups + 1);
          assertThat(layout.groupOf(first)).isEqualTo(layout.groupOf(end - 1)).isEqualTo(group);
        }
      }
    }
  }

  @Test
  void windowsAreHalfOpenOnBothSidesOfZero() {
    Layout layout = Layout.of(10_000, 1, 1);
    for (long window : new long[] {-2, -1, 0, 179_900_000}) {
      assertThat(layout.startOf(window)).isEqualTo(window * 10_000);
      assertThat(layout.windowOf(layout.startOf(window))).isEqualTo(window);
      assertThat(layout.windowOf(layout.endOf(window) - 1)).isEqualTo(window);
      assertThat(layout.windowOf(layout.endOf(window))).isEqualTo(window + 1);
    }
  }

  @Test
  void impossibleLayoutsAreRefusedAndDefaultsArePossible() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Layout(99, 8, 1, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Layout(100, 4097, 1, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Layout(100, 8, 3, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Layout(100, 8, 0, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Layout(100, 8, 1, 9));
    assertThat(IntStream.of(1, 8, 17, 100, 256).map(Layout::defaultSpread))
        .containsExactly(1, 8, 1, 10, 16);
  }
}
