package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** A new owner has its session and reaches the storage nodes, and still does not serve its log. */
@Tag("slow")
class FailingRecoveryScenariosTest {
  private static final String GROUP = Context.groupLog(0);
  private static final long PROMISED_MS = 11_000;

  private final int seed;

  FailingRecoveryScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(1)
  void aNewOwnerWhoseTakeoverKeepsFailingMakesNoResultPartial() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000));
    Host taker = nextTo(world, GROUP);
    taker.takeoversFail = true;
    claim(world, taker, GROUP);

    world.scheduler.runFor(20_000);

    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  @RepeatedTest(4)
  void aNewOwnerWhoseTakeoverNeverEndsDelaysNoResultForLong() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000));
    if (seed > 2) {
      fillProcessors(world);
    }
    String log = seed % 2 == 0 ? GROUP : Context.RESULTS_LOG;
    Host taker = nextTo(world, log);
    taker.takeoversHang = true;
    claim(world, taker, log);
    assertCompleteFor(world, 15_000, PROMISED_MS);
  }

  @RepeatedTest(1)
  void aRestartedOwnerWhoseThreadsHangMakesNoResultPartial() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000));
    Host owner = world.ownerOf(GROUP);
    owner.crash();
    owner.groupsHang.lastFor(60_000);
    world.start(owner);
    assertCompleteFor(world, 15_000, PROMISED_MS);
  }

  /**
   * The voters' leader owns nothing, so few nodes have ever sent it a heartbeat. In one of the
   * larger clusters, some log has none of those among its standbys.
   */
  @RepeatedTest(4)
  void aNewOwnerThatItsStandbysNeverHeardGetsNoMoreThanTheTimeout() {
    Simulation world =
        settled(seed, Plan.onOwnMachines(List.of(9, 14, 17, 22).get(seed - 1), 1000));
    Host taker = world.hosts.get(0);
    world.metadata.leader = taker;
    world.scheduler.runFor(15_000);
    assertThat(world.logsServedBy(taker)).isZero();
    world.cutFromPeers(taker, 60_000);
    for (int group = 0; group < 16; group++) {
      claim(world, taker, Context.groupLog(group));
    }
    world.scheduler.runFor(800);
    for (int group = 0; group < 16; group++) {
      assertThat(world.ownerOf(Context.groupLog(group))).isNotEqualTo(taker);
    }
  }

  @RepeatedTest(2)
  void aLogThatNobodyCanOpenMovesOnceAndThenSeldom() {
    Simulation world = settled(seed, Plan.onOwnMachines(seed == 1 ? 3 : 5, 1000));
    world.hosts.forEach(host -> host.takeoversFail = true);
    long epoch = world.metadata.truth().epochOf(GROUP);
    claim(world, nextTo(world, GROUP), GROUP);
    world.scheduler.runFor(15_000);
    assertThat(world.metadata.truth().epochOf(GROUP)).isEqualTo(epoch + 2);
    world.await(
        "a third node tries", 5000, () -> world.metadata.truth().epochOf(GROUP) > epoch + 2);
  }

  /** As when the voters' leader is slow. The first try at each log is then cut short. */
  @RepeatedTest(1)
  void logsThatAreSlowToOpenEverywhereComeToRest() {
    Simulation world = settled(seed, Plan.onOwnMachines(3, 10_000));
    world.hosts.forEach(host -> host.takeoverDelayMs = 4000);
    world.ownerOf(GROUP).paused.lastFor(2000);
    world.scheduler.runFor(60_000);
    long claims = world.metadata.claims();
    assertCompleteFor(world, 60_000, PROMISED_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
    assertThat(world.isBalanced()).isTrue();
  }

  @RepeatedTest(1)
  void aSecondTryWithoutASessionIsGivenUpWhenThatExpires() {
    Simulation world = settled(seed, Plan.onOwnMachines(5, 1000));
    world.hosts.forEach(host -> host.takeoversFail = true);
    long epoch = world.metadata.truth().epochOf(GROUP);
    claim(world, nextTo(world, GROUP), GROUP);
    world.scheduler.runFor(4000);
    assertThat(world.metadata.truth().epochOf(GROUP)).isEqualTo(epoch + 2);
    Host second = world.ownerOf(GROUP);
    second.noDirectory.lastFor(60_000);
    world.await("it is relieved", 7000, () -> !world.ownerOf(GROUP).equals(second));
  }

  @RepeatedTest(2)
  void afterACrashOfAllStorageThatIsSlowToOpenMovesNoLog() {
    Simulation world = settled(seed, Plan.onOwnMachines(seed == 1 ? 3 : 5, 1000));
    long claims = world.metadata.claims();
    for (Host host : world.hosts) {
      host.crash();
      host.takeoversFail = true;
      world.start(host);
      world.scheduler.after(9000 + 300L * host.index, () -> host.takeoversFail = false);
    }
    world.scheduler.runFor(15_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  private static void fillProcessors(Simulation world) {
    world.hosts.forEach(host -> host.busyPerLog = 0.33);
    world.scheduler.runFor(1000);
  }

  private static Host nextTo(Simulation world, String log) {
    return world.hosts.get((world.ownerOf(log).index + 1) % world.hosts.size());
  }

  private static void claim(Simulation world, Host taker, String log) {
    long epoch = world.metadata.truth().epochOf(log);
    world.calls.ask(
        taker, core -> core.context().directory().claim(log, epoch), won -> {}, refusal -> {});
  }
}
