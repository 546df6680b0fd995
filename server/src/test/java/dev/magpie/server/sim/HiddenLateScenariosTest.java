package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Step;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backlog is saved in a window that is then published without its groups. */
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
    List<String> row =
        IntStream.range(0, layout.columns())
            .mapToObj(i -> Context.groupLog(layout.groupOf(layout.rowStartOf("backlog") + i)))
            .toList();
    world.hosts.forEach(host -> host.cannotOpen = row::contains);
    row.stream().map(world::ownerOf).distinct().toList().forEach(Host::crash);
    world.hosts.forEach(world::start);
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
  @ExpectedToFail(
      value =
          "A range learns of a late event only from the result of the window in which it counts",
      withExceptions = AssertionError.class)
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

  private long nextResult() {
    long latest = world.model.latest();
    world.await("a window is published", 30_000, () -> world.model.latest() > latest);
    return world.model.latest();
  }

  private RangeFacts factsOf(long window) {
    CompletableFuture<RangeFacts.Stepped> answer =
        requireNonNull(world.hosts.get(2).core())
            .rollups()
            .facts(window, window, Step.WHOLE, "", Map.of());
    world.await("it is answered", 20_000, answer::isDone);
    return answer.join().whole();
  }
}
