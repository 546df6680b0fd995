package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests whose spans come in separate exports, as the groups count them. */
class NestingMarksTest {
  private static final long NOW_MS = (101_328L << 24) - 50;

  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final int INTERNAL = 1;
  private static final int CLIENT = 3;
  private static final int CALLER = 99;
  private static final int OWN_RUNS = 100;
  private static final int MANY = 400;
  private static final int NO_SPARE_BYTES = 64;

  private SpanGroups groups = new SpanGroups(NOW_MS, 20 << 20);
  private String source = "api-1";
  private boolean statesFlags = true;
  private boolean resourcesDiffer;
  private String differingKey = "gateway";
  private int sent;
  private int traces;

  @ParameterizedTest
  @CsvSource({"api-1, true", "api-1, false", "'', true", "'', false"})
  void twoNestedSpansCountOnceInAnyOrderAndCompany(String source, boolean statesFlags) {
    this.source = source;
    this.statesFlags = statesFlags;
    String outer = server(1, CALLER, 0, 100);
    String between = span(INTERNAL, 2, 1, 1, 99);
    String inner = server(3, 2, 2, 40);

    assertCountsInAnyOrder(1, outer, server(4, 1, 2, 40));
    assertCountsInAnyOrder(1, outer, server(4, 1, 2, 102));
    assertCountsInAnyOrder(1, outer, inner + "," + between, inner + "," + between + "," + outer);
    assertCountsInAnyOrder(1, inner, inner + "," + between + "," + outer);
    assertThat(send(inner, between + "," + outer)).hasSize(1);
    assertThat(groups.leftOut).isEqualTo(Map.of(Omission.NESTED, 1));
  }

