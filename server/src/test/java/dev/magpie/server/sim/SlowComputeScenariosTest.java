package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task has used a processor for long, so that the node expects the next to be as slow. */
@Tag("slow")
class SlowComputeScenariosTest {
  private final Simulation world = settled(1, Plan.onOwnMachines(3, 10_000));

  @RepeatedTest(1)
  void aSecondHangAfterOneThatKeptAProcessorBusyDelaysNoResultForLong() {
    Host host = world.ownerOf(Context.RESULTS_LOG);
    spinOnce(List.of(host), 20_000);
    world.scheduler.runFor(35_000);
    long epoch = world.metadata.truth().epochOf(Context.RESULTS_LOG);
    world.calls.ask(
        host,
        core -> core.context().directory().claim(Context.RESULTS_LOG, epoch),
        won -> {},
        refusal -> {});
    world.scheduler.runFor(500);
    assertThat(world.ownerOf(Context.RESULTS_LOG)).isEqualTo(host);

    host.computeHangs = true;
    assertCompleteFor(world, 25_000, 11_000);
  }

  @RepeatedTest(1)
  void workThatIsSlowOnEveryNodeDoesNotGoRound() {
    spinOnce(world.hosts, 9000);
    world.scheduler.runFor(30_000);
    long claims = world.metadata.claims();
    spinOnce(world.hosts, 9000);
    world.scheduler.runFor(10_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(1)
  void foldsThatStaySlowDoNotGoRoundAgain() {
    makeEachFoldOfAResultTake(7500);
    world.scheduler.runFor(80_000);
    long claims = world.metadata.claims();
    assertCompleteFor(world, 130_000, 11_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @Test
  @ExpectedToFail(
      value = "Each node learns only by its own try that a slow fold is no hang",
      withExceptions = AssertionError.class)
  void foldsThatBecomeSlowOnEveryNodeStartNoFight() {
    long epoch = world.metadata.truth().epochOf(Context.RESULTS_LOG);
    makeEachFoldOfAResultTake(7500);
    assertCompleteFor(world, 35_000, 11_000);
    assertThat(world.metadata.truth().epochOf(Context.RESULTS_LOG)).isLessThanOrEqualTo(epoch + 2);
  }

  /** Whichever node is the publisher. */
  private void makeEachFoldOfAResultTake(long ms) {
    Set<List<Long>> begun = new HashSet<>();
    world.scheduler.every(
        100,
        () -> {
          long window = world.model.latest() + 1;
          long epoch = world.metadata.truth().epochOf(Context.RESULTS_LOG);
          if (world.scheduler.timeOfDayMs() > world.plan.layout().endOf(window) + 100
              && begun.add(List.of(window, epoch))) {
            world.ownerOf(Context.RESULTS_LOG).spin(ms);
          }
        });
  }

  /** From just after the next window's end. */
  private void spinOnce(List<Host> hosts, long ms) {
    world.scheduler.runFor(Math.floorMod(100 - world.scheduler.timeOfDayMs(), 10_000));
    hosts.forEach(host -> host.spin(ms));
  }
}
