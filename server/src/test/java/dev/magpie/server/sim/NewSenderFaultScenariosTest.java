package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import java.util.Collections;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A healthy node takes a new sender's first batch just before a window's end, and cannot reach the
 * owner of its group. The other senders use a third node, and so are done in time.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class NewSenderFaultScenariosTest {
  private static final long WINDOW_MS = 4000;
  private static final long LEAD_MS = 2000;
  private static final int EVENTS = 500;

  enum Fault {
    CRASH,
    PAUSE,
    CLEAN_STOP,
    CUT_LINK
  }

  static Stream<Arguments> cases() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                LongStream.range(0, Long.getLong("seeds", 12))
                    .mapToObj(seed -> Arguments.of(fault, seed)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void itsWindowCountsTheBatchOrIsMarked(Fault fault, long seed) {
    Scheduler dice = new Scheduler(seed, line -> {});
    boolean newRegion = seed % 2 == 1;
    // The last test has what a silent link does to later ones.
    long sentMs = dice.between(-500, fault == Fault.CUT_LINK ? -200 : -40);
    judge(seed, fault, dice.between(-800, newRegion ? 400 : 0), sentMs, newRegion);
  }

  @Test
  void aWindowThatEndsJustAfterTheBatchWentIntoASilentLinkCountsItOrIsMarked() {
    judge(0, Fault.CUT_LINK, -100, -40, false);
  }

  /** Both times are from the window's end. A new region makes the node hold the batch. */
  private static void judge(long seed, Fault fault, long faultMs, long sentMs, boolean newRegion) {
    Seeds.silenceNodes();
    Scheduler scheduler = new Scheduler(seed, line -> {});
    Simulation world = new Simulation(scheduler, Plan.of(3, WINDOW_MS, 8000));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Fleet fleet = new Fleet(world);
    for (int i = 0; i < 8; i++) {
      fleet.add(100, true);
    }
    scheduler.runFor(3 * WINDOW_MS);
    Layout layout = world.plan.layout();
    Host owner = world.ownerOf(Context.groupLog(layout.groupOf(layout.shardOf("new", "m1"))));
    Host node = world.hosts.get((owner.index + 1) % 3);
    fleet.senders.forEach(sender -> sender.source.strandAt(owner, 0));
    fleet.senders.forEach(sender -> sender.source.strandAt(node, 0));
    Context context = requireNonNull(node.core()).context();
    scheduler.runFor(WINDOW_MS + Math.floorMod(-LEAD_MS - context.timeMs(), WINDOW_MS));
    long window = context.currentWindow();
    Source source = new Source(world, "new", "s", context.timeMs() - scheduler.timeOfDayMs());
    source.sendWatermarks(0);
    source.waitWhileHeldAt(node);
    world.regions.registrationMs = 3000;
    scheduler.after(LEAD_MS + faultMs, () -> strike(world, fault, owner, node));
    scheduler.runFor(LEAD_MS + sentMs);
    String region = newRegion ? Regions.NEW : "eu";
    source.send(Collections.nCopies(EVENTS, new Event(source.clockMs(), "m1", region, 1000)));

    assertThat(Scenario.resultsWithin(world, 2 * WINDOW_MS))
        .filteredOn(one -> one.result().window() == window)
        .singleElement()
        .matches(one -> accountsForNewSender(one.result()), "counts or names the new sender");
  }

  private static boolean accountsForNewSender(WindowResult result) {
    return result.events() > EVENTS
        || (result.cutShort() && requireNonNull(result.sources()).behindNames().contains("new"));
  }

  private static void strike(Simulation world, Fault fault, Host owner, Host node) {
    switch (fault) {
      case CRASH -> owner.crash();
      case PAUSE -> owner.paused.lastFor(20_000);
      case CLEAN_STOP -> world.stop(owner, () -> {});
      case CUT_LINK -> world.network.link(node, owner).cut.lastFor(20_000);
    }
  }
}
