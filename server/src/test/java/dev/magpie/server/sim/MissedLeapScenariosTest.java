package dev.magpie.server.sim;

import static dev.magpie.server.time.ClusterClock.MAX_LEAP_WINDOWS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two voters leap without the third, and then crash and start again. */
@Tag("slow")
class MissedLeapScenariosTest {
  private static final long LEAP_MS = 60_000;

  private final Simulation world = Scenario.settled(1, RetentionScenariosTest.plan(8000));
  private final Host absent = world.hosts.get(2);

  @Test
  void aVoterThatWasDownDuringALeapDoesNotTakeTheTimeBack() {
    absent.crash();
    leapAndRestartTheOthers();
    world.start(absent);

    assertTheLeapIsKept();
  }

  @Test
  void norDoesOneThatWasCutOff() {
    world.cutFromPeers(absent, 12_000);
    leapAndRestartTheOthers();

    assertTheLeapIsKept();
  }

  @Test
  void norIfTheClocksAreRightAgain() {
    world.cutFromPeers(absent, 12_000);
    leapAndRestartTheOthers();
    world.clocks.setError(0);

    assertTheLeapIsKept();
  }

  @Test
  void norIfTheOthersReturnOneAfterTheOther() {
    world.cutFromPeers(absent, 12_000);
    leapAndCrashTheOthers(world);
    world.start(world.hosts.get(0));
    world.scheduler.runFor(10_000);
    world.start(world.hosts.get(1));

    assertTheLeapIsKept();
  }

  @Test
  void norIfOneOfThemHasLostItsMemory() {
    assertTheLeapIsKeptIfOneRemembers(null);
  }

  @Test
  void norIfItsMemoryIsOld() {
    assertTheLeapIsKeptIfOneRemembers(world.scheduler.timeOfDayMs());
  }

  /** That one starts first, and has taken the old time when the other comes. */
  private void assertTheLeapIsKeptIfOneRemembers(@Nullable Long timeMs) {
    world.cutFromPeers(absent, 12_000);
    leapAndCrashTheOthers(world);
    world.hosts.get(1).rememberedMs = timeMs;
    world.start(world.hosts.get(1));
    world.scheduler.runFor(2000);
    world.start(world.hosts.get(0));

    assertTheLeapIsKept();
  }

  /** The time of the voter that was cut off has passed the one that the others remember. */
  @Test
  void aNodeThatRanOnHandsTheLeapBackToTheVoters() {
    Simulation four = Scenario.settled(1, Plan.of(4, 1000, 8000));
    four.cutFromPeers(four.hosts.get(2), 12_000);
    leapAndCrashTheOthers(four);
    four.scheduler.runFor(LEAP_MS + 10_000);
    four.hosts.subList(0, 2).forEach(four::start);
    for (int i = 0; i < 200; i++) {
      four.scheduler.runFor(100);
      assertThat(requireNonNull(Clocks.clockOf(four.hosts.get(3))).timeMs())
          .isGreaterThan(four.scheduler.timeOfDayMs() + LEAP_MS - 1000);
    }

    assertThat(four.clocks.leadsMs()).hasSize(4).allMatch(ms -> ms > LEAP_MS - 1000);
  }

  /**
   * Its groups seal by the new time at once, and the others ask for it only four times a second.
   */
  @Test
  void aLeapOutlivesTheFirstVoterThatHasIt() {
    world.model.allowLead(LEAP_MS);
    world.clocks.setError(LEAP_MS);
    world.scheduler.runFor(2000);
    world.clocks.order(MAX_LEAP_WINDOWS);
    for (int ms = 0; world.hosts.stream().noneMatch(this::hasLeapt); ms++) {
      assertThat(ms).isLessThan(5000);
      world.scheduler.runFor(1);
    }
    world.hosts.stream().filter(this::hasLeapt).findFirst().orElseThrow().crash();
    world.scheduler.runFor(10_000);

    assertThat(world.clocks.leadsMs()).hasSize(2).allMatch(ms -> Math.abs(ms - LEAP_MS) < 200);
  }

