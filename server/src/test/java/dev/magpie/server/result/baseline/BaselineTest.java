package dev.magpie.server.result.baseline;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Suspect;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.result.baseline.Windows.Mix;
import dev.magpie.server.result.baseline.Windows.Request;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("UnnecessaryLambda") // The incidents are combined as values.
class BaselineTest {
  static final Mix MIX = new Mix(40, 3, 5000, 1, 0.002);
  static final int EVENTS = 10_000;
  static final Consumer<Request> USUAL = request -> {};
  private static final Consumer<Request> SLOW_SERVER = r -> r.latencyUs *= r.source == 4 ? 20 : 1;
  private static final Consumer<Request> SILENT_REGION = r -> r.dropped = r.region == 2;
  private static final Consumer<Request> FAST_REGION = r -> r.latencyUs /= r.region == 9 ? 4 : 1;

  record Incident(String name, Consumer<Request> effect, List<String> findings) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Incident> incidents() {
    return Stream.of(
        new Incident("a slow server", SLOW_SERVER, List.of("region_slow r0", "slow s4")),
        new Incident(
            "a small slow merchant",
            r -> r.latencyUs += r.merchant == 40 ? 1_000_000 : 0,
            List.of("slow m40")),
        new Incident(
            "a surge",
            r -> r.merchant = r.latencyUs % 10 == 0 ? 4000 : r.merchant,
            List.of("merchant_surged m4000")),
        new Incident(
            "a vanished merchant",
            r -> r.dropped = r.merchant == 3,
            List.of("merchant_vanished m3")),
        new Incident(
            "a silent region",
            SILENT_REGION,
            List.of("region_silent r2", "sources_silent sources")),
        new Incident(
            "a server that fails fast",
            r -> {
              r.failed |= r.source == 35;
              r.latencyUs = r.source == 35 ? 2000 : r.latencyUs;
            },
            List.of("region_failing r2", "failed s35")));
  }

  @Test
  void doubtfulEventsThatSucceededHideNoFailingServer() {
    Consumer<Request> halfFails =
        r -> {
          r.failed |= r.source == 35 && r.latencyUs % 2 == 0;
          r.doubtful = r.source == 35 && !r.failed;
        };

    assertThat(findingsIn(settled().next(EVENTS, halfFails))).contains("failed s35");
  }

