package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/**
 * Faults of disks and bookies. The checker objects if an acknowledged entry changes or vanishes.
 */
@Tag("slow")
class StorageScenariosTest {
  private static final int SEEDS = 10;
  private static final String RESULTS = Context.RESULTS_LOG;

  private static final String GROUP = Context.groupLog(0);

  private final int seed;

  StorageScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(2 * SEEDS)
  void aMachineThatTakesItsBookieDownWithItDelaysNoResultBeyondThreeSeconds() {
    Simulation world = settled(seed, Plan.of(3 + seed % 2, 1000, 8000), StoragePlan.ON_EVERY_NODE);
    Host host = world.hosts.get(seed / 2 % 3);
    switch (seed / 6 % 3) {
      case 0 -> host.crash();
      case 1 -> host.paused.lastFor(10_000);
      default -> {
        world.cutFromPeers(host, 10_000);
        host.noDirectory.lastFor(10_000);
      }
    }
    assertCompleteFor(world, 10_000, FRESH_MS);
    world.start(host);
    assertCompleteFor(world, 5000, FRESH_MS);
    world.demandRecovery();
  }

  /**
   * Segments end every few seconds, and those of the slow disks' own nodes would choose them again.
   */
  @RepeatedTest(SEEDS)
  void twoSlowDisksOfFiveAreLeftAndNoLogChangesHands() {
    Simulation world =
        settled(seed, Plan.of(5, 1000, 8000), new StoragePlan(0, 1 << 20, 4000, HOUR_MS));
    long claims = world.metadata.claims();
    for (int machine : new int[] {seed % 5, (seed + 1 + seed / 5 % 4) % 5}) {
      SimulatedDisk disk = world.logs.machines.get(machine).disk;
      disk.syncMs = seed % 2 == 0 ? 900 : 4000;
      disk.slow.lastFor(30_000);
    }
    assertCompleteFor(world, 30_000, 1500);
    assertThat(world.metadata.claims()).isEqualTo(claims);
    world.demandRecovery();
  }

