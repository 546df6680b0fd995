package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Change;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An incident goes on while nodes fail. The model checks the bounds of every suspect. */
@Tag("slow")
class SuspectScenariosTest {
  private static final long WINDOW_MS = 2000;
  private static final long STEP_MS = 250;
  private static final long USUAL_US = 100_000;

  /** Twelve sources, of which one can be made slow. */
  private static final class Fleet {
    final Simulation world;
    final List<Source> sources;
    boolean incident;

    Fleet(int spread, Map<String, Long> slowMs) {
      ClusterSettings settings =
          new ClusterSettings(
              new Layout(WINDOW_MS, 6, spread, 3),
              "auto",
              "auto",
              false,
              true,
              500,
              8000,
              60_000,
              Scenario.HOUR_MS,
              slowMs);
      Seeds.silenceNodes();
      world =
          new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
      world.hosts.forEach(world::start);
      world.demandRecovery();
      sources =
          IntStream.range(0, 12).mapToObj(i -> new Source(world, "api-" + i, "s", 0)).toList();
    }

    /** Gives the results that appeared meanwhile. */
    List<WindowResult> sendFor(int windows) {
      List<WindowResult> results = new ArrayList<>();
      for (long ms = 0; ms < windows * WINDOW_MS; ms += STEP_MS) {
        for (int i = 0; i < sources.size(); i++) {
          long timeMs = sources.get(i).clockMs();
          long extraUs = incident && i == 7 ? 10 * USUAL_US : 0;
          sources
              .get(i)
              .send(
                  IntStream.range(0, 5)
                      .mapToObj(
                          m ->
                              new Event(
                                  timeMs,
                                  "m" + m,
                                  "eu",
                                  extraUs + world.scheduler.between(0, USUAL_US)))
                      .toList());
        }
        Scenario.resultsWithin(world, STEP_MS)
            .forEach(published -> results.add(published.result()));
      }
      return results;
    }
  }

  /** With a spread of 1, each source has events in every group. */
  @ParameterizedTest
  @CsvSource({"3,0", "1,1", "3,2"})
  void aSlowServerStaysNamedWhileEachNodeFailsInTurn(int spread, int fault) {
    Fleet fleet = new Fleet(spread, Map.of());
    Change change = beginIncident(fleet);
    for (Host host : fleet.world.hosts) {
      Scenario.crashPauseOrCutOff(fleet.world, host, fault);
      assertThat(fleet.sendFor(6)).allSatisfy(result -> assertLasts(change, result));
      if (host.core() == null) {
        fleet.world.start(host);
      }
      fleet.sendFor(10);
      assertNamesTheServer(last(fleet.sendFor(2)), change);
    }
  }

  @Test
  void theBaselineOutlivesAStopOfAllNodes() {
    Fleet fleet = new Fleet(3, Map.of());
    Change change = beginIncident(fleet);
    restartAll(fleet.world);
    fleet.sendFor(15);
    assertNamesTheServer(last(fleet.sendFor(2)), change);
  }

  /** The groups may take events before any publisher has told their nodes the limits. */
  @Test
  void aSlowServerIsNamedInEveryWindowAroundAStopOfAllNodes() {
    Fleet fleet = new Fleet(3, Map.of());
    Change change = beginIncident(fleet);
    for (int stops = 0; stops < 3; stops++) {
      restartAll(fleet.world);
      assertThat(fleet.sendFor(15))
          .isNotEmpty()
          .allSatisfy(result -> assertNamesTheServer(result, change));
    }
  }

  @Test
  void aConfiguredLimitHoldsFromARegionsFirstWindow() {
    assertThat(new Fleet(3, Map.of("*", 300L)).sendFor(4))
        .flatExtracting(WindowResult::regions)
        .extracting(WindowResult.Region::slowUs)
        .containsOnly(300_000L);
  }

  /** The entries of such windows only point to the baseline. */
  @Test
  void aSilentRegionIsRememberedThroughEmptyWindowsAndARestart() {
    Fleet fleet = new Fleet(3, Map.of());
    fleet.sendFor(8);
    // A sender that still repeats old batches has had no answers, and is not silent.
    fleet.sources.forEach(source -> source.endsWhen(() -> true));
    List<Change> before =
        last(Scenario.resultsWithin(fleet.world, 20 * WINDOW_MS)).result().changes();
    assertThat(before)
        .extracting(Change::kind)
        .containsExactly(Change.REGION_SILENT, Change.SOURCES_SILENT);
    restartAll(fleet.world);
    List<Model.Published> after = Scenario.resultsWithin(fleet.world, 20 * WINDOW_MS);
    assertThat(after).isNotEmpty();
    List<Change> expected = before;
    for (Model.Published published : after) {
      WindowResult result = published.result();
      // A window that may lack events repeats the last figures.
      if (result.complete() && !result.cutShort()) {
        expected = before.stream().map(change -> change.withFiguresOf(result.window())).toList();
      }
      assertThat(result.changes()).isEqualTo(expected);
    }
    assertThat(last(fleet.sendFor(4)).changes()).isEmpty();
  }

  @Test
  void aConfiguredLimitTakesThePlaceOfTheUsualP99() {
    WindowResult result = last(new Fleet(3, Map.of("*", 1L, "eu", 300L)).sendFor(6));
    assertThat(result.regions().get(0).slowUs()).isEqualTo(300_000);
  }

  private static void restartAll(Simulation world) {
    world.hosts.forEach(host -> Scenario.crashPauseOrCutOff(world, host, 0));
    world.hosts.forEach(world::start);
  }

  private static Change beginIncident(Fleet fleet) {
    List<WindowResult> usual =
        fleet.sendFor(10).stream().filter(result -> result.events() > 0).toList();
    assertThat(usual).allMatch(result -> result.suspects().isEmpty() && result.changes().isEmpty());
    assertThat(usual.subList(0, 3)).allMatch(result -> result.regions().get(0).slowUs() == null);
    assertThat(usual.subList(3, usual.size()))
        .allMatch(result -> result.regions().get(0).slowUs() != null);
    fleet.incident = true;
    WindowResult result = last(fleet.sendFor(3));
    assertThat(result.changes()).extracting(Change::kind).containsExactly(Change.REGION_SLOW);
    assertNamesTheServer(result, result.changes().get(0));
    return result.changes().get(0);
  }

  private static void assertNamesTheServer(WindowResult result, Change change) {
    assertThat(result.suspects()).extracting(WindowResult.Suspect::source).containsExactly("api-7");
    assertThat(result.suspects().get(0).lower()).isEqualTo(result.suspects().get(0).upper());
    assertThat(requireNonNull(result.regions().get(0).slowUs())).isBetween(90_000L, 110_000L);
    assertLasts(change, result);
  }

  private static void assertLasts(Change change, WindowResult result) {
    assertThat(result.changes())
        .as("in %s", result)
        .anyMatch(now -> now.kind().equals(change.kind()) && now.since() == change.since());
  }

  private static <T> T last(List<T> list) {
    return list.get(list.size() - 1);
  }
}
