package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import org.junit.jupiter.api.Test;

/** A node's group threads hang for good, while its port still takes batches. */
class HungThreadScenariosTest {
  private final Simulation world = settled(1, Plan.of(3, 1000, 8000));

  @Test
  void aBatchThatWaitedForTheThreadGoesToTheHeir() {
    assertAReceiptForABatchThatComesAfter(100);
  }

  @Test
  void soDoesOneThatComesAfterTheTakeover() {
    assertAReceiptForABatchThatComesAfter(5000);
  }

  @Test
  void soDoesOneAtANodeThatHadNoGroupWhenItsThreadsHung() {
    Host node = world.ownerOf(Context.groupLog(0));
    node.groupsHang.lastFor(5000);
    world.scheduler.runFor(5100);

    assertAReceiptThrough(node, 5000);
  }

  private void assertAReceiptForABatchThatComesAfter(long ms) {
    Layout layout = world.plan.layout();
    Host owner = world.ownerOf(Context.groupLog(layout.groupOf(layout.rowStartOf("shop"))));
    assertAReceiptThrough(owner, ms);
  }

  private void assertAReceiptThrough(Host owner, long ms) {
    Source sender = new Source(world, "shop", "shop", 0);
    sender.waitWhileHeldAt(owner);
    owner.groupsHang.lastFor(60_000);
    world.scheduler.runFor(ms);

    sender.sendEvenly(200, 1000);
    world.scheduler.runFor(FRESH_MS);

    assertThat(sender.isAnsweredUpTo(world.scheduler.nowMs())).isTrue();
  }
}
