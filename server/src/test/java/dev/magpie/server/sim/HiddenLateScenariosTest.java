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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog is saved in a window that is then published without its groups. */
class HiddenLateScenariosTest {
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
