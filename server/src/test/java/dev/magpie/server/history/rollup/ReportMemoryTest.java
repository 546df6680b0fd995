package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.MerchantReport;
import dev.magpie.server.result.publish.ArchiveRig;
import org.junit.jupiter.api.Test;

/** Reports of the most rows, from a node with the heap of {@code small = true}. */
class ReportMemoryTest {
  private final ArchiveRig rig = new ArchiveRig(1000, 0, Hours.HOUR_MS, 120 << 20);

  @Test
  void theLongestPlainNamesAreAnswered() {
    publishMerchants("m");

    assertThat(report(1000).points()).hasSize(40).allMatch(point -> point.counts().size() == 1000);
  }

  @Test
  void namesThatGrowSixfoldAreRefusedWithTheNumberThatFits() {
    publishMerchants("\u0001");

    assertThatThrownBy(() -> report(1000)).hasMessageContaining("must be at most 2");
    assertThat(report(200).points()).hasSize(40);
  }

  @Test
  void readersOfOneCsvShareItsBytes() {
    publishMerchants("m");

    byte[] first = rig.ask(node -> node.report(0, 39, Step.ofWindows(1), 5, true));

    assertThat(first).asString().startsWith("start,end,merchant").hasLineCount(201);
    assertThat(rig.ask(node -> node.report(0, 39, Step.ofWindows(1), 5, true))).isSameAs(first);
  }

  private void publishMerchants(String filler) {
    for (int window = 0; window < 40; window++) {
      rig.publish(
          shard -> {
            for (int merchant = 0; merchant < 1000; merchant++) {
              shard.add(filler.repeat(124) + merchant, "eu", 1);
            }
          });
    }
  }

  private MerchantReport report(int merchants) {
    return rig.ask(
        node -> node.report(0, 39, Step.ofWindows(1), merchants, false), MerchantReport.class);
  }
}
