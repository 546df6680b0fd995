package dev.magpie.server.sim;

import static dev.magpie.server.clock.ClusterClock.AGREEMENT_MS;
import static dev.magpie.server.clock.ClusterClock.MAX_LEAP_WINDOWS;
import static dev.magpie.server.sim.RetentionScenariosTest.SERVED;
import static dev.magpie.server.sim.RetentionScenariosTest.restartAll;
import static dev.magpie.server.sim.RetentionScenariosTest.statusesOf;
import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** Clocks that stay wrong for minutes. The model objects to any seal or expiry that comes early. */
@Tag("slow")
class LeapScenariosTest {
  private static final long MINUTE_MS = 60_000;
  private static final long YEAR_MS = 365 * 24 * HOUR_MS;
  private static final long WINDOW_MS = 5000;

  private final long seed;

  LeapScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  /** With one voter, with three, and with two that are alive. */
  @RepeatedTest(3)
  void theTimeLeapsOnceAllLiveVotersHaveAgreedForMinutesAndNothingExpires() {
    Simulation world = cluster(seed == 1 ? 1 : 4);
    if (seed == 3) {
      world.hosts.get(2).crash();
    }
    world.clocks.setError(2 * HOUR_MS);
    assertCompleteFor(world, AGREEMENT_MS - 5000, FRESH_MS);
    long window = world.model.latest();

    world.model.allowLead(2 * HOUR_MS);
    world.scheduler.runFor(20_000);
    assertTimeLeadsBy(world, 2 * HOUR_MS);
    assertThat(disagreementOf(world)).isNull();
    restartAll(world, 0);
    world.scheduler.runFor(20_000);
    assertThat(world.model.latest()).isGreaterThan(window + 2 * HOUR_MS / WINDOW_MS);
    assertThat(world.model.published()).allMatch(published -> published.result().complete());
    assertThat(statusesOf(world, window)).containsOnly(SERVED);
  }

  @RepeatedTest(2)
  void oneVoterThatDisagreesPreventsALeap() {
    Simulation world = cluster(3);
    world.clocks.setError(HOUR_MS);
    world.hosts.get((int) seed).commonErrorMs = 0;
    assertCompleteFor(world, AGREEMENT_MS + MINUTE_MS, PROMPT_MS);
    assertThat(disagreementOf(world)).contains("1h ahead", "do not all agree");
  }

  /** Its link to one other voter is cut, or it can reach the others and they cannot reach it. */
  @RepeatedTest(2)
  void aVoterThatDisagreesPreventsALeapOverBadLinksToo() {
    Simulation world = cluster(3);
    Host right = world.hosts.get(2);
    world.clocks.setError(HOUR_MS);
    right.commonErrorMs = 0;
    if (seed == 1) {
      world.network.link(right, world.hosts.get(0)).cut.lastFor(HOUR_MS);
      world.network.link(world.hosts.get(0), right).cut.lastFor(HOUR_MS);
    } else {
      for (Host other : world.hosts.subList(0, 2)) {
        world.network.link(other, right).cut.lastFor(HOUR_MS);
      }
    }
    world.scheduler.runFor(AGREEMENT_MS + MINUTE_MS);
    assertTimeLeadsBy(world, 0);
  }

  @RepeatedTest(1)
  void theMinutesBeginAgainWhenTheClocksMoveAgain() {
    Simulation world = cluster(3);
    world.clocks.setError(MINUTE_MS);
    assertCompleteFor(world, AGREEMENT_MS - 5000, PROMPT_MS);
    world.clocks.setError(HOUR_MS);
    assertCompleteFor(world, MINUTE_MS, PROMPT_MS);
  }

  /** Neither step is over a second, but their sum is. */
  @RepeatedTest(1)
  void theMinutesDoNotBeginAgainWhenTheClocksCreep() {
    Simulation world = cluster(3);
    world.model.allowLead(MINUTE_MS + 1400);
    for (long errorMs : new long[] {MINUTE_MS, MINUTE_MS + 700, MINUTE_MS + 1400}) {
      world.clocks.setError(errorMs);
      world.scheduler.runFor(AGREEMENT_MS / 3 + 5000);
    }
    assertTimeLeadsBy(world, MINUTE_MS + 1400);
  }

  @RepeatedTest(2)
  void aVoterThatIsCutOffDoesNotLeapAlone() {
    Simulation world = cluster(3);
    Host alone = world.hosts.get((int) seed);
    alone.commonErrorMs = HOUR_MS;
    world.cutFromPeers(alone, AGREEMENT_MS + MINUTE_MS);
    world.scheduler.runFor(AGREEMENT_MS + MINUTE_MS);
    assertCompleteFor(world, MINUTE_MS, FRESH_MS);
    assertTimeLeadsBy(world, 0);
  }

  @RepeatedTest(2)
  void afterAWrongLeapResultsGoOnAtHalfSpeedUntilTheTimeIsRightAgain() {
    Simulation world = cluster(4);
    world.model.allowLead(2 * MINUTE_MS);
    world.clocks.setError(2 * MINUTE_MS);
    order(world, MAX_LEAP_WINDOWS);
    world.clocks.setError(0);
    world.scheduler.runFor(10_000);
    if (seed == 2) {
      restartAll(world, 0);
      world.scheduler.runFor(10_000);
    }
    assertThat(disagreementOf(world)).contains("behind the cluster's time");
    assertThat(resultsWithin(world, AGREEMENT_MS)).hasSizeBetween(58, 61);

    assertThat(disagreementOf(world)).contains("half speed");
    assertThat(resultsWithin(world, 2 * MINUTE_MS))
        .hasSizeBetween(11, 13)
        .allMatch(published -> published.result().complete() && published.result().events() > 0);
    LongSummaryStatistics leads = world.clocks.leadsMs().summaryStatistics();
    assertThat(leads.getMax() - leads.getMin()).isLessThanOrEqualTo(8);

    world.scheduler.runFor(2 * MINUTE_MS);
    assertTimeLeadsBy(world, 0);
    assertThat(disagreementOf(world)).isNull();
    assertCompleteFor(world, MINUTE_MS, FRESH_MS);
  }

