package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch whose part for one group is too large for a small node, and whose other parts fit. */
class LargeBatchScenariosTest {
  private static final int SMALL_MB = 8;
  private static final int LARGE_MB = 400;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itIsRefusedWithNothingSavedAndItsEventsGetInWhenSplit(int groups) {
    Simulation world = cluster(groups, node -> SMALL_MB);
    Sent batch = largeFor(world, 0, 0);

    assertThat(statusOf(world, batch, world.hosts.get(0))).isEqualTo(413);
    assertThat(savedOf(batch)).isZero();

    Source source = new Source(world, "api", "split", 0);
    for (int first = 0; first < batch.events().size(); first += 200) {
      source.send(batch.events().subList(first, first + 200));
    }
    long nowMs = world.scheduler.nowMs();
    world.await("the small batches are saved", 120_000, () -> source.isAnsweredUpTo(nowMs));
  }

  @Test
  void theOwnersHeapDecidesWhicheverNodeTakesIt() {
    Simulation world = cluster(3, node -> node == 0 ? LARGE_MB : SMALL_MB);
    int sequence = 0;
    for (int group = 0; group < 3; group++) {
      boolean fits = world.ownerOf(Context.groupLog(group)).index == 0;
      for (Host host : world.hosts) {
        Sent batch = largeFor(world, group, sequence++);

        assertThat(statusOf(world, batch, host)).isEqualTo(fits ? 200 : 413);
        assertThat(savedOf(batch)).isEqualTo(fits ? batch.events().size() : 0);
      }
    }
  }

  @Test
  void aTryThatComesAfterTheRefusalIsNotSavedByALargerOwner() {
    Simulation world = cluster(1, node -> SMALL_MB);
    Sent batch = largeFor(world, 0, 0);
    assertThat(statusOf(world, batch, world.hosts.get(0))).isEqualTo(413);

    restartAll(world, LARGE_MB);

    assertThat(statusOf(world, batch, world.hosts.get(0))).isEqualTo(409);
    assertThat(savedOf(batch)).isZero();
  }

  @Test
  void aRetryOfASavedBatchGetsItsReceiptFromSmallerOwners() {
    Simulation world = cluster(3, node -> LARGE_MB);
    Sent batch = largeFor(world, 0, 0);
    assertThat(statusOf(world, batch, world.hosts.get(0))).isEqualTo(200);
    world.scheduler.runFor(5000);

    restartAll(world, SMALL_MB);

    assertThat(statusOf(world, batch, world.hosts.get(0))).isEqualTo(200);
  }

  private static void restartAll(Simulation world, int heapMb) {
    for (Host host : world.hosts) {
      host.crash();
      host.heap = new HeapShares((long) heapMb << 20);
      world.start(host);
    }
    world.demandRecovery();
  }

  /** Of its 6,000 events, ten are for other groups, if there are any. */
  private static Sent largeFor(Simulation world, int group, int sequence) {
    Layout layout = world.plan.layout();
    long nowMs = world.scheduler.timeOfDayMs();
    List<Event> events = new ArrayList<>();
    IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> new Event(nowMs, "%0128d".formatted(i), "r" + i % 2000, i))
        .filter(
            event ->
                events.size() < 10
                    || layout.groupOf(layout.shardOf("api", event.merchant())) == group)
        .limit(6000)
        .forEachOrdered(events::add);
    BatchId id = new BatchId("api", "s", sequence);
    world.model.withdrawn.add(id);
    return world.model.send(id, events);
  }

  private static long savedOf(Sent batch) {
    return Arrays.stream(batch.windows()).filter(window -> window != Model.UNSAVED).count();
  }

  private static int statusOf(Simulation world, Sent sent, Host host) {
    Batch batch = Batch.of(sent.id(), sent.events());
    int[] status = {0};
    world.calls.ask(
        host,
        core -> core.ingest().save(batch),
        receipt -> status[0] = 200,
        refusal -> status[0] = refusal.status());
    world.await("it is answered", 5000, () -> status[0] != 0);
    world.scheduler.runFor(1000);
    return status[0];
  }

  /** Every source's shards lie in all groups. */
  private static Simulation cluster(int groups, IntUnaryOperator heapMb) {
    Seeds.silenceNodes();
    Layout layout = new Layout(1000, 3, 1, groups);
    Plan plan =
        new Plan(3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000), 600_000);
    Simulation world = new Simulation(new Scheduler(1, line -> {}), plan);
    for (Host host : world.hosts) {
      host.heap = new HeapShares((long) heapMb.applyAsInt(host.index) << 20);
      world.start(host);
    }
    world.demandRecovery();
    return world;
  }
}
