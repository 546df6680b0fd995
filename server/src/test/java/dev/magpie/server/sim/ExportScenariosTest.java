package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.server.sim.Model.Sent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Batches that are named by their fingerprints. The model objects if one is saved twice. */
class ExportScenariosTest {
  private final List<Sent> exports = new ArrayList<>();
  private final Set<Integer> answered = new HashSet<>();

  static LongStream seeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void exportsThatAreRepeatedThroughRandomFaultsAreSavedOnce(long seed) {
    Seeds.silenceNodes();
    Scheduler scheduler = new Scheduler(seed, line -> {});
    Simulation world = new Simulation(scheduler, Plan.random(scheduler));
    world.addSource(500, 0);
    newExport(world);
    scheduler.every(200, () -> send(world, newExport(world)));
    scheduler.every(50, () -> send(world, (int) scheduler.between(0, exports.size() - 1)));

    new Nemesis(world).rage(10_000);
    world.demandRecovery();

    assertThat(answered).isNotEmpty();
  }

  @Test
  void anExportIsKnownForSixMinutesThroughTakeovers() {
    Simulation world = Scenario.settled(1, Plan.of(3, 10_000, 8000));
    int export = newExport(world);
    send(world, export);
    long lastTryMs = world.scheduler.nowMs() + 6 * 60_000;
    for (Host host : world.hosts) {
      world.scheduler.runFor(60_000);
      host.crash();
      world.scheduler.runFor(10_000);
      world.start(host);
    }
    world.scheduler.runFor(lastTryMs - world.scheduler.nowMs());
    assertThat(answered.remove(export)).isTrue();

    send(world, export);
    world.scheduler.runFor(Scenario.FRESH_MS);

    assertThat(answered).containsExactly(export);
  }

  private int newExport(Simulation world) {
    Scheduler dice = world.scheduler;
    List<Event> events =
        LongStream.rangeClosed(0, dice.upTo(8))
            .mapToObj(i -> new Event(dice.timeOfDayMs(), "m" + dice.upTo(20), "eu", i))
            .toList();
    byte[] digest = ByteBuffer.allocate(Fingerprint.BYTES).putInt(exports.size()).array();
    exports.add(world.model.send(Fingerprint.toId("api-" + dice.between(0, 9), digest), events));
    return exports.size() - 1;
  }

  private void send(Simulation world, int index) {
    Sent export = exports.get(index);
    world.calls.askAny(
        core -> core.ingest().save(Batch.of(export.id(), export.events())),
        receipt -> {
          world.scheduler.check(
              export.isSaved(), Promise.TRUE_RECEIPT, () -> export.id() + " is not saved");
          answered.add(index);
        },
        refusal -> {});
  }
}
