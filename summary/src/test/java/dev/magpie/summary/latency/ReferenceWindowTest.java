package dev.magpie.summary.latency;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("full-size")
class ReferenceWindowTest {
  @Test
  void aFullWindowIsRightTightAndSmall() {
    ReferenceWindow window = new ReferenceWindow(20_270_104);
    LatencyRecorder[][] shards = window.record(LatencySettings.DEFAULT);
    for (LatencyRecorder[] shard : shards) {
      assertThat(Arrays.stream(shard).mapToLong(LatencyRecorder::heapBytes).sum())
          .isLessThan(4L * LatencyRecorder.BATCH * ReferenceWindow.REGIONS + 437_000);
      assertThat(Arrays.stream(shard).mapToInt(r -> r.summarize().toBytes().length).sum())
          .isLessThan(38_000);
    }
    int tuples = 0;
    for (int region = 0; region < ReferenceWindow.REGIONS; region++) {
      int index = region;
      List<LatencySummary> leaves = Arrays.stream(shards).map(s -> s[index].summarize()).toList();
      LatencySummary root = ReferenceWindow.chainOfChains(leaves);
      new Exact(window.latenciesOf(region)).check(root);
      assertThat(root.tuples()).isLessThan(3_300);
      tuples += root.tuples();
    }
    // The documents give this mean as 2,530.
    assertThat(tuples / ReferenceWindow.REGIONS).isLessThan(2_600);
  }
}
