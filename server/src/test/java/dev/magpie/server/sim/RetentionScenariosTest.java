package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.node.Core;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** The model objects to whatever expires early. These add long waits, and that data does go. */
@Tag("slow")
class RetentionScenariosTest {
  static final long RETENTION_MS = 30_000;
  static final int SERVED = 200;

  private final long seed;

  RetentionScenariosTest(RepetitionInfo repetition) {
    seed = repetition.getCurrentRepetition();
  }

  @RepeatedTest(4)
  void whatAPartialResultLacksStaysForARetentionOnceItsGroupIsBack() {
    Simulation world = settled(seed, plan(4000));
    world.scheduler.runFor(RETENTION_MS);
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    Host stranded = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3);
    int group = 0;
    while (!world.ownerOf(Context.groupLog(group)).equals(stranded)) {
      group++;
    }
    world.metadata.down.lastFor(2 * RETENTION_MS);
    stranded.crash();
    world.scheduler.runFor(2 * RETENTION_MS);
    assertThat(world.model.published().get((int) (window - world.model.firstWindow)).result())
        .matches(result -> !result.complete());

    world.start(stranded);
    world.scheduler.runFor(RETENTION_MS / 3);
    restartAll(world, 0);
    world.scheduler.runFor(RETENTION_MS / 3);
    assertThat(replayOf(world, group, window)).isEqualTo(SERVED);
    world.scheduler.runFor(2 * RETENTION_MS);
    assertThat(replayOf(world, group, window)).isEqualTo(Refusal.EXPIRED);
  }

  @RepeatedTest(4)
  void aWindowThatIsPublishedLateStaysForARetentionFromThen() {
    Simulation world = settled(seed, plan(Durations.FOREVER_MS));
    world.scheduler.runFor(RETENTION_MS);
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs());
    world.metadata.down.lastFor(2 * RETENTION_MS);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    publisher.crash();
    world.scheduler.runFor(2 * RETENTION_MS);
    world.start(publisher);
    world.scheduler.runFor(2 * RETENTION_MS / 3);
    assertThat(statusesOf(world, window)).containsOnly(SERVED);
    world.scheduler.runFor(2 * RETENTION_MS);
    assertThat(statusesOf(world, window)).containsOnly(Refusal.EXPIRED);
  }

  @RepeatedTest(4)
  void anOutageExpiresNothing() {
    Simulation world = settled(seed, plan(4000));
    world.scheduler.runFor(RETENTION_MS);
    long window = world.model.latest();
    restartAll(world, HOUR_MS / 6);
    world.scheduler.runFor(RETENTION_MS / 3);
    restartAll(world, 0);
    world.scheduler.runFor(RETENTION_MS / 6);
    assertThat(statusesOf(world, window)).containsOnly(SERVED);
    world.scheduler.runFor(2 * RETENTION_MS);
    assertThat(statusesOf(world, window)).containsOnly(Refusal.EXPIRED);
  }

  @RepeatedTest(4)
  void dataExpiresThoughNoOwnerLastsAsLongAsThePauseBetweenTrims() {
    Simulation world = settled(seed, plan(4000));
    long window = world.model.latest();
    for (long endMs = world.scheduler.nowMs() + 4 * RETENTION_MS;
        world.scheduler.nowMs() < endMs; ) {
      restartAll(world, 0);
      world.scheduler.runFor(3500);
    }
    assertThat(statusesOf(world, window)).containsOnly(Refusal.EXPIRED);
  }

  @RepeatedTest(2)
  void theLogsOfResultsAndSummariesStopGrowingAfterOneRetention() {
    Simulation world = settled(seed, plan(4000));
    world.scheduler.runFor(RETENTION_MS);
    List<String> logs = List.of(Context.RESULTS_LOG, Context.SUMMARIES_LOG);
    List<Long> oldest =
        logs.stream()
            .map(log -> requireNonNull(world.logs.checker.manifestOf(log).open()).first())
            .toList();

    world.scheduler.runFor(3 * RETENTION_MS / 2);

    assertThat(oldest).allMatch(index -> index > 0);
    for (int i = 0; i < logs.size(); i++) {
      assertThat(world.logs.checker.manifestOf(logs.get(i)).firstIndex())
          .as(logs.get(i))
          .isGreaterThanOrEqualTo(oldest.get(i));
    }
  }

  @RepeatedTest(1)
  void aRollupWhoseWindowExpiresMeanwhileSaysSoAndIsNotRefused() {
    // Without ranks in its summary, a rollup of one window reads that window's result too.
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(1000, 12, 2, 6), "auto", "auto", true, true, 500, 4000, 60_000, 5000);
    Simulation world = settled(seed, new Plan(3, 3, settings, 5000));
    world.scheduler.runFor(10_000);
    Host reader = world.hosts.get((world.ownerOf(Context.RESULTS_LOG).index + 1) % 3);
    Core core = requireNonNull(reader.core());
    reader.logDelayMs = 700;
    reader.slowLogs.lastFor(HOUR_MS);

    List<CompletableFuture<Rollups.Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      long oldest = core.feed().oldestKept();
      answers.add(core.rollups().rollup(oldest, oldest, LatencyQuestion.USUAL));
      world.scheduler.runFor(1100);
    }
    world.await("all are answered", 10_000, () -> answers.stream().allMatch(Future::isDone));

    assertThat(answers)
        .noneMatch(CompletableFuture::isCompletedExceptionally)
        .flatMap(answer -> answer.join().lacks().missing())
        .extracting(Missing::reason)
        .contains(Missing.EXPIRED);
  }

  static Plan plan(long partialAfterMs) {
    Layout layout = new Layout(1000, 12, 2, 6);
    return new Plan(
        3,
        3,
        new ClusterSettings(layout, "auto", "auto", 500, partialAfterMs, RETENTION_MS),
        RETENTION_MS);
  }

  static void restartAll(Simulation world, long outageMs) {
    world.hosts.forEach(Host::crash);
    world.scheduler.leap(outageMs);
    world.hosts.forEach(world::start);
  }

  /** Of the window's result, and of its events in one group. */
  static List<Integer> statusesOf(Simulation world, long window) {
    return List.of(
        statusOf(world, core -> core.feed().read(window, window)), replayOf(world, 0, window));
  }

  private static int replayOf(Simulation world, int group, long window) {
    return statusOf(world, core -> core.replays().open(group, window, window, EventFilter.ALL));
  }

  private static int statusOf(Simulation world, Function<Core, CompletableFuture<?>> question) {
    CompletableFuture<Integer> status =
        CompletableFuture.completedFuture(requireNonNull(world.hosts.get(0).core()))
            .thenCompose(question::apply)
            .handle(
                (value, failure) -> failure == null ? SERVED : Retry.asRefusal(failure).status());
    world.await("a reader is answered", 10_000, status::isDone);
    return status.join();
  }
}
