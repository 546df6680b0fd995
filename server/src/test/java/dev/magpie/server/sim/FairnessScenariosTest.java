package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.contracts.runtime.HeapShares;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A flood offers one group many times what may wait for it, through every node. */
@Tag("slow")
class FairnessScenariosTest {
  private long sequence;

  @ParameterizedTest
  @CsvSource({
    // One token against another, whatever the flood's sources and batches are.
    "flood, modest, 1, 100",
    "flood, modest, 40, 100",
    "flood, modest, 40, 5000",
    // Sources under one token, or with none.
    "both, both, 1, 100",
    ", , 1, 100",
    ", , 40, 5000"
  })
  void onlyTheFloodIsRefused(String floodToken, String modestToken, int sources, int events) {
    Simulation world = cluster();
    List<Integer> flood = new ArrayList<>();
    List<Integer> modest = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      for (Host host : world.hosts) {
        for (int i = 0; i < 40_000 / events; i++) {
          send(world, host, floodToken, "flood-" + sequence % sources, events, flood);
        }
      }
      // It comes last, when the flood has taken all that it can.
      world.scheduler.runFor(round % 5);
      for (Host host : world.hosts) {
        send(world, host, modestToken, "modest", 50, modest);
      }
      world.scheduler.runFor(200);
    }

    if (floodToken == null && sources > 1) {
      // Without a token to tell them apart, it waits behind the older batches of the others.
      while (flood.size() < 30 * (40_000 / events)) {
        world.scheduler.runFor(10);
      }
      world.scheduler.runFor(200);
    }
    assertThat(modest).hasSize(30).containsOnly(200);
    assertThat(flood).contains(200, 429);
  }

  private void send(
      Simulation world, Host host, String token, String source, int size, List<Integer> statuses) {
    BatchId id = new BatchId(source, "s" + sequence / 500, sequence++);
    List<Event> events =
        Collections.nCopies(
            size, new Event(world.scheduler.timeOfDayMs(), "m".repeat(40), "eu", 1));
    world.model.send(id, events);
    Batch batch =
        Batch.of(id, events).sentWith(token == null ? RetryInfo.NO_TOKEN : token, TokenLimits.NONE);
    world.calls.ask(
        host,
        core -> Port.save(host, core, batch, Port.PATIENCE_MS),
        receipt -> statuses.add(200),
        refusal -> statuses.add(refusal.status()));
  }

  private static Simulation cluster() {
    Seeds.silenceNodes();
    Layout layout = new Layout(1000, 1, 1, 1);
    Plan plan =
        new Plan(3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000), 600_000);
    Simulation world = new Simulation(new Scheduler(1, line -> {}), plan);
    for (Host host : world.hosts) {
      host.heap = new HeapShares(32 << 20);
      world.start(host);
    }
    world.demandRecovery();
    return world;
  }
}
