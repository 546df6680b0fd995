package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.Spans;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.rollup.Step;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.node.Core;
import dev.magpie.server.sim.Model.Published;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which results say that they closed without their events, and which do not. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class CutShortScenariosTest {
  private static final long WINDOW_MS = 10_000;

  private final Layout layout = new Layout(WINDOW_MS, 8, 2, 4);
  private final Simulation world;
  private final Fleet fleet;

  CutShortScenariosTest() {
    ClusterSettings settings =
        new ClusterSettings(
            layout, "auto", "auto", false, true, 500, 8000, 60_000, Scenario.HOUR_MS);
    Seeds.silenceNodes();
    world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    fleet = new Fleet(world);
  }

  private void addSenders(int count, boolean watermarks) {
    IntStream.range(0, count).forEach(i -> fleet.add(100 + 10L * i, watermarks));
  }

  private void runUntilWindowEnd(long offsetMs) {
    world.scheduler.runFor(Math.floorMod(offsetMs - world.scheduler.timeOfDayMs(), WINDOW_MS));
  }

  private List<WindowResult> results(long withinMs) {
    return resultsWithin(world, withinMs).stream().map(Published::result).toList();
  }

  private void assertNoneIsCutShort(long withinMs) {
    assertThat(results(withinMs)).isNotEmpty().noneMatch(WindowResult::cutShort);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "6, true", "6, false"})
  void aHealthyClusterMarksNothingFromItsFirstWindowOn(int senders, boolean watermarks) {
    addSenders(senders, watermarks);
    assertNoneIsCutShort(4 * WINDOW_MS);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "6, 0", "6, 1", "6, 2"})
  void aTakeoverWhoseBacklogArrivesMarksNothingWithWatermarks(int senders, int fault) {
    addSenders(senders, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(-200);
    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.groupLog(0)), fault);
    assertNoneIsCutShort(3 * WINDOW_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFaultMarksAMinuteForSendersWithoutWatermarks(boolean crashes) {
    addSenders(6, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(-200);
    Host owner = world.ownerOf(Context.groupLog(0));
    if (crashes) {
      owner.crash();
      world.scheduler.after(3000, () -> world.start(owner));
    } else {
      owner.paused.lastFor(3000);
    }

    List<WindowResult> results = results(11 * WINDOW_MS + 3000);

    assertThat(results.subList(0, 8)).allMatch(WindowResult::cutShort);
    assertThat(results.subList(10, 12)).noneMatch(WindowResult::cutShort);
  }

  @ParameterizedTest
  @CsvSource({
    "0, true, false",
    "3, true, false",
    "3, false, false",
    "3, true, true",
    "3, false, true"
  })
  void theWindowsThatTwoMinutesDownLeftEmptyAreMarked(
      int senders, boolean watermarks, boolean paused) {
    addSenders(senders, watermarks);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(5000);
    long first = layout.windowOf(world.scheduler.timeOfDayMs());
    fleet.senders.forEach(sender -> sender.source.retryWithin(2000));
    for (Host host : world.hosts) {
      if (paused) {
        host.paused.lastFor(120_000);
      } else {
        host.crash();
        world.scheduler.after(120_000, () -> world.start(host));
      }
    }

    List<WindowResult> results = results(150_000);

    assertThat(results.get(0).window()).isEqualTo(first);
    assertThat(results.subList(1, 6))
        .allMatch(result -> result.complete() && result.events() == 0 && result.cutShort());
    assertThat(results.get(0).cutShort()).isTrue();
    // Those within max_wait got their events. Only watermarks show that.
    assertThat(results.subList(7, 12))
        .extracting(WindowResult::cutShort)
        .containsOnly(senders == 0 || !watermarks);
    assertRangesList(results);
    world.scheduler.runFor(watermarks ? 0 : 6 * WINDOW_MS);
    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  /** Its buffer has overflowed, so it leaves a number unused, and no watermark until then. */
  @Test
  void theWindowsOfAnOutageAreMarkedIfASenderComesBackWithoutItsEvents() {
    addSenders(8, true);
    Source large = new Source(world, "large", "s", 0);
    large.retryWithin(200);
    large.endEachWindow();
    world.scheduler.every(100, () -> large.send(20, 20));
    world.scheduler.runFor(3 * WINDOW_MS);
    runUntilWindowEnd(2000);
    large.dropFor(26_000);
    world.hosts.forEach(Host::crash);
    world.scheduler.after(26_000, () -> world.hosts.forEach(world::start));

    assertThat(results(5 * WINDOW_MS))
        .extracting(WindowResult::cutShort)
        .startsWith(true, true, true)
        .endsWith(false);
  }

  @Test
  void windowsAreMarkedForAMinuteAfterAnOutageWhileItsSendersMayBeBackingOff() {
    addSenders(3, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    world.hosts.forEach(host -> host.paused.lastFor(2 * WINDOW_MS + 2000));
    fleet.senders.forEach(sender -> sender.dead = true);

    List<WindowResult> results = results(11 * WINDOW_MS + 5000);

    assertThat(results.subList(0, 9)).allMatch(WindowResult::cutShort);
    assertThat(results.subList(9, 11)).noneMatch(WindowResult::cutShort);
  }

  @ParameterizedTest
  @ValueSource(ints = {Version.PREVIOUS_FORMAT, Version.FORMAT})
  void theNextOwnersStillMarkWindowsForSendersThatBackOffAfterAnOutage(int format) {
    world.hosts.forEach(host -> host.format = format);
    addSenders(1, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    world.hosts.forEach(host -> host.paused.lastFor(WINDOW_MS));
    fleet.senders.get(0).dead = true;
    world.scheduler.runFor(4 * WINDOW_MS);
    for (Host host : world.hosts) {
      host.crash();
      world.start(host);
      world.scheduler.runFor(2500);
    }

    assertThat(results(3 * WINDOW_MS)).isNotEmpty().allMatch(WindowResult::cutShort);
  }

  @Test
  void anIdleClusterMarksItsOutageSinceItsFirstSendersMayHaveBegunMeanwhile() {
    runUntilWindowEnd(5000);
    for (Host host : world.hosts) {
      host.crash();
      world.scheduler.after(12_000, () -> world.start(host));
    }

    assertThat(results(4 * WINDOW_MS))
        .extracting(WindowResult::cutShort)
        .startsWith(true, true)
        .endsWith(false);
  }

  @Test
  void aSenderThatBacksOffAfterOneSmallRefusalMarksWindowsUntilItMustHaveEnded() {
    addSenders(6, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(3000);
    fleet.senders.get(2).dead = true;
    world.scheduler.runFor(200);
    refuse("fleet-2", 0, 1);

    List<WindowResult> results = results(9 * WINDOW_MS);

    assertThat(results.subList(0, 7))
        .allMatch(WindowResult::cutShort)
        .allMatch(one -> requireNonNull(one.sources()).behindNames().get(0).equals("fleet-2"));
    assertThat(results.subList(7, 9)).noneMatch(WindowResult::cutShort);
  }

  @Test
  void aSenderThatBacksOffAfterItsRequestWasRefusedUnreadMarksWindows() {
    addSenders(6, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(3000);
    fleet.senders.get(2).dead = true;
    world.scheduler.runFor(200);
    credits().noteUnread("", 1, Refusal.overloaded("no room"));

    assertThat(results(4 * WINDOW_MS)).hasSize(4).allMatch(WindowResult::cutShort);
  }

  @Test
  void aSenderThatIsRefusedByANodeThatIsCutOffMarksWindows() {
    addSenders(6, false);
    Host cutOff = world.hosts.get(0);
    fleet.senders.get(0).source.waitWhileHeldAt(cutOff);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    world.cutFromPeers(cutOff, 100_000);
    cutOff.noLogs.lastFor(100_000);
    cutOff.noDirectory.lastFor(100_000);

    assertThat(results(95_000)).hasSize(9).allMatch(WindowResult::cutShort);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSenderThatBacksOffFromANodeWhichWasCutOffWithinOneWindowMarksIt(int node) {
    addSenders(6, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    Host cutOff = world.hosts.get(node);
    fleet.senders.forEach(sender -> sender.source.strandAt(cutOff, 0));
    fleet.senders.get(0).dead = true;
    world.scheduler.runFor(500);
    world.cutFromPeers(cutOff, 4000);

    assertThat(results(WINDOW_MS + 3000)).singleElement().matches(WindowResult::cutShort);
  }

  /** A term of the guarantees. So do the libraries of 0.5, when their buffer has overflowed. */
  @Test
  void aSenderThatDropsEventsWithoutAGapMarksNothingSinceItLooksIdle() {
    addSenders(8, true);
    Source large = new Source(world, "large", "s", 0);
    large.retryWithin(200);
    large.endEachWindow();
    long fromMs = world.scheduler.nowMs() + 3 * WINDOW_MS;
    world.scheduler.every(100, () -> large.send(world.scheduler.nowMs() < fromMs ? 20 : 0, 20));
    world.scheduler.runFor(3 * WINDOW_MS);
    runUntilWindowEnd(2000);
    world.hosts.forEach(Host::crash);
    world.scheduler.after(26_000, () -> world.hosts.forEach(world::start));

    assertThat(results(5 * WINDOW_MS)).hasSize(5).noneMatch(WindowResult::cutShort);
  }

  /** Until then, it is to the cluster a sender that has nothing to send. */
  @Test
  void aSenderWithoutWatermarksThatIsLateByItselfMarksOnlyTheWindowThatGetsItsLateEvents() {
    addSenders(1, false);
    fleet.senders.get(0).source.waitWhileHeldAt(world.hosts.get(0));
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(5000);
    fleet.senders.get(0).source.strandAt(world.hosts.get(2), WINDOW_MS);

    List<WindowResult> results = results(3 * WINDOW_MS);

    assertThat(results).extracting(WindowResult::cutShort).containsExactly(false, true, false);
    assertThat(results.get(1).redatedEvents()).isGreaterThan(40);
  }

  @Test
  void aSenderWithoutWatermarksThatStaysLateMarksWindows() {
    Source late = new Source(world, "late", "s", 0);
    late.retryWithin(200);
    world.scheduler.every(
        100, () -> late.send(List.of(new Event(late.clockMs() - 3000, "m", "eu", 1))));
    world.scheduler.runFor(3 * WINDOW_MS);

    List<WindowResult> results = results(2 * WINDOW_MS);

    assertThat(results).filteredOn(result -> result.redatedEvents() > 10).hasSize(2);
    assertThat(results).allMatch(WindowResult::cutShort);
  }

  @Test
  void aMissingBatchOfASenderWithoutWatermarksMarksItsWindow() {
    Source source = new Source(world, "api", "s", 0);
    source.retryWithin(200);
    for (long ms = 0; ms < 6 * WINDOW_MS; ms += 500) {
      world.scheduler.after(ms, () -> source.send(5, 20));
    }
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(5000);
    // A repeat that ends a silence would be a fault, and mark a minute.
    source.endsWhen(() -> true);
    source.dropFor(2000);

    List<WindowResult> results = results(WINDOW_MS);

    assertThat(results).singleElement().matches(one -> one.events() < 90 && one.cutShort());
    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  /** Most of its windows close while nothing comes from it. */
  @Test
  void aSenderWithoutWatermarksThatSendsEveryFourWindowsMarksThemAllUntilAMinuteAfterItsEnd() {
    Source rare = new Source(world, "rare", "s", 0);
    rare.retryWithin(200);
    runUntilWindowEnd(5000);
    // A repeat of its last batch would be a fault, and the minute would begin again.
    long endMs = world.scheduler.nowMs() + 12 * WINDOW_MS;
    rare.endsWhen(() -> world.scheduler.nowMs() > endMs);
    for (int turn = 0; turn < 4; turn++) {
      world.scheduler.after(
          4 * WINDOW_MS * turn + 1,
          () ->
              rare.send(
                  IntStream.range(0, 40)
                      .mapToObj(s -> new Event(rare.clockMs() - 1000L * s, "m", "eu", 1))
                      .toList()));
    }

    List<WindowResult> results = results(21 * WINDOW_MS);

    assertThat(results.subList(0, 19)).allMatch(WindowResult::cutShort);
    assertThat(results.subList(19, 21)).noneMatch(WindowResult::cutShort);
  }

  /** Its link takes one event a second, which is a fifth of one percent, however many it has. */
  @ParameterizedTest
  @CsvSource({"2, false", "200, true"})
  void aSmallSenderBehindASlowLinkMarksWindowsOnceItsBacklogIsOverOnePercent(
      int eachSecond, boolean marks) {
    IntStream.range(0, 4).forEach(i -> fleet.add(8, true));
    Source small = new Source(world, "standby", "s", 0);
    small.retryWithin(200);
    small.sendWatermarks(0);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    Deque<Event> waiting = new ArrayDeque<>();
    world.scheduler.every(
        1000,
        () -> {
          waiting.addAll(Collections.nCopies(eachSecond, new Event(small.clockMs(), "m", "eu", 1)));
          Event next = waiting.remove();
          small.sendWatermarks(small.clockMs() - next.timeMs());
          small.stateBacklog(waiting.size());
          small.send(List.of(next));
        });

    List<WindowResult> results = results(2 * WINDOW_MS);

    assertThat(results).extracting(WindowResult::cutShort).containsExactly(marks, marks);
    assertThat(results).allMatch(one -> one.events() > 4000);
  }

  @Test
  @ExpectedToFail(
      value = "A false backlog looks like a true one whose sender is cut off",
      withExceptions = AssertionError.class)
  void aFalseBacklogMarksNoResult() {
    fleet.add(8, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    stateFalseBacklog("liar");
    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFaultMarksTheAnswersAboutASourceThatNobodyHasHeardOf(boolean allCrash) {
    addSenders(40, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    long first = layout.windowOf(world.scheduler.timeOfDayMs());
    for (Host host : allCrash ? world.hosts : world.hosts.subList(0, 1)) {
      host.crash();
      world.scheduler.after(12_000, () -> world.start(host));
    }
    assertThat(results(5 * WINDOW_MS)).isNotEmpty().allMatch(WindowResult::cutShort);

    Core core = requireNonNull(world.hosts.get(0).core());
    Map<String, Set<String>> where = Map.of(Conditions.SOURCE, Set.of("refunds"));
    for (long window = first; window < first + 4; window++) {
      CompletableFuture<RangeFacts.Stepped> facts =
          core.rollups().facts(window, window, Step.WHOLE, "", where);
      world.await("it is answered", 5000, facts::isDone);
      assertThat(facts.join().whole().cutShort()).as("window %d", window - first).isNotEmpty();
    }
  }

  private void stateFalseBacklog(String source) {
    Source liar = new Source(world, source, "s", 0);
    liar.sendWatermarks(0);
    liar.stateBacklog(2_000_000_000);
    liar.send(List.of(new Event(liar.clockMs(), "m", "eu", 1)));
  }

  @Test
  void aFalseBacklogMarksNoAnswerThatLeavesItsSourceOut() {
    IntStream.range(0, 4).forEach(i -> fleet.add(8, true));
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    long window = layout.windowOf(world.scheduler.timeOfDayMs());
    IntStream.range(0, 100).forEach(i -> stateFalseBacklog("liar-" + i));
    assertThat(results(3 * WINDOW_MS)).isNotEmpty().allMatch(WindowResult::cutShort);

    Core core = requireNonNull(world.hosts.get(0).core());
    for (String source : List.of("shop", "liar-77")) {
      Map<String, Set<String>> where = Map.of(Conditions.SOURCE, Set.of(source));
      CompletableFuture<RangeFacts.Stepped> facts =
          core.rollups().facts(window, window + 1, Step.WHOLE, "", where);
      CompletableFuture<QueryAnswer> query =
          core.queries()
              .ask(
                  window,
                  window + 1,
                  new EventFilter(null, null, source, null, null),
                  LatencyQuestion.USUAL);
      world.await("both are answered", 5000, () -> facts.isDone() && query.isDone());

      assertThat(facts.join().whole().provesBounds()).isEqualTo(source.equals("shop"));
      assertThat(query.join().cutShort().isEmpty()).isEqualTo(source.equals("shop"));
    }
  }

  /** Until its events come, a false watermark looks like a true one. */
  @Test
  void aSenderThatTurnsLateBehindItsWatermarksMarksEveryWindowFromItsFirstLateEventOn() {
    addSenders(3, true);
    Source late = new Source(world, "late", "s", 0);
    late.retryWithin(200);
    late.sendWatermarks(0);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    long fromMs = late.clockMs() + WINDOW_MS - 3000;
    world.scheduler.every(
        100,
        () -> {
          long timeMs = late.clockMs() - (late.clockMs() < fromMs ? 0 : 3000);
          boolean stalls = late.clockMs() >= fromMs && timeMs < fromMs;
          late.send(stalls ? List.of() : List.of(new Event(timeMs, "m", "eu", 1)));
        });

    assertThat(results(4 * WINDOW_MS))
        .extracting(WindowResult::cutShort)
        .containsExactly(false, true, true, true);
  }

  @Test
  void lateEventsFromBeforeANewClustersStartMarkOnlyTheWindowsOfWhichTheyAreOverOnePercent() {
    Source source = new Source(world, "late", "s", 0);
    source.waitWhileHeldAt(world.hosts.get(0));
    world.scheduler.every(
        50,
        () -> {
          long lateMs = world.scheduler.chance(0.04) ? world.scheduler.between(1000, 40_000) : 0;
          source.send(List.of(new Event(source.clockMs() - lateMs, "m", "eu", 1)));
        });

    assertThat(results(7 * WINDOW_MS))
        .isNotEmpty()
        .allMatch(one -> one.cutShort() == (100 * one.redatedEvents() > one.events()));
  }

  /** Its old events do not show that it began before the start, and may be backing off. */
  @Test
  void aNewClustersStartIsNoFaultForASenderWhoseFirstBatchIsOld() {
    Source source = new Source(world, "late", "s", 0);
    source.waitWhileHeldAt(world.hosts.get(0));
    source.send(List.of(new Event(source.clockMs() - 40_000, "m", "eu", 1)));
    world.scheduler.every(
        10, () -> source.send(List.of(new Event(source.clockMs(), "m", "eu", 1))));

    assertNoneIsCutShort(7 * WINDOW_MS);
  }

  @Test
  void aStrandedWorkerMarksWindowsWhileItsNodeIsDownThoughOthersOfItsNameGoOn() {
    for (int i = 0; i < 3; i++) {
      Source worker = new Source(world, "api", "worker-" + i, 0);
      worker.waitWhileHeldAt(world.hosts.get(i));
      world.scheduler.every(500, () -> worker.send(5, 20));
    }
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    world.hosts.get(2).crash();

    assertThat(results(18 * WINDOW_MS)).hasSize(18).allMatch(WindowResult::cutShort);
  }

  /** As a client whose close has timed out. The minute goes on between the faults. */
  @Test
  void aSessionThatEndsWithoutAFarWatermarkCeasesToMarkWindowsThoughFaultsKeepComing() {
    addSenders(4, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    fleet.senders.get(0).dead = true;
    for (int turn = 1; turn <= 6; turn++) {
      Host host = world.hosts.get(turn % 3);
      world.scheduler.after(4L * turn * WINDOW_MS, host::crash);
      world.scheduler.after((4L * turn + 1) * WINDOW_MS, () -> world.start(host));
    }

    assertThat(results(7 * WINDOW_MS)).allMatch(WindowResult::cutShort);
    world.scheduler.runFor(8 * WINDOW_MS);
    assertNoneIsCutShort(9 * WINDOW_MS);
  }

  /** As after a 413, when the parts get new numbers. */
  @Test
  void aNumberThatIsNeverUsedMarksOnlyTheWindowOfTheNextBatch() {
    addSenders(1, true);
    Source source = fleet.senders.get(0).source;
    source.neverSaysWhatIsSettled();
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(3000);
    source.skip(1);
    assertThat(results(WINDOW_MS)).singleElement().matches(WindowResult::cutShort);

    assertNoneIsCutShort(2 * WINDOW_MS);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);
    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  @Test
  void jobsThatEndedJustBeforeATakeoverOfTheirQuietLogsMarkNothing() {
    fleet.add(2, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    IntStream.range(0, 12).forEach(i -> new Source(world, "job-" + i, "once", 0).send(1, 20));
    world.scheduler.runFor(4000);
    world.hosts.forEach(Host::crash);
    world.hosts.forEach(world::start);

    assertNoneIsCutShort(3 * WINDOW_MS);
  }

  /**
   * An HTTP sender repeats its batch. A client connects again, and waits in vain for a greeting.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendersThatGetNoAnswersMarkWindowsForAsLongAsTheyTry(boolean repeats) {
    addSenders(3, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    Fleet.Sender deaf = fleet.senders.get(0);
    deaf.dead = true;
    world.scheduler.every(
        2000, repeats ? deaf.source::repeatTheLastBatch : () -> credits().noteAbandoned(""));

    assertThat(results(5 * WINDOW_MS)).hasSize(5).allMatch(WindowResult::cutShort);
  }

  @Test
  void aRequestThatWaitedAtANodeWhichHasDiedMarksNothingOnceItIsSavedElsewhere() {
    holdRequestsAtANode();
    world.hosts.get(1).crash();
    retryElsewhere();

    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  /** It has no number, so the group cannot tell it from the request that came another way. */
  @Test
  void aRequestAtANodeThatHasJustFallenSilentMarksOnlyItsOwnWindow() {
    holdRequestsAtANode();
    world.hosts.get(1).paused.lastFor(30_000);
    retryElsewhere();

    assertThat(results(3 * WINDOW_MS))
        .extracting(WindowResult::cutShort)
        .containsExactly(true, false, false);
  }

  private void retryElsewhere() {
    for (int i = 0; i < 6; i++) {
      Source again = new Source(world, "fleet-" + i + "-http", "s", 0);
      again.waitWhileHeldAt(world.hosts.get(0));
      again.sendWatermarks(-Scenario.HOUR_MS);
      again.send(List.of(new Event(again.clockMs() - 350, "m", "eu", 1)));
    }
  }

  @Test
  void aNewSendersRequestThatWaitedAtANodeWhichHasDiedMarksItsWindowIfItIsNotSentAgain() {
    holdRequestsAtANode();
    world.hosts.get(1).crash();

    assertThat(results(2 * WINDOW_MS))
        .extracting(WindowResult::cutShort)
        .containsExactly(true, false);
  }

  private void holdRequestsAtANode() {
    addSenders(6, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(-400);
    for (int i = 0; i < 6; i++) {
      for (long bytes : List.of(1L << 30, 100_000L)) {
        Claim claim = new Claim("", "fleet-" + i + "-http", null, bytes, Claim.UNKNOWN_TIME);
        credits().ask(claim, 0, Credits.NO_DEADLINE);
      }
    }
    world.scheduler.runFor(350);
  }

  @Test
  void theRetriesOfASmallRefusedBatchCountOnceAndMarkNothing() {
    addSenders(6, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    world.scheduler.every(200, () -> refuse("small", 0, 2));

    assertNoneIsCutShort(3 * WINDOW_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusedExportMarksItsWindowSinceNothingShowsWhetherItWasRetried(boolean retried) {
    for (int i = 0; i < 140; i++) {
      boolean refused = i == 110;
      long first = 10L * i;
      long fromMs = world.scheduler.timeOfDayMs();
      world.scheduler.runFor(400);
      if (refused) {
        Credit credit = credits().ask(new Claim("", "api", null, 1, Claim.UNKNOWN_TIME), 0, 1000);
        credit.cover(1, 10);
        credit.answered(Refusal.overloaded("no memory").because(Reason.MEMORY_FULL));
      }
      List<Event> spans =
          IntStream.range(0, 10)
              .mapToObj(n -> new Event(fromMs + 40L * n, "m" + n, "eu", 1))
              .toList();
      if (retried || !refused) {
        Batch batch = Spans.batchOf("api", first, spans);
        world.model.sendSpans(batch);
        world.calls.askAny(core -> core.ingest().save(batch), receipt -> {}, refusal -> {});
      }
    }

    assertThat(world.model.published().stream().anyMatch(one -> one.result().cutShort())).isTrue();
  }

  @Test
  void eventsThatWereRedatedIntoAWindowDoNotHideWhatItLacks() {
    addSenders(4, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(7000);
    fleet.senders.get(0).dead = true;
    Source backlog = new Source(world, "backlog", "s", 0);
    backlog.send(Collections.nCopies(8000, new Event(backlog.clockMs() - 60_000, "m", "eu", 1)));

    assertThat(results(WINDOW_MS)).singleElement().matches(WindowResult::cutShort);
  }

  @Test
  void aSenderThatIsRefusedAgainAndAgainMarksWindowsUntilAMinuteAfterTheLastTime() {
    addSenders(1, false);
    runUntilWindowEnd(1000);
    for (long ms = 3000; ms < 65 * WINDOW_MS; ms += 3000) {
      world.scheduler.after(ms, () -> refuse("flood", world.scheduler.nowMs(), 500));
    }

    assertThat(results(70 * WINDOW_MS)).allMatch(WindowResult::cutShort);
    world.scheduler.runFor(2 * WINDOW_MS);
    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  private Credits credits() {
    return requireNonNull(world.hosts.get(1).core()).credits();
  }

  /** As a node's port does when a group has no memory for a batch. */
  private void refuse(String source, long sequence, int events) {
    BatchId id = new BatchId(source, "refused", sequence);
    Credit credit = credits().ask(new Claim("", source, id, true, 1, Claim.UNKNOWN_TIME), 0, 1000);
    credit.cover(1, events);
    credit.answered(Refusal.overloaded("no memory").because(Reason.MEMORY_FULL));
  }

  private void assertRangesList(List<WindowResult> results) {
    List<Long> marked =
        results.stream().filter(WindowResult::cutShort).map(WindowResult::window).toList();
    long from = results.get(0).window();
    long to = results.get(results.size() - 1).window();
    Rollups rollups = requireNonNull(world.hosts.get(1).core()).rollups();
    CompletableFuture<Rollups.Answer> whole = rollups.rollup(from, to, LatencyQuestion.USUAL);
    CompletableFuture<Rollups.Answer> overTime =
        rollups.series(from, to, Step.ofWindows(1), LatencyQuestion.USUAL);
    world.scheduler.runFor(1000);

    Rollup rollup = Json.read(whole.getNow(null).json(), Rollup.class);
    Series series = Json.read(overTime.getNow(null).json(), Series.class);
    assertThat(rollup.status()).isEqualTo(WindowResult.COMPLETE);
    assertThat(
            rollup.cutShort().stream()
                .flatMapToLong(run -> LongStream.rangeClosed(run.from(), run.to())))
        .isEqualTo(marked);
    assertThat(whole.join().lacks().isEmpty()).isFalse();
    assertThat(series.regionEvents())
        .isEqualTo(
            rollup.events() == 0
                ? List.of()
                : List.of(
                    new Series.RegionEvents(
                        "eu", results.stream().map(WindowResult::events).toList())));
    assertThat(series.cutShort()).isEqualTo(rollup.cutShort());
    assertThat(series.points().stream().filter(Series.Point::cutShort).map(Series.Point::from))
        .isEqualTo(marked);
  }

  @Test
  void largeSendersThatFallSilentMarkAMinuteAndTheTenLargestAreNamed() {
    addSenders(14, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(600);
    fleet.senders.subList(1, 13).forEach(sender -> sender.dead = true);

    List<WindowResult> results = results(8 * WINDOW_MS + 500);

    assertThat(results.subList(0, 7)).allMatch(WindowResult::cutShort);
    assertThat(results.get(7).cutShort()).isFalse();
    for (WindowResult result : results.subList(0, 7)) {
      WindowResult.Sources sources = requireNonNull(result.sources());
      assertThat(sources.behind()).isEqualTo(12);
      assertThat(sources.behindNames()).hasSize(10).doesNotContain("fleet-0", "fleet-13");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 150})
  void aSilentSenderMarksAWindowOnlyIfItUsuallySendsOverOnePercent(int oneIn) {
    IntStream.range(0, 4).forEach(i -> fleet.add(8, true));
    Fleet.Sender small = fleet.add(2L * oneIn, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    small.dead = true;

    List<WindowResult> results = results(2 * WINDOW_MS);

    assertThat(results)
        .extracting(WindowResult::cutShort)
        .containsExactly(oneIn < 100, oneIn < 100);
    assertThat(results)
        .extracting(WindowResult::sources)
        .extracting(WindowResult.Sources::behindNames)
        .containsOnly(List.of("fleet-4"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendersOfUnderOnePercentEachMarkAWindowTogether(boolean watermarks) {
    IntStream.range(0, 4).forEach(i -> fleet.add(8, watermarks));
    List<Fleet.Sender> small =
        IntStream.range(0, 12).mapToObj(i -> fleet.add(700, watermarks)).toList();
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(3000);
    world.hosts.get(1).crash();
    small.forEach(sender -> sender.dead = true);

    assertThat(results(WINDOW_MS + 3000)).isNotEmpty().allMatch(WindowResult::cutShort);
  }

  /** One of 1 in 70 stays behind. One of 1 in 150 catches up, and then dies. */
  @ParameterizedTest
  @ValueSource(ints = {70, 150})
  void anOutageDoesNotChangeThatShare(int oneIn) {
    IntStream.range(0, 4).forEach(i -> fleet.add(8, true));
    Fleet.Sender small = fleet.add(2L * oneIn, true);
    world.scheduler.runFor(3 * WINDOW_MS);
    runUntilWindowEnd(-1000);
    world.scheduler.after(2000, () -> world.hosts.forEach(host -> host.paused.lastFor(12_000)));
    world.scheduler.after(oneIn < 100 ? 2000 : 17_000, () -> small.dead = true);

    assertThat(results(3 * WINDOW_MS + 6000))
        .extracting(WindowResult::cutShort)
        .containsExactly(false, oneIn < 100, oneIn < 100, oneIn < 100);
  }
}
