package dev.magpie.server.result.baseline;

import static dev.magpie.server.result.baseline.BaselineTest.EVENTS;
import static dev.magpie.server.result.baseline.BaselineTest.USUAL;
import static dev.magpie.server.result.baseline.BaselineTest.findingsIn;
import static dev.magpie.server.result.baseline.BaselineTest.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Change;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.result.baseline.BaselineTest.Incident;
import dev.magpie.server.result.baseline.Windows.Mix;
import dev.magpie.server.result.baseline.Windows.Request;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The findings of windows that are partial or cut short, and so may lack events. */
class MarkedWindowsTest {
  private static final String INCIDENTS =
      "dev.magpie.server.result.baseline.BaselineTest#incidents";

  @ParameterizedTest
  @MethodSource(INCIDENTS)
  void everyFindingButASilenceBeginsInAMarkedWindow(Incident incident) {
    Windows windows = marked(settled());
    long since = windows.window;
    List<String> expected =
        incident.findings().stream().filter(one -> !one.matches(".*(silent|vanished).*")).toList();

    for (WindowResult result : windows.run(7, EVENTS, incident.effect())) {
      assertThat(findingsIn(result)).isEqualTo(expected);
      assertThat(result.changes()).allMatch(change -> change.since() == since);
    }
  }

  @ParameterizedTest
  @MethodSource(INCIDENTS)
  void aChangeEndsInAMarkedWindowThatHasItsUsualEvents(Incident incident) {
    Windows windows = settled();
    assertThat(windows.next(EVENTS, incident.effect()).changes().isEmpty())
        .isEqualTo(incident.findings().stream().noneMatch(one -> one.contains("_")));

    assertThat(marked(windows).next(EVENTS * 11 / 10, USUAL).changes()).isEmpty();
  }

  /** The window has one event in twenty, of the same incident or of none. */
  @ParameterizedTest
  @MethodSource(INCIDENTS)
  void noChangeEndsForLackOfEvents(Incident incident) {
    Windows windows = settled();
    List<Change> changes = windows.next(EVENTS, incident.effect()).changes();

    assertThat(marked(windows).next(0, USUAL).changes()).isEqualTo(changes);
    Consumer<Request> fewSources = r -> r.dropped |= r.source > 1 && r.source != 35;
    assertThat(windows.next(EVENTS / 20, incident.effect().andThen(fewSources)).changes())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("now")
        .isEqualTo(changes);
  }

  @Test
  void aFailingRegionStaysListedWhileItsFailingServerIsMissing() {
    Windows windows = settled();
    List<Change> changes = windows.next(EVENTS, r -> r.failed |= r.source == 35).changes();
    assertThat(changes).extracting(Change::kind).containsExactly(Change.REGION_FAILING);

    assertThat(marked(windows).next(EVENTS, r -> r.dropped = r.source >= 34).changes())
        .isEqualTo(changes);
  }

  @Test
  void aRegionsChangeThatOnlyMayLastNamesTheWindowOfItsFigures() {
    Windows windows = settled();
    WindowResult failing = windows.next(EVENTS, r -> r.failed |= r.source == 35);

    assertThat(marked(windows).next(EVENTS, r -> r.dropped = r.source >= 34).changes())
        .extracting(Change::window)
        .containsExactly(failing.window());
  }

  @Test
  void eachNewPublisherNamesThatWindowTooUntilAnotherGivesNewFigures() {
    Windows windows = settled();
    WindowResult failing = windows.next(EVENTS, r -> r.failed |= r.source == 35);

    for (int i = 0; i < 3; i++) {
      windows.readBaselineBack();
      assertThat(marked(windows).next(EVENTS, r -> r.dropped = r.source >= 34).changes())
          .extracting(Change::window)
          .containsExactly(failing.window());
    }

    WindowResult again = windows.next(EVENTS, r -> r.failed |= r.source == 35);
    assertThat(again.changes()).extracting(Change::window).containsExactly(again.window());
  }

  @Test
  void aBaselineOfTheLastReleaseNamesNoWindowThatItDoesNotKnow() {
    Windows windows = settled();
    windows.next(EVENTS, r -> r.failed |= r.source == 35);
    marked(windows).next(EVENTS, r -> r.dropped = r.source >= 34);
    byte[] bytes = windows.baseline.toBytes(Version.PREVIOUS_FORMAT);
    windows.baseline = Baseline.fromBytes(bytes, Windows.LAYOUT, Map.of());

    assertThat(windows.next(EVENTS, r -> r.dropped = r.source >= 34).changes())
        .extracting(Change::window)
        .containsExactly((Long) null);
  }

