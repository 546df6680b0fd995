package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Durations;
import dev.magpie.server.Context;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fault of the cluster holds up punctual senders, and their windows wait for them. */
@Tag("slow")
class HeldUpSendersScenariosTest {
  private Simulation world;
  private Fleet fleet;

  @BeforeEach
  void addPunctualSenders() {
    begin(8000);
  }

  private void begin(long partialAfterMs) {
    Seeds.silenceNodes();
    world = new Simulation(new Scheduler(1, line -> {}), Plan.of(3, 2000, partialAfterMs));
    fleet = new Fleet(world);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    for (int i = 0; i < 12; i++) {
      fleet.add(10 + 7L * i, true);
    }
    world.scheduler.runFor(10_000);
  }

  @Test
  void aWindowWaitsForSendersThatTakeSixSecondsToLeaveAnIsolatedNode() {
    Host isolated = world.ownerOf(Context.RESULTS_LOG);
    Scenario.crashPauseOrCutOff(world, isolated, 2);
    fleet.senders.subList(0, 4).forEach(sender -> sender.source.strandAt(isolated, 6000));

    assertNothingIsRedated();
  }

  @Test
  void aWindowWaitsForSendersThatWaitedForReceiptsWhileAllDisksHung() {
    for (StorageMachine machine : world.logs.machines) {
      machine.disk.syncMs = 3000;
      machine.disk.slow.lastFor(500);
    }
    // A client has only a few batches under way, and keeps the next until those are answered.
    world.scheduler.runFor(500);
    fleet.senders.forEach(sender -> sender.source.strandAt(world.hosts.get(0), 2800));

    assertNothingIsRedated();
  }

  @Test
  void aWindowWaitsForASenderWithoutWatermarksThatBackedOffWhileAllDisksHung() {
    senderWithoutWatermarksWhoseDisksHang().strandAt(world.hosts.get(0), 5000);

    assertNothingIsRedated();
  }

  private Source senderWithoutWatermarksWhoseDisksHang() {
    Source source = fleet.add(10, false).source;
    world.scheduler.runFor(10_000);
    runUntilWindowEnd(-900);
    for (StorageMachine machine : world.logs.machines) {
      machine.disk.syncMs = 6000;
      machine.disk.slow.lastFor(500);
    }
    world.scheduler.runFor(500);
    return source;
  }

  @Test
  void aWindowWaitsForASenderWithoutWatermarksThatWaitedForAReceiptWhileAllDisksHung() {
    Source source = senderWithoutWatermarksWhoseDisksHang();
    // The disks hang for 3 to 6 s. It goes on a second after its groups give receipts again.
    Source probe = new Source(world, "fleet-12", "probe", 0);
    probe.retryWithin(200);
    probe.send(List.of());
    world.scheduler.every(
        10,
        () -> {
          if (!probe.isAnsweredUpTo(world.scheduler.nowMs())) {
            source.strandAt(world.hosts.get(0), 1000);
          }
        });

    assertNothingIsRedated();
  }

  @Test
  void aWindowWaitsForABatchAtAPausedNodeThatLaterOnesHaveOvertaken() {
    runUntilWindowEnd(-1500);
    Host paused = world.hosts.get(2);
    paused.paused.lastFor(6000);
    for (Fleet.Sender sender : fleet.senders) {
      sender.source.strandAt(paused, 0);
      sender.source.delayNextBatch(6000);
    }

    assertNothingIsRedated();
  }

  /** No log changes hands, and no group stands still. */
  @Test
  void aWindowWaitsForSendersWhoseNodeHasABadLink() {
    long claims = world.metadata.claims();
    runUntilWindowEnd(-900);
    world.network.link(world.hosts.get(0), world.hosts.get(1)).cut.lastFor(3000);
    // They all send through the first node, wait there, and then move to the second.
    fleet.senders.forEach(sender -> sender.source.retryWithin(3000));
    fleet.senders.forEach(sender -> sender.source.strandAt(world.hosts.get(2), 0));
    world.scheduler.runFor(600);
    fleet.senders.forEach(sender -> sender.source.strandAt(world.hosts.get(0), 2500));

    assertNothingIsRedated();
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @Test
  void aWindowWaitsForSendersThatMissedTheMomentBetweenTwoPausesOfAllNodes() {
    runUntilWindowEnd(-400);
    fleet.senders.forEach(sender -> sender.source.strandAt(world.hosts.get(0), 10_000));
    world.scheduler.runFor(800);
    world.hosts.forEach(host -> host.paused.lastFor(4000));
    world.scheduler.after(4100, () -> world.hosts.forEach(host -> host.paused.lastFor(4000)));

    assertNothingIsRedated();
  }

  /** Each has closed its port, and lingers for the requests that are under way. */
  @Test
  void nodesThatAllStopAtOnceLeaveTheirWindowsOpen() {
    runUntilWindowEnd(-900);
    world.hosts.forEach(host -> requireNonNull(host.core()).groups().stopSealing());
    fleet.senders.forEach(sender -> sender.source.strandAt(world.hosts.get(0), 4000));
    world.scheduler.after(2000, () -> world.hosts.forEach(Host::crash));
    world.scheduler.after(4000, () -> world.hosts.forEach(world::start));

    assertNothingIsRedated();
  }

  @Test
  void aWindowWaitsForSendersThatWaitForASlowTakeover() {
    runUntilWindowEnd(-900);
    Host dead = world.ownerOf(Context.groupLog(0));
    world.metadata.down.lastFor(6000);
    dead.crash();
    fleet.senders.forEach(sender -> sender.source.strandAt(dead, 7500));

    assertNothingIsRedated();
  }

  /** Its owner lives, and nobody can take its place. */
  @Test
  void sendersThatWaitForAGroupWhichCannotWriteDelayNoPartialResult() {
    Host stuck = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3);
    world.metadata.down.lastFor(30_000);
    stuck.noLogs.lastFor(30_000);
    fleet.senders.forEach(sender -> sender.source.sendWatermarks(60_000));

    assertThat(resultsWithin(world, 18_000))
        .anyMatch(published -> !published.result().complete())
        .extracting(Model.Published::lateMs)
        .allMatch(lateMs -> lateMs < 8000 + 3000);
  }

