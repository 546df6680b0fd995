package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static java.util.Objects.requireNonNull;

import dev.magpie.server.Context;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node has missed a takeover, and holds an entry at an index that the new writer used again. */
@Tag("slow")
public class StaleManifestTest {
  @Test
  void itsReaderIsNotGivenTheEntryThatWasDropped() {
    readAnIndexThatWasUsedAgain();
  }

  /** Also called across class loaders, by {@link PlantedBugsTest}. */
  public static void readAnIndexThatWasUsedAgain() {
    Simulation world =
        Scenario.settled(
            1, Plan.of(3, 1000, HOUR_MS), new StoragePlan(3, 1 << 20, HOUR_MS, HOUR_MS));
    String log = Context.groupLog(0);
    StorageMachine stale = world.logs.machines.get(0);
    world.scheduler.runFor(2000);
    world.logs.machines.subList(1, 3).forEach(other -> other.disk.full.lastFor(1600));
    world.scheduler.runFor(1500);
    long index = world.logs.checker.committedIn(log);
    stale.host.noLogs.lastFor(10_000);
    stale.host.noDirectory.lastFor(10_000);
    world.ownerOf(log).crash();
    world.await("the index is used again", 9000, () -> world.logs.checker.committedIn(log) > index);

    for (long beganMs = world.scheduler.nowMs(); world.scheduler.nowMs() - beganMs < 30_000; ) {
      CompletableFuture<List<byte[]>> read =
          requireNonNull(stale.bookie()).store.read(log, index, index + 1);
      world.await("the read ends", 30_000, read::isDone);
      if (!read.isCompletedExceptionally()) {
        world.logs.checker.checkUnchanged(log, index, read.join().get(0));
        // The scheduler reports what the checker has found.
        world.scheduler.runFor(1);
        return;
      }
      world.scheduler.runFor(500);
    }
    throw new AssertionError("entry " + index + " cannot be read");
  }
}
