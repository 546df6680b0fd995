package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.sim.PatchedClasses.Edit;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lists every rule of failover, with a scenario that fails when the rule is taken out. A rule for
 * which no such scenario can be written does not belong in the code.
 */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class FailoverRulesTest {
  private static final String SERVER = "src/main/java/dev/magpie/server/";
  private static final String DETECTOR = "failover/takeover/FailureDetector";
  private static final String STANDBY = "failover/takeover/Standby";
  private static final String CONTROLLER = "failover/takeover/FailoverController";
  private static final String BACKLOG = "failover/placement/NodeBacklog";
  private static final String COMPARISON = "failover/placement/Comparison";
  private static final String SHEDDING = "failover/placement/Shedding";
  private static final String LIMIT = "failover/placement/LogLimit";
  private static final String OWNED = "failover/takeover/OwnedLogs";

  /** The scenario is named by the start of its class's name and of its own. */
  record Rule(String name, String scenario, String file, String text, String without) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Rule> rules() {
    return Stream.of(
        new Rule(
            "a silent owner is also asked through witnesses",
            "Failure.oneBadLink",
            DETECTOR,
            "silent.contains(node)",
            "false"),
        new Rule(
            "silence is set against the standby's own delays",
            "Failover.aPauseOfAllMachines",
            DETECTOR,
            "Math.max(ownDelay.worstMs,",
            "Math.max(0,"),
        new Rule(
            "a standby's own outage excuses the owner",
            "Failover.anOwnerThatWakesLast",
            DETECTOR,
            "outageEndMs = loop.nowMs();",
            ""),
        new Rule(
            "a standby's own pause is a stall of its own",
            "Failover.anOwnerThatWakesLast",
            DETECTOR,
            "Math.max(lateMs,",
            "Math.max(0,"),
        new Rule(
            "an outage is not remembered at its full length",
            "Failover.aFailureSoonAfterAPauseOfAll",
            DETECTOR,
            "Math.min(delayMs, settings.longestStepMs())",
            "delayMs"),
        new Rule(
            "an owner without a session gets no more than the timeout",
            "Failover.withNobodyElseToHear",
            DETECTOR,
            "hasSession(owner) ? ownDelay",
            "true ? ownDelay"),
        new Rule(
            "an owner that has joined gets time to start",
            "Failover.afterACrashOfAll",
            DETECTOR,
            "peerOf(owner).mayBeStarting ?",
            "false ?"),
        new Rule(
            "a stall is set against the standby's own",
            "Failover.anOwnerThatIsOnlySomewhatSlower",
            DETECTOR,
            "MARGIN * usualStallMs()",
            "0"),
        new Rule(
            "a standby without logs sets a stall against the other owners'",
            "Failover.aNodeWithoutLogs",
            DETECTOR,
            "idle && others.length > 1 ? others[0] : 0",
            "0"),
        new Rule(
            "a recovery whose thread stands still is a stall",
            "Failover.anOwnerThatHangsInItsRecovery",
            OWNED,
            "owned.term.isOpen() ? owned.term.uncheckedMs() : loop.nowMs() - owned.servedMs",
            "owned.lastFailure == null ? 0 : loop.nowMs() - owned.servedMs"),
        new Rule(
            "one long step is no stall",
            "Failover.anOwnerWhoseGroupsHang",
            DETECTOR,
            "Math.max(settings.longestStepMs(),",
            "Math.max(0,"),
        new Rule(
            "a recovery is no stall",
            "Failover.anOwnerThatIsRecovering",
            DETECTOR,
            "&& !canRecover(owner)",
            ""),
        new Rule(
            "a recovery without a session is given up",
            "FailingRecovery.aSecondTryWithoutASession",
            DETECTOR,
            "!canRecover(owner)",
            "false"),
        new Rule(
            "a recovery that keeps failing is a stall",
            "Failover.anOwnerWhoseRecoveryKeepsFailing",
            OWNED,
            "stuckMs(owned) - excusedMs",
            "0"),
        new Rule(
            "the first node that tries to open a log gets little time",
            "FailingRecovery.aNewOwnerWhoseTakeoverNeverEnds",
            OWNED,
            "owned.secondTry ?",
            "true ?"),
        new Rule(
            "the second gets more",
            "FailingRecovery.aLogThatNobodyCanOpen",
            OWNED,
            "owned.secondTry ?",
            "false ?"),
        new Rule(
            "so does one that is offered a log by a node that was slow to open one",
            "FailingRecovery.logsThatAreSlowToOpen",
            CONTROLLER,
            "offer.slowToOpen()",
            "false"),
        new Rule(
            "a standby that can open none of its own logs is stalled itself",
            "FailingRecovery.afterACrashOfAll",
            OWNED,
            "Math.max(openingMs,",
            "Math.max(0,"),
        new Rule(
            "only a standby that has just started gives an owner time to start",
            "FailingRecovery.aNewOwnerThatItsStandbysNeverHeard",
            DETECTOR,
            "heardMs - startedMs < settings.memoryMs()",
            "true"),
        new Rule(
            "an owner that stalls may hold a window only for so long",
            "Stutter.aLateHang",
            STANDBY,
            ", holdLagMs())",
            ", 0)"),
        new Rule(
            "that time goes on while it opens the log again",
            "Stutter.aLateFailureOfItsWriter",
            OWNED,
            "next.succeed(owned.term);",
            ""),
        new Rule(
            "only a calm standby holds that against it",
            "Stutter.aWindowThatAllHold",
            STANDBY,
            "detector.isCalm() ?",
            "true ?"),
        new Rule(
            "trouble is over once results have caught up",
            "Stutter.longTroubleThatResults",
            CONTROLLER,
            "overdueMs < 0",
            "false"),
        new Rule(
            "the deadline counts from the window's end, whatever the grace",
            "Stutter.aGraceOfFiveSeconds",
            "failover/takeover/ResultDeadline",
            "leftMs < SHORTEST_HOLD_MS",
            "true"),
        new Rule(
            "slow compute threads may hold a window only for so long",
            "SlowCompute.aSecondHang",
            OWNED,
            "duties.isComputeSlow()",
            "false"),
        new Rule(
            "a standby whose own have been slow does not hold that against an owner",
            "SlowCompute.workThatIsSlow",
            STANDBY,
            "duties.hasComputeBeenSlow()",
            "false"),
        new Rule(
            "it remembers that for as long as results are slow",
            "SlowCompute.foldsThatStaySlow",
            CONTROLLER,
            "overdueMs > SLOW_RESULT_MS",
            "false"),
        new Rule(
            "the deadline moves no log once results are far beyond it",
            "Stutter.soDoesABusyPublisher",
            STANDBY,
            "|| isLateAnyway()",
            ""),
        new Rule(
            "a late loop is a stall",
            "Failover.anOwnerWhoseGroupsHang",
            OWNED,
            "Math.max(term.loopDelayMs(),",
            "Math.max(0,"),
        new Rule(
            "a hindrance is a stall",
            "Failover.aPublisherToWhichNoParts",
            OWNED,
            "term.hinderedMs()",
            "0"),
        new Rule(
            "an entry that no member answers is a stall",
            "Overload.fullMachinesRelieveALoneStruggler",
            "engine/storage/LedgerLogStore",
            "shared.writers().unansweredMs()",
            "0"),
        new Rule(
            "bookies that are out of reach are a stall",
            "Failover.anOwnerThatReachesNoOtherBookie",
            "engine/storage/LedgerLogStore",
            "health.delayMs()",
            "0"),
        new Rule(
            "a wait for slow disks is no stall",
            "Failover.aQuorumThatNeedsASlowDisk",
            OWNED,
            "term.hinderedMs()",
            "term.appendDelayMs()"),
        new Rule(
            "silence counts only while most of the panel answers",
            "Failover.aSplitOfThePeerNetwork",
            DETECTOR,
            "panel.isEmpty() ? loop.nowMs()",
            "true ? loop.nowMs()"),
        new Rule(
            "silence is set against the other nodes' slow replies",
            "Failover.machinesThatStallInTurns",
            DETECTOR,
            "Math.max(ownDelayMs(), usualReplyMs(owner))",
            "ownDelayMs()"),
        new Rule(
            "an unready node's slow replies excuse no ready owner",
            "Notice.aNodeThatWakes",
            DETECTOR,
            "allCount || isReady(node)",
            "true"),
        new Rule(
            "among many, one rough machine excuses no other",
            "Notice.amongManyOneRoughMachine",
            DETECTOR,
            "others.length / NODES_PER_OUTLIER",
            "0"),
        new Rule(
            "but an owner's own delays excuse it",
            "Notice.amongManyARoughOwner",
            DETECTOR,
            "last.usualDelayMs() != null",
            "false"),
        new Rule(
            "it measures them even if it stands by for nothing",
            "Notice.amongManyARoughOwner",
            DETECTOR,
            "&& idle && !onTrial",
            "&& !onTrial"),
        new Rule(
            "a standby on full processors bears a longer silence",
            "Overload.onFullProcessorsAnOwnerKeeps",
            DETECTOR,
            "crowded ? crowdedDelayMs()",
            "false ? crowdedDelayMs()"),
        new Rule(
            "so does one whose processors have only just become full",
            "Overload.onProcessorsThatHaveJustFilled",
            DETECTOR,
            "crowdedNow ?",
            "false ?"),
        new Rule(
            "a standby on full processors excuses a longer stall",
            "Overload.onFullProcessorsAnOwnerWhoseGroups",
            DETECTOR,
            "crowded ? settings.longestStepMs()",
            "false ? settings.longestStepMs()"),
        new Rule(
            "a stall is set against one that most owners share",
            "Overload.aShortStruggleOfMostMachinesMovesNoLog",
            DETECTOR,
            "mayPass ?",
            "false ?"),
        new Rule(
            "a stall that most owners share is excused only at first",
            "Overload.aStruggleOfMostMachinesMovesEach",
            DETECTOR,
            "mayPass ?",
            "true ?"),
        new Rule(
            "a publisher needs a session",
            "Failover.aPublisherThatHasLostItsSession",
            DETECTOR,
            "log.equals(Context.RESULTS_LOG)",
            "false"),
        new Rule(
            "overdue work for the compute threads is a stall",
            "Failover.aPublisherWhoseComputeThreadsHang",
            OWNED,
            "duties.computeOverdueMs()",
            "0"),
        new Rule(
            "while results come, an owner that serves can do without those threads",
            "Failure.standbysMakeTheParts",
            OWNED,
            "duties.resultOverdueMs() -",
            "Integer.MAX_VALUE -"),
        new Rule(
            "a log that cannot be fenced from here is a stall",
            "Failover.aNewOwnerThatCannotFence",
            OWNED,
            "loop.nowMs() - owned.inReachMs",
            "0"),
        new Rule(
            "a standby that cannot fence goes last",
            "Failover.aStandbyThatCannotFence",
            STANDBY,
            "context.logs().canFence(log)",
            "true"),
        new Rule(
            "a node takes no log back while its links flap",
            "Failover.aNodeOnAFlappingLink",
            LIMIT,
            "steady &&",
            ""),
        new Rule(
            "standbys take turns",
            "Failover.eachLogOfADeadOwner",
            STANDBY,
            "rank * settings.timeoutMs()",
            "0"),
        new Rule(
            "those turns begin when the voters take claims",
            "Failover.theSurvivorThatIsFirstAfterAnElection",
            STANDBY,
            "turnsFromMs = loop.nowMs();",
            ""),
        new Rule(
            "a standby that has given the owner up ends the patience of the first",
            "Failover.anImpatientSurvivor",
            CONTROLLER,
            "standby.urge();",
            ""),
        new Rule(
            "the line stands still while the owner lags",
            "Failover.aStandbyKeepsItsPlace",
            STANDBY,
            "if (lagMs() < settings.timeoutMs() / 2)",
            "if (true)"),
        new Rule(
            "a claim is a sign of life",
            "Failover.aNewOwnerGetsAWholeTimeout",
            STANDBY,
            "Math.min(lagMs, loop.nowMs() - sinceMs)",
            "lagMs"),
        new Rule(
            "a standby replays while it suspects",
            "Failover.aStandbyReplays",
            STANDBY,
            "? State.PREPARING",
            "? State.WATCHING"),
        new Rule(
            "the first standby follows the log",
            "Takeover.anHeirReadsOnly",
            STANDBY,
            "replays || follows()",
            "replays"),
        new Rule(
            "it bears less while a result is due",
            "Takeover.aLogIsClaimedSooner",
            DETECTOR,
            "resultIsDue && isMissed",
            "false"),
        new Rule(
            "and only then",
            "Takeover.aPauseAsLong",
            DETECTOR,
            "resultIsDue && isMissed",
            "isMissed"),
        new Rule(
            "and only once most of the panel has answered",
            "Failover.soDoesASplitAtTheEnd",
            DETECTOR,
            "resultIsDue && isMissed",
            "resultIsDue"),
        new Rule(
            "and not on processors that seem to be filling",
            "Overload.soItDoesWhileAResultIsDue",
            DETECTOR,
            "&& !contended",
            ""),
        new Rule(
            "nor with an owner that has lately been slow",
            "Takeover.anOwnerThatPaused",
            DETECTOR,
            "peerOf(owner).slowReplies.worstMs < settings.heartbeatMs()",
            "true"),
        new Rule(
            "nor in a large cluster", "Takeover.norIsAnyOfADozen", DETECTOR, "<= 2 * PANEL", "> 0"),
        new Rule(
            "a request for parts does not wait for an owner that has been replaced",
            "Takeover.anHeirThatHears",
            "result/fold/NodeFold",
            "giveUpOnceMoved(errand, reply);\n      relayed",
            "relayed"),
        new Rule(
            "a leader without logs is not first in line",
            "Failover.anIdleLeader",
            "failover/placement/StandbyLines",
            "(line.isEmpty() && sparesLeader) ?",
            "false ?"),
        new Rule(
            "a standby makes a late part",
            "Failure.standbysMakeTheParts",
            STANDBY,
            "|| duties.isPartWanted(log)",
            ""),
        new Rule(
            "a standby leaves a log that does not fit",
            "Memory.aStandbyThatCannotHoldALog",
            STANDBY,
            "lacksMemory &&",
            "false &&"),
        new Rule(
            "an unready node stands by last",
            "Failover.anUnreadyNodeWithout",
            "failover/placement/StandbyLines",
            "node.availability() == Availability.UNREADY",
            "false"),
        new Rule(
            "an unready node declines offers",
            "LateOwner.aColdNode",
            CONTROLLER,
            "isReady() && isTargetOf",
            "isTargetOf"),
        new Rule(
            "an owner that goes away passes an unready target over",
            "Failover.anUnreadyNodeWithout",
            CONTROLLER,
            "urgent && target.availability()",
            "false && target.availability()"),
        new Rule(
            "an offer is tried with a read",
            "Failure.aNodeWhoseLogsAreSlow",
            CONTROLLER,
            "loop.nowMs() - beganMs <= settings.timeoutMs()",
            "true"),
        new Rule(
            "the penalty for losing a log doubles",
            "Failover.aNodeThatKeepsFailing",
            LIMIT,
            "relapse ?",
            "false ?"),
        new Rule(
            "a node takes no log back until it is fast",
            "Overload.aCrowdedNodeGetsNoLogBack",
            LIMIT,
            "speed >= FAST_ENOUGH",
            "true"),
        new Rule(
            "nor while a group's thread hangs",
            "Failover.anOwnerWhoseGroupsHangBriefly",
            BACKLOG,
            "spell.accept(ms);",
            ""),
        new Rule(
            "a late owner gives logs away at once",
            "LateOwner.aLatePublisher",
            SHEDDING,
            "logs == 0 ||",
            "true ||"),
        new Rule(
            "so does one whose batches wait where only their stamps show it",
            "LateOwner.aPublisherWhoseBacklog",
            BACKLOG,
            "gauges.unreadMs()",
            "0"),
        new Rule(
            "and one that has no room for the next close",
            "LateOwner.aNearlyFullMachine",
            SHEDDING,
            "comparison.isCrowded(3 * logs <= 2 * share)",
            "false"),
        new Rule(
            "one stall is not crowding",
            "LateOwner.oneLongStall",
            COMPARISON,
            "backlog.hasStalledWithin(Load.OVER_MS)",
            "false"),
        new Rule(
            "it takes back only what it has room for",
            "LateOwner.aNearlyFullMachine",
            LIMIT,
            "comparison.hasRoomFor((fitting + 1 - owned.size()) * workOfALog)",
            "true"),
        new Rule(
            "a late publisher gives up the results first",
            "LateOwner.aLatePublisher",
            SHEDDING,
            "!log.equals(Context.RESULTS_LOG)",
            "log.equals(Context.RESULTS_LOG)"),
        new Rule(
            "a late node follows no log", "LateOwner.ofThreeNodes", STANDBY, "&& mayFollow", ""),
        new Rule(
            "a surge on one node may pass",
            "LateOwner.aBriefSurge",
            COMPARISON,
            "recentRate > 2 * usualRate",
            "false"),
        new Rule(
            "nor do heavy logs count as crowding",
            "LateOwner.aBriefSurge",
            COMPARISON,
            "reports.typical(Report::events) / Math.max(1, latestRate)",
            "1"),
        new Rule(
            "a node that is late again waits longer",
            "LateOwner.aMachineThatStaysSlow",
            LIMIT,
            "firstPauseMs << doublings",
            "firstPauseMs"),
        new Rule(
            "a log that made its last owner late stays",
            "LateOwner.aGroupThatIsTooHeavy",
            SHEDDING,
            "inheritedMs.put(log, loop.nowMs());",
            ""),
        new Rule(
            "an heir goes back to what it has carried",
            "LateOwner.anHeirThatTurnsLate",
            SHEDDING,
            "proven = logs;",
            ""),
        new Rule(
            "an heir takes only so many logs",
            "LateOwner.theLastPromptNodes",
            "failover/placement/Placement",
            "Math.min(meanOf(Member::id) + 1, ceilDiv(logCount, nodes - Math.max(1, nodes / 4)))",
            "logCount"),
        new Rule(
            "the link is part of a batch's wait",
            "LateOwner.aSlowLink",
            COMPARISON,
            "reports.linkMs()",
            "0"),
        new Rule(
            "so is the wait for copies",
            "LateOwner.aMachineThatIsSlowOnly",
            BACKLOG,
            "gauges.uncopiedMs()",
            "0"),
        new Rule(
            "but only while the node's own threads are slow",
            "LateOwner.aPublisherWhoseCopies",
            BACKLOG,
            "threadsMs < SHORT_MS ?",
            "false ?"),
        new Rule(
            "the voters' leader owns no logs",
            "Failover.theFailureOfTheVotersLeader",
            "failover/placement/Placement",
            "awayFromLeader(candidates)",
            "candidates"));
  }

  @ParameterizedTest
  @MethodSource("rules")
  void isNeeded(Rule rule, @TempDir Path folder) throws Exception {
    Edit edit = new Edit(SERVER + rule.file() + ".java", rule.text(), rule.without());
    String[] name = rule.scenario().split("\\.", -1);
    Class<?> scenarios =
        new PatchedClasses(List.of(edit), folder)
            .loadClass(getClass().getPackageName() + "." + name[0] + "ScenariosTest");
    Method scenario =
        Arrays.stream(scenarios.getDeclaredMethods())
            .filter(method -> method.getName().startsWith(name[1]))
            .filter(method -> method.isAnnotationPresent(RepeatedTest.class))
            .findAny()
            .orElseThrow();
    // These are the very seeds with which the scenario passes when the rule is there.
    int seeds = scenario.getAnnotation(RepeatedTest.class).value();
    assertThat(IntStream.rangeClosed(1, seeds).anyMatch(seed -> fails(scenario, seed)))
        .as("%s fails without the rule", scenario.getName())
        .isTrue();
  }

  private static boolean fails(Method scenario, int seed) {
    Object repetition =
        Proxy.newProxyInstance(
            RepetitionInfo.class.getClassLoader(),
            new Class<?>[] {RepetitionInfo.class},
            (self, method, arguments) -> seed);
    Object[] offered = {repetition};
    Constructor<?> constructor = scenario.getDeclaringClass().getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    scenario.setAccessible(true);
    try {
      Object test =
          constructor.newInstance(Arrays.copyOf(offered, constructor.getParameterCount()));
      scenario.invoke(test, Arrays.copyOf(offered, scenario.getParameterCount()));
      return false;
    } catch (ReflectiveOperationException e) {
      if (e instanceof InvocationTargetException && e.getCause() instanceof AssertionError) {
        return true;
      }
      throw new IllegalStateException(e);
    }
  }
}