  /** On an order, and unasked. The nodes crash as soon as one of them has the new time. */
  @RepeatedTest(2)
  void aCrashOfAllJustAfterALeapDoesNotTakeTheTimeBack() {
    Simulation world = cluster(3);
    world.model.allowLead(10 * MINUTE_MS);
    world.clocks.setError(10 * MINUTE_MS);
    if (seed % 2 == 1) {
      world.clocks.order(MAX_LEAP_WINDOWS);
    }
    for (long ms = 0; world.clocks.leadsMs().allMatch(lead -> lead < MINUTE_MS); ms++) {
      assertThat(ms).isLessThan(AGREEMENT_MS + MINUTE_MS);
      world.scheduler.runFor(1);
    }
    world.hosts.forEach(Host::crash);
    world.clocks.setError(0);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(10_000);

    assertThat(world.clocks.leadsMs()).isNotEmpty().allMatch(ms -> ms > 10 * MINUTE_MS - 5000);
    assertThat(disagreementOf(world)).contains("behind the cluster's time");
  }

  @RepeatedTest(1)
  void aLeapNeedsTheMetadata() {
    Simulation world = cluster(3);
    world.clocks.setError(MINUTE_MS);
    world.metadata.down.lastFor(5000);
    assertThatThrownBy(() -> order(world, MAX_LEAP_WINDOWS)).hasMessageContaining("metadata store");
    assertTimeLeadsBy(world, 0);

    world.scheduler.runFor(5000);
    assertTimeLeadsBy(world, 0);
    world.model.allowLead(MINUTE_MS);
    order(world, MAX_LEAP_WINDOWS);
    assertTimeLeadsBy(world, MINUTE_MS);
  }

  @RepeatedTest(2)
  void clocksThatAreYearsAheadNeedAnOperatorWhoMeansIt() {
    Simulation world = cluster(3);
    world.clocks.setError(YEAR_MS);
    if (seed == 2) {
      restartAll(world, 0);
      world.scheduler.runFor(10_000);
    }
    assertThat(resultsWithin(world, AGREEMENT_MS + MINUTE_MS)).hasSizeBetween(71, 73);
    assertThat(disagreementOf(world)).contains("365d ahead", "too far", "magpie leap");
    assertThatThrownBy(() -> order(world, MAX_LEAP_WINDOWS)).hasMessageContaining("empty windows");
  }

  @RepeatedTest(2)
  void aClusterThatStartsWithSlowClocksGoesOnFromTheTimeThatItRemembers() {
    Simulation world = cluster(3);
    world.clocks.setError(-YEAR_MS);
    restartAll(world, 0);
    assertThat(resultsWithin(world, MINUTE_MS)).hasSizeGreaterThanOrEqualTo(10);
    assertThat(disagreementOf(world)).contains("365d behind");

    world.clocks.setError(0);
    order(world, MAX_LEAP_WINDOWS);
    world.scheduler.runFor(WINDOW_MS);
    assertCompleteFor(world, 20_000, PROMPT_MS);
  }

  @RepeatedTest(2)
  void aClusterThatStartsWithFastClocksMustTrustThemButExpiresNothing() {
    Simulation world = cluster(3);
    world.scheduler.runFor(MINUTE_MS);
    long window = world.model.latest();
    world.model.allowLead(HOUR_MS);
    world.clocks.setError(HOUR_MS);
    restartAll(world, 0);
    world.scheduler.runFor(30_000);
    assertTimeLeadsBy(world, HOUR_MS);
    assertThat(statusesOf(world, window)).containsOnly(SERVED);
  }

  @RepeatedTest(1)
  void theEmptyResultsOfALongLeapDoNotUseUpTheReserveOfFullDisks() {
    Simulation world = cluster(3);
    world.logs.machines.forEach(machine -> machine.disk.noRoom.lastFor(MINUTE_MS));
    world.scheduler.runFor(10_000);
    world.scheduler.leap(2 * HOUR_MS);
    long latest = world.model.latest();
    order(world, MAX_LEAP_WINDOWS);
    world.scheduler.runFor(40_000);
    assertThat(world.model.latest() - latest).isBetween(7L, 10L);
    world.scheduler.runFor(MINUTE_MS);
    assertCompleteFor(world, 20_000, FRESH_MS);
    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  /** Everything is kept for a minute. */
  private Simulation cluster(int nodes) {
    ClusterSettings settings =
        new ClusterSettings(new Layout(WINDOW_MS, 6, 2, 3), "auto", "auto", 500, 8000, MINUTE_MS);
    return settled(seed, new Plan(nodes, nodes, settings, MINUTE_MS));
  }

  private static void order(Simulation world, long maxWindows) {
    CompletableFuture<Long> leapt = world.clocks.order(maxWindows);
    world.scheduler.runFor(1000);
    assertThat(leapt.getNow(null)).isNotNull();
  }

  private static @Nullable String disagreementOf(Simulation world) {
    return requireNonNull(Clocks.clockOf(world.hosts.get(0))).disagreement();
  }

  private static void assertTimeLeadsBy(Simulation world, long ms) {
    assertThat(world.clocks.leadsMs()).isNotEmpty().allMatch(lead -> Math.abs(lead - ms) < 200);
  }
}