  @RepeatedTest(SEEDS)
  void everyDiskIsWipedInTurnAndNoResultIsLate() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000));
    for (StorageMachine machine : world.logs.machines) {
      restartWiped(world, machine);
      assertCompleteFor(world, 3000, PROMPT_MS);
      assertThat(machine.reportsNoShortSegments()).isTrue();
    }
    world.demandRecovery();
  }

  @RepeatedTest(SEEDS)
  void allDisksFillOrFailJustAfterATrim() {
    Simulation world = settled(seed, planWith(500, 2000), new StoragePlan(0, 1000, 500, HOUR_MS));
    long first = world.logs.checker.manifestOf(GROUP).firstIndex();
    runUntil(world, () -> world.logs.checker.manifestOf(GROUP).firstIndex() > first);
    for (StorageMachine machine : world.logs.machines) {
      (seed % 2 == 0 ? machine.disk.full : machine.disk.failing).lastFor(12_000);
    }

    world.scheduler.runFor(100);
    assertThat(resultsWithin(world, 11_900)).isEmpty();

    world.demandRecovery();
  }

  @RepeatedTest(SEEDS)
  void aResultThatIsDamagedOnEveryCopyIsAwaitedAndNotPublishedAgain() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000));
    long latest = world.model.latest();
    runUntil(world, () -> world.model.latest() > latest && entriesInOpenSegment(world) > 0);
    long ledger = openSegment(world, RESULTS).ledger();
    long entry = entriesInOpenSegment(world);
    world.ownerOf(RESULTS).crash();
    world.scheduler.runFor(20);
    for (StorageMachine machine : world.logs.machines) {
      machine.disk.setDamaged(ledger, entry, true);
      if (seed % 2 == 0) {
        machine.host.crash();
        world.start(machine.host);
      }
    }
    assertThat(resultsWithin(world, 10_000)).isEmpty();
    assertThat(openSegment(world, RESULTS).ledger()).isEqualTo(ledger);

    world.logs.machines.get(seed % 3).disk.setDamaged(ledger, entry, false);
    world.hosts.forEach(world::start);
    world.demandRecovery();
  }

  @RepeatedTest(SEEDS)
  void rotInManySegmentsIsFoundInOnePassOfTheScrubber() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000), new StoragePlan(3, 1, 500, HOUR_MS));
    world.scheduler.runFor(3000);
    world.logs.machines.get(0).disk.rot(1);
    world.logs.demandRepair(15_000);
  }

  /** Its writes time out, but can be read. The checker objects if it takes the place on that. */
  @RepeatedTest(SEEDS)
  void aNodeTakesAMembersPlaceOnlyOnceItsCopyIsSynced() {
    Simulation world = settled(seed, Plan.of(3, 1000, 8000), new StoragePlan(4, 1, 500, 500));
    StorageMachine gone = world.logs.machines.get(seed % 4);
    SimulatedDisk slow = world.logs.machines.get((seed + 1) % 4).disk;
    slow.syncMs = 40_000;
    slow.slow.lastFor(20_000);
    gone.host.crash();
    world.scheduler.runFor(60_000);

    world.start(gone.host);
    world.demandRecovery();
  }

  /**
   * A node that is a member of the new ledger alone cannot see that, and reports its repair done.
   * So by the time that the writer reaches the metadata store, that ledger may have lost two
   * copies.
   */
  @RepeatedTest(SEEDS)
  void aLedgerThatLostCopiesBeforeItWasRecordedIsNeverRecorded() {
    ClusterSettings oneGroup =
        new ClusterSettings(new Layout(200, 1, 1, 1), "auto", "auto", 100, 8000, 60_000);
    Simulation world =
        settled(seed, new Plan(2, 2, oneGroup, 60_000), new StoragePlan(4, 1, 500, HOUR_MS));
    Host writer = world.ownerOf(GROUP);
    do {
      // The cut comes too late if the other two have made the marker durable first.
      runUntil(world, () -> !writer.noDirectory.isOn() && newcomerTo(world).isPresent());
      writer.noDirectory.lastFor(4000);
      world.scheduler.runFor(50);
    } while (newcomerTo(world).isEmpty());
    StorageMachine newcomer = newcomerTo(world).orElseThrow();
    List<StorageMachine> inBoth = new ArrayList<>(holdersOfTheNextLedger(world));
    inBoth.remove(newcomer);
    inBoth.get(0).disk.full.lastFor(5000);
    world.scheduler.runFor(300);

    restartWiped(world, newcomer);
    runUntil(world, newcomer::reportsNoShortSegments);
    // Or the standby would relieve the writer, which can no longer write.
    world.ownerOf(RESULTS).noDirectory.lastFor(writer.noDirectory.leftMs() + 500);
    restartWiped(world, inBoth.get(1));
    world.scheduler.runFor(writer.noDirectory.leftMs() + 200);
    writer.crash();
    world.start(writer);
    world.scheduler.runFor(2000);
    world.demandRecovery();
  }

  /** As by the late takeover of an earlier term on the same node. */
  @RepeatedTest(SEEDS)
  void anIdleLogWhoseWriterWasOustedStillRollsOverAfterARestart() {
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), Plan.of(3, HOUR_MS, 8000));
    world.hosts.forEach(world::start);
    world.scheduler.runFor(10_000);
    requireNonNull(world.ownerOf(RESULTS).core())
        .context()
        .logs()
        .takeOver(Context.SUMMARIES_LOG, world.metadata.truth().epochOf(RESULTS))
        .thenAccept(LogWriter::close);
    world.scheduler.runFor(1000);
    restartWiped(world, world.logs.machines.get(0));
    world.logs.demandRepair(5000);
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatHadToWaitForStorageIsNotBlamedForGivingTheGraceAgain() {
    Simulation world = settled(seed, planWith(2500, 60_000));
    Host dead = world.hosts.get((world.ownerOf(RESULTS).index + 1) % 4);
    String log =
        Context.logsOf(world.plan.layout()).stream()
            .filter(each -> world.ownerOf(each).equals(dead))
            .findFirst()
            .orElseThrow();
    dead.crash();
    runUntil(world, () -> !world.ownerOf(log).equals(dead));
    Host heir = world.ownerOf(log);
    // Its other logs go on, and only the takeover waits.
    world.scheduler.runFor(10);
    heir.noDirectory.lastFor(2500);
    world.scheduler.runFor(7000);
    assertThat(world.ownerOf(log)).isEqualTo(heir);
  }

  private static Plan planWith(long graceMs, long retentionMs) {
    Layout layout = new Layout(1000, 16, 2, 8);
    return new Plan(
        4, 4, new ClusterSettings(layout, "auto", "auto", graceMs, 20_000, retentionMs), 5000);
  }

  private static void restartWiped(Simulation world, StorageMachine machine) {
    machine.host.crash();
    machine.disk.wipe(false);
    world.start(machine.host);
  }

  private static void runUntil(Simulation world, BooleanSupplier condition) {
    for (int ms = 0; !condition.getAsBoolean(); ms++) {
      assertThat(ms).as("milliseconds waited").isLessThan(30_000);
      world.scheduler.runFor(1);
    }
  }

  private static Segment openSegment(Simulation world, String log) {
    return requireNonNull(world.logs.checker.manifestOf(log).open());
  }

  private static long entriesInOpenSegment(Simulation world) {
    return world.logs.checker.committedIn(RESULTS) - openSegment(world, RESULTS).first();
  }

  private static List<StorageMachine> holdersOfTheNextLedger(Simulation world) {
    long open = openSegment(world, GROUP).ledger();
    return world.logs.machines.stream()
        .filter(
            machine ->
                machine.disk.ledgers().stream()
                    .anyMatch(
                        id ->
                            id > open && LedgerIds.logNumberOf(id) == LedgerIds.logNumberOf(open)))
        .toList();
  }

  private static Optional<StorageMachine> newcomerTo(Simulation world) {
    List<String> members = openSegment(world, GROUP).members();
    return holdersOfTheNextLedger(world).stream()
        .filter(machine -> !members.contains(machine.host.id))
        .findFirst();
  }
}
