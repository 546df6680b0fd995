package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.server.publish.ResultFeed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The voters have no quorum, and all of the storage answers. */
@Tag("slow")
class NoQuorumReadsTest {
  private final Simulation world = settled(1, Plan.of(5, 1000, 8000));

  @Test
  void everyNodeReadsAResultThatItNoLongerHasInMemory() {
    world.scheduler.runFor(5000);
    world.metadata.down.lastFor(120_000);
    world.scheduler.runFor(5000);
    long window = world.model.latest();
    world.scheduler.runFor(70_000);

    world.hosts.forEach(host -> assertServes(host, window));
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
          assertServes(host, window);
        }
      }
    }
  }

  private void assertServes(Host host, long window) {
    ResultFeed feed = requireNonNull(host.core()).feed();
    CompletableFuture<List<byte[]>> read = feed.read(window, window);
    world.await("a reader is answered", 20_000, read::isDone);
    assertThat(read).as("window %d on %s", window, host).isCompleted();
  }
}
