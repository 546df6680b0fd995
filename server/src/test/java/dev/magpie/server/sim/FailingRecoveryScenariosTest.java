package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new owner answers heartbeats and reaches the storage nodes, and still cannot open its log. */
@Tag("slow")
class FailingRecoveryScenariosTest {
  private static final String GROUP = Context.groupLog(0);

  private final Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));

  @Test
  @ExpectedToFail(
      value = "A new owner whose takeover keeps failing holds its log for 12 s",
      withExceptions = AssertionError.class)
  void aNewOwnerWhoseTakeoverKeepsFailingMakesNoResultPartial() {
    Host taker = world.hosts.get((world.ownerOf(GROUP).index + 1) % 3);
    taker.takeoversFail = true;
    long epoch = world.metadata.truth().epochOf(GROUP);
    world.calls.ask(
        taker, core -> core.context().directory().claim(GROUP, epoch), won -> {}, refusal -> {});

    world.scheduler.runFor(20_000);

    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }
}