  @Test
  void sendersThatASilentNodeMayHoldDelayNoPartialResultThatIsDueSooner() {
    begin(2000);
    world.metadata.down.lastFor(20_000);
    world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3).paused.lastFor(20_000);
    fleet.senders.forEach(sender -> sender.source.sendWatermarks(60_000));

    assertThat(resultsWithin(world, 10_000))
        .anyMatch(published -> !published.result().complete())
        .extracting(Model.Published::lateMs)
        .allMatch(lateMs -> lateMs < 2000 + 3000);
  }

  @Test
  void withoutADeadlineAWindowWaitsForSendersThatWaitForAGroupWithoutAnOwner() {
    begin(Durations.FOREVER_MS);
    strandSendersBehindAGroupWithoutAnOwner();

    assertNothingIsRedatedWithin(30_000);
  }

  @Test
  @ExpectedToFail(
      value = "Healthy groups close at partial_after, so that the partial result can come",
      withExceptions = AssertionError.class)
  void aWindowWaitsForSendersThatWaitForAGroupWithoutAnOwner() {
    strandSendersBehindAGroupWithoutAnOwner();

    assertNothingIsRedatedWithin(30_000);
  }

  /** Each batch needs several groups, and one of them finds no new owner for a long time. */
  @Test
  void aWindowThatGivesUpOnSendersBehindAGroupWithoutAnOwnerSaysSo() {
    strandSendersBehindAGroupWithoutAnOwner();
    assertThat(resultsWithin(world, 14_000))
        .filteredOn(one -> one.lateMs() > Scenario.PROMPT_MS)
        .isNotEmpty()
        .allMatch(
            one ->
                one.lateMs() >= 8000 - Host.MAX_SKEW_MS
                    && !one.result().complete()
                    && one.result().cutShort());
    assertThat(resultsWithin(world, 16_000))
        .filteredOn(one -> one.lateMs() > Scenario.PROMPT_MS)
        .isNotEmpty()
        .allMatch(one -> one.result().cutShort());
  }

  @Test
  void theNextOwnersOfTheOtherGroupsStillMarkWindowsForStrandedSenders() {
    begin(2000);
    String closed = Context.groupLog(0);
    world.hosts.forEach(host -> host.cannotOpen = closed::equals);
    Host owner = world.ownerOf(closed);
    owner.crash();
    world.start(owner);
    fleet.senders.forEach(sender -> sender.source.strandAt(owner, 29_000));
    world.scheduler.runFor(16_000);
    for (Host host : world.hosts) {
      host.crash();
      world.start(host);
      world.scheduler.runFor(2000);
    }

    assertThat(resultsWithin(world, 7000))
        .isNotEmpty()
        .allMatch(one -> one.result().events() == 0 && one.result().cutShort());
  }

  @Test
  void aWindowWaitsForASenderWithoutWatermarksThatWaitsForASlowTakeover() {
    List<Source> sources =
        IntStream.range(0, 6).mapToObj(i -> fleet.add(50, false).source).toList();
    world.scheduler.runFor(6000);
    runUntilWindowEnd(-900);
    Host dead = world.ownerOf(Context.groupLog(0));
    world.metadata.down.lastFor(4000);
    dead.crash();
    sources.forEach(source -> source.strandAt(dead, 5000));

    assertNothingIsRedatedWithin(10_000);
  }

  private void strandSendersBehindAGroupWithoutAnOwner() {
    Host dead = world.ownerOf(Context.groupLog(0));
    world.metadata.down.lastFor(14_000);
    dead.crash();
    fleet.senders.forEach(sender -> sender.source.strandAt(dead, 15_000));
  }

  private void runUntilWindowEnd(long offsetMs) {
    long windowMs = world.plan.layout().windowMs();
    world.scheduler.runFor(Math.floorMod(offsetMs - world.scheduler.timeOfDayMs(), windowMs));
  }

  private void assertNothingIsRedated() {
    assertNothingIsRedatedWithin(15_000);
  }

  private void assertNothingIsRedatedWithin(long ms) {
    assertThat(resultsWithin(world, ms))
        .isNotEmpty()
        .extracting(published -> published.result().redatedEvents())
        .containsOnly(0L);
  }
}
