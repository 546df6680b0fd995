package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import dev.magpie.protocol.Event;
import dev.magpie.server.Context;
import dev.magpie.server.result.publish.ResultFeed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The voters have no quorum, and all of the storage answers. */
@Tag("slow")
class NoQuorumReadsTest {
  private final Simulation world = settled(1, Plan.of(5, 1000, 8000));

  @Test
  void everyNodeReadsAResultThatItNoLongerHasInMemory() {
    // Short windows, so that more results than a node keeps come within their reservation.
    Simulation world = settled(1, Plan.of(5, 500, 8000));
    world.scheduler.runFor(5000);
    world.metadata.down.lastFor(120_000);
    world.scheduler.runFor(5000);
    long window = world.model.latest();
    world.scheduler.runFor(70_000);
    Preconditions.checkState(world.model.latest() >= window + 70);

    world.hosts.forEach(host -> assertServes(world, host, window));
  }

  @Test
  void everyNodeReadsAResultThatItHasSleptThrough() {
    world.scheduler.runFor(5000);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    world.metadata.down.lastFor(120_000);
    for (Host host : world.hosts) {
      if (!host.equals(publisher)) {
        long before = world.model.latest();
        host.paused.lastFor(4000);
        world.scheduler.runFor(8000);
        for (long window = before; window <= before + 5; window++) {
          assertServes(world, host, window);
        }
      }
    }
  }

  @Test
  void everyNodeReadsAResultThatIsTooLargeForItsEntry() {
    world.scheduler.runFor(5000);
    assertAllServeALargeResultWithoutQuorum(world);
  }

  @Test
  void everyNodeDoesIfItIsNotTheFirstSuchResult() {
    world.scheduler.runFor(5000);
    publishLargeResult(world, "earlier");
    assertAllServeALargeResultWithoutQuorum(world);
  }

  @Test
  void everyNodeThatStoresDoesEvenThen() {
    Simulation storing = settled(1, Plan.of(5, 1000, 8000), StoragePlan.ON_EVERY_NODE);
    storing.scheduler.runFor(5000);
    assertAllServeALargeResultWithoutQuorum(storing);
  }

  /** The node sleeps through a takeover, so it does not know where the later results are. */
  @Test
  void readsThatNeedTheVotersHoldNoOtherUp() {
    world.scheduler.runFor(5000);
    long old = world.model.latest();
    world.scheduler.runFor(70_000);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    Host sleeper = world.hosts.get((publisher.index + 1) % world.hosts.size());
    sleeper.paused.lastFor(25_000);
    publisher.crash();
    world.scheduler.runFor(24_000);
    long later = world.model.latest();
    world.metadata.down.lastFor(120_000);
    world.scheduler.runFor(5000);
    ResultFeed feed = requireNonNull(sleeper.core()).feed();
    CompletableFuture<List<byte[]>> alone = feed.read(old, old);
    world.scheduler.runFor(1000);
    Preconditions.checkState(alone.isDone() && !alone.isCompletedExceptionally(), alone);

    for (long window = later - 9; window <= later; window++) {
      var unused = feed.read(window, window);
    }
    CompletableFuture<List<byte[]>> read = feed.read(old - 1, old - 1);
    world.scheduler.runFor(5000);

    assertThat(read).isCompleted();
  }

  private static void assertAllServeALargeResultWithoutQuorum(Simulation world) {
    world.metadata.down.lastFor(120_000);
    long window = publishLargeResult(world, "t");

    world.hosts.forEach(host -> assertServes(world, host, window));
  }

  /** Gives its window. */
  private static long publishLargeResult(Simulation world, String session) {
    // At a window's very start, a node whose time lags by a millisecond has not opened the next.
    world.scheduler.runFor(Math.max(0, 200 - world.scheduler.timeOfDayMs() % 1000));
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs()) + 1;
    long timeMs = world.plan.layout().endOf(window) - 1;
    Source source = new Source(world, "odd", session, 0);
    world.sources.add(source);
    for (int first = 0; first < 4000; first += 1000) {
      // A control character takes six bytes in the result.
      source.send(
          IntStream.range(first, first + 1000)
              .mapToObj(i -> new Event(timeMs, "m" + i, "\u0001".repeat(122) + i, 1))
              .toList());
    }
    world.scheduler.runFor(15_000);
    byte[] json = world.model.published().get((int) (window - world.model.firstWindow)).json();
    Preconditions.checkState(json.length > 3 << 20, "the result has only %s bytes", json.length);
    return window;
  }

  private static void assertServes(Simulation world, Host host, long window) {
    ResultFeed feed = requireNonNull(host.core()).feed();
    CompletableFuture<List<byte[]>> read = feed.read(window, window);
    world.await("a reader is answered", 20_000, read::isDone);
    assertThat(read).as("window %d on %s", window, host).isCompleted();
  }
}
