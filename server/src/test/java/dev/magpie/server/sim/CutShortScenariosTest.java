package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.resultsWithin;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.rollup.LatencyQuestion;
import dev.magpie.server.rollup.Rollups;
import dev.magpie.server.sim.Model.Published;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which results say that they closed without their events, and which do not. */
@Execution(ExecutionMode.CONCURRENT)
class CutShortScenariosTest {
  private static final long WINDOW_MS = 10_000;

  private final Layout layout = new Layout(WINDOW_MS, 8, 2, 4);
  private final Simulation world;
  private final Fleet fleet;

  CutShortScenariosTest() {
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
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
  @CsvSource({"0, true, 0", "6, true, 0", "6, true, 1", "6, true, 2", "6, false, 0", "6, false, 1"})
  void aTakeoverWhoseBacklogArrivesMarksNothing(int senders, boolean watermarks, int fault) {
    addSenders(senders, watermarks);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(-200);
    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.groupLog(0)), fault);
    assertNoneIsCutShort(3 * WINDOW_MS);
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
    assertThat(results.get(0).cutShort()).isEqualTo(senders > 0);
    // Those within max_wait got their events, but only a watermark can show that.
    assertThat(results.subList(7, 12)).extracting(WindowResult::cutShort).containsOnly(!watermarks);
    assertRangesList(results);
    assertNoneIsCutShort(2 * WINDOW_MS);
  }

  @Test
  void everyWindowOfAnOutageIsMarkedThoughItsSendersBackOffUntilTheyAreForgotten() {
    addSenders(3, false);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(1000);
    world.hosts.forEach(host -> host.paused.lastFor(2 * WINDOW_MS + 2000));
    fleet.senders.forEach(sender -> sender.dead = true);

    assertThat(results(5 * WINDOW_MS + 5000))
        .extracting(WindowResult::cutShort)
        .containsExactly(true, true, true, false, false);
  }

  private void assertRangesList(List<WindowResult> results) {
    List<Long> marked =
        results.stream().filter(WindowResult::cutShort).map(WindowResult::window).toList();
    long from = results.get(0).window();
    long to = results.get(results.size() - 1).window();
    Rollups rollups = requireNonNull(world.hosts.get(1).core()).rollups();
    CompletableFuture<Rollups.Answer> whole = rollups.rollup(from, to, LatencyQuestion.USUAL);
    CompletableFuture<Rollups.Answer> overTime = rollups.series(from, to, 1, LatencyQuestion.USUAL);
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
  void largeSendersThatFallSilentMarkEachWindowThatAwaitsThemAndTheTenLargestAreNamed() {
    addSenders(14, true);
    world.scheduler.runFor(2 * WINDOW_MS);
    runUntilWindowEnd(600);
    fleet.senders.subList(1, 13).forEach(sender -> sender.dead = true);

    List<WindowResult> results = results(3 * WINDOW_MS + 500);

    assertThat(results).extracting(WindowResult::cutShort).containsExactly(true, true, false);
    for (WindowResult result : results.subList(0, 2)) {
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
}
