package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** What the named scenarios share. Every check of the random runs applies to them too. */
final class Scenario {
  static final long HOUR_MS = 3_600_000;

  /** The default grace, and a little. */
  static final long PROMPT_MS = 800;

  /** The aim for a complete result when one machine fails. */
  static final long FRESH_MS = 3000;

  private Scenario() {}

  /** A balanced cluster under load, at any point of a window. */
  static Simulation settled(long seed, Plan plan) {
    return settled(seed, plan, StoragePlan.DEDICATED);
  }

  static Simulation settled(long seed, Plan plan, StoragePlan storage) {
    Seeds.silenceNodes();
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), plan, storage);
    world.hosts.forEach(world::start);
    for (int i = 0; i < 4; i++) {
      world.addSource(200, 0);
    }
    world.demandRecovery();
    world.scheduler.runFor(world.scheduler.between(0, plan.layout().windowMs()));
    return world;
  }

  /** One of the three, by its number. A pause or a cut lasts ten seconds. */
  static void crashPauseOrCutOff(Simulation world, Host host, int fault) {
    switch (fault) {
      case 0 -> host.crash();
      case 1 -> host.paused.lastFor(10_000);
      default -> {
        world.cutFromPeers(host, 10_000);
        host.noLogs.lastFor(10_000);
        host.noDirectory.lastFor(10_000);
      }
    }
  }

  /** Runs on, and returns the results that appeared meanwhile. */
  static List<Model.Published> resultsWithin(Simulation world, long ms) {
    List<Model.Published> all = world.model.published();
    int before = all.size();
    world.scheduler.runFor(ms);
    return List.copyOf(all.subList(before, all.size()));
  }

  /** Runs on, and demands that every window is published complete, at most this late. */
  static void assertCompleteFor(Simulation world, long ms, long lateMs) {
    assertThat(resultsWithin(world, ms))
        .allSatisfy(
            published -> {
              assertThat(published.result().missingShards()).isEmpty();
              assertThat(published.lateMs()).isLessThanOrEqualTo(lateMs);
            });
    long due = world.plan.layout().windowOf(world.scheduler.timeOfDayMs() - lateMs) - 1;
    assertThat(world.model.latest()).isGreaterThanOrEqualTo(due);
  }
}
