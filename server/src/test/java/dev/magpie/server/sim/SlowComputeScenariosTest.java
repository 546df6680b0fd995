package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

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

  /** From just after the next window's end. */
  private void spinOnce(List<Host> hosts, long ms) {
    world.scheduler.runFor(Math.floorMod(100 - world.scheduler.timeOfDayMs(), 10_000));
    hosts.forEach(host -> host.spin(ms));
  }
}
