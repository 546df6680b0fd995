package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Withdrawal;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WithdrawalScenariosTest {
  private static final int EVENTS = 12;

  private record Race(Sent batch, Set<Withdrawal> answers) {}

  /** Tries and withdrawals of each batch go to any node, for seconds, while nodes crash. */
  @Test
  void everyAnswerNamesExactlyTheEventsThatAreEverSaved() {
    Set<Integer> savedCounts = new HashSet<>();
    for (long seed = 1; seed <= 5; seed++) {
      Simulation world = Scenario.settled(seed, Plan.of(4, 1000, 8000));
      List<Race> races = new ArrayList<>();
      for (int sequence = 0; sequence < 100; sequence++) {
        races.add(race(world, sequence));
        world.scheduler.runFor(world.scheduler.between(1, 200));
        if (sequence % 25 == 10) {
          Host host = world.scheduler.pick(world.hosts);
          host.crash();
          world.scheduler.after(1500, () -> world.start(host));
        }
      }
      world.scheduler.runFor(20_000);

      for (Race race : races) {
        long[] windows = race.batch.windows();
        List<Integer> saved =
            IntStream.range(0, EVENTS).filter(i -> windows[i] != Model.UNSAVED).boxed().toList();
        assertThat(race.answers).as("seed %d", seed).containsExactly(new Withdrawal(saved));
        savedCounts.add(saved.size());
      }
    }
    assertThat(savedCounts).as("all, none and a part").contains(0, EVENTS).hasSizeGreaterThan(2);
  }

  @Test
  void aFullerTrySavesNothingOnceABatchThatMayDifferIsWithdrawn() {
    Simulation world = Scenario.settled(1, Plan.of(4, 1000, 8000));
    long nowMs = world.scheduler.timeOfDayMs();
    List<Event> events =
        IntStream.range(0, EVENTS).mapToObj(i -> new Event(nowMs, "m" + i, "eu", i)).toList();
    BatchId id = new BatchId("bridge", "s", 0);
    Sent sent = world.model.send(id, events);
    world.model.withdrawn.add(id);
    List<Withdrawal> answers = new ArrayList<>();
    List<Integer> refusals = new ArrayList<>();

    Batch compacted = Batch.of(id, events.subList(0, 1)).allowedToDiffer();
    world.calls.askAny(core -> core.ingest().withdraw(compacted), answers::add, refusal -> {});
    world.scheduler.runFor(500);
    Batch full = Batch.of(id, events).allowedToDiffer();
    world.calls.askAny(
        core -> core.ingest().save(full), any -> {}, refusal -> refusals.add(refusal.status()));
    world.scheduler.runFor(5000);

    assertThat(answers).containsExactly(new Withdrawal(List.of()));
    assertThat(refusals).containsExactly(409);
    assertThat(sent.windows()).containsOnly(Model.UNSAVED);
  }

  private static Race race(Simulation world, long sequence) {
    long nowMs = world.scheduler.timeOfDayMs();
    List<Event> events =
        IntStream.range(0, EVENTS).mapToObj(i -> new Event(nowMs, "m" + i, "eu", i)).toList();
    BatchId id = new BatchId("bridge", "s", sequence);
    Batch batch = Batch.of(id, events);
    Race race = new Race(world.model.send(id, events), new HashSet<>());
    world.model.withdrawn.add(id);
    for (long afterMs : List.of(0L, 500L, 3000L, 8000L, 12_000L)) {
      world.scheduler.after(
          afterMs + world.scheduler.between(0, 5),
          () -> world.calls.askAny(core -> core.ingest().save(batch), any -> {}, refusal -> {}));
      world.scheduler.after(
          afterMs + world.scheduler.between(0, 5),
          () ->
              world.calls.askAny(
                  core -> core.ingest().withdraw(batch), race.answers::add, refusal -> {}));
    }
    return race;
  }
}
