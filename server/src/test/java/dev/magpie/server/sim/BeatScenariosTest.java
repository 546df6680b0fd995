package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A crowd of senders aims at the beat, and some miss it. */
class BeatScenariosTest {
  private static final int CROWD = 70;
  private static final int BEATS = 20;
  private static final long LEAD_MS = 20;

  private final Simulation world = cluster();
  private int entries;

  @Test
  void oneThatMissesTheBeatWaitsForTheNextAndCostsNoEntry() {
    run(1, 150);

    assertThat(entries).isEqualTo(BEATS);
  }

  @Test
  void manyThatMissItAreSavedHalfway() {
    run(5, 90);

    assertThat(entries).isEqualTo(2 * BEATS);
  }

  @Test
  void onANodeThatIsShortOfRoomTheyWaitForTheNextBeatToo() {
    requireNonNull(world.ownerOf(Context.groupLog(0)).core()).groups().setShortOfRoom(true);
    run(30, 150);

    assertThat(entries).isEqualTo(BEATS);
  }

  @Test
  void theEntriesOfACloseAreDueTogether() {
    List<Source> crowd = senders("closing", CROWD);
    crowd.forEach(one -> one.sendWatermarks(0));
    Context owner = requireNonNull(world.ownerOf(Context.groupLog(0)).core()).context();
    long windowMs = world.plan.layout().windowMs();
    world.scheduler.runFor(windowMs - owner.timeMs() % windowMs);
    for (long ms = 0; ms < 2 * windowMs - 1000; ms += 1000) {
      world.scheduler.runFor(100);
      send(crowd);
      world.scheduler.runFor(900);
    }
    world.scheduler.runFor(1000);
    List<Long> entriesMs = new ArrayList<>();
    world.model.onWaitingEntry = waitMs -> entriesMs.add(owner.timeMs() % windowMs + waitMs);

    // The window waits for the last ten.
    for (int i = 0; i < CROWD - 10; i += 2) {
      send(crowd.subList(i, i + 2));
      world.scheduler.runFor(4);
    }
    world.scheduler.runFor(50);

    assertThat(entriesMs).hasSizeGreaterThanOrEqualTo(10);
    assertThat(entriesMs.stream().distinct().count()).as("%s", entriesMs).isLessThanOrEqualTo(6);
  }

  private void run(int missing, long answeredWithinMs) {
    List<Source> aimed = senders("aimed", CROWD);
    List<Source> late = senders("late", missing);
    long windowMs = world.plan.layout().windowMs();
    long timeMs = requireNonNull(world.ownerOf(Context.groupLog(0)).core()).context().timeMs();
    world.scheduler.runFor(windowMs - timeMs % windowMs + 2000 - LEAD_MS);
    for (int beat = -3; beat < BEATS; beat++) {
      if (beat == 0) {
        world.model.onEntry = log -> entries += log.equals(Context.groupLog(0)) ? 1 : 0;
      }
      send(aimed);
      world.scheduler.runFor(LEAD_MS + 5);
      send(late);
      long sentMs = world.scheduler.nowMs();
      world.scheduler.after(
          answeredWithinMs, () -> assertThat(late).allMatch(one -> one.isAnsweredUpTo(sentMs + 1)));
      world.scheduler.runFor(Frames.BEAT_MS - LEAD_MS - 5);
    }
  }

  private static void send(List<Source> senders) {
    senders.forEach(one -> one.send(List.of(new Event(one.clockMs(), "m", "eu", 1))));
  }

  private List<Source> senders(String name, int count) {
    List<Source> senders = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Source source = new Source(world, name + "-" + i, "beat", 0);
      source.waitWhileHeldAt(world.ownerOf(Context.groupLog(0)));
      senders.add(source);
    }
    return senders;
  }

  private static Simulation cluster() {
    Seeds.silenceNodes();
    Layout layout = new Layout(10_000, 1, 1, 1);
    Plan plan =
        new Plan(3, 3, new ClusterSettings(layout, "auto", "auto", 500, 8000, 60_000), 600_000);
    Simulation world = new Simulation(new Scheduler(1, line -> {}), plan);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    return world;
  }
}
