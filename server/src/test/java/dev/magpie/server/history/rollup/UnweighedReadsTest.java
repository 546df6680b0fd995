package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.result.publish.ArchiveRig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small node reads no summary beyond the one that fills its share for a fold. */
class UnweighedReadsTest {
  /** Each window weighs over 1.3 MB, and the share is 6.3 MB. */
  private static final int MOST_READ = 5;

  private final ArchiveRig rig =
      new ArchiveRig(10_000, 1_800_000_000_000L, Hours.HOUR_MS, 120 << 20);

  @BeforeEach
  void publishAHeavyBlock() {
    for (int window = 0; window < Block.CHILDREN; window++) {
      rig.publish(
          shard -> {
            for (int region = 0; region < 4096; region++) {
              shard.add("m", "r" + region, 5);
            }
          });
    }
  }

  @Test
  void forARange() {
    assertThatThrownBy(
            () ->
                rig.ask(node -> node.rollup(rig.firstWindow, rig.latest(), LatencyQuestion.USUAL)))
        .hasMessageContaining("too little memory");

    assertThat(rig.windowsRead).hasSizeBetween(1, MOST_READ);
  }

  @Test
  void forABlock() {
    rig.archive();

    assertThat(rig.windowsRead).hasSizeBetween(1, MOST_READ);
  }
}
