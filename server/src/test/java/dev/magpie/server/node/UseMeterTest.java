package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.api.port.Intervals.Use;
import dev.magpie.server.node.UseMeter.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

class UseMeterTest {
  private static final Reading START = new Reading(100, 100, 100, 100, List.of(10L, 20L));

  @Test
  void whateverIsNotIdleIsBusy() {
    Reading later = new Reading(200, 200, 200, 150, List.of(20L, 45L));
    assertThat(later.since(START, 4)).isEqualTo(new Use(0.75, 0.25, 0.25));
  }

  @Test
  void underAQuotaOnAnIdleMachineItsOwnUseCounts() {
    Reading later = new Reading(200, 6000, 200, 150, List.of(60L, 45L));
    assertThat(later.since(START, 2)).isEqualTo(new Use(0.75, 0.5, 0.5));
  }
}
