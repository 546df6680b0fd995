package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.result.publish.ResultFeed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All copies of some results are away, while one copy of later ones answers. */
@Tag("slow")
class UnreachableResultsTest {
  private final Simulation world = settled(1, Plan.of(5, 1000, 8000), StoragePlan.ON_EVERY_NODE);

  @Test
  void theirReadersHoldNoOtherUp() {
    world.await(
        "the open segment has ten results",
        60_000,
        () -> world.model.latest() - world.model.firstWindow - openSegment().first() >= 9);
    long away = world.model.latest();
    List<String> members = openSegment().members();
    List<Host> holders = world.hosts.stream().filter(host -> members.contains(host.id)).toList();
    Host reader =
        world.hosts.stream().filter(host -> !holders.contains(host)).findFirst().orElseThrow();
    holders.get(0).crash();
    world.scheduler.runFor(40_000);
    long inReach = world.model.latest();
    world.scheduler.runFor(70_000);
    holders.subList(1, 3).forEach(Host::crash);
    world.scheduler.runFor(5000);

    ResultFeed feed = requireNonNull(reader.core()).feed();
    List<CompletableFuture<List<byte[]>>> hopeless =
        LongStream.rangeClosed(away - 9, away)
            .mapToObj(window -> feed.read(window, window))
            .toList();
    CompletableFuture<List<byte[]>> read = feed.read(inReach, inReach);
    world.scheduler.runFor(2000);

    assertThat(read).isCompleted();
    world.await(
        "all are answered", 60_000, () -> hopeless.stream().allMatch(CompletableFuture::isDone));
    assertThat(hopeless).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private Segment openSegment() {
    return requireNonNull(world.logs.checker.manifestOf(Context.RESULTS_LOG).open());
  }
}
