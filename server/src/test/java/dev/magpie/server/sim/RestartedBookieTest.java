package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How far a node that has restarted is taken at its word. */
@Tag("slow")
public class RestartedBookieTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itReportsNoShortSegmentsOnlyOnceItsRotIsRepaired(long seed) {
    rotWhileDown(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void itsEmptyDiskAndAMemberThatMissedTheLastEntriesDoNotEndALog(int copies) {
    wipeAtATakeover(copies);
  }

  @Test
  void twoOfFourDoNotEndALogByAnsweringFirst() {
    wipeBesideTwoSlowMembers();
  }

  @Test
  void itTakesNoAppendsFromAWriterWhoseFenceItHasForgotten() {
    wakeADeposedWriterAfterItsMembersHaveRestarted();
  }

  /** Nobody else tells the writer that it is deposed. Also called by {@link PlantedBugsTest}. */
  public static void wakeADeposedWriterAfterItsMembersHaveRestarted() {
    Simulation world =
        Scenario.settled(1, Plan.of(3, 1000, 8000), new StoragePlan(3, 1 << 20, HOUR_MS, HOUR_MS));
    Host deposed = world.ownerOf(Context.groupLog(0));
    deposed.paused.lastFor(6000);
    deposed.noDirectory.lastFor(15_000);
    world.cutFromPeers(deposed, 15_000);
    world.scheduler.runFor(4000);
    assertThat(world.ownerOf(Context.groupLog(0))).isNotEqualTo(deposed);
    for (StorageMachine member : world.logs.machines) {
      member.host.crash();
      world.start(member.host);
    }

    world.scheduler.runFor(11_000);
    world.demandRecovery();
  }

  /** Those who still have the last entries answer last. Also called by {@link PlantedBugsTest}. */
  public static void wipeBesideTwoSlowMembers() {
    Simulation world =
        Scenario.settled(
            1, Plan.of(3, 1000, 8000), new StoragePlan(4, 1 << 20, HOUR_MS, HOUR_MS, 4));
    List<StorageMachine> members = world.logs.machines;
    members.get(0).disk.full.lastFor(2000);
    world.scheduler.runFor(2000);
    world.hosts.forEach(Host::crash);
    members.get(1).host.crash();
    members.get(1).disk.wipe(false);
    world.start(members.get(1).host);
    world.scheduler.runFor(1000);
    for (Host host : world.hosts) {
      for (StorageMachine slow : members.subList(2, 4)) {
        Network.Link link = world.network.link(host, slow.host);
        link.delayMs = 300;
        link.poor.lastFor(10_000);
      }
    }

    world.hosts.forEach(world::start);
    world.scheduler.runFor(10_000);
    world.demandRecovery();
  }

  /** All who still have the last entries are down. Also called by {@link PlantedBugsTest}. */
  public static void wipeAtATakeover(int copies) {
    Simulation world =
        Scenario.settled(
            1, Plan.of(3, 1000, 8000), new StoragePlan(copies, 1 << 20, HOUR_MS, HOUR_MS, copies));
    List<StorageMachine> members = world.logs.machines;
    members.get(0).disk.full.lastFor(1000);
    world.scheduler.runFor(1000);
    world.ownerOf(Context.groupLog(0)).crash();
    members.subList(1, copies).forEach(member -> member.host.crash());
    members.get(1).disk.wipe(false);
    world.start(members.get(1).host);
    world.scheduler.runFor(15_000);

    world.hosts.forEach(world::start);
    members.forEach(member -> world.start(member.host));
    world.demandRecovery();
  }

  /** Also called across class loaders, by {@link PlantedBugsTest}. */
  public static void rotWhileDown(long seed) {
    Simulation world =
        Scenario.settled(seed, Plan.of(3, 1000, 8000), new StoragePlan(3, 1 << 20, 500, HOUR_MS));
    world.scheduler.runFor(10_000);
    StorageMachine machine = world.logs.machines.get(0);
    machine.host.crash();
    // The scrubber begins at the other end, and so takes several rounds to get here.
    LogChecker.Place lost =
        world.logs.checker.copiesDue().stream()
            .filter(copy -> copy.host().equals(machine.host))
            .min(Comparator.comparingLong(LogChecker.Place::ledger))
            .orElseThrow();
    machine.disk.setDamaged(lost.ledger(), lost.entryId(), true);

    world.start(machine.host);
    world.await("the node reports no short segments", 30_000, machine::reportsNoShortSegments);

    assertThat(world.logs.unrepaired(List.of(lost))).as(Promise.REPAIRED.name()).isEmpty();
  }
}
