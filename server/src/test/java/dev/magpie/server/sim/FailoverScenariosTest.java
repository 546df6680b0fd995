package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Readiness;
import dev.magpie.server.failover.takeover.FailoverController.Cause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/**
 * Who takes a log over, when, and when nobody does, on machines where replays and folds take time.
 * {@link FailoverRulesTest} shows that these fail without the rules that they are about.
 */
class FailoverScenariosTest {
  private static final int SEEDS = 4;
  private static final String GROUP = Context.groupLog(0);

  private final int seed;

  FailoverScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(SEEDS)
  void eachLogOfADeadOwnerGoesToItsFirstStandbyWithinTheTimeout() {
    Simulation world = cluster(5, 1000);
    assertThatFirstStandbysInherit(world, world.hosts.get(seed % 5), 600);
  }

  @RepeatedTest(SEEDS)
  void anImpatientSurvivorLeavesAPatientOneItsShare() {
    Simulation world = cluster(3, 1000);
    world.hosts.get((seed + 1) % 3).justFull = true;
    assertThatFirstStandbysInherit(world, world.hosts.get(seed % 3), 700);
  }

  @RepeatedTest(SEEDS)
  void theSurvivorThatIsFirstAfterAnElectionLeavesTheOtherItsShare() {
    Simulation world = cluster(3, 10_000);
    runUntilIntoWindow(world, 3000);
    world.metadata.down.lastFor(1500);
    world.hosts.get((seed + 1) % 3).noDirectory.lastFor(1650);
    assertThatFirstStandbysInherit(world, world.hosts.get(seed % 3), 2000);
  }

  @RepeatedTest(2)
  void aSurvivorOnProbationTakesItsShareIfOnlyOneOtherIsLeft() {
    Simulation world = cluster(3, 1000);
    Host paused = world.hosts.get(seed);
    paused.paused.lastFor(1000);
    world.scheduler.runFor(3000);
    assertThat(logsOf(world, paused)).isEmpty();
    int orphans = logsOf(world, world.hosts.get(0)).size();
    world.hosts.get(0).crash();
    // The slow replies of the pause have made both survivors patient.
    world.await("they move", 2000, () -> logsOf(world, world.hosts.get(0)).isEmpty());
    assertThat(logsOf(world, paused).size()).isBetween(orphans / 2, (orphans + 1) / 2);
  }

  @RepeatedTest(2)
  void onlyTheFirstStandbyReplaysALogWhileTheVotersElect() {
    Simulation world = cluster(5, 10_000);
    world.readers.asksForReplays = false;
    world.scheduler.runFor(2000);
    runUntilIntoWindow(world, 3000);
    Host dead = world.ownerOf(Context.RESULTS_LOG);
    // It is first in line for no group, and the results log needs no replay.
    Host second = standby(world, Context.RESULTS_LOG, 0);
    List<String> groups = logsOf(world, dead).stream().filter(log -> log.startsWith("g")).toList();
    assertThat(groups).noneMatch(log -> standby(world, log, 0).equals(second));
    assertThat(groups).anyMatch(log -> standby(world, log, 1).equals(second));
    // This has it read the manifests, without which it could not replay during the election.
    groups.forEach(requireNonNull(second.core()).context().logs()::canFence);
    world.scheduler.runFor(100);
    List<Integer> read = groups.stream().map(second.entriesRead::count).toList();
    world.metadata.down.lastFor(2000);
    dead.crash();
    world.scheduler.runFor(1900);
    assertThat(groups).map(second.entriesRead::count).isEqualTo(read);
  }

  private static void assertThatFirstStandbysInherit(Simulation world, Host dead, long withinMs) {
    Map<String, Host> heirs =
        logsOf(world, dead).stream()
            .collect(Collectors.toMap(log -> log, log -> standby(world, log, 0)));
    dead.crash();
    world.scheduler.runFor(withinMs);
    heirs.forEach((log, heir) -> assertThat(world.ownerOf(log)).isEqualTo(heir));
  }

  /** Full processors make the wait long enough for the line to change in the middle of it. */
  @RepeatedTest(1)
  void aStandbyKeepsItsPlaceWhileTheOwnerLags() {
    Simulation world = cluster(5, 1000);
    world.hosts.forEach(host -> host.busyPerLog = 0.33);
    world.scheduler.runFor(500);
    Host first = standby(world, GROUP, 0);
    long epoch = world.metadata.truth().epochOf(GROUP);
    world.ownerOf(GROUP).crash();
    world.scheduler.runFor(400);
    first.cold.lastFor(10_000);
    world.scheduler.runFor(400);
    assertThat(standby(world, GROUP, 0)).isNotEqualTo(first);
    world.await("it moves", 2000, () -> world.metadata.truth().epochOf(GROUP) > epoch);
    assertThat(world.ownerOf(GROUP)).isEqualTo(first);
  }

