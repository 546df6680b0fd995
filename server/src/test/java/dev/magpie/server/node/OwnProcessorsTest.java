package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.node.OwnProcessors.Ticks;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnProcessorsTest {
  @Test
  void countsTheWorkOfItsComputeThreads() {
    OwnProcessors processors = new OwnProcessors(2, new WarmUp(false));
    assertThat(processors.computedMs()).isZero();
    processors.trySpeed().join();
    assertThat(processors.computedMs()).isGreaterThanOrEqualTo(40);
  }

  @Test
  void countsOnlyItsOwnProcessorsAndLeavesStolenTimeOut() {
    List<String> stat =
        List.of(
            "cpu  170 0 30 250 10 0 20 30 0 0",
            "cpu0 0 0 0 100 0 0 0 0 0 0",
            "cpu1 50 0 20 0 0 0 10 20 0 0",
            "cpu2 60 0 10 0 10 0 10 10 0 0",
            "cpu3 0 0 0 100 0 0 0 0 0 0",
            "cpu12 60 0 0 50 0 0 0 0 0 0",
            "ctxt 1234");
    assertThat(Ticks.of(stat, "1").busySince(Ticks.NONE)).isEqualTo(1);
    assertThat(Ticks.of(stat, "1-2,12")).isEqualTo(new Ticks(220, 60));
    assertThat(Ticks.NONE.busySince(Ticks.NONE)).isZero();
  }

  @Test
  void aBurstOfThisProcessAloneIsNoContention() {
    Ticks full = new Ticks(20, 0);
    assertThat(full.contendedSince(Ticks.NONE, 180_000_000)).isFalse();
    assertThat(full.contendedSince(Ticks.NONE, 100_000_000)).isTrue();
    assertThat(new Ticks(15, 5).contendedSince(Ticks.NONE, 0)).isFalse();
  }
}
