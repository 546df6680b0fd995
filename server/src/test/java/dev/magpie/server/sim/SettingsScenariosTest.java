package dev.magpie.server.sim;

import static dev.magpie.server.sim.RetentionScenariosTest.RETENTION_MS;
import static dev.magpie.server.sim.RetentionScenariosTest.SERVED;
import static dev.magpie.server.sim.RetentionScenariosTest.restartAll;
import static dev.magpie.server.sim.RetentionScenariosTest.statusesOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.SharedSettings;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes whose files differ. The model objects to whatever happens sooner than its plan allows. */
@Tag("slow")
class SettingsScenariosTest {
  private static final long NEVER = Durations.FOREVER_MS;
  private static final Plan PLAN = RetentionScenariosTest.plan(NEVER);

  private final Simulation world = Scenario.settled(1, PLAN);

  @ParameterizedTest
  @CsvSource({"2000, 30000", "30000, 2000"})
  void nodesWithAShorterRetentionExpireNothingEarly(long retentionMs, long resultsRetentionMs) {
    // The member that keeps to the plan is down, so the others own every log.
    restartWith(PLAN, planOf(NEVER, retentionMs, resultsRetentionMs));
    world.hosts.get(2).crash();
    long window = world.model.latest();

    world.scheduler.runFor(RETENTION_MS / 2);

    assertThat(statusesOf(world, window)).containsOnly(SERVED);
  }

  @Test
  void aShorterRetentionCountsOnceEveryMemberHasIt() {
    restartWith(planOf(NEVER, NEVER, NEVER), PLAN);
    long window = world.model.latest();
    world.scheduler.runFor(2 * RETENTION_MS);
    assertThat(statusesOf(world, window)).containsOnly(SERVED);
    assertThat(differences())
        .containsExactly(
            "The nodes differ in cluster.results_retention: 30s on n0, n1; forever on n2.",
            "The nodes differ in cluster.retention: 30s on n0, n1; forever on n2.");

    Host last = world.hosts.get(2);
    last.crash();
    last.tell(PLAN);
    world.start(last);
    world.scheduler.runFor(RETENTION_MS);

    assertThat(statusesOf(world, window)).containsOnly(Refusal.EXPIRED);
    assertThat(differences()).isEmpty();
  }

  @Test
  void aPublisherThatIsLessPatientThanTheOthersPublishesNothingPartial() {
    restartWith(PLAN, planOf(1000, RETENTION_MS, RETENTION_MS));
    world.hosts.get(2).crash();
    world.scheduler.runFor(5000);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);

    world.metadata.down.lastFor(10_000);
    world.hosts.get(1 - publisher.index).crash();
    world.scheduler.runFor(8000);

    assertThat(world.model.published()).allMatch(published -> published.result().complete());
  }

  @Test
  void ownersWithoutAGraceStillAwaitLateSenders() {
    restartWith(PLAN, planWaiting(0, ClusterSettings.DEFAULT_MAX_WAIT_MS));

    assertThat(Scenario.resultsWithin(world, 10_000))
        .hasSizeGreaterThan(8)
        .allMatch(published -> published.lateMs() >= 400);
  }

  @Test
  void ownersWithoutALongestWaitStillAwaitWhatAnOutageHeldUp() {
    restartWith(PLAN, planWaiting(500, 0));
    world.scheduler.runFor(5000);

    world.hosts.forEach(host -> host.paused.lastFor(3000));

    assertThat(Scenario.resultsWithin(world, 15_000))
        .hasSizeGreaterThan(8)
        .allMatch(published -> published.result().redatedEvents() == 0);
  }

  @Test
  void aShorterGraceCountsOnceEveryMemberHasIt() {
    restartWith(planWaiting(3000, ClusterSettings.DEFAULT_MAX_WAIT_MS), PLAN);
    Host last = world.hosts.get(2);
    last.crash();
    world.scheduler.runFor(5000);
    last.tell(PLAN);
    world.start(last);
    world.scheduler.runFor(15_000);

    Scenario.assertCompleteFor(world, 5000, Scenario.PROMPT_MS);
  }

  private void restartWith(Plan ofTheLast, Plan ofTheOthers) {
    world.hosts.forEach(host -> host.tell(host.index == 2 ? ofTheLast : ofTheOthers));
    restartAll(world, 0);
    world.scheduler.runFor(3000);
  }

  private List<String> differences() {
    Context context = requireNonNull(world.hosts.get(0).core()).context();
    return SharedSettings.differences(context.directory().view());
  }

  private static Plan planWaiting(long graceMs, long maxWaitMs) {
    ClusterSettings settings =
        new ClusterSettings(
            PLAN.layout(), "auto", "auto", false, true, graceMs, NEVER, maxWaitMs, RETENTION_MS);
    return new Plan(3, 3, settings, RETENTION_MS);
  }

  private static Plan planOf(long partialAfterMs, long retentionMs, long resultsRetentionMs) {
    return new Plan(
        3,
        3,
        new ClusterSettings(PLAN.layout(), "auto", "auto", 500, partialAfterMs, retentionMs),
        resultsRetentionMs);
  }
}
