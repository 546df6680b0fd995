package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Context;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The random runs judge views under all faults. These are the cases that they do not draw. */
@Tag("slow")
class ViewScenariosTest {
  @Test
  void nothingIsStoredUntilTheFirstLabel() {
    Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));
    ViewJudge judge = new ViewJudge(world);
    List<String> written = new ArrayList<>();
    world.model.onEntry = written::add;

    world.scheduler.runFor(20_000);
    judge.demandAll();
    assertThat(written).contains(Context.RESULTS_LOG).noneMatch(log -> log.startsWith("view"));

    world.sources.get(0).sendLabels();
    world.scheduler.runFor(12_000);
    judge.demandAll();
    assertThat(written).contains(Context.VIEWS_LOG, Context.VIEW_BLOCKS_LOG);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void resultsAreAsFreshAndViewsWholeWhenThePublisherFails(int fault) {
    Simulation world = Scenario.settled(fault, Plan.of(4, 2000, 8000));
    ViewJudge judge = new ViewJudge(world);
    world.sources.forEach(Source::sendLabels);
    judge.defineViews();
    Scenario.assertCompleteFor(world, 10_000, Scenario.PROMPT_MS);

    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.RESULTS_LOG), fault);

    Scenario.assertCompleteFor(world, 15_000, Scenario.FRESH_MS);
    judge.demandAll();
  }

  /** A new publisher comes to the first label before its first look at the definitions. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aViewThatIsDefinedJustBeforeTheFirstLabelLosesNoWindow(int seed) {
    Simulation world = Scenario.settled(seed, Plan.of(3, 500, 8000));
    ViewJudge judge = new ViewJudge(world);
    world.sources.forEach(Source::endEachWindow);
    world.sources.forEach(source -> source.retryWithin(100));
    world.scheduler.runFor(2000 - world.scheduler.timeOfDayMs() % 500);
    judge.defineViews();
    world.scheduler.runFor(300);
    world.hosts.forEach(Host::crash);
    world.scheduler.runFor(400);
    world.sources.forEach(Source::sendLabels);
    world.hosts.forEach(world::start);
    world.demandRecovery();

    judge.demandAll();
  }

  /** The owners have dropped their recorders by then, so the replays must outrun the clock. */
  @ParameterizedTest
  @ValueSource(ints = {250, 500})
  void viewsOfShortWindowsCatchUpAfterAnOutage(int windowMs) {
    Simulation world = Scenario.settled(1, Plan.of(3, windowMs, 8000));
    ViewJudge judge = new ViewJudge(world);
    world.sources.forEach(Source::sendLabels);
    world.scheduler.runFor(5000);

    world.hosts.forEach(
        host -> host.dropsRequests = ask -> ask.getClass().getName().endsWith("ViewFold$Gather"));
    world.scheduler.runFor(45_000);
    world.hosts.forEach(host -> host.dropsRequests = ask -> false);

    judge.demandAll();
  }

  @Test
  void aRequestIdRefusesNoEventAndSpoilsNoOtherLabel() {
    Simulation world = Scenario.settled(1, Plan.of(3, 10_000, 8000));
    ViewJudge judge = new ViewJudge(world);
    world.scheduler.runFor(11_000 - world.scheduler.timeOfDayMs() % 10_000);
    long nowMs = world.scheduler.timeOfDayMs();
    long window = world.plan.layout().windowOf(nowMs);
    Source source = new Source(world, "ids", "t", 0);
    world.sources.add(source);
    source.backOffFor(60_000);

    for (int batch = 0; batch < 20; batch++) {
      source.send(
          IntStream.range(5000 * batch, 5000 * batch + 5000)
              .mapToObj(id -> ViewLagScenariosTest.withId(id, nowMs))
              .toList());
      world.scheduler.runFor(300);
      assertThat(source.isAnsweredUpTo(world.scheduler.nowMs())).isTrue();
    }
    Scenario.assertCompleteFor(world, 5000, Scenario.PROMPT_MS);

    judge.demandAll();
    judge.demand(
        new ViewJudge.Asked(View.LABELS, Selection.of("request_id"), window),
        window,
        window,
        answer -> {
          assertThat(answer.events().upper()).isEqualTo(100_000);
          assertThat(answer.rows()).hasSizeLessThanOrEqualTo(View.DEFAULT_ROWS);
          assertThat(answer.unlistedUpper()).isBetween(1L, 100_000L / 500);
        });
  }
}
