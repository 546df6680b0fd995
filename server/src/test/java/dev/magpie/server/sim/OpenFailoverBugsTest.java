package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.runtime.WatchedExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scenarios that Magpie should pass, and does not yet. The journal has a file for each. */
class OpenFailoverBugsTest {
  @Test
  @ExpectedToFail(
      value = "the first stall on full processors looks like a failure",
      withExceptions = AssertionError.class)
  void onFullProcessorsAnOwnerKeepsItsLogsThroughItsFirstStall() {
    Simulation world = settled(1, Plan.of(3, 1000, 8000));
    world.hosts.forEach(host -> host.busyPerLog = 0.33);
    world.scheduler.runFor(20_000);
    long claims = world.metadata.claims();
    world.hosts.get(0).paused.lastFor(700);
    world.scheduler.runFor(2000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @Test
  @ExpectedToFail(
      value = "a hang that has ended passes for slow work, and raises the limit for two minutes",
      withExceptions = AssertionError.class)
  void aSecondHangOfTheComputeThreadsIsFoundAsSoonAsTheFirst() {
    AtomicLong nowMs = new AtomicLong();
    Queue<Runnable> tasks = new ArrayDeque<>();
    WatchedExecutor compute = new WatchedExecutor(tasks::add, nowMs::get);
    compute.execute(() -> {});
    nowMs.addAndGet(30_000);
    tasks.remove().run();

    nowMs.addAndGet(60_000);
    compute.execute(() -> {});
    nowMs.addAndGet(11_000);
    assertThat(compute.overdueMs()).isPositive();
  }
}
