package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.result.publish.ArchiveRig;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class RangeMergerTest {
  private final ClusterSettings settings =
      new ClusterSettings(Layout.of(10_000, 1, 1), "auto", "auto", 0, 8000, 3_600_000);

  private final Context context = withHeap(2L << 30);

  @SuppressWarnings("NullAway")
  private Context withHeap(long bytes) {
    return new Context(
        "n", settings, 0, null, null, null, () -> 0, Runnable::run, new HeapShares(bytes));
  }

  @Test
  void aNodeWithOnlyTheRoleApiAnswersWhatOthersDo() {
    ArchiveRig rig = smallNodeWithAHeavyRange();
    long from = rig.firstWindow + 1;
    long to = rig.latest();
    assertThatThrownBy(() -> rig.ask(node -> node.rollup(from, to, LatencyQuestion.USUAL)))
        .hasMessageContaining("too little memory");

    Rollups large = rig.addLargeNode();

    assertThat(rig.ask(node -> node.rollup(from, to, LatencyQuestion.USUAL)))
        .hasSizeGreaterThan(PeriodSummaries.SLICE_BYTES)
        .isEqualTo(rig.ask(node -> large.rollup(from, to, LatencyQuestion.USUAL)));
  }

  @Test
  @ExpectedToFail(
      value = "Smaller steps would give other bytes than the other nodes do",
      withExceptions = AssertionError.class)
  void soItDoesWhileNoLargerNodeIsUp() {
    ArchiveRig rig = smallNodeWithAHeavyRange();

    assertThatNoException()
        .isThrownBy(
            () ->
                rig.ask(
                    node -> node.rollup(rig.firstWindow + 1, rig.latest(), LatencyQuestion.USUAL)));
  }

  private static ArchiveRig smallNodeWithAHeavyRange() {
    ArchiveRig rig = new ArchiveRig(10_000, 1_800_000_000_000L, Hours.HOUR_MS, 512 << 20);
    for (int window = 0; window < 79; window++) {
      rig.publish(
          shard -> {
            for (int region = 0; region < 4096; region++) {
              shard.add("m", "r" + region, 5);
            }
          });
    }
    return rig;
  }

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
  void aBlockOfFarFewerRegionsThanTheLimitCanBeMade() {
    RangeMerger eight = new RangeMerger(context);
    LongStream.range(0, 8).mapToObj(this::widelySpread).forEach(eight::add);

    assertThat(eight.fold().regionCount()).isEqualTo(4096);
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
