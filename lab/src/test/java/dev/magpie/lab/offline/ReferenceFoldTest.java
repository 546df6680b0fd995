package dev.magpie.lab.offline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A whole window of the reference load at default settings. Another seed: -Dseed=S. */
@Tag("full-size")
class ReferenceFoldTest {
  private static final int EVENTS = 30_000_000;
  private static final Layout LAYOUT = Layout.of(10_000, 256, Layout.defaultSpread(256));
  private static final FoldSettings SETTINGS = FoldSettings.of(LAYOUT.shards(), LAYOUT.spread());

  @Test
  void countsAreExactPercentilesTightAndShardsSmall() {
    Traffic traffic = new Traffic(Mix.REFERENCE, Long.getLong("seed", 2027));
    int[] rows =
        IntStream.range(0, traffic.mix().sources())
            .map(source -> LAYOUT.rowStartOf(traffic.sourceName(source)))
            .toArray();
    WindowFold fold = new WindowFold(LAYOUT, SETTINGS, 0, SlowLimits.NONE);
    ExactTally truth = new ExactTally();
    Traffic.Generator event = traffic.generator(0);
    for (int i = 0; i < EVENTS; i++) {
      byte[] name = event.next().merchant().getBytes(UTF_8);
      ShardRecorder shard =
          fold.shard(rows[event.sourceIndex()] + LAYOUT.columnOf(name, 0, name.length));
      shard.add(name, 0, name.length, shard.region(event.region()), event.latencyUs());
      truth.add(name, 0, name.length, event.region(), event.latencyUs(), false);
    }

    WindowResult result =
        Results.of(LAYOUT, Contribution.fromBytes(fold.root().toBytes()), 0, Failures.NONE);
    Verdict verdict = ResultChecker.check(LAYOUT, result, truth);
    assertThat(verdict.violations()).isEmpty();
    assertThat(result.events()).isEqualTo(EVENTS);
    assertThat(result.topMerchants())
        .hasSize(100)
        .allMatch(merchant -> merchant.lower() == merchant.upper() && merchant.certain());
    assertThat(result.regions()).hasSize(16);
    assertThat(verdict.widestLatency()).isLessThanOrEqualTo(0.01);
    for (int shard = 0; shard < LAYOUT.shards(); shard++) {
      assertThat(fold.shard(shard).seal(0).toBytes().length).isLessThanOrEqualTo(64_000);
      long latencyBuffers = 16 * 65_536;
      assertThat(fold.shard(shard).memoryBytes()).isLessThanOrEqualTo(latencyBuffers + 937_000);
    }
  }
}
