package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.rollup.Step;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backlog is saved in a window whose result is still to come, or lacks its groups. */
class HiddenLateScenariosTest {
  /** The early events belong to a window that begins after the groups are back. */
  private static final int AHEAD = 9;

  private final Simulation world =
      new Simulation(new Scheduler(1, line -> {}), Plan.of(3, 10_000, 8000));

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void anEarlierRangeProvesNothingUntilThoseGroupsHaveBeenRead(int backlog) {
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Layout layout = world.plan.layout();
    long window = nextResult();
    long older = window - 1;
    assertThat(factsOf(window).provesBounds()).isTrue();

    nextResult();
    Source source = new Source(world, "backlog", "t", 0);
    world.sources.add(source);
    if (backlog > 0) {
      source.send(Collections.nCopies(backlog, new Event(layout.startOf(window), "m", "r", 5)));
      source.send(
          Collections.nCopies(backlog, new Event(layout.startOf(window + AHEAD), "m", "r", 5)));
    }
    world.scheduler.runFor(2000);
    takeAway(logsOf("backlog"));
    world.scheduler.runFor(40_000);

    RangeFacts blind = factsOf(window);
    assertThat(blind.lateHiddenIn()).isNotEmpty();
    assertThat(blind.provesBounds()).isFalse();

    world.hosts.forEach(host -> host.cannotOpen = any -> false);
    world.scheduler.runFor(60_000);

    RangeFacts examined = factsOf(window);
    assertThat(examined.provesBounds()).isTrue();
    assertThat(examined.uncountedEvents()).isEqualTo(backlog);
    assertThat(examined.lacks().isEmpty()).isEqualTo(backlog == 0);
    assertThat(factsOf(older).lateHiddenIn()).isEmpty();
    assertThat(factsOf(older).lateEventsExact()).isTrue();
    assertThat(factsOf(window + AHEAD).earlyEvents()).isEqualTo(backlog);
  }

  @Test
  void aLateEventIsInItsRangesBoundsAsSoonAsItIsSaved() {
    world.hosts.forEach(world::start);
    world.demandRecovery();
    long window = nextResult();
    Source source = new Source(world, "backlog", "t", 0);
    world.sources.add(source);
    source.send(
        Collections.nCopies(50, new Event(world.plan.layout().startOf(window), "m", "r", 5)));
    world.scheduler.runFor(2000);

    RangeFacts facts = factsOf(window);
    assertThat(facts.uncountedEvents() == 50 || !facts.provesBounds()).isTrue();
  }

  /** Its window is open, sealed and then published, and with a crash its group gets an heir. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateEventCountsOnceAtEveryMomentAndLeavesTheBoundsProved(boolean ownersCrash) {
    long window = saveABacklog();
    if (ownersCrash) {
      ownersOf(logsOf("backlog")).forEach(Host::crash);
      world.hosts.forEach(world::start);
      world.await("all nodes are back", 20_000, () -> world.hosts.get(2).core() != null);
    }

    while (world.model.latest() < window + 2) {
      RangeFacts facts = factsOf(window);
      assertThat(facts.uncountedEvents()).isEqualTo(50);
      assertThat(facts.lateHiddenIn()).isEmpty();
      assertThat(facts.provesBounds()).isTrue();
      assertThat(factsOf(window - 1).uncountedEvents()).isZero();
    }
  }

  @Test
  void itStaysInTheBoundsWhileItsWindowIsSealedAndWaitsForAnotherGroup() {
    long window = saveABacklog();
    takeAway(logsOf(otherThan("backlog")));
    long sealedMs = world.plan.layout().endOf(window + 1) + 4000;
    world.scheduler.runFor(sealedMs - world.scheduler.timeOfDayMs());

    RangeFacts facts = factsOf(window, "", "backlog");

    assertThat(world.model.latest()).isEqualTo(window);
    assertThat(facts.uncountedEvents()).isEqualTo(50);
    assertThat(facts.provesBounds()).isTrue();
  }

  @Test
  void itWidensOnlyItsOwnMerchantsBounds() {
    long window = saveABacklog();

    assertThat(factsOf(window, "m").uncountedEvents()).isEqualTo(50);
    assertThat(factsOf(window, "another").uncountedEvents()).isZero();
  }

  /** Also for a source of the same groups, and on both sides of the range's edge. */
  @Test
  void itWidensOnlyItsOwnSourcesBoundsBeforeAndAfterItsResult() {
    long window = saveABacklog();
    String neighbour =
        IntStream.range(0, 100)
            .mapToObj(i -> "shop-" + i)
            .filter(other -> logsOf(other).equals(logsOf("backlog")))
            .findFirst()
            .orElseThrow();

    for (int results = 0; results < 2; results++) {
      assertThat(factsOf(window, "", "backlog", neighbour).uncountedEvents()).isEqualTo(50);
      RangeFacts spared = factsOf(window, "", neighbour);
      assertThat(spared.uncountedEvents()).isZero();
      assertThat(spared.lacks().isEmpty()).isTrue();
      nextResult();
    }
    assertThat(factsOf(window + 1, "", "backlog").foreignEvents()).isEqualTo(50);
    assertThat(factsOf(window + 1, "", neighbour).foreignEvents()).isZero();
  }

