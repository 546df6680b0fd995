package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.MachineRing;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.failover.placement.Placement;
import dev.magpie.server.failover.takeover.FailoverController;
import dev.magpie.server.failover.takeover.FailoverController.Cause;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Machines that answer every heartbeat, but cannot keep up. Each is about two fifths full when it
 * is well. {@link FailoverRulesTest} shows that these fail without the rules that they are about.
 */
@Tag("slow")
class LateOwnerScenariosTest {
  private static final long WINDOW_MS = 10_000;
  private static final long BYTES_PER_MS = 25;
  private static final long FIRST_MS = 1500;
  private static final long LATER_MS = 1000;
  private static final long FOR_GOOD_MS = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 35, 50, 70})
  void aQuotaDelaysNoResult(int percent) {
    Simulation world = loaded(percent, 5, 16);
    Host slow = world.ownerOf(Context.groupLog(0));
    slow.groupBytesPerMs = BYTES_PER_MS * percent / 100;
    slow.throttle(percent, FOR_GOOD_MS);
    assertOnTime(world, 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 35})
  void aHogDelaysNoResultAndTheLogsReturnWhenItHasGone(int percent) {
    Simulation world = loaded(percent, 5, 16);
    Host slow = world.ownerOf(Context.groupLog(0));
    slow.groupBytesPerMs = BYTES_PER_MS * percent / 100;
    assertOnTime(world, 6);
    slow.groupBytesPerMs = BYTES_PER_MS;
    world.await("it has its share again", 150_000, world::isBalanced);
  }

  @RepeatedTest(1)
  void aLatePublisherGivesUpTheResultsFirstAndStandsByForNothing() {
    Simulation world = loaded(1, 5, 16);
    Host slow = world.ownerOf(Context.RESULTS_LOG);
    int before = world.logsServedBy(slow);
    slow.groupBytesPerMs = BYTES_PER_MS / 5;
    world.await("it gives logs away", 3000, () -> world.logsServedBy(slow) < before);
    world.scheduler.runFor(300);
    assertThat(world.ownerOf(Context.RESULTS_LOG)).isNotEqualTo(slow);
    assertStandsByForNothing(world, slow);
  }

  @RepeatedTest(1)
  void ofThreeNodesALateOneFollowsNoLog() {
    Simulation world = loaded(12, 3, 16);
    Host slow = world.ownerOf(Context.groupLog(0));
    slow.groupBytesPerMs /= 4;
    assertOnTime(world, 1);
    Multiset<String> ofGroups = Multisets.filter(slow.entriesRead, log -> log.startsWith("group"));
    int read = ofGroups.size();
    // Not into the close, when the publisher may ask it for another's part.
    world.scheduler.runFor(WINDOW_MS / 2 - 10);
    assertThat(ofGroups.size()).isEqualTo(read);
  }

  @RepeatedTest(1)
  void aMachineThatStaysSlowIsTriedEverMoreSeldom() {
    Simulation world = loaded(2, 5, 16);
    Host slow = world.ownerOf(Context.groupLog(0));
    slow.groupBytesPerMs = BYTES_PER_MS / 10;
    FailoverController failover = requireNonNull(requireNonNull(slow.core()).failover());
    long offers = failover.takeovers(Cause.OFFER);
    assertOnTime(world, 25);
    assertThat(failover.takeovers(Cause.OFFER) - offers).isBetween(1L, 5L);
  }

  /** As when its host is short of processors whenever all its guests want them. */
  @RepeatedTest(1)
  void aMachineThatIsSlowOnlyAtTheCloseGivesLogsUpAfterOneLateResult() {
    Simulation world = loaded(8, 5, 16);
    Host slow = world.ownerOf(Context.groupLog(0));
    int before = world.logsServedBy(slow);
    world.hosts.forEach(host -> host.groupBytesPerMs = 0);
    world.scheduler.runFor(WINDOW_MS / 2);
    slow.logDelayMs = 600;
    slow.slowLogs.lastFor(1000);
    for (int turn = 0; turn < 10; turn++) {
      slow.groupsHang.lastFor(110);
      world.scheduler.runFor(111);
    }
    world.scheduler.runFor(WINDOW_MS / 4);
    assertThat(world.logsServedBy(slow)).isBetween(1, before / 2);
  }

  /** Its threads come round promptly, and its processors are idle. */
  @RepeatedTest(1)
  void aPublisherWhoseBacklogLiesInItsSocketsGivesLogsUpBeforeTheClose() {
    Simulation world = withClients(18);
    Host slow = world.ownerOf(Context.RESULTS_LOG);
    int before = world.logsServedBy(slow);
    // Two thirds of what its senders bring.
    slow.socketBytesPerMs = 6;
    world.scheduler.runFor(WINDOW_MS / 2 - 1000);
    assertThat(world.logsServedBy(slow)).isBetween(1, before / 2);
    assertThat(world.ownerOf(Context.RESULTS_LOG)).isNotEqualTo(slow);
  }

  @Test
  void aBacklogInTheSocketsOfAllMovesNothing() {
    Simulation world = withClients(21);
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.socketBytesPerMs = 6);
    world.scheduler.runFor(WINDOW_MS);
    world.hosts.forEach(host -> host.socketBytesPerMs = 0);
    world.scheduler.runFor(WINDOW_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** While its threads are prompt it waits for disks, as any owner would. */
  @RepeatedTest(2)
  void aPublisherWhoseCopiesAreSlowKeepsItsLogs(RepetitionInfo repetition) {
    Simulation world = loaded(18, 5, 16);
    Host slow = world.ownerOf(Context.RESULTS_LOG);
    int before = world.logsServedBy(slow);
    world.hosts.forEach(host -> host.groupBytesPerMs = 0);
    world.scheduler.runFor(WINDOW_MS / 2);
    boolean lasts = repetition.getCurrentRepetition() == 2;
    slow.logDelayMs = lasts ? 500 : 900;
    slow.slowLogs.lastFor(lasts ? WINDOW_MS : 500);
    world.scheduler.runFor(lasts ? WINDOW_MS : WINDOW_MS / 4);
    assertThat(world.logsServedBy(slow)).isEqualTo(before);
    assertThat(world.ownerOf(Context.RESULTS_LOG)).isEqualTo(slow);
  }

  /** Asking for longer intervals is no sign of a backlog, and the next results need no move. */
  @Test
  void aPublisherThatIsShortOfRoomKeepsItsLogsAfterOneLateClose() {
    Simulation world = loaded(18, 5, 16);
    Host slow = world.ownerOf(Context.RESULTS_LOG);
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.groupBytesPerMs = 0);
    world.hosts.forEach(host -> requireNonNull(host.core()).groups().setShortOfRoom(true));
    world.scheduler.runFor(WINDOW_MS / 2);
    slow.logDelayMs = 900;
    slow.slowLogs.lastFor(500);
    world.scheduler.runFor(WINDOW_MS / 4);
    assertOnTime(world, 3);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** No batch waits for long until the close, which would then take over a second. */
  @RepeatedTest(1)
  void aNearlyFullMachineGivesLogsUpBeforeTheCloseAndTakesThemBackAtOnce() {
    Simulation world = withClients(22);
    Host slow = world.ownerOf(Context.groupLog(0));
    int before = world.logsServedBy(slow);
    world.hosts.forEach(host -> host.groupBytesPerMs = host.equals(slow) ? 11 : 40);
    world.scheduler.runFor(WINDOW_MS / 2 - 1000);
    assertThat(world.logsServedBy(slow)).isBetween(1, before * 2 / 3);

    long claims = world.metadata.claims();
    assertOnTime(world, 3);
    world.scheduler.runFor(WINDOW_MS / 2);
    assertThat(world.metadata.claims()).as("while it is slow").isEqualTo(claims);
    slow.groupBytesPerMs = 40;
    world.await("it has its share again", WINDOW_MS, () -> world.logsServedBy(slow) == before);
  }

  /** Two of four have just given logs to the other two, and then the slowness passes to those. */
  @Test
  @ExpectedToFail(value = "a node with a limit takes no log", withExceptions = AssertionError.class)
  void nodesThatHaveJustShedAndHaveRoomAgainRelieveOthers() {
    Simulation world = loaded(25, 4, 16);
    long usual = world.hosts.get(0).groupBytesPerMs;
    List<Host> first = world.hosts.subList(0, 2);
    first.forEach(host -> host.groupBytesPerMs = usual / 4);
    world.scheduler.runFor(WINDOW_MS / 2 - 1000);
    if (!first.stream().allMatch(host -> memberOf(world, host).mostLogs() != null)) {
      throw new IllegalStateException("the first two have not shed");
    }
    int kept = first.stream().mapToInt(world::logsServedBy).sum();

    world.hosts.forEach(host -> host.groupBytesPerMs = first.contains(host) ? usual : usual / 2);
    world.scheduler.runFor(WINDOW_MS);
    assertThat(first.stream().mapToInt(world::logsServedBy).sum()).isGreaterThan(kept);
  }

  /** The others stall too, but briefly, so that no standby takes it for a failure. */
  @RepeatedTest(1)
  void oneLongStallInMidWindowMovesNothing() {
    Simulation world = withClients(24);
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.groupsHang.lastFor(700));
    world.ownerOf(Context.groupLog(0)).groupsHang.lastFor(1800);
    assertOnTime(world, 1);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  /** A sender without watermarks makes every result wait for the whole grace. */
  @Test
  void logsAlsoReturnWhileEachResultTakesMostOfAWindow() {
    Layout layout = new Layout(WINDOW_MS, 6, 6, 6);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 8000, 16_000, 30_000);
    Simulation world =
        loaded(23, new Plan(3, 3, settings, 600_000).withAMachineEach(), StoragePlan.DEDICATED);
    new Fleet(world).add(100, false);
    Host slow = world.ownerOf(Context.groupLog(0));
    slow.groupBytesPerMs /= 4;
    world.await("it has a limit", WINDOW_MS, () -> memberOf(world, slow).mostLogs() != null);
    slow.groupBytesPerMs = 0;
    world.await("it has none", 4 * WINDOW_MS, () -> memberOf(world, slow).mostLogs() == null);
  }

  /** Any owner would wait for them. */
  @RepeatedTest(1)
  void partsThatAreLateForTheirSendersMoveNothing() {
    Simulation world = loaded(9, 5, 16);
    Host owner = world.ownerOf(Context.groupLog(0));
    Fleet fleet = new Fleet(world);
    IntStream.range(0, 16)
        .filter(group -> world.ownerOf(Context.groupLog(group)).equals(owner))
        .forEach(group -> fleet.addTo(group, 100).source.sendWatermarks(3000));
    world.hosts.forEach(host -> host.groupBytesPerMs = 0);
    long claims = world.metadata.claims();
    assertCompleteFor(world, 4 * WINDOW_MS, 4000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(1)
  void aBriefSurgeOfOneGroupMovesNothing() {
    Simulation world = loaded(13, 5, 16);
    long claims = world.metadata.claims();
    Fleet fleet = new Fleet(world);
    for (int i = 0; i < 40; i++) {
      fleet.addTo(0, 8);
    }
    world.scheduler.runFor(4500);
    fleet.senders.forEach(sender -> sender.dead = true);
    assertCompleteFor(world, 2 * WINDOW_MS, 4000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(2)
  void aGroupThatIsTooHeavyForAnyMachineDoesNotGoRound(RepetitionInfo repetition) {
    Simulation world = loaded(9 + repetition.getCurrentRepetition(), 5, 16);
    long epoch = world.metadata.truth().epochOf(Context.groupLog(0));
    Fleet fleet = new Fleet(world);
    for (int i = 0; i < 31; i++) {
      fleet.addTo(0, 8);
    }
    assertCompleteFor(world, 6 * WINDOW_MS, 4000);
    assertThat(world.metadata.truth().epochOf(Context.groupLog(0))).isLessThanOrEqualTo(epoch + 1);
  }

  /** Its heartbeats are well within what its standbys bear. */
  @RepeatedTest(1)
  void aSlowLinkCostsANodeItsLogsUntilItIsQuickAgain() {
    Simulation world = loaded(3, 5, 16);
    Host slow = world.ownerOf(Context.groupLog(0));
    for (Host other : world.hosts) {
      for (var link : List.of(world.network.link(slow, other), world.network.link(other, slow))) {
        link.delayMs = 200;
        link.poor.lastFor(40_000);
      }
    }
    assertOnTime(world, 4);
    assertThat(world.logsServedBy(slow)).isLessThanOrEqualTo(1);
    world.await("it has its share again", 60_000, world::isBalanced);
  }

  /** The other copies make a quorum, and another owner would write to the same disk. */
  @Test
  void aSlowDiskDelaysNoResultAndMovesNothing() {
    Simulation world = loaded(4, planOf(5, 16), StoragePlan.ON_EVERY_NODE);
    long claims = world.metadata.claims();
    SimulatedDisk disk = world.logs.machines.get(world.ownerOf(Context.groupLog(0)).index).disk;
    disk.syncMs = 400;
    disk.slow.lastFor(FOR_GOOD_MS);
    assertOnTime(world, 4);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(3)
  void aHealthyClusterMovesNothing(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    Simulation world = loaded(seed, 2 + seed, 16);
    long claims = world.metadata.claims();
    assertOnTime(world, 10);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @RepeatedTest(3)
  void machinesThatAreAllOverloadedMoveNothing(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    Simulation world = loaded(seed, 2 + seed, 4 * (2 + seed));
    long claims = world.metadata.claims();
    world.hosts.forEach(host -> host.groupBytesPerMs = BYTES_PER_MS * 2 / 5);
    world.scheduler.runFor(2 * WINDOW_MS);
    world.hosts.forEach(host -> host.groupBytesPerMs = BYTES_PER_MS);
    world.scheduler.runFor(20_000);
    assertThat(world.metadata.claims()).isEqualTo(claims);
  }

  @Test
  void machinesThatDifferThreefoldAreBalancedSoonAndThenNeverLate() {
    Simulation world = loaded(2, 8, 47);
    List<Host> slow = world.hosts.subList(0, 2);
    // A log takes 21% of a slow machine.
    world.hosts.forEach(host -> host.groupBytesPerMs = slow.contains(host) ? 13 : 39);
    assertCompleteFor(world, 26_000, FRESH_MS);
    assertThat(slow).allMatch(host -> world.logsServedBy(host) <= 3);
    assertThatNoOwnerIsLateFor(world, 40_000, PROMPT_MS, 0);
  }

  /** A log takes a fifth of each machine, and then 30% of a slow one and 10% of a fast one. */
  @Test
  void equallyFullMachinesKeepTheirLogsUntilTwoOfThemSlowDown() {
    Simulation world = loaded(3, 6, 23);
    world.hosts.forEach(host -> host.groupBytesPerMs = 14);
    long claims = world.metadata.claims();
    assertCompleteFor(world, 60_000, PROMPT_MS);
    assertThat(world.metadata.claims()).isEqualTo(claims);

    world.hosts.forEach(host -> host.groupBytesPerMs = host.index < 2 ? 9 : 28);
    assertCompleteFor(world, 100_000, FRESH_MS);
    assertThat(world.hosts.subList(0, 2)).allMatch(host -> world.logsServedBy(host) <= 2);
    assertThatNoOwnerIsLateFor(world, 60_000, PROMPT_MS, 0);
  }

  @RepeatedTest(2)
  void hotGroupsThatShareANodePartAndThenStay(RepetitionInfo repetition) {
    Simulation world = loaded(repetition.getCurrentRepetition(), 4, 12);
    Host crowded = world.ownerOf(Context.groupLog(0));
    List<Integer> hot =
        IntStream.range(0, 12)
            .filter(group -> world.ownerOf(Context.groupLog(group)).equals(crowded))
            .limit(2)
            .boxed()
            .toList();
    Fleet fleet = new Fleet(world);
    for (int sender = 0; sender < 32; sender++) {
      fleet.addTo(hot.get(sender % 2), 8);
    }
    assertCompleteFor(world, 60_000, FRESH_MS);
    assertThat(hot.stream().map(group -> world.ownerOf(Context.groupLog(group))).distinct())
        .hasSize(2);

    List<Host> owners = hot.stream().map(group -> world.ownerOf(Context.groupLog(group))).toList();
    assertThatNoOwnerIsLateFor(world, 60_000, FRESH_MS, 1);
    assertThat(hot).map(group -> world.ownerOf(Context.groupLog(group))).isEqualTo(owners);
  }

  /**
   * As on busy virtual machines: at each close a quarter of them stutter for over a second, and a
   * log costs its heir as much. Two machines stutter all the time.
   */
  @RepeatedTest(1)
  void amongFortyRoughMachinesOnlyTheSlowOnesGiveLogsUp() {
    Simulation world = new Simulation(new Scheduler(14, line -> {}), planOf(40, 160));
    load(world, 1, 100);
    world.hosts.forEach(host -> host.groupBytesPerMs = 0);
    List<Host> slow = List.of(world.hosts.get(7), world.hosts.get(23));
    long claims = world.metadata.claims();
    int[] logs = world.hosts.stream().mapToInt(world::logsServedBy).toArray();
    for (long ms = 0; ms < 4 * WINDOW_MS; ms += 100) {
      boolean closes = world.scheduler.timeOfDayMs() % WINDOW_MS < 100;
      for (Host host : world.hosts) {
        int now = world.logsServedBy(host);
        boolean isRough = now > logs[host.index] || (closes && world.scheduler.chance(0.25));
        if (isRough || (slow.contains(host) && now > 0 && ms % 1200 == 0)) {
          stutter(world, host, slow.contains(host) ? 6 : 8, slow.contains(host) ? 200 : 150);
        }
        logs[host.index] = now;
        assertThat(now).as("two beyond the mean").isLessThanOrEqualTo(6);
      }
      world.scheduler.runFor(100);
    }
    assertThat(slow).allMatch(host -> world.logsServedBy(host) <= 1);
    assertThat(world.metadata.claims() - claims).as("moves").isLessThanOrEqualTo(30);
  }

  private static void stutter(Simulation world, Host host, int stalls, long stallMs) {
    for (int stall = 0; stall < stalls; stall++) {
      world.scheduler.after(stall * stallMs, () -> host.groupsHang.lastFor(stallMs - 2));
    }
  }

  /** They are neighbours, so each has the other two for partners. */
  @Test
  void threeSlowMachinesOfTwentyDelayNoResult() {
    Simulation world = loaded(5, 20, 64);
    Placement plan = Placement.of(requireNonNull(world.hosts.get(0).core()).context());
    Host first = world.ownerOf(Context.groupLog(0));
    List<String> next = plan.standbysOf(Context.groupLog(0)).stream().map(Member::id).toList();
    world.hosts.stream()
        .filter(host -> host.equals(first) || next.subList(0, 2).contains(host.id))
        .forEach(host -> host.groupBytesPerMs = BYTES_PER_MS / 4);
    assertOnTime(world, 4);
  }

  @RepeatedTest(1)
  void aColdNodeThatHasNoLimitDeclinesItsShareOfADeadNodesLogs() {
    Simulation world = loaded(17, 4, 16);
    Host dead = world.hosts.stream().max(Comparator.comparingInt(world::logsServedBy)).get();
    Host cold = world.hosts.get((dead.index + 1) % 4);
    int before = world.logsServedBy(cold);
    cold.cold.lastFor(FOR_GOOD_MS);
    world.scheduler.runFor(1000);
    dead.crash();
    world.scheduler.runFor(2 * WINDOW_MS);
    assertThat(world.logsServedBy(cold)).isEqualTo(before);
  }

  @RepeatedTest(1)
  void anHeirThatTurnsLateFirstGivesUpOnlyAsManyLogsAsItHasGained() {
    Simulation world = loaded(19, 5, 19);
    Host heir = world.ownerOf(Context.groupLog(0));
    int before = world.logsServedBy(heir);
    String log =
        Context.logsOf(world.plan.layout()).stream()
            .filter(one -> !world.ownerOf(one).equals(heir))
            .findAny()
            .orElseThrow();
    requireNonNull(heir.core())
        .context()
        .directory()
        .claim(log, world.metadata.truth().epochOf(log));
    world.await("it has one more", 1000, () -> world.logsServedBy(heir) > before);
    heir.groupBytesPerMs /= 3;
    world.await("it has a limit", 4000, () -> memberOf(world, heir).mostLogs() != null);
    assertThat(memberOf(world, heir).mostLogs()).isEqualTo(before);
  }

  @RepeatedTest(1)
  void theLastPromptNodesDoNotGetTheLogsOfAllLateOnes() {
    Simulation world = loaded(20, 5, 19);
    List<Host> slow = world.hosts.subList(0, 3);
    slow.forEach(host -> host.groupBytesPerMs /= 4);
    world.hosts.subList(3, 5).forEach(host -> host.groupBytesPerMs = 0);
    world.scheduler.runFor(4500);
    assertThat(world.hosts.subList(3, 5)).map(world::logsServedBy).containsOnly(5);
  }

  /** As after a step in the rate. The partners of most of them have no room either. */
  @RepeatedTest(1)
  void eightSlowNeighboursOfTwentyFourGiveLogsToMachinesFarAway() {
    Simulation world = loaded(15, 24, 96);
    List<String> slow =
        new MachineRing(world.metadata.truth())
            .machines().stream().limit(8).map(MachineRing.Machine::name).toList();
    world.hosts.stream()
        .filter(host -> slow.contains(host.member.machine()))
        .forEach(host -> host.groupBytesPerMs /= 4);
    assertOnTime(world, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {Version.PREVIOUS_FORMAT, Version.FORMAT})
  void aRestartedNodeGetsItsLogsBackGraduallyAndStandsByLastMeanwhile(int format) {
    Simulation world = new Simulation(new Scheduler(6, line -> {}), planOf(4, 16));
    world.hosts.forEach(host -> host.format = format);
    load(world);
    Host host = world.ownerOf(Context.groupLog(0));
    host.crash();
    world.scheduler.runFor(WINDOW_MS);
    world.start(host);
    List<Integer> logs = new ArrayList<>();
    for (int window = 0; window < 5; window++) {
      assertCompleteFor(world, WINDOW_MS, LATER_MS);
      logs.add(world.logsServedBy(host));
      if (window == 0) {
        assertStandsByForNothing(world, host);
      }
    }
    assertThat(logs).containsExactly(1, 2, 4, 4, 4);
    assertThat(memberOf(world, host).availability()).isEqualTo(Availability.READY);
  }

  /** Each has a backlog for the group, as after the clients have left its owner. */
  @Test
  void fortyNodesTogetherGiveOutTwiceTheOwnersCreditAtMost() {
    Simulation world = new Simulation(new Scheduler(11, line -> {}), planOf(40, 4));
    Seeds.silenceNodes();
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Layout layout = world.plan.layout();
    List<Long> held = new ArrayList<>();
    for (Host host : world.hosts) {
      Credits credits = requireNonNull(host.core()).credits();
      for (int i = 0; i < 4000; i++) {
        if (layout.groupOf(layout.rowStartOf("api-" + i)) == 0) {
          credits.ask(new Claim("", "api-" + i, null, 16 << 10, Claim.UNKNOWN_TIME), 0, 1000);
        }
      }
      held.add(credits.heldBytes());
    }
    long owners = held.remove(world.ownerOf(Context.groupLog(0)).index);
    assertThat(held.stream().mapToLong(bytes -> bytes).sum())
        .isBetween(owners, 2 * owners + (40 << 14));
  }

  /**
   * As on virtual machines at 112 million events a second, the group has 440,000 and its entries
   * are slow. Its senders all stay with its former owner.
   */
  @Test
  void amongFortyNodesAMoveShortlyBeforeTheCloseDelaysNoResult() {
    Simulation world = new Simulation(new Scheduler(16, line -> {}), planOf(40, 4));
    Seeds.silenceNodes();
    world.readers.asksForReplays = false;
    world.hosts.forEach(world::start);
    world.demandRecovery();
    String log = Context.groupLog(0);
    Host owner = world.ownerOf(log);
    Fleet fleet = new Fleet(world);
    for (int sender = 0; sender < 440; sender++) {
      fleet.addTo(0, 1000).source.waitWhileHeldAt(owner);
    }
    world.scheduler.runFor(3 * WINDOW_MS - world.scheduler.timeOfDayMs() % WINDOW_MS - 3000);
    fleet.senders.forEach(sender -> sender.gapMs = 1);
    world.scheduler.runFor(1000);
    Host heir = world.hosts.stream().filter(host -> world.logsServedBy(host) == 0).findAny().get();
    heir.logDelayMs = 100;
    world.scheduler.after(300, () -> heir.slowLogs.lastFor(FOR_GOOD_MS));
    requireNonNull(heir.core())
        .context()
        .directory()
        .claim(log, world.metadata.truth().epochOf(log));
    world.scheduler.after(2100, () -> fleet.senders.forEach(sender -> sender.gapMs = 1000));
    List<Model.Published> results = resultsWithin(world, WINDOW_MS);
    assertThat(results).hasSize(1).allMatch(one -> one.lateMs() <= 500);
    assertThat(results.get(0).result().redatedEvents()).isZero();
  }

  /** A node that has shown room may earn a log back, so a few moves may be allowed. */
  private static void assertThatNoOwnerIsLateFor(
      Simulation world, long ms, long resultsMs, int moves) {
    long claims = world.metadata.claims();
    long offers = world.scheduler.reached().getOrDefault(Rare.LATE_OWNER, 0L);
    assertCompleteFor(world, ms, resultsMs);
    assertThat(world.scheduler.reached().getOrDefault(Rare.LATE_OWNER, 0L)).isEqualTo(offers);
    assertThat(world.metadata.claims()).isLessThanOrEqualTo(claims + moves);
  }

  private static void assertStandsByForNothing(Simulation world, Host host) {
    Placement plan = world.placement();
    assertThat(Context.logsOf(world.plan.layout()))
        .noneMatch(log -> plan.nextOwnerOf(log).orElseThrow().id().equals(host.id));
  }

  /** The judge of lateness: so many windows are complete and on time, and keep their events. */
  private static void assertOnTime(Simulation world, int windows) {
    List<Model.Published> results = resultsWithin(world, windows * WINDOW_MS);
    assertThat(results).hasSize(windows).allMatch(one -> one.result().complete());
    assertThat(results.get(0).lateMs()).as("the first").isLessThanOrEqualTo(FIRST_MS);
    assertThat(results.subList(1, windows))
        .map(Model.Published::lateMs)
        .allMatch(ms -> ms <= LATER_MS);
    assertThat(results)
        .allMatch(one -> 1000 * one.result().redatedEvents() < one.result().events());
  }

  private static Member memberOf(Simulation world, Host host) {
    return requireNonNull(world.metadata.truth().members().get(host.id));
  }

  private static Plan planOf(int nodes, int groups) {
    Layout layout = new Layout(WINDOW_MS, groups, groups, groups);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 20_000);
    return new Plan(nodes, nodes, settings, 600_000).withAMachineEach();
  }

  private static Simulation loaded(long seed, int nodes, int groups) {
    return loaded(seed, planOf(nodes, groups), StoragePlan.DEDICATED);
  }

  private static Simulation loaded(long seed, Plan plan, StoragePlan storage) {
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), plan, storage);
    load(world);
    return world;
  }

  /** Five nodes with four logs each, whose senders stay with their groups' owners. */
  private static Simulation withClients(long seed) {
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), planOf(5, 19));
    Seeds.silenceNodes();
    world.readers.asksForReplays = false;
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Fleet fleet = new Fleet(world);
    for (int sender = 0; sender < 6 * 19; sender++) {
      String log = Context.groupLog(sender % 19);
      fleet.addTo(sender % 19, 12).source.follow(() -> world.ownerOf(log));
    }
    world.scheduler.runFor(5 * WINDOW_MS / 2 - world.scheduler.timeOfDayMs() % WINDOW_MS);
    return world;
  }

  /** Gives each group as much as the next, and returns in the middle of a window. */
  private static void load(Simulation world) {
    load(world, 4, 8);
  }

  private static void load(Simulation world, int sendersOfAGroup, long gapMs) {
    Seeds.silenceNodes();
    world.readers.asksForReplays = false;
    world.hosts.forEach(world::start);
    world.demandRecovery();
    int groups = world.plan.layout().groups();
    Fleet fleet = new Fleet(world);
    for (int sender = 0; sender < sendersOfAGroup * groups; sender++) {
      fleet.addTo(sender % groups, gapMs);
    }
    long bytesPerMs = BYTES_PER_MS * 5 * groups / 16 / world.hosts.size();
    world.hosts.forEach(host -> host.groupBytesPerMs = bytesPerMs);
    long intoWindowMs = world.scheduler.timeOfDayMs() % WINDOW_MS;
    world.scheduler.runFor(2 * WINDOW_MS - intoWindowMs + WINDOW_MS / 2);
  }
}
