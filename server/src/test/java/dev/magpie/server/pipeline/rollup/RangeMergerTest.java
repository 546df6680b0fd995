package dev.magpie.server.pipeline.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class RangeMergerTest {
  private final ClusterSettings settings =
      new ClusterSettings(Layout.of(10_000, 1, 1), "auto", "auto", 0, 8000, 3_600_000);

  @SuppressWarnings("NullAway")
  private final Context context =
      new Context(
          "n", settings, 0, null, null, null, () -> 0, Runnable::run, new HeapShares(2L << 30));

  @Test
  void theSameRegionsFoldHoweverOftenTheyCome() {
    assertThat(fold(120, window -> 0).regionCount()).isEqualTo(1024);
  }

  @Test
  void regionsThatAreReplacedInEveryWindowAreRefusedBeforeTheyPileUp() {
    assertThatThrownBy(() -> fold(Long.MAX_VALUE, window -> window))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("too many regions");
  }

  @Test
  void aBlockThatCanBeFoldedFurtherIsAlsoStored() {
    ShardRecorder shard = new ShardRecorder(context.foldSettings(), 0);
    for (int region = 0; region < 3400; region++) {
      String name = "r" + region;
      for (double latencyUs = 1000; latencyUs < 1e12; latencyUs *= 1.008) {
        shard.add("m", name, (long) latencyUs);
      }
    }
    RangeSummary block = RangeSummary.of(shard.seal(0).withoutRanks(), 0);
    assertThat(block.toBytes().length).isBetween(3 << 20, 15 << 18);

    assertThat(Archivist.storedFormOf(block).length).isEqualTo(block.toBytes().length);
  }

  @Test
  @ExpectedToFail(
      value = "the eight parts of a block are folded at once, and may weigh only 64 MiB",
      withExceptions = Refusal.class)
  void aBlockOfFarFewerRegionsThanTheLimitCanBeMade() {
    List<RangeSummary> eight = LongStream.range(0, 8).mapToObj(this::widelySpread).toList();

    assertThat(RangeMerger.fold(eight, context).regionCount()).isEqualTo(4096);
  }

  private RangeSummary widelySpread(long window) {
    ShardRecorder shard = new ShardRecorder(context.foldSettings(), 0);
    for (int region = 0; region < 4096; region++) {
      String name = "r" + region;
      for (double latencyUs = 1000; latencyUs < 1e12; latencyUs *= 1.008) {
        shard.add("m", name, (long) latencyUs);
      }
    }
    return RangeSummary.of(shard.seal(window).withoutRanks(), 0);
  }

  private RangeSummary fold(long windows, LongUnaryOperator listOf) {
    RangeMerger merger = new RangeMerger(context);
    for (long window = 0; window < windows; window++) {
      ShardRecorder shard = new ShardRecorder(context.foldSettings(), 0);
      for (int region = 0; region < 1024; region++) {
        shard.add("m", listOf.applyAsLong(window) + "-" + region, 5);
      }
      merger.add(RangeSummary.of(shard.seal(window), 0));
    }
    return merger.fold();
  }
}
