package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void aBatchIsAnsweredWhereverTheHangCatchesIt() {
    for (int ms = 0; ms < 40; ms += 2) {
      Simulation fresh = settled(1, Plan.of(3, 1000, 8000));
      Layout layout = fresh.plan.layout();
      Host owner = fresh.ownerOf(Context.groupLog(layout.groupOf(layout.rowStartOf("shop"))));
      List<Integer> statuses = save(fresh, owner, 0);
      fresh.scheduler.runFor(ms);
      owner.groupsHang.lastFor(60_000);
      fresh.scheduler.runFor(5000);
      assertThat(statuses).as("after %d ms", ms).containsExactly(200);
    }
  }

  @Test
  void withoutAnHeirBatchesAreRefusedUntilTheThreadComesRound() {
    Simulation lone = settled(1, new Plan(3, 1, world.plan.settings(), 600_000));
    Host owner = lone.hosts.get(0);
    owner.groupsHang.lastFor(20_000);
    List<Integer> waiting = save(lone, owner, 0);
    lone.scheduler.runFor(12_000);
    List<Integer> later = save(lone, owner, 1);
    lone.scheduler.runFor(100);

    assertThat(waiting).containsExactly(503);
    assertThat(later).containsExactly(503);

    lone.scheduler.runFor(12_000);
    List<Integer> afterwards = save(lone, owner, 2);
    lone.await("it is answered", 5000, () -> !afterwards.isEmpty());
    assertThat(afterwards).containsExactly(200);
  }

  /** One try, which waits for as long as the node does. */
  private static List<Integer> save(Simulation world, Host host, int sequence) {
    BatchId id = new BatchId("shop", "single", sequence);
    List<Event> events = List.of(new Event(world.scheduler.timeOfDayMs(), "m", "eu", 1));
    world.model.send(id, events);
    List<Integer> statuses = new ArrayList<>();
    world.calls.ask(
        host,
        core -> core.ingest().save(Batch.of(id, events)),
        receipt -> statuses.add(200),
        refusal -> statuses.add(refusal.status()));
    return statuses;
  }
}
