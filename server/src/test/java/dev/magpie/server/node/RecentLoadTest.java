package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.magpie.server.failover.placement.Processors.Load;
import dev.magpie.server.node.RecentLoad.Reading;
import org.junit.jupiter.api.Test;

class RecentLoadTest {
  private Reading counters = new Reading(0, 0, 0, 0, 0);
  private long stoodPercent;
  private final RecentLoad recent = new RecentLoad(() -> counters);

  @Test
  void timeThatIsNeitherIdleNorItsOwnWasTakenAndIsSoonForgotten() {
    run(10_000, 70, 30, 10);
    Load early = run(1200, 20, 30, 10);
    assertThat(early.takenNow()).isCloseTo(0.5, within(0.001));
    assertThat(early.taken()).isLessThan(0.3);
    Load hogged = run(Load.OVER_MS + 500, 20, 30, 10);
    assertThat(hogged.taken()).isCloseTo(0.5, within(0.001));
    assertThat(hogged.own()).isCloseTo(0.3, within(0.001));
    assertThat(hogged.work()).isCloseTo(0.1, within(0.001));
    assertThat(run(Load.OVER_MS + 500, 70, 30, 10).taken()).isCloseTo(0, within(0.001));
  }

  @Test
  void processorsBeyondItsQuotaSeemIdleButGiveNoRoom() {
    assertThat(run(5000, 700, 90, 40)).isEqualTo(new Load(0.9, 0.4, 0, 0));
  }

  @Test
  void idleTimeInWhichItStandsStillWasTaken() {
    // Each 100 ms it is stopped for 65, and so one sleep of 20 ms takes about 75.
    stoodPercent = Standstills.stoodIn(75_000_000) / 1_000_000;
    assertThat(run(5000, 85, 15, 5).taken()).isCloseTo(0.65, within(0.001));
    assertThat(run(5000, 0, 100, 30).taken()).as("behind its own threads").isZero();
    stoodPercent = 10;
    assertThat(run(5000, 85, 15, 5).taken()).as("for the collector").isCloseTo(0, within(0.001));
  }

  /** The shares are in percent. */
  private Load run(long ms, long idle, long own, long work) {
    Load load = Load.NONE;
    long percentOfATick = 1_000_000;
    for (long passed = 0; passed < ms; passed += 100) {
      counters =
          new Reading(
              counters.at() + 100 * percentOfATick,
              counters.idle() + idle * percentOfATick,
              counters.own() + own * percentOfATick,
              counters.work() + work * percentOfATick,
              counters.stood() + stoodPercent * percentOfATick);
      load = recent.at(counters.at());
    }
    return load;
  }
}
