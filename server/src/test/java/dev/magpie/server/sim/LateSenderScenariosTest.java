package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sender counts as punctual, although its events come a second late from some time on. */
@Tag("slow")
class LateSenderScenariosTest {
  @Test
  void itsEventsPassForABacklogOnlyWhileSendersMayBeCatchingUp() {
    Simulation world = settled(1, Plan.of(3, 500, 8000));
    Source sender = new Source(world, "late", "late", 0);
    AtomicLong lateMs = new AtomicLong();
    world.scheduler.every(
        100, () -> sender.send(List.of(new Event(sender.clockMs() - lateMs.get(), "m", "eu", 1))));
    world.scheduler.runFor(3000);
    world.hosts.forEach(host -> host.paused.lastFor(5000));
    lateMs.set(1000);
    world.scheduler.runFor(5000 + 8000);

    assertThat(resultsWithin(world, 4 * 5000 - 6000))
        .extracting(Model.Published::lateMs)
        .anyMatch(ms -> ms > 1000)
        .allMatch(ms -> ms < 500 + 3000);
    assertCompleteFor(world, 5000, PROMPT_MS);
  }
}
