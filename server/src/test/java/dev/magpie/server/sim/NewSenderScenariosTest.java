package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.sim.Model.Published;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A sender begins around a window's end, and a node holds its first batch back. */
class NewSenderScenariosTest {
  private static final long WINDOW_MS = 4000;
  private static final int EVENTS = 500;

  enum Wait {
    REGIONS,
    /** The empty batch that ends the window needs no regions, and so comes first. */
    REGIONS_AND_OVERTAKEN,
    CREDIT
  }

  private final Simulation world;

  NewSenderScenariosTest() {
    Seeds.silenceNodes();
    world = new Simulation(new Scheduler(1, line -> {}), Plan.of(3, WINDOW_MS, 8000));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    new Fleet(world).add(100, true);
    world.scheduler.runFor(3 * WINDOW_MS);
  }

  @ParameterizedTest
  @EnumSource
  void aWindowThatClosesWithoutTheHeldBatchIsCutShort(Wait wait) {
    List<WindowResult> results = resultsIfSenderBeginsAt(-40, wait, 1200);

    assertThat(results).extracting(WindowResult::redatedEvents).containsExactly(0L, (long) EVENTS);
    assertThat(results).extracting(WindowResult::cutShort).containsExactly(true, false);
    assertThat(requireNonNull(results.get(0).sources()).behindNames()).containsExactly("new");
  }

  @ParameterizedTest
  @EnumSource
  void aHeldBatchThatComesWithinTheGraceCountsInItsOwnWindow(Wait wait) {
    List<WindowResult> results = resultsIfSenderBeginsAt(-40, wait, 300);

    assertThat(results.get(0).events()).isGreaterThan(EVENTS);
    assertThat(results).hasSize(2).allMatch(one -> !one.cutShort() && one.redatedEvents() == 0);
  }

  @Test
  void aHeldBatchOfTheNextWindowMarksNothing() {
    assertThat(resultsIfSenderBeginsAt(5, Wait.REGIONS, 1200))
        .isNotEmpty()
        .allMatch(one -> !one.cutShort() && one.redatedEvents() == 0);
  }

  /** No running node has heard of it, so the cluster is as it would be without that sender. */
  @Test
  void aSenderThatBeginsAtADeadNodeMarksNothingAndItsEventsAreRedatedWhenTheyCome() {
    Host dead = world.hosts.get(2);
    world.sources.forEach(source -> source.strandAt(dead, 0));
    dead.crash();
    world.scheduler.runFor(2 * WINDOW_MS);
    Source source = new Source(world, "new", "session", 0);
    source.knowOnly(dead);
    source.send(Collections.nCopies(EVENTS, new Event(source.clockMs(), "m1", "eu", 1000)));

    assertThat(Scenario.resultsWithin(world, 2 * WINDOW_MS))
        .isNotEmpty()
        .noneMatch(one -> one.result().cutShort());
    world.start(dead);
    assertThat(Scenario.resultsWithin(world, 4 * WINDOW_MS))
        .extracting(one -> one.result().redatedEvents())
        .containsOnlyOnce((long) EVENTS);
  }

  private List<WindowResult> resultsIfSenderBeginsAt(long afterEndMs, Wait wait, long waitMs) {
    world.scheduler.runFor(Math.floorMod(-1000 - world.scheduler.timeOfDayMs(), WINDOW_MS));
    Host node = world.hosts.get(0);
    long clusterMs = requireNonNull(node.core()).context().timeMs();
    Source source = new Source(world, "new", "session", clusterMs - world.scheduler.timeOfDayMs());
    source.sendWatermarks(0);
    source.waitWhileHeldAt(node);
    world.scheduler.runFor(Math.floorMod(afterEndMs - clusterMs, WINDOW_MS));

    world.regions.registrationMs = waitMs;
    if (wait == Wait.CREDIT) {
      Claim all = new Claim("", "new", null, 1 << 30, Claim.UNKNOWN_TIME);
      Credit credit = requireNonNull(node.core()).credits().ask(all, 0, Credits.NO_DEADLINE);
      world.scheduler.after(waitMs, credit::cancel);
    }
    String region = wait == Wait.CREDIT ? "eu" : Regions.NEW;
    source.send(Collections.nCopies(EVENTS, new Event(source.clockMs(), "m1", region, 1000)));
    source.endEachWindow();
    if (wait == Wait.REGIONS_AND_OVERTAKEN) {
      source.send(List.of());
    } else {
      source.delayNextBatch(waitMs);
    }
    return Scenario.resultsWithin(world, WINDOW_MS + 1000).stream().map(Published::result).toList();
  }
}
