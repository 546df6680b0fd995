package dev.magpie.server.failover.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.failover.placement.NodeBacklog.Spell;
import dev.magpie.server.failover.placement.Reports.Report;
import org.junit.jupiter.api.Test;

class ReportsTest {
  private static Report ofTheLastRelease(boolean takes) {
    return new Report(8, Spell.NONE, 1000, 200, 1000, takes, 0);
  }

  @Test
  void aNodeOfTheLastReleaseTakesLogsIfItSaysSo() {
    assertThat(ofTheLastRelease(true).takesAndIsBelow(67)).isTrue();
    assertThat(ofTheLastRelease(false).takesAndIsBelow(67)).isFalse();
  }

  @Test
  void oneThatStatesItsLoadNeedsTheRoomToo() {
    Report busy = new Report(8, Spell.NONE, 0, -1, 1000, true, 25);
    assertThat(busy.takesAndIsBelow(67)).isFalse();
    assertThat(busy.takesAndIsBelow(85)).isTrue();
  }
}