  @RepeatedTest(SEEDS)
  void theSecondStandbyStepsInOneTimeoutLater() {
    Simulation world = cluster(5, 1000);
    Host second = standby(world, GROUP, 1);
    standby(world, GROUP, 0).noDirectory.lastFor(3000);
    world.ownerOf(GROUP).crash();
    world.scheduler.runFor(1000);
    assertThat(world.ownerOf(GROUP)).isEqualTo(second);
  }

  @RepeatedTest(SEEDS)
  void aStandbyReplaysWhileItWaitsToBeSure() {
    Simulation world = cluster(Plan.onOwnMachines(5, 10_000).with(Readiness.EARLY));
    runUntilIntoWindow(world, 7000);
    Host heir = standby(world, GROUP, 0);
    long read = heir.entriesRead.size();
    Host dead = world.ownerOf(GROUP);
    dead.crash();
    while (heir.entriesRead.size() == read) {
      world.scheduler.runFor(1);
    }
    world.scheduler.runFor(100);
    assertThat(world.ownerOf(GROUP)).isEqualTo(dead);
  }

  @RepeatedTest(SEEDS)
  void withNobodyElseToHearTheEndOfTheOwnersSessionDecides() {
    Simulation world = cluster(2, 1000);
    world.hosts.get(1).crash();
    world.await("it has all logs", 6500, () -> world.logsServedBy(world.hosts.get(0)) == 17);
  }