  private boolean hasLeapt(Host host) {
    long timeMs = requireNonNull(Clocks.clockOf(host)).timeMs();
    return timeMs > world.scheduler.timeOfDayMs() + LEAP_MS / 2;
  }

  /** As after a leap that failed. The third voter is silent at first, and then denies it. */
  @Test
  void oneVotersMemoryIsNoLeap() {
    Host alone = world.hosts.get(0);
    world.cutFromPeers(absent, 10_000);
    alone.crash();
    alone.rememberedMs = world.scheduler.timeOfDayMs() + LEAP_MS;
    world.start(alone);
    world.scheduler.runFor(20_000);

    assertThat(world.clocks.leadsMs()).hasSize(3).allMatch(ms -> Math.abs(ms) < 200);
  }

  @Test
  void norIsItBesideOnlyMostClocks() {
    Host alone = world.hosts.get(0);
    world.clocks.setError(LEAP_MS);
    absent.commonErrorMs = 0;
    alone.crash();
    alone.rememberedMs = world.scheduler.timeOfDayMs() + LEAP_MS;
    world.start(alone);
    world.scheduler.runFor(20_000);

    assertThat(world.clocks.leadsMs()).hasSize(3).allMatch(ms -> Math.abs(ms) < 200);
  }

  @Test
  void ifTheThirdVoterIsGivenUpClocksThatBearTheMemoryOutKeepTheLeap() {
    world.cutFromPeers(absent, 12_000);
    leapAndCrashTheOthers(world);
    startAndGiveTheThirdUp(world.hosts.get(0));

    assertThat(world.clocks.leadsMs()).hasSize(2).allMatch(ms -> ms > LEAP_MS - 5000);
  }

  @Test
  void andOtherClocksDoNot() {
    Host alone = world.hosts.get(0);
    world.hosts.subList(0, 2).forEach(Host::crash);
    alone.rememberedMs = world.scheduler.timeOfDayMs() + LEAP_MS;
    startAndGiveTheThirdUp(alone);

    assertThat(world.clocks.leadsMs()).hasSize(2).allMatch(ms -> Math.abs(ms) < 200);
  }

  @Test
  @ExpectedToFail(
      value = "One voter's memory, which no clock bears out, looks like that of a leap that failed",
      withExceptions = AssertionError.class)
  void aLeapOutlivesOneOfItsTwoWitnessesThoughTheClocksAreRightAgain() {
    world.cutFromPeers(absent, 12_000);
    leapAndCrashTheOthers(world);
    world.clocks.setError(0);
    startAndGiveTheThirdUp(world.hosts.get(0));

    assertThat(world.clocks.leadsMs()).hasSize(2).allMatch(ms -> ms > LEAP_MS - 5000);
  }

  private void startAndGiveTheThirdUp(Host voter) {
    world.start(voter);
    world.scheduler.runFor(5000);
    requireNonNull(requireNonNull(voter.life).startingClock).settleForQuorum();
    world.scheduler.runFor(10_000);
  }

  private void leapAndRestartTheOthers() {
    leapAndCrashTheOthers(world);
    world.hosts.subList(0, 2).forEach(world::start);
  }

  /** Takes 12 s. */
  private static void leapAndCrashTheOthers(Simulation world) {
    List<Host> others = world.hosts.subList(0, 2);
    world.model.allowLead(LEAP_MS);
    world.clocks.setError(LEAP_MS);
    world.scheduler.runFor(2000);
    var leapt = requireNonNull(Clocks.clockOf(others.get(0))).leap(MAX_LEAP_WINDOWS);
    world.scheduler.runFor(10_000);
    requireNonNull(leapt.getNow(null));
    others.forEach(Host::crash);
  }

  private void assertTheLeapIsKept() {
    world.scheduler.runFor(20_000);
    assertThat(world.clocks.leadsMs()).hasSize(3).allMatch(ms -> ms > LEAP_MS - 5000);
  }
}