  @Test
  void noChangeBeginsOnDoubtfulEventsAlone() {
    Consumer<Request> repeats =
        r -> {
          r.doubtful = r.latencyUs % 10 == 0;
          r.failed |= r.doubtful;
          r.merchant = r.doubtful ? 4000 : r.merchant;
        };

    assertThat(findingsIn(settled().next(EVENTS, repeats))).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("incidents")
  void anIncidentIsNamedForAsLongAsItLasts(Incident incident) {
    Windows windows = settled();
    long since = windows.window;
    for (WindowResult result : windows.run(20, EVENTS, incident.effect())) {
      assertThat(findingsIn(result)).isEqualTo(incident.findings());
      assertThat(result.changes()).allMatch(change -> change.since() == since);
    }
    assertThat(windows.run(4, EVENTS, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aRiseOfAllTrafficFromAQuietSpellListsNoMerchant(long seed) {
    Windows windows = new Windows(new Mix(1, 1, 300, 1, 0), seed);
    windows.run(100, 20, USUAL);

    assertThat(windows.run(8, 20_000, USUAL))
        .flatExtracting(WindowResult::changes)
        .extracting(change -> change.kind())
        .doesNotContain("merchant_surged");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aMerchantThatAQuietStartMissedByLuckHasNotSurged(long seed) {
    Windows windows = new Windows(new Mix(1, 1, 100, 0, 0), seed);
    windows.run(8, 50, USUAL);

    assertThat(windows.next(100_000, USUAL).changes())
        .extracting(change -> change.kind())
        .doesNotContain("merchant_surged");
  }

  @Test
  void smallSourcesWithHigherRatesDoNotCrowdOutOneThatProvablyFails() {
    int[] next = {0};
    // Source 0 fails 250 of 1,000, twenty fail 30 of 1,000, and forty fail 12 of 24.
    Consumer<Request> fleet =
        r -> {
          int i = next[0]++;
          boolean small = i >= 21_000;
          r.source = small ? 24 + 4 * ((i - 21_000) / 24) : i / 1000;
          r.failed = small ? i % 2 == 0 : i % 1000 < (r.source == 0 ? 250 : 30);
        };

    WindowResult result = new Windows(new Mix(1, 1, 5000, 0, 0), 1).next(21_000 + 40 * 24, fleet);

    assertThat(findingsIn(result)).containsExactly("failed s0");
  }

  @Test
  void aRegionThatDoesNotComeBackAfterALongStopIsSilent() {
    Windows windows = settled();
    stop(windows, 7 * 360);

    assertThat(findingsIn(windows.next(EVENTS, SILENT_REGION))).contains("region_silent r2");
  }

  @ParameterizedTest
  @MethodSource("incidents")
  void aStopDoesNotCountTowardsTheSixHours(Incident incident) {
    Windows windows = settled();
    long since = windows.window;
    List<Change> changes = windows.next(EVENTS, incident.effect()).changes();
    stop(windows, 7 * 360);
    windows.next(EVENTS, incident.effect());
    windows.readBaselineBack();
    windows.window += 6 * 360 - 3;

    assertThat(windows.next(EVENTS, incident.effect()).changes())
        .hasSameSizeAs(changes)
        .allMatch(change -> change.since() == since);
    assertThat(windows.next(EVENTS, incident.effect()).changes()).isEmpty();
  }

  @Test
  void aWindowWithoutEventsDoesNotBringAVanishedMerchantBack() {
    Windows windows = settled();
    Consumer<Request> vanished = r -> r.dropped = r.merchant == 3;
    long since = windows.window;

    for (int events : List.of(EVENTS, 0, EVENTS)) {
      assertThat(windows.next(events, vanished).changes())
          .anyMatch(change -> change.name().equals("m3") && change.since() == since);
    }
  }

  @Test
  void aBaselineOfTheLastReleaseKeepsItsChanges() {
    Windows windows = settled();
    long since = windows.window;
    windows.next(EVENTS, SLOW_SERVER);
    byte[] bytes = windows.baseline.toBytes(Version.PREVIOUS_FORMAT);
    // It ends before the last number of sources, and the one change's skipped windows.
    windows.baseline =
        Baseline.fromBytes(Arrays.copyOf(bytes, bytes.length - 2), Windows.LAYOUT, Map.of());

    assertThat(windows.next(EVENTS, SLOW_SERVER).changes())
        .extracting(Change::since)
        .containsExactly(since);
  }

  @Test
  void aFleetThatHasGrownMissesAFifthOfItsSources() {
    Windows windows = new Windows(new Mix(1, 1, 100, 0, 0), 1);
    IntFunction<Consumer<Request>> fleetOf = size -> r -> r.source = windows.dice.nextInt(size);
    windows.run(100, 2000, fleetOf.apply(40));
    windows.run(100, 2500, fleetOf.apply(50));

    assertThat(findingsIn(windows.next(2000, fleetOf.apply(40))))
        .containsExactly("sources_silent sources");
  }

  /** One in twenty fails, but by a chance of one in 3,700 none of the first 160 did. */
  @Test
  void failuresThatAQuietStartMissedByLuckAreNoChange() {
    Windows windows = new Windows(new Mix(1, 1, 1, 0, 0.05), 1);
    windows.run(8, 20, r -> r.failed = false);

    assertThat(windows.run(4, EVENTS, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();
  }

  @Test
  void aSmallYoungRegionThatFailsWhollyIsAChange() {
    Windows windows = new Windows(new Mix(1, 1, 1, 0, 0), 1);
    windows.run(8, 20, USUAL);

    assertThat(findingsIn(windows.next(20, r -> r.failed = true))).contains("region_failing r0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstLimitFromFewEventsDoesNotStickWhileWindowsAreCutShort(boolean firstIsWhole) {
    Windows windows = new Windows(MIX, 1);
    windows.beforeAssessment = result -> firstIsWhole ? result : cutShort(result);
    windows.next(30, r -> r.latencyUs = 104);
    windows.beforeAssessment = BaselineTest::cutShort;
    assertThat(windows.run(3, EVENTS, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();

    WindowResult result = windows.next(EVENTS, SLOW_SERVER);
    assertThat(findingsIn(result)).containsExactly("slow s4");
    assertThat(limitIn(result))
        .isCloseTo(limitIn(settled().next(EVENTS, USUAL)), withinPercentage(25));
  }

  @Test
  void aLimitFromHealthChecksDoesNotOutlastTheComingOfRealTraffic() {
    Windows windows = new Windows(MIX, 1);
    for (int i = 0; i < 24; i++) {
      AtomicInteger checks = new AtomicInteger(3);
      windows.next(
          EVENTS,
          r -> {
            if (checks.getAndDecrement() > 0) {
              r.region = 7;
              r.latencyUs = 104;
            }
          });
    }
    Consumer<Request> moved = r -> r.region = r.source == 1 || r.source == 2 ? 7 : r.region;
    windows.run(8, EVENTS, moved);

    assertThat(findingsIn(windows.next(EVENTS, moved.andThen(SLOW_SERVER)))).contains("slow s4");
  }

  @Test
  void aLimitFromQuietWholeWindowsDoesNotStickWhileBusyOnesAreCutShort() {
    Windows windows = new Windows(MIX, 1);
    windows.run(5, 30, r -> r.latencyUs = 104);
    windows.beforeAssessment = BaselineTest::cutShort;
    windows.run(9, EVENTS, USUAL);

    assertThat(findingsIn(windows.next(EVENTS, SLOW_SERVER)))
        .containsExactly("region_slow r0", "region_slow r2", "region_slow r1", "slow s4");
  }

  @Test
  void aSlowServerDoesNotRaiseALimitThatWasTakenFromAWindowThatWasCutShort() {
    Windows windows = new Windows(MIX, 1);
    windows.run(5, 300, r -> r.latencyUs = 104);
    windows.beforeAssessment = BaselineTest::cutShort;
    windows.run(9, EVENTS, USUAL);
    windows.run(9, EVENTS, SLOW_SERVER);

    assertThat(findingsIn(windows.next(EVENTS, SLOW_SERVER)))
        .containsExactly("region_slow r0", "region_slow r2", "region_slow r1", "slow s4");
  }

  @Test
  void aSlowBacklogThatIsCutShortDoesNotBecomeTheUsualLatency() {
    Windows windows = new Windows(MIX, 1);
    windows.run(8, 300, r -> r.latencyUs = 104);
    Long usualUs = windows.next(300, r -> r.latencyUs = 104).regions().get(0).slowUs();
    windows.beforeAssessment = BaselineTest::cutShort;
    windows.run(2, EVENTS, USUAL);
    windows.beforeAssessment = result -> result;
    windows.run(3, 300, r -> r.latencyUs = 104);

    assertThat(windows.next(300, r -> r.latencyUs = 104).regions().get(0).slowUs())
        .isNotNull()
        .isEqualTo(usualUs);
  }

  @Test
  void aStormInAQuietRegionStaysAChange() {
    Windows windows = new Windows(new Mix(1, 1, 1, 0, 0), 1);
    windows.run(100, 3, USUAL);
    Consumer<Request> storm =
        r -> {
          r.failed = true;
          r.latencyUs += 3_000_000;
        };

    assertThat(windows.run(12, 300, storm))
        .extracting(BaselineTest::findingsIn)
        .containsOnly(List.of("region_failing r0", "region_slow r0"));
  }

  @ParameterizedTest
  @CsvSource({
    "20, 10000, 1",
    "500, 10000, 1",
    "500, 10000, 6",
    "500, 45000, 15",
    "1200, 300000, 1"
  })
  void ordinaryTrafficIsNoChangeAfterABurstOfFastRequests(int usual, int burst, int length) {
    Windows windows = new Windows(new Mix(5, 1, 1, 0, 0), 1);
    windows.run(90, usual, USUAL);
    windows.run(length, burst, r -> r.latencyUs = 104);

    assertThat(windows.run(24, usual, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();
  }

  @Test
  void ordinaryFailuresAreNoChangeAfterABurstWithoutAny() {
    Windows windows = new Windows(new Mix(5, 1, 1, 0, 0.05), 1);
    windows.run(90, 1200, USUAL);
    windows.next(300_000, r -> r.failed = false);

    assertThat(windows.run(24, 1200, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();
  }

  /** It has two fifths of the events of its region. */
  @Test
  void aSlowServerOfASmallRegionIsNamedThoughNoWindowWasWhole() {
    Windows windows = new Windows(MIX, 1);
    windows.beforeAssessment = BaselineTest::cutShort;
    Consumer<Request> small = r -> r.region = r.source == 1 || r.source == 4 ? 7 : r.region;
    windows.run(4, EVENTS, small);

    assertThat(findingsIn(windows.next(EVENTS, small.andThen(SLOW_SERVER))))
        .containsExactly("slow s4");
  }

  @Test
  void aLimitThatIsALittleOutOfDateExcusesOnlyALittle() {
    Windows windows = new Windows(MIX, 1);
    Consumer<Request> alone = r -> r.region = r.source == 4 ? 7 : r.region;
    windows.run(8, EVENTS, alone);
    windows.limitOfFirstGroup = planned -> planned * 9 / 10;

    assertThat(findingsIn(windows.next(EVENTS, alone.andThen(SLOW_SERVER)))).contains("slow s4");
  }

  @ParameterizedTest
  @MethodSource("incidents")
  void aBaselineThatIsReadBackGoesOnAlike(Incident incident) {
    Windows kept = settled();
    Windows reread = settled();
    for (int i = 0; i < 4; i++) {
      reread.readBaselineBack();
      assertThat(reread.next(EVENTS, incident.effect()))
          .isEqualTo(kept.next(EVENTS, incident.effect()));
    }
    assertThat(reread.baseline.toBytes()).isEqualTo(kept.baseline.toBytes());
  }

  @ParameterizedTest
  @MethodSource("incidents")
  void aChangeIsTheNewNormalAfterSixHours(Incident incident) {
    Windows windows = settled();
    List<Change> changes = windows.next(EVENTS, incident.effect()).changes();
    windows.window += 6 * 360 - 2;
    assertThat(windows.next(EVENTS, incident.effect()).changes()).hasSameSizeAs(changes);
    assertThat(windows.run(5, EVENTS, incident.effect()))
        .flatExtracting(WindowResult::changes)
        .isEmpty();
  }

  @Test
  void aSilentRegionThatIsRetiredIsNoLongerListed() {
    Windows windows = settled();
    assertThat(findingsIn(windows.next(EVENTS, SILENT_REGION))).contains("region_silent r2");
    windows.baseline.forgetSilentRegionsUnless(region -> false);
    WindowResult next = windows.next(EVENTS, SILENT_REGION);
    assertThat(findingsIn(next)).doesNotContain("region_silent r2");
    assertThat(limitIn(next)).isPositive();
  }

  @Test
  void aSlowdownTooMildToBeAChangeHardlyMovesTheLimit() {
    Windows windows = settled();
    long before = limitIn(windows.run(60, EVENTS, USUAL).get(59));
    List<WindowResult> mild = windows.run(15, EVENTS, r -> r.latencyUs += r.latencyUs * 6 / 10);
    assertThat(limitIn(mild.get(14))).isLessThan(before * 11 / 10);
  }

  @Test
  void aHugeSurgeListsNoOtherMerchantWhileItLastsOrAfterwards() {
    Windows windows = settled();
    assertThat(
            windows.run(
                3, 10 * EVENTS, r -> r.merchant = windows.dice.nextInt(10) > 0 ? 4000 : r.merchant))
        .allSatisfy(
            result -> assertThat(findingsIn(result)).containsExactly("merchant_surged m4000"));
    assertThat(findingsIn(windows.next(EVENTS, USUAL))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {EVENTS / 15, EVENTS * 10})
  void aStepOfAllTrafficListsNoMerchant(int events) {
    assertThat(settled().run(3, events, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();
  }

  /** The slow server is in the group that has another limit. */
  @ParameterizedTest
  @ValueSource(longs = {35_000, 200_000, SuspectSummary.NO_LIMIT})
  void boundsHoldIfAGroupMissedTheLimit(long itsLimit) {
    Windows windows = settled();
    windows.limitOfFirstGroup = planned -> itsLimit;
    List<Request> sent = new ArrayList<>();
    WindowResult result =
        windows.next(
            EVENTS,
            SLOW_SERVER
                .andThen(r -> r.latencyUs *= r.merchant == 9 ? 30 : 1)
                .andThen(r -> r.region = 0)
                .andThen(sent::add));

    List<Request> slow = sent.stream().filter(r -> r.latencyUs > limitIn(result)).toList();
    assertThat(result.suspects()).anyMatch(suspect -> suspect.name().equals("m9"));
    for (Suspect suspect : result.suspects()) {
      long count = eventsOf(suspect, slow);
      assertThat(count).isBetween(suspect.lower(), suspect.upper());
      assertThat(count * sent.size())
          .isGreaterThanOrEqualTo(suspect.atLeastTimes() * slow.size() * eventsOf(suspect, sent));
    }
  }

  /** While results are late, the groups go on with the first limits that they heard of. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 12})
  void anOutdatedLimitBlamesNobody(int windowsBefore) {
    Windows windows = new Windows(new Mix(100, 16, 5000, 1, 0), 1);
    windows.next(700, FAST_REGION);
    SlowLimits first = windows.baseline.limits();
    windows.run(windowsBefore - 1, 3 * EVENTS, USUAL);
    windows.limitsHeard = planned -> first;
    assertThat(windows.next(3 * EVENTS, USUAL).suspects()).isEmpty();
  }

  @Test
  void aLimitFromAWindowThatWasCutShortBlamesNobody() {
    Windows windows = new Windows(new Mix(100, 16, 5000, 1, 0), 1);
    windows.beforeAssessment = BaselineTest::cutShort;
    windows.next(3 * EVENTS, FAST_REGION);
    windows.beforeAssessment = result -> result;
    assertThat(windows.run(6, 3 * EVENTS, USUAL))
        .flatExtracting(BaselineTest::findingsIn)
        .isEmpty();
  }

  @Test
  void aRoughFirstLimitStillNamesASlowServer() {
    Windows windows = new Windows(MIX, 1);
    windows.next(100, USUAL);
    windows.run(2, EVENTS, USUAL);
    assertThat(windows.next(EVENTS, SLOW_SERVER).suspects())
        .extracting(Suspect::name)
        .containsExactly("s4");
  }

  private static long eventsOf(Suspect suspect, List<Request> requests) {
    return requests.stream()
        .filter(r -> List.of("s" + r.source, "m" + r.merchant).contains(suspect.name()))
        .count();
  }

  static Windows settled() {
    Windows windows = new Windows(MIX, 1);
    assertThat(windows.run(6, EVENTS, USUAL)).flatExtracting(BaselineTest::findingsIn).isEmpty();
    return windows;
  }

  /** The windows of a stop are empty and cut short. Another publisher takes over among them. */
  private static void stop(Windows windows, int length) {
    windows.beforeAssessment = BaselineTest::cutShort;
    windows.next(0, USUAL);
    windows.readBaselineBack();
    windows.window += length - 2;
    windows.next(0, USUAL);
    windows.beforeAssessment = result -> result;
  }

  private static long limitIn(WindowResult result) {
    return requireNonNull(result.regions().get(0).slowUs());
  }

  static List<String> findingsIn(WindowResult result) {
    return Stream.concat(
            result.changes().stream().map(change -> change.kind() + " " + change.name()),
            result.suspects().stream().map(suspect -> suspect.kind() + " " + suspect.name()))
        .toList();
  }

  static WindowResult cutShort(WindowResult result) {
    ObjectNode json = Json.MAPPER.valueToTree(result);
    return Json.MAPPER.convertValue(json.put("cut_short", true), WindowResult.class);
  }
}