  @RepeatedTest(SEEDS)
  void aPauseOfAllMachinesMovesNoLog() {
    Simulation world = cluster(5, 1000);
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.paused.lastFor(1000 + 400L * host.index));
    assertCompleteFor(world, 10_000, 4000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(2 * SEEDS)
  void anOwnerThatWakesLastFromALongPauseOfAllKeepsItsLogs() {
    Simulation world = cluster(5, 1000);
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.paused.lastFor(3800));
    world.ownerOf(GROUP).paused.lastFor(4500);
    assertCompleteFor(world, 10_000, 8000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** To that node all the others seem slow. */
  @RepeatedTest(SEEDS)
  void aNodeWhoseOwnLinkIsSlowGivesUpItsLogsAndTakesNone() {
    Simulation world = cluster(seed % 2 == 0 ? 3 : 5, 1000);
    Host slow = world.hosts.get(seed % 3);
    long claims = world.metadata.claims() + world.logsServedBy(slow);
    for (Host other : world.hosts) {
      for (var link : List.of(world.network.link(slow, other), world.network.link(other, slow))) {
        link.delayMs = 900;
        link.poor.lastFor(10_000);
      }
    }
    assertCompleteFor(world, 10_000, FRESH_MS);
    assertThat(logsOf(world, slow)).isEmpty();
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void aFailureSoonAfterAPauseOfAllIsStillFoundWithinSeconds() {
    Simulation world = cluster(5, 1000);
    world.hosts.forEach(host -> host.paused.lastFor(4000));
    world.scheduler.runFor(5000);
    Host owner = world.ownerOf(GROUP);
    owner.noLogs.lastFor(60_000);
    world.await("it is relieved", 7500, () -> !world.ownerOf(GROUP).equals(owner));
  }

  @RepeatedTest(SEEDS)
  void afterACrashOfAllAnOwnerThatIsSlowToAnswerKeepsItsLogs() {
    Simulation world = cluster(5, 1000);
    long claims = world.metadata.claims();
    world.hosts.forEach(Host::crash);
    world.scheduler.runFor(3000);
    // Neither a voter nor the publisher, which others could not do without.
    Host slow = world.hosts.get(world.ownerOf(Context.RESULTS_LOG).index == 4 ? 3 : 4);
    slow.noDirectory.lastFor(1000);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(900);
    world.cutFromPeers(slow, 4000);
    world.scheduler.runFor(10_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatIsRecoveringKeepsItsLogHoweverLongThatTakes() {
    Simulation world = cluster(5, 10_000);
    runUntilIntoWindow(world, 4000);
    Host heir = standby(world, GROUP, 0);
    heir.workTakes(4000, 1);
    long claims = world.metadata.claims() + logsOf(world, world.ownerOf(GROUP)).size();
    int served = world.logsServedBy(heir);
    world.ownerOf(GROUP).crash();
    world.scheduler.runFor(4000);
    assertThat(world.logsServedBy(heir)).as("it still replays").isEqualTo(served);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatCannotRecoverWithoutTheVotersLosesItsLog() {
    Simulation world = cluster(5, 1000);
    Host heir = standby(world, GROUP, 0);
    world.ownerOf(GROUP).crash();
    while (!world.ownerOf(GROUP).equals(heir)) {
      world.scheduler.runFor(1);
    }
    heir.noDirectory.lastFor(60_000);
    world.await("it is relieved", 7000, () -> !world.ownerOf(GROUP).equals(heir));
  }

  /** As on a link that loses large packets, its probes get through and nothing else does. */
  @RepeatedTest(SEEDS)
  void anOwnerWhoseRecoveryKeepsFailingLosesItsLogInTheEnd() {
    Simulation world = cluster(5, 1000);
    Host owner = world.ownerOf(GROUP);
    owner.crash();
    owner.logDelayMs = 120_000;
    owner.slowLogs.lastFor(120_000);
    world.start(owner);
    world.scheduler.runFor(3000);
    assertThat(world.ownerOf(GROUP)).isEqualTo(owner);
    world.await("it is relieved", 25_000, () -> !world.ownerOf(GROUP).equals(owner));
  }

  @RepeatedTest(SEEDS)
  @Tag("slow")
  void anOwnerWhoseGroupsHangBrieflyKeepsThemButNotIfThatLasts() {
    Simulation world = cluster(5, 1000);
    Host owner = world.ownerOf(GROUP);
    long claims = world.metadata.claims();
    owner.groupsHang.lastFor(900);
    assertCompleteFor(world, 3000, FRESH_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);

    int logs = world.logsServedBy(owner);
    owner.groupsHang.lastFor(60_000);
    assertCompleteFor(world, 30_000, FRESH_MS);
    assertThat(world.metadata.claims()).as("each log moves once").isEqualTo(claims + logs);
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatIsOnlySomewhatSlowerThanItsStandbysKeepsItsLogs() {
    Simulation world = cluster(5, 1000);
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.groupsHang.lastFor(700));
    world.ownerOf(GROUP).groupsHang.lastFor(1800);
    assertCompleteFor(world, 6000, 4000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** Its own bookie still answers its appends. */
  @RepeatedTest(SEEDS)
  void anOwnerThatReachesNoOtherBookieLosesItsLogs() {
    Simulation world = settled(seed, Plan.onOwnMachines(5, 1000), StoragePlan.ON_EVERY_NODE);
    world.ownerOf(GROUP).noLogs.lastFor(60_000);
    assertCompleteFor(world, 10_000, FRESH_MS);
  }

  @RepeatedTest(SEEDS)
  void aPublisherToWhichNoPartsGetThroughLosesItsLog() {
    Simulation world = cluster(5, 1000);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    publisher.dropsRequests = request -> request.getClass().getName().contains("NodeFold");
    assertCompleteFor(world, 15_000, 6000);
  }

  @RepeatedTest(SEEDS)
  @Tag("slow")
  void aPublisherThatIsBusyWithABacklogKeepsItsLog() {
    Simulation world = cluster(4, 10_000);
    world.hosts.forEach(host -> host.workTakes(0, 30));
    long claims = world.metadata.claims();
    world.hosts.forEach(Host::crash);
    world.scheduler.leap(300_000);
    world.hosts.forEach(world::start);
    world.scheduler.runFor(30_000);
    assertCompleteFor(world, 10_000, FRESH_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(SEEDS)
  void twoSlowDisksMoveNoLog() {
    Simulation world = settled(seed, Plan.onOwnMachines(5, 1000), StoragePlan.ON_EVERY_NODE);
    long claims = world.metadata.claims();
    for (int i = 0; i < 2; i++) {
      SimulatedDisk disk = world.logs.machines.get((seed + i) % 5).disk;
      disk.syncMs = 2000;
      disk.slow.lastFor(30_000);
    }
    assertCompleteFor(world, 30_000, 8000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** There is no other member to roll over to, so every entry waits for a slow disk. */
  @RepeatedTest(2)
  void aQuorumThatNeedsASlowDiskMovesNoLog() {
    Simulation world = settled(seed, Plan.onOwnMachines(3, 1000), StoragePlan.ON_EVERY_NODE);
    long claims = world.metadata.claims();
    for (int i = 0; i < 2; i++) {
      SimulatedDisk disk = world.logs.machines.get((seed + i) % 3).disk;
      disk.syncMs = 3000;
      disk.slow.lastFor(3000);
    }
    assertCompleteFor(world, 10_000, 8000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(2)
  void aNewOwnerGetsAWholeTimeoutHoweverLongItWasSilentBefore() {
    Simulation world = cluster(3, 1000);
    Host silent = world.ownerOf(GROUP);
    world.cutFromPeers(silent, 60_000);
    world.scheduler.runFor(3000);
    assertThat(world.ownerOf(GROUP)).isNotEqualTo(silent);

    long epoch = world.metadata.truth().epochOf(GROUP);
    world.calls.ask(
        silent, core -> core.context().directory().claim(GROUP, epoch), won -> {}, refusal -> {});
    world.scheduler.runFor(350);
    assertThat(world.metadata.truth().epochOf(GROUP)).isEqualTo(epoch + 1);
  }

  @RepeatedTest(2)
  void aNodeWithoutLogsTakesNoneWhenAllDisksStall() {
    Simulation world = withIdleLeader();
    long claims = world.metadata.claims();
    for (int i = 0; i < 5; i++) {
      SimulatedDisk disk = world.logs.machines.get(i).disk;
      disk.syncMs = 3000;
      disk.slow.lastFor(3000);
    }
    assertCompleteFor(world, 10_000, 8000);
    assertThat(world.metadata.claims()).isEqualTo(claims);

    world.ownerOf(GROUP).noLogs.lastFor(60_000);
    world.await("a lone struggler is relieved", 15_000, () -> !world.ownerOf(GROUP).noLogs.isOn());
  }

  @RepeatedTest(1)
  void anIdleLeaderIsInLineForEveryLogButFirstForNone() {
    Simulation world = withIdleLeader();
    for (String log : Context.logsOf(world.plan.layout())) {
      assertThat(standby(world, log, 0)).isNotEqualTo(world.metadata.leader);
      assertThat(List.of(standby(world, log, 1), standby(world, log, 2)))
          .contains(world.metadata.leader);
    }
  }

  @RepeatedTest(1)
  void anIdleNodeStillTakesLogsThatEveryOwnerHasItsOwnTroubleWith() {
    Simulation world = withIdleLeader();
    world.hosts.subList(1, 5).forEach(host -> host.groupsHang.lastFor(60_000));
    world.await("it takes some", 5000, () -> world.logsServedBy(world.hosts.get(0)) > 0);
  }

  private Simulation withIdleLeader() {
    Simulation world = settled(seed, Plan.onOwnMachines(5, 1000), StoragePlan.ON_EVERY_NODE);
    world.metadata.leader = world.hosts.get(0);
    world.scheduler.runFor(5000);
    assertThat(logsOf(world, world.hosts.get(0))).isEmpty();
    return world;
  }

  @RepeatedTest(2)
  void anOwnerThatHangsInItsRecoveryLosesItsLogInTheEnd() {
    Simulation world = cluster(5, 1000);
    Host owner = world.ownerOf(GROUP);
    owner.crash();
    owner.groupsHang.lastFor(120_000);
    world.start(owner);
    world.scheduler.runFor(3000);
    assertThat(world.ownerOf(GROUP)).isEqualTo(owner);
    world.await("it is relieved", 15_000, () -> !world.ownerOf(GROUP).equals(owner));
  }

  @RepeatedTest(SEEDS)
  void aColdNodeGetsNoLogByBalancingFailureOrARestartOfAnother() {
    Simulation world = cluster(5, 1000);
    // As clients do, they leave a dead node at once. Otherwise windows would have to wait for them.
    world.sources.forEach(source -> source.retryWithin(100));
    assertThatAColdNodeGetsNoLog(world, 1500);
  }

  /** They lose tries at the dead nodes, for which a window waits up to 3 s beyond its grace. */
  @RepeatedTest(SEEDS)
  void aColdNodeGetsNoLogWhileSendersTryNodesAtRandom() {
    assertThatAColdNodeGetsNoLog(cluster(5, 1000), 3000 + Scenario.PROMPT_MS);
  }

  private void assertThatAColdNodeGetsNoLog(Simulation world, long lateMs) {
    Host cold = world.hosts.get(seed % 5);
    cold.crash();
    world.scheduler.runFor(2000);
    cold.cold.lastFor(12_000);
    world.start(cold);
    assertThatItGetsNoLogUntilItIsWarm(world, cold, lateMs);
  }

  /** It has not restarted, so no limit keeps logs from it. */
  @RepeatedTest(SEEDS)
  void anUnreadyNodeWithoutALimitGetsNoLogEither() {
    Simulation world = cluster(5, 1000);
    world.sources.forEach(source -> source.retryWithin(100));
    Host unready = world.hosts.get(seed % 5);
    unready.paused.lastFor(1500);
    world.scheduler.runFor(2000);
    unready.cold.lastFor(12_000);
    assertThatItGetsNoLogUntilItIsWarm(world, unready, FRESH_MS);
  }

  private void assertThatItGetsNoLogUntilItIsWarm(Simulation world, Host cold, long lateMs) {
    world.scheduler.runFor(3000);
    Host dead = world.hosts.get((seed + 1) % 5);
    dead.crash();
    assertCompleteFor(world, 3000, lateMs);
    world.stop(world.hosts.get((seed + 2) % 5), () -> {});
    assertCompleteFor(world, 3000, lateMs);
    assertThat(logsOf(world, cold)).isEmpty();
    world.await("it gets logs once it is warm", 6000, () -> world.logsServedBy(cold) > 0);
  }

  @RepeatedTest(SEEDS)
  @Tag("slow")
  void aNodeThatKeepsFailingIsGivenLogsEverMoreSeldom() {
    Simulation world = cluster(3, 1000);
    Host flaky = world.hosts.get(seed % 3);
    int failures = 0;
    for (int second = 0; second < 80; second++) {
      if (world.logsServedBy(flaky) >= 5) {
        flaky.paused.lastFor(1500);
        failures++;
        world.scheduler.runFor(1000);
      }
      world.scheduler.runFor(1000);
    }
    assertThat(failures).isBetween(2, 4);
  }

  @RepeatedTest(SEEDS)
  void theFailureOfTheVotersLeaderNeedsNoTakeover() {
    Simulation world = cluster(5, 1000);
    // A window rightly waits for lost batches, so slower retries could take longer.
    world.sources.forEach(source -> source.retryWithin(200));
    Host leader = world.hosts.get(seed % 3);
    world.metadata.leader = leader;
    assertCompleteFor(world, 5000, 1500);
    leader.crash();
    world.metadata.down.lastFor(3000);
    assertCompleteFor(world, 5000, 1500);
  }

  /** Their windows wait for them, within the 6 s that one fault may cost. */
  @RepeatedTest(SEEDS)
  void theFailureOfTheVotersLeaderMovesNoLogBesideSendersThatRetrySlowly() {
    Simulation world = cluster(5, 1000);
    Host leader = world.hosts.get(seed % 3);
    world.metadata.leader = leader;
    assertCompleteFor(world, 5000, 1500);
    long claims = world.metadata.claims();
    leader.crash();
    world.metadata.down.lastFor(3000);
    assertCompleteFor(world, 5000, 6000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** Without watermarks and with free reads, so that no lost batch or trim delays a window. */
  @RepeatedTest(SEEDS)
  void resultsStayPromptThroughTheFailureOfTheVotersLeader() {
    Simulation world = settled(seed, Plan.onOwnMachines(5, 1000));
    world.hosts.forEach(host -> host.workTakes(0, 5));
    Host leader = world.hosts.get(seed % 3);
    world.metadata.leader = leader;
    assertCompleteFor(world, 5000, 1500);
    leader.crash();
    world.metadata.down.lastFor(3000);
    assertCompleteFor(world, 5000, PROMPT_MS);
  }

  @RepeatedTest(2)
  void aPublisherThatHasLostItsSessionLosesItsLog() {
    Simulation world = cluster(3, 1000);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    publisher.noDirectory.lastFor(60_000);
    assertCompleteFor(world, 10_000, FRESH_MS);

    Host other = world.hosts.get((publisher.index + 1) % 3);
    CompletableFuture<Long> latest = requireNonNull(other.core()).feed().confirmedLatest();
    assertCompleteFor(world, FRESH_MS, FRESH_MS);
    assertThat(latest).isCompleted();
    assertThat(requireNonNull(publisher.core()).feed().latest())
        .as("it still learns of results")
        .isGreaterThanOrEqualTo(world.model.latest() - 3);
  }

  /** Its successor has the same epoch, and would go on vouching for a result that is stale. */
  @RepeatedTest(2)
  void aReplacedProcessDoesNotTakeItsLogBackFromItsSuccessor() {
    Simulation world = cluster(3, 1000);
    String log = seed == 1 ? Context.RESULTS_LOG : GROUP;
    Host replaced = world.ownerOf(log);
    int served = world.logsServedBy(replaced);
    long epoch = world.metadata.truth().epochOf(log);
    replaced.replaced = true;
    Host successor = world.hosts.get((replaced.index + 1) % 3);
    world.calls.ask(
        successor, core -> core.context().logs().takeOver(log, epoch), writer -> {}, refusal -> {});
    // The successor answers no heartbeats here, so a standby would relieve the replaced process.
    world.scheduler.after(
        2000,
        () ->
            world.hosts.stream()
                .filter(host -> !host.equals(replaced))
                .forEach(host -> host.noDirectory.lastFor(3000)));
    world.scheduler.runFor(4000);
    assertThat(world.logsServedBy(replaced)).isEqualTo(served - 1);

    replaced.replaced = false;
    world.await(
        "it goes on once the other has withdrawn",
        2000,
        () -> world.logsServedBy(replaced) == served);
  }

  @RepeatedTest(2)
  void aPublisherWhoseComputeThreadsHangLosesItsLog() {
    Simulation world = cluster(3, 1000);
    world.ownerOf(Context.RESULTS_LOG).computeHangs = true;
    assertCompleteFor(world, 30_000, 8000);
  }

  @RepeatedTest(SEEDS)
  void standbysDoNotCompeteWithTheHeirsOfAPublisherThatHung() {
    Simulation world = cluster(3, 1000);
    world.ownerOf(Context.RESULTS_LOG).computeHangs = true;
    assertCompleteFor(world, 12_000, 9500);
  }

  /** They are asked for several windows at once, and one pass over a log can make them all. */
  @RepeatedTest(SEEDS)
  void theHeirsOfAPublisherThatHungMakeTheOldestPartsFirst() {
    Simulation world = cluster(3, 1000);
    world.ownerOf(Context.RESULTS_LOG).computeHangs = true;
    assertCompleteFor(world, 10_000, 7500);
  }

  @RepeatedTest(2)
  void aNodeWhoseComputeThreadsHangTakesNoLog() {
    Simulation world = cluster(3, 1000);
    int publisher = world.ownerOf(Context.RESULTS_LOG).index;
    Host hung = world.hosts.get((publisher + 1) % 3);
    List<String> held = logsOf(world, hung);
    hung.computeHangs = true;
    world.scheduler.runFor(5000);
    world.hosts.get((publisher + 2) % 3).crash();
    world.scheduler.runFor(3000);
    assertThat(logsOf(world, hung)).isSubsetOf(held);
    assertCompleteFor(world, 10_000, 8000);
    assertThat(logsOf(world, hung)).isSubsetOf(held);
  }

  @RepeatedTest(2)
  void aNewOwnerWhoseReplayFindsNoThreadLosesItsLog() {
    Simulation world = cluster(5, 1000);
    Host heir = standby(world, GROUP, 0);
    heir.computeHangs = true;
    world.ownerOf(GROUP).crash();
    assertCompleteFor(world, 15_000, 11_000);
    assertThat(world.ownerOf(GROUP)).isNotEqualTo(heir);
  }

  @RepeatedTest(SEEDS)
  void aSplitOfThePeerNetworkMovesOnlyTheLogsOfOneSideAndThoseOnce() {
    assertThatASplitMovesOneSideOnce(cluster(List.of(5, 4, 5, 9).get(seed - 1), 1000), FRESH_MS);
  }

  /** A window may wait 3 s beyond its grace for senders that try the other side. */
  @RepeatedTest(SEEDS)
  void soDoesASplitAtTheEndOfALongWindow() {
    Simulation world = cluster(List.of(9, 7, 5, 9).get(seed - 1), 10_000);
    runUntilIntoWindow(world, 9950);
    assertThatASplitMovesOneSideOnce(world, 3000 + Scenario.PROMPT_MS);
  }

  private void assertThatASplitMovesOneSideOnce(Simulation world, long lateMs) {
    int nodes = world.hosts.size();
    List<Host> shuffled = new ArrayList<>(world.hosts);
    Collections.shuffle(shuffled, new Random(seed));
    List<Host> left = shuffled.subList(0, nodes / 2);
    List<Host> right = shuffled.subList(nodes / 2, nodes);
    int leftLogs = left.stream().mapToInt(world::logsServedBy).sum();
    long claims = world.metadata.claims();
    long failures = takeoversForFailure(world);
    left.forEach(one -> right.forEach(other -> cut(world, one, other, 30_000)));

    assertCompleteFor(world, 30_500, lateMs);
    long taken = takeoversForFailure(world) - failures;
    assertThat(taken).isIn((long) leftLogs, 17L - leftLogs);
    assertThat(world.metadata.claims() - claims).as("with balancing").isLessThan(2 * taken);
  }

  /** Of ten nodes that are dealt out to four machines, every other one is on one of two. */
  @RepeatedTest(2)
  void aMachineWithSeveralNodesDoesNotTakeThePanelWithIt() {
    Simulation world = settled(seed, Plan.of(10, 1000, 8000));
    String machine = world.hosts.get(0).member.machine();
    world.hosts.stream().filter(host -> host.member.machine().equals(machine)).forEach(Host::crash);
    assertCompleteFor(world, 10_000, FRESH_MS);
  }

  /** Seven nodes on three machines: the first has three of them, which is not most. */
  @RepeatedTest(2)
  void aMachineWithFewerThanHalfOfTheNodesDoesNotHoldMostOfThePanel() {
    Plan usual = Plan.of(7, 1000, 8000);
    Simulation world =
        settled(seed, new Plan(7, 7, usual.settings(), 600_000, usual.readiness(), 3));
    String machine = world.hosts.get(0).member.machine();
    world.hosts.stream().filter(host -> host.member.machine().equals(machine)).forEach(Host::crash);
    assertCompleteFor(world, 10_000, FRESH_MS);
  }

  private static long takeoversForFailure(Simulation world) {
    return world.hosts.stream()
        .map(host -> requireNonNull(requireNonNull(host.core()).failover()))
        .mapToLong(failover -> failover.takeovers(Cause.FAILURE))
        .sum();
  }

  @RepeatedTest(SEEDS)
  void anOwnerThatOneOfFiveNodesCanStillReachForItsStandbyKeepsItsLogs() {
    assertThatThreeCutLinksMoveNoLog(seed);
  }

  /** With this seed, one detour for each request was not enough. */
  @RepeatedTest(1)
  void aPublisherWithTwoCutLinksFindsAWayToEachOwner() {
    assertThatThreeCutLinksMoveNoLog(153);
  }

  private static void assertThatThreeCutLinksMoveNoLog(int seed) {
    Simulation world = settled(seed, Plan.onOwnMachines(5, 1000), StoragePlan.ON_EVERY_NODE);
    long claims = world.metadata.claims();
    IntFunction<Host> node = i -> world.hosts.get((seed + i) % 5);
    cut(world, node.apply(3), node.apply(1), 15_000);
    cut(world, node.apply(3), node.apply(2), 15_000);
    cut(world, node.apply(4), node.apply(1), 15_000);
    assertCompleteFor(world, 15_000, 6000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /**
   * As the voters' leader it has no logs to lose, so the line stands still. It is first only while
   * too few others are ready.
   */
  @RepeatedTest(SEEDS)
  void aStandbyThatCannotFenceLeavesTheLogToTheNext() {
    Simulation world = cluster(5, 1000);
    Host first = standby(world, GROUP, 0);
    world.metadata.leader = first;
    world.scheduler.runFor(4000);
    assertThat(world.logsServedBy(first)).isZero();
    world.hosts.stream()
        .filter(host -> !host.equals(first))
        .forEach(host -> host.cold.lastFor(60_000));
    world.scheduler.runFor(1000);
    assertThat(standby(world, GROUP, 0)).isEqualTo(first);
    Host second = standby(world, GROUP, 1);

    assertThat(heirBesideAFirstStandbyThatCannotFence(world)).isEqualTo(second);
  }

  /** Each log that it loses changes the line, so another node may become the next. */
  @RepeatedTest(SEEDS)
  void aStandbyThatIsLosingItsOwnLogsLeavesTheLogToAnother() {
    Simulation world = cluster(5, 1000);
    List<Host> unable = List.of(world.ownerOf(GROUP), standby(world, GROUP, 0));

    assertThat(heirBesideAFirstStandbyThatCannotFence(world)).isNotIn(unable);
  }

  private static Host heirBesideAFirstStandbyThatCannotFence(Simulation world) {
    standby(world, GROUP, 0).noLogs.lastFor(60_000);
    world.scheduler.runFor(1100);
    long epoch = world.metadata.truth().epochOf(GROUP);
    world.ownerOf(GROUP).crash();
    world.scheduler.runFor(1200);
    assertThat(world.metadata.truth().epochOf(GROUP)).isEqualTo(epoch + 1);
    return world.ownerOf(GROUP);
  }

  /** It reaches the other bookies, so its storage seems well to it. */
  @RepeatedTest(SEEDS)
  void aNewOwnerThatCannotFenceSoonLosesItsLog() {
    Simulation world = settled(seed, Plan.onOwnMachines(7, 1000), StoragePlan.ON_EVERY_NODE);
    Host owner = world.ownerOf(GROUP);
    List<String> members = requireNonNull(world.logs.checker.manifestOf(GROUP).open()).members();
    List<Host> storing = world.hosts.stream().filter(host -> members.contains(host.id)).toList();
    Host taker = world.hosts.stream().filter(host -> !storing.contains(host)).findFirst().get();
    storing.stream()
        .filter(host -> !host.equals(owner))
        .forEach(host -> cut(world, taker, host, 60_000));
    long epoch = world.metadata.truth().epochOf(GROUP);
    world.calls.ask(
        taker, core -> core.context().directory().claim(GROUP, epoch), won -> {}, refusal -> {});
    world.scheduler.runFor(200);
    assertThat(world.ownerOf(GROUP)).isEqualTo(taker);
    world.await("it is relieved", 2800, () -> !world.ownerOf(GROUP).equals(taker));
    assertCompleteFor(world, 10_000, 8000);
  }

  @RepeatedTest(2)
  void aNodeOnAFlappingLinkGetsNoLogBackUntilTheLinkIsSteady() {
    Simulation world = cluster(seed == 1 ? 3 : 5, 1000);
    Host flapping = world.ownerOf(GROUP);
    long claims = world.metadata.claims() + logsOf(world, flapping).size();
    for (int flap = 0; flap < 10; flap++) {
      world.cutFromPeers(flapping, 1500);
      assertCompleteFor(world, 3000, FRESH_MS);
    }
    assertThat(world.metadata.claims()).isEqualTo(claims);
    world.await("it has its share again", 15_000, world::isBalanced);
  }

  /** As on full processors, where each process stands still now and then, and not all at once. */
  @RepeatedTest(SEEDS)
  void machinesThatStallInTurnsLoseNoLog() {
    Simulation world = cluster(seed % 2 == 0 ? 3 : 5, 1000);
    long claims = world.metadata.claims();
    for (int turn = 0; turn < 8; turn++) {
      world.hosts.get(turn % world.hosts.size()).paused.lastFor(Math.min(250 + 150L * turn, 900));
      assertCompleteFor(world, 2000, FRESH_MS);
    }
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** Another node's slow replies make its standbys bear each pause, at first or for good. */
  @RepeatedTest(SEEDS)
  @Tag("slow")
  void anOwnerThatStandsStillAgainAndAgainHoldsNoWindowForLong() {
    Simulation world = cluster(5, 10_000);
    // It is never done, so each window is awaited for as long as the owner's pauses allow.
    world.addSource(200, 0);
    world.sources.get(world.sources.size() - 1).sendWatermarks(20_000);
    world.scheduler.runFor(20_000);
    runUntilIntoWindow(world, 8000);
    Host owner = world.ownerOf(GROUP);
    Host slow = world.hosts.get((owner.index + 1) % 5);
    for (long atMs = 0; atMs < (seed % 2 == 0 ? 1 : 24_000); atMs += 6000) {
      world.scheduler.after(atMs, () -> slow.paused.lastFor(380));
    }
    long stillMs = seed <= 2 ? 750 : 950;
    for (long atMs = 1000; atMs < 24_000; atMs += stillMs * 5 / 4) {
      world.scheduler.after(atMs, () -> owner.paused.lastFor(stillMs));
    }
    assertCompleteFor(world, 30_000, 8000);
  }

  private static void cut(Simulation world, Host one, Host other, long ms) {
    world.network.link(one, other).cut.lastFor(ms);
    world.network.link(other, one).cut.lastFor(ms);
  }

  private Simulation cluster(int nodes, long windowMs) {
    return cluster(Plan.onOwnMachines(nodes, windowMs));
  }

  private Simulation cluster(Plan plan) {
    Simulation world = settled(seed, plan);
    world.hosts.forEach(host -> host.workTakes(3, 5));
    world.sources.forEach(Source::endEachWindow);
    world.scheduler.runFor(2 * plan.layout().windowMs());
    return world;
  }

  static void runUntilIntoWindow(Simulation world, long ms) {
    long windowMs = world.plan.layout().windowMs();
    world.scheduler.runFor(Math.floorMod(ms - world.scheduler.timeOfDayMs(), windowMs));
  }

  static List<String> logsOf(Simulation world, Host host) {
    return Context.logsOf(world.plan.layout()).stream()
        .filter(log -> world.ownerOf(log).equals(host))
        .toList();
  }

  static Host standby(Simulation world, String log, int rank) {
    Member node = world.placement().standbysOf(log).get(rank);
    return world.hosts.stream().filter(host -> host.id.equals(node.id())).findAny().orElseThrow();
  }
}