  /** A Collector may also drop all but server spans. */
  @ParameterizedTest
  @ValueSource(strings = {"api-1", ""})
  void nestedSpansAreInDoubtUnlessTheSpanBetweenThemHasCome(String source) {
    this.source = source;
    String outer = server(1, CALLER, 0, 100);
    String inner = server(3, 2, 2, 40);

    assertDoubtUnlessJoined(outer, inner, span(INTERNAL, 2, 1, 1, 99), inner + "," + outer);
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 7, 1 << 15})
  void timesAloneLeaveThemInDoubtAtAnyTimeOfDay(long startMs) {
    String outer = server(1, CALLER, startMs, startMs + 100);

    assertDoubtUnlessJoined(outer, server(3, 2, startMs + 2, startMs + 40));
    assertDoubtUnlessJoined(outer, server(3, 2, startMs + 2, startMs + 60));
    assertCountsInAnyOrder(2, outer, server(3, 2, startMs + 150, startMs + 160));
  }

  @Test
  void aRequestOfAConnectionIsNotPairedWithOneThatEndedBeforeIt() {
    assertCountsInAnyOrder(2, server(1, CALLER, 60, 70), server(3, 2, 200, 210));
  }

  @Test
  void nestedSpansWithoutASourceCountOnceThoughTheirResourcesDiffer() {
    source = "";
    resourcesDiffer = true;
    String outer = server(1, CALLER, 0, 100);
    String between = span(INTERNAL, 2, 1, 1, 99);
    String inner = server(3, 2, 2, 40);

    assertCountsInAnyOrder(1, outer, server(4, 1, 2, 40));
    assertCountsInAnyOrder(1, outer, inner + "," + between);
    assertCountsInAnyOrder(1, inner, between + "," + outer);
    assertThat(send(server(3, 2, 2, 98), server(2, 1, 1, 99), outer)).hasSize(1);
  }

  @Test
  void aCallBetweenTwoProcessesWithoutASourceIsNotTakenForNesting() {
    source = "";
    resourcesDiffer = true;
    String underAConnection = server(3, 2, 2, 40);
    assertCountsInAnyOrder(2, server(1, CALLER, 0, 100), underAConnection);

    statesFlags = false;
    String behindAProxy = server(2, 1, 2, 40);
    assertCountsInAnyOrder(2, server(1, CALLER, 0, 100), behindAProxy);
  }

  @Test
  void threeNestedSpansCountOnce() {
    assertDoubtUnlessJoined(server(1, CALLER, 0, 100), server(3, 2, 2, 98), server(2, 1, 1, 99));
    statesFlags = false;
    assertThat(send(server(3, 2, 2, 98), server(2, 1, 1, 99), server(1, CALLER, 0, 100)))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void concurrentRequestsOfOneConnectionOrOneCallerAllCount(boolean statesFlags) {
    this.statesFlags = statesFlags;

    assertCountsInAnyOrder(
        2, span(INTERNAL, 1, CALLER, 0, 100), server(2, 1, 1, 99), server(3, 1, 2, 98));
    assertCountsInAnyOrder(
        2, span(INTERNAL, 1, CALLER, 0, 100) + "," + server(2, 1, 1, 99), server(3, 1, 2, 98));
    assertCountsInAnyOrder(2, server(2, CALLER, 1, 99), server(3, CALLER, 2, 98));
  }

  @Test
  void twoNestedRequestsOfOneTraceCountAsTwo() {
    assertCountsInAnyOrder(
        2,
        server(1, CALLER, 0, 30),
        server(2, 1, 1, 29),
        server(3, CALLER, 40, 70),
        server(4, 3, 41, 69));
  }

  @Test
  void twoConcurrentNestedRequestsOfOneTraceCountAsTwo() {
    assertCountsInAnyOrder(
        2,
        server(1, CALLER, 0, 100),
        server(2, 1, 1, 99),
        server(3, CALLER, 40, 70),
        server(4, 3, 41, 69));
  }

  @Test
  void aProcessThatCallsItselfServesTwoRequests() {
    statesFlags = false;
    String call = span(CLIENT, 2, 1, 1, 99);

    assertCountsInAnyOrder(2, server(1, CALLER, 0, 100) + "," + call, server(3, 2, 2, 98));
    assertCountsInAnyOrder(2, server(1, CALLER, 0, 100), call + "," + server(3, 2, 2, 98));
  }

  @Test
  void anOuterSpanIsKnownMinutesAfterItsInnerOneAndSoIsItsRetry() {
    send(server(2, 1, 1, 99));
    groups.passMinutes(5);
    assertThat(send(server(1, CALLER, 0, 100))).isEmpty();
    groups.passMinutes(5);
    assertThat(send(server(1, CALLER, 0, 100))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "api-1, 1, NESTED",
    "api-1, 4, NESTED",
    "api-1, 9, TOO_OLD",
    "'', 1, NESTED",
    "'', 4, NESTED"
  })
  void anInnerSpanThatComesLateIsIgnoredOrRefused(String source, int minutes, Omission reason) {
    this.source = source;
    send(server(1, CALLER, 0, 100));
    groups.passMinutes(minutes);

    assertThat(send(server(2, 1, 1, 99))).isEmpty();
    assertThat(groups.leftOut).isEqualTo(Map.of(reason, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nestedSpansArePairedAcrossLaterExportsOfTheirSource(boolean statesFlags) {
    this.statesFlags = statesFlags;
    String later = server(7, CALLER, 40_000, 40_001);

    assertCountsInAnyOrder(2, server(2, 1, 1, 9), server(1, CALLER, 0, 30_000), later);
  }

  @Test
  void nestedSpansAreInDoubtIfTheClockWasSetBackBetweenTheirStarts() {
    assertThat(doubtsOf(server(2, 1, -60_000, -59_990), server(1, CALLER, 0, 100)))
        .containsExactly(false, true);
  }

  /** The later export has a run of its own, and no time in the log shows the step. */
  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -600_000, -5000, -150, -20, 20, 150, 5000, 600_000})
  void nestedSpansAreFoundAcrossAStepOfTheClockAndALaterExport(long stepMs) {
    for (boolean flags : List.of(true, false)) {
      statesFlags = flags;
      List<String> pair = List.of(server(2, 1, stepMs + 1, stepMs + 9), server(1, CALLER, 0, 10));
      for (List<String> order : Collections2.permutations(pair)) {
        groups = new SpanGroups(NOW_MS, 20 << 20, OWN_RUNS);
        assertThat(sureOf(order.get(0), unrelated(stepMs + 12))).hasSize(2);
        groups.passMinutes(1);
        // After the smallest step back, their times still agree.
        assertThat(doubtsOf(order.get(1)))
            .as("%s", order)
            .isEqualTo(stepMs == -20 ? List.of() : List.of(true));
      }
    }
  }

  /**
   * Each export has hundreds of requests, and no time in the log shows the step. The budgets hold
   * all of the marks' keys, some of them, and none.
   */
  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 16 << 10, NO_SPARE_BYTES})
  void nestedSpansOfABusySourceAreFoundAcrossAStepOfItsClock(int budgetBytes) {
    for (long stepMs : List.of(-600_000L, -5000L, 5000L, 600_000L)) {
      for (boolean flags : List.of(true, false)) {
        statesFlags = flags;
        List<String> pair = List.of(server(2, 1, stepMs + 1, stepMs + 9), server(1, CALLER, 0, 10));
        for (List<String> order : Collections2.permutations(pair)) {
          groups = new SpanGroups(NOW_MS, budgetBytes, OWN_RUNS);
          long earlierMs = Math.min(0, stepMs) + 12;
          assertThat(sureOf(order.get(0) + "," + manyUnrelated(earlierMs))).hasSize(MANY + 1);
          assertThat(sureOf(manyUnrelated(earlierMs))).hasSize(MANY);
          groups.passMinutes(1);
          assertThat(doubtsOf(order.get(1))).as("%s", order).containsExactly(true);
        }
      }
    }
  }

  @Test
  void anOuterSpanFindsAnInnerOneWithFlagsMinutesLaterAcrossAStepOfTheClock() {
    groups = new SpanGroups(NOW_MS, 20 << 20, OWN_RUNS);
    send(server(2, 1, -9000, -8990), unrelated(-8000));
    groups.passMinutes(5);

    assertThat(doubtsOf(server(1, CALLER, 0, 100))).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "false, 600000"})
  void newRequestsOfABusySourceNeedNoEntryOfTheLog(boolean statesFlags, long aheadMs) {
    this.statesFlags = statesFlags;
    for (int minute = 0; minute < 8; minute++) {
      assertThat(sureOf(manyUnrelated(aheadMs + minute * 60_000L))).hasSize(MANY);
      groups.passMinutes(1);
    }
    assertThat(groups.scannedEntries()).isZero();
  }

  @Test
  void anInnerSpanFindsItsRootThoughTheClockWasSetForwardBetweenTheirStarts() {
    assertDoubtUnlessJoined(server(1, CALLER, 0, 100), server(2, 1, 60_000, 60_010));
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 5000, 600_000})
  void aGroupWithoutRoomForItsIndexFindsThemAcrossAStepOfTheClock(long stepMs) {
    for (boolean flags : List.of(true, false)) {
      statesFlags = flags;
      String before = unrelated(-8);
      String outer = server(1, CALLER, 0, 20);

      groups = new SpanGroups(NOW_MS, NO_SPARE_BYTES, OWN_RUNS);
      String inner = server(2, 1, 1 - stepMs, 9 - stepMs);
      assertThat(send(before, inner, unrelated(12 - stepMs))).hasSize(3);
      assertThat(doubtsOf(outer)).containsExactly(true);

      groups = new SpanGroups(NOW_MS, NO_SPARE_BYTES, OWN_RUNS);
      assertThat(send(before, outer, unrelated(stepMs + 1))).hasSize(3);
      assertThat(doubtsOf(server(2, 1, stepMs + 2, stepMs + 9))).containsExactly(true);
    }
  }

  @Test
  void aRequestOfAConnectionMayComeMinutesAfterALaterOne() {
    send(server(3, 1, 60, 70));
    groups.passMinutes(4);

    assertThat(send(server(2, 1, 1, 9))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"api-1", ""})
  void aLongRequestIsInDoubtOnlyIfALooseSpanOfItsTimeIsForgotten(String source) {
    this.source = source;
    send(server(5, CALLER, 1, 9));
    groups.passMinutes(9);
    assertThat(sureOf(server(4, CALLER, 0, 540_000))).hasSize(1);

    send(server(2, 1, 540_001, 540_009));
    groups.passMinutes(9);
    assertThat(sureOf(server(1, CALLER, 540_000, 1_080_000))).isEmpty();
    assertThat(groups.saved).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void longRequestsNeedNoEntryOfTheLog(boolean statesFlags) {
    this.statesFlags = statesFlags;
    groups = new SpanGroups(NOW_MS, 20 << 20, OWN_RUNS);
    for (long endMs = 0; endMs < 50_000; endMs += 1000) {
      String request = server(7, CALLER, endMs - 300_000, endMs);
      assertThat(sureOf(request.replaceFirst("01", HexFormat.of().toHexDigits(++traces))))
          .hasSize(1);
    }
    assertThat(groups.scannedEntries()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"api-1", ""})
  void thousandsOfSpansMayLieBetweenTwoServerSpans(String source) {
    this.source = source;
    String between =
        IntStream.range(200, 3000)
            .mapToObj(id -> span(INTERNAL, id, id - 1, 1, 99))
            .collect(Collectors.joining(","));

    assertThat(send(server(199, CALLER, 0, 100) + "," + between, server(3000, 2999, 2, 98)))
        .hasSize(1);
    groups = new SpanGroups(NOW_MS, 20 << 20);
    assertThat(send(server(3000, 2999, 2, 98), server(199, CALLER, 0, 100) + "," + between))
        .hasSize(1);
  }

  /** Each connection's last request lies in another entry. */
  @Test
  void requestsOfManyQuietConnectionsAreInDoubtWithoutAnyRead() {
    groups = new SpanGroups(NOW_MS, 20 << 20, OWN_RUNS);
    List<String> later = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      String trace = HexFormat.of().toHexDigits(i);
      send(server(2, 1, 10L * i, 10L * i + 5).replaceFirst("01", trace));
      later.add(server(3, 1, 30_000, 30_005).replaceFirst("01", trace));
    }

    assertThat(sureOf(String.join(",", later))).isEmpty();
    assertThat(groups.saved).hasSize(200);
    assertThat(groups.scannedEntries()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"service.name", "gateway"})
  void withoutASourceNoAttributeProvesAnotherProcess(String key) {
    source = "";
    statesFlags = false;
    resourcesDiffer = true;
    differingKey = key;

    assertThat(sureOf(server(3, 2, 2, 40), server(1, CALLER, 0, 100))).hasSize(1);
    assertThat(groups.saved).hasSize(2);
  }

  /** That release logged no details, so its entries are not in the index of traces. */
  @Test
  void anInnerSpanFindsItsOuterOneAmongManyEntriesOfTheLastRelease() {
    groups.logsDetails = false;
    send(server(2, 1, 1, 8) + "," + server(1, CALLER, 0, 9));
    IntStream.range(0, 40).forEach(i -> send(unrelated(20 + i)));
    groups.logsDetails = true;

    assertThat(send(server(2, 1, 1, 8))).isEmpty();
  }

  @Test
  void anOuterSpanThatTheLastReleaseHasReadFindsItsInnerOneAmongManyEntries() {
    for (int i = 0; i < 40; i++) {
      groups.readsDetails = true;
      assertThat(send(server(150 + i, 100 + i, 200L * i + 1, 200L * i + 7))).hasSize(1);
      groups.readsDetails = false;
      assertThat(send(server(100 + i, CALLER, 200L * i, 200L * i + 9)))
          .as("request %d", i)
          .isEmpty();
    }
  }

  @Test
  void aSourceIsHeardWhenItsSpanIsHeldAndNotWhenThatCounts() {
    groups.keepsHolding = true;
    send(server(2, 1, 1, 8));
    assertThat(groups.hasHeard(source, NOW_MS - 1)).isTrue();

    groups.timeMs += 9000;
    assertThat(groups.countHeld()).hasSize(1);

    assertThat(groups.hasHeard(source, NOW_MS)).isFalse();
  }

  @Test
  void anOuterSpanHasTheSameLatencyInAHeldOnesPlace() {
    groups.keepsHolding = true;
    String outer = server(1, CALLER, 0, 9).replace(NOW_MS + "000000", NOW_MS + "000900");

    send(server(2, 1, 1, 8), outer);

    assertThat(groups.saved).map(saved -> saved.event().latencyUs()).containsExactly(8999L);
  }

  @Test
  void aPairFromAClockThatIsAheadCountsOnceThoughItComesMinutesApart() {
    source = "";
    send(server(1, CALLER, 600_000, 600_100));
    IntStream.range(0, 30).forEach(i -> send(server(10 + i, CALLER, 600_200, 600_300)));
    groups.passMinutes(9);

    assertThat(send(server(2, 1, 600_001, 600_099))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only endless memory could tell the second from a new trace's span",
      withExceptions = AssertionError.class)
  void twoInnerSpansThatAreNineMinutesApartAreInDoubt() {
    assertThat(sureOf(server(2, 1, 1, 9))).hasSize(1);
    groups.passMinutes(9);

    assertThat(sureOf(server(3, 1, 540_001, 540_009))).isEmpty();
  }

  @Test
  void aPairWithoutTheSpanBetweenIsInDoubtThoughTheLastReleaseLoggedOne() {
    statesFlags = false;
    groups.logsDetails = false;
    send(server(3, 2, 2, 40));
    groups.logsDetails = true;

    assertThat(sureOf(server(1, CALLER, 0, 100))).isEmpty();
  }

  @Test
  void soIsOneWhoseRootTheLastReleaseLoggedButNoLaterRequest() {
    groups.logsDetails = false;
    send(server(1, CALLER, 0, 100));
    groups.logsDetails = true;

    assertThat(doubtsOf(server(3, 2, 2, 40))).containsExactly(true);
    assertThat(doubtsOf(unrelated(50))).containsExactly(false);
    statesFlags = false;
    assertThat(sureOf(manyUnrelated(300))).hasSize(MANY);
  }

  @Test
  @ExpectedToFail(
      value = "That release passes on nothing of a span's trace",
      withExceptions = AssertionError.class)
  void soIsOneWhoseSecondSpanTheLastReleaseHasRead() {
    statesFlags = false;
    send(server(3, 2, 2, 40));
    groups.readsDetails = false;

    assertThat(sureOf(server(1, CALLER, 0, 100))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "One request whose service a Collector has renamed sends the same",
      withExceptions = AssertionError.class)
  void twoServicesWithoutASourceOrFlagsThatShareATraceAreSure() {
    source = "";
    statesFlags = false;
    resourcesDiffer = true;
    differingKey = "service.name";

    assertThat(sureOf(server(3, 2, 2, 40), server(1, CALLER, 0, 100))).hasSize(2);
  }

  @Test
  @ExpectedToFail(value = "A closed window cannot change", withExceptions = AssertionError.class)
  void anOuterSpanGivesTheLatencyThoughItsInnerOnesWindowHasClosed() {
    send(server(2, 1, 1, 8), server(1, CALLER, 0, 9));

    assertThat(groups.saved).map(saved -> saved.event().latencyUs()).containsExactly(9000L);
  }

  @Test
  void withoutFlagsALargeExportHasOnlySpansHeldThatLookUnlikeItsOuterOnes() {
    statesFlags = false;
    groups.keepsHolding = true;
    send(manyUnrelated(9));
    assertThat(groups.held()).isZero();

    String pairs =
        IntStream.range(0, 40)
            .mapToObj(i -> server(150 + i, 100 + i, 1, 8) + "," + server(100 + i, CALLER, 0, 9))
            .collect(Collectors.joining(","));
    send(pairs + "," + server(2, 1, 1, 8));
    assertThat(groups.held()).isOne();
  }

  @Test
  void aRootPassesItsDoubtToAHeldSpanThatMayLieWithinIt() {
    groups.keepsHolding = true;
    send(server(3, 2, 2, 40), server(1, CALLER, 0, 100));
    groups.takeOver();
    groups.countHeld();

    assertThat(groups.saved)
        .map(saved -> saved.event().latencyUs() + " " + saved.doubtful())
        .containsExactly("100000 false", "38000 true");
  }

  @Test
  void aHostThatIsAheadPutsNoOtherHostsRequestsInDoubt() {
    source = "";
    statesFlags = false;
    IntStream.range(0, 30).forEach(i -> send(manyUnrelated(600_000)));
    groups.passMinutes(9);

    assertThat(sureOf(manyUnrelated(540_000))).hasSize(MANY);
  }

  @ParameterizedTest
  @CsvSource({"api-1, 100, 500", "'', 100, 500", "'', 1, 500", "'', 1, 1500"})
  void aRegroupedRetryIsKnownInALongTrace(String source, int stride, long pauseMs) {
    this.source = source;
    groups = new SpanGroups(NOW_MS, 20 << 20, stride);
    List<String> inner = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      inner.add(server(160 + i, 100 + i, pauseMs * i + 1, pauseMs * i + 8));
      send(inner.get(i) + "," + server(100 + i, CALLER, pauseMs * i, pauseMs * i + 9));
    }

    assertThat(send(inner.toArray(String[]::new))).isEmpty();
  }

  /**
   * In any order, one event counts if the span between the two, which is the first of the others,
   * has come before the second of them. Otherwise that one counts too, in doubt. No retry counts.
   */
  private void assertDoubtUnlessJoined(String outer, String inner, String... others) {
    List<String> exports = Lists.asList(outer, inner, others);
    for (List<String> order : Collections2.permutations(exports)) {
      String all = String.join(",", order);
      boolean joined =
          others.length > 0
              && all.indexOf(others[0]) < Math.max(all.indexOf(outer), all.indexOf(inner));
      assertThat(doubtsOf(order.toArray(String[]::new)))
          .as("%s", order)
          .containsExactlyInAnyOrderElementsOf(joined ? List.of(false) : List.of(false, true));
      assertThat(send(exports.toArray(String[]::new))).isEmpty();
      groups = new SpanGroups(NOW_MS, 20 << 20);
    }
  }

  /** For each span that counts, whether it is doubtful. */
  private List<Boolean> doubtsOf(String... exports) {
    int before = groups.saved.size();
    send(exports);
    return groups.saved.stream().skip(before).map(SpanGroups.Saved::doubtful).toList();
  }

  private List<SpanGroups.Saved> sureOf(String... exports) {
    int before = groups.saved.size();
    send(exports);
    return groups.saved.stream().skip(before).filter(event -> !event.doubtful()).toList();
  }

  /** Each export is then sent again. */
  private void assertCountsInAnyOrder(int requests, String... exports) {
    for (List<String> order : Collections2.permutations(List.of(exports))) {
      assertThat(send(order.toArray(String[]::new))).as("%s", order).hasSize(requests);
      assertThat(send(exports)).isEmpty();
      groups = new SpanGroups(NOW_MS, 20 << 20);
    }
  }

  private List<String> send(String... exports) {
    List<String> merchants = new ArrayList<>();
    for (String spans : exports) {
      String json =
          """
          {"resourceSpans": [{"scopeSpans": [{"spans": [%s]}], "resource": {"attributes": [
            {"key": "merchant.id", "value": {"stringValue": "m"}},
            {"key": "cloud.region", "value": {"stringValue": "eu"}},
            {"key": "%s", "value": {"intValue": %d}},
            {"key": "service.instance.id", "value": {"stringValue": "%s"}}]}}]}"""
              .formatted(spans, differingKey, resourcesDiffer ? sent++ : 0, source);
      merchants.addAll(groups.save(Export.read(Encoding.JSON, json.getBytes(UTF_8), ATTRIBUTES)));
    }
    return merchants;
  }

  /** A request of another trace. */
  private String unrelated(long endMs) {
    return server(7, CALLER, endMs - 1, endMs).replaceFirst("01", "02");
  }

  private String manyUnrelated(long endMs) {
    String one = unrelated(endMs);
    return Stream.generate(() -> one.replaceFirst("02", HexFormat.of().toHexDigits(++traces)))
        .limit(MANY)
        .collect(Collectors.joining(","));
  }

  private String server(int id, int parent, long startMs, long endMs) {
    return span(Span.SERVER, id, parent, startMs, endMs);
  }

  private String span(int kind, int id, int parent, long startMs, long endMs) {
    int flags = !statesFlags ? 0 : parent == CALLER ? 0x301 : 0x101;
    return """
        {"traceId": "01", "spanId": "%02x", "parentSpanId": "%02x", "kind": %d, "flags": %d,
         "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000}"""
        .formatted(id, parent, kind, flags, NOW_MS + startMs, NOW_MS + endMs);
  }
}