  /** The worst of its events are all that have come, so the shares look far higher than usual. */
  @Test
  void missingHealthyEventsBeginNoChange() {
    Windows windows = new Windows(new Mix(1, 1, 1, 0, 0.02), 1);
    windows.run(6, EVENTS, USUAL);

    WindowResult result =
        marked(windows).next(EVENTS, r -> r.dropped = !r.failed && r.latencyUs < 40_000);

    assertThat(result.failedEvents()).isGreaterThan(result.events() / 4);
    assertThat(result.changes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWindowThatLacksEventsBeginsNoSilenceAndTeachesNothing(boolean partial) {
    Windows windows = settled();
    Windows undisturbed = settled();
    if (partial) {
      windows.includedShards = 1;
    } else {
      marked(windows);
    }
    Consumer<Request> lacking = r -> r.dropped = r.region == 2 || r.merchant == 3;
    assertThat(windows.run(3, EVENTS, lacking)).flatExtracting(WindowResult::changes).isEmpty();

    // It draws the same random events, and its baseline sees none of them.
    Baseline before = undisturbed.baseline;
    undisturbed.readBaselineBack();
    undisturbed.run(3, EVENTS, lacking);
    undisturbed.baseline = before;
    windows.includedShards = 4;
    windows.beforeAssessment = result -> result;
    assertThat(windows.next(EVENTS, USUAL)).isEqualTo(undisturbed.next(EVENTS, USUAL));
    assertThat(windows.baseline.toBytes()).isEqualTo(undisturbed.baseline.toBytes());
  }

  @Test
  void aChangeThatBeganAmongMarkedWindowsIsTheNewNormalSixHoursAfterThem() {
    Windows windows = marked(settled());
    Consumer<Request> failing = r -> r.failed |= r.source == 35;
    windows.next(EVENTS, USUAL);
    windows.window += 1000;
    windows.next(EVENTS, failing);
    windows.window += 7 * 360;
    assertThat(windows.next(EVENTS, failing).changes()).hasSize(1);
    windows.beforeAssessment = result -> result;
    windows.next(EVENTS, failing);
    windows.window += 6 * 360 - 2;

    assertThat(windows.next(EVENTS, failing).changes()).hasSize(1);
    assertThat(windows.next(EVENTS, failing).changes()).isEmpty();
  }

  @Test
  void surgesThatCannotEndDoNotPileUpWithoutBound() {
    Windows windows = marked(settled());
    int listed = 0;
    for (int round = 0; round < 12; round++) {
      int first = 10_000 + 50 * round;
      listed = windows.next(EVENTS / 2, r -> r.merchant = first + r.source).changes().size();
    }

    assertThat(listed).isBetween(3 * WindowResult.TOP, 4 * WindowResult.TOP);
  }

  @Test
  void aClusterWhoseWindowsAreAlwaysMarkedGetsABaseline() {
    Windows windows = marked(new Windows(BaselineTest.MIX, 1));
    Consumer<Request> late = r -> r.late = r.source < 10 ? 3 : 0;
    windows.run(50, EVENTS / 10, late);
    windows.readBaselineBack();
    assertThat(windows.run(40 + 6, EVENTS / 10, late))
        .flatExtracting(WindowResult::changes)
        .isEmpty();

    // An outage is still no silence.
    assertThat(windows.next(0, USUAL).changes()).isEmpty();
    assertThat(findingsIn(windows.next(EVENTS / 10, late.andThen(r -> r.failed |= r.region == 1))))
        .contains("region_failing r1");
  }

  @Test
  void marksAreNoLongerUsualAfterAWindowWithoutOne() {
    Windows windows = marked(settled());
    windows.run(100, EVENTS / 10, USUAL);
    Consumer<Request> silent = r -> r.dropped = r.region == 2;
    assertThat(findingsIn(windows.next(EVENTS / 10, silent))).contains("region_silent r2");
    windows.beforeAssessment = result -> result;
    windows.next(EVENTS / 10, USUAL);

    assertThat(findingsIn(marked(windows).next(EVENTS / 10, silent)))
        .doesNotContain("region_silent r2");
  }

  private static Windows marked(Windows windows) {
    windows.beforeAssessment = BaselineTest::cutShort;
    return windows;
  }
}