  @Test
  void itIsInTheBoundsOfAPointOfARangeThatHasNotEnded() {
    long window = saveABacklog();

    RangeFacts.Stepped facts =
        answer(rollups().facts(window, window + 100, Step.ofWindows(1), "", Map.of()));

    assertThat(facts.points()).extracting(RangeFacts::uncountedEvents).containsExactly(50L);
  }

  @Test
  void aGroupThatCannotTellLeavesOnlyItsOwnSourcesUnproven() {
    long window = saveABacklog();
    takeAway(logsOf("backlog"));
    world.await("all nodes are back", 20_000, () -> world.hosts.get(2).core() != null);

    RangeFacts all = factsOf(window);

    assertThat(all.provesBounds()).isFalse();
    assertThat(all.lateHiddenIn().get(0).from()).isEqualTo(window + 1);
    assertThat(factsOf(window, "", otherThan("backlog")).provesBounds()).isTrue();
    assertThat(world.model.latest()).isEqualTo(window);
  }

  @Test
  @ExpectedToFail(
      value = "A rollup learns of a late event only from the result of the window that counts it",
      withExceptions = AssertionError.class)
  void aRollupCountsALateEventAsSoonAsItIsSaved() {
    long window = saveABacklog();

    byte[] json = answer(rollups().rollup(window, window, LatencyQuestion.USUAL)).json();

    Rollup rollup = Json.read(json, Rollup.class);
    assertThat(rollup.lateEvents() == 50 || !rollup.lateEventsExact()).isTrue();
  }

  /** Of fifty events of the latest result's window, which it returns. */
  private long saveABacklog() {
    world.hosts.forEach(world::start);
    world.demandRecovery();
    long window = nextResult();
    Source source = new Source(world, "backlog", "t", 0);
    world.sources.add(source);
    source.send(
        Collections.nCopies(50, new Event(world.plan.layout().startOf(window), "m", "r", 5)));
    world.await("it has its receipt", 2000, () -> source.isAnsweredUpTo(Long.MAX_VALUE));
    return window;
  }

  private List<String> logsOf(String source) {
    Layout layout = world.plan.layout();
    return IntStream.range(0, layout.columns())
        .mapToObj(i -> Context.groupLog(layout.groupOf(layout.rowStartOf(source) + i)))
        .toList();
  }

  /** A source that has no group in common with it. */
  private String otherThan(String source) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "shop-" + i)
        .filter(other -> Collections.disjoint(logsOf(other), logsOf(source)))
        .findFirst()
        .orElseThrow();
  }

  private List<Host> ownersOf(List<String> logs) {
    return logs.stream().map(world::ownerOf).distinct().toList();
  }

  private void takeAway(List<String> logs) {
    world.hosts.forEach(host -> host.cannotOpen = logs::contains);
    ownersOf(logs).forEach(Host::crash);
    world.hosts.forEach(world::start);
  }

  private long nextResult() {
    long latest = world.model.latest();
    world.await("a window is published", 30_000, () -> world.model.latest() > latest);
    return world.model.latest();
  }

  private RangeFacts factsOf(long window) {
    return factsOf(window, "");
  }

  private RangeFacts factsOf(long window, String merchant, String... sources) {
    Map<String, Set<String>> where = Map.of(Conditions.SOURCE, Set.of(sources));
    return answer(rollups().facts(window, window, Step.WHOLE, merchant, where)).whole();
  }

  private Rollups rollups() {
    return requireNonNull(world.hosts.get(2).core()).rollups();
  }

  private <T> T answer(CompletableFuture<T> asked) {
    world.await("it is answered", 20_000, asked::isDone);
    return asked.join();
  }
}
