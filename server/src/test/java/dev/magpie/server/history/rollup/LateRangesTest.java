package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.MerchantReport;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.Timestamps;
import dev.magpie.server.Context;
import dev.magpie.server.result.publish.ArchiveRig;
import dev.magpie.summary.LateEvents;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What ranges say of events that count in a later window. Each window lasts half an hour. */
class LateRangesTest {
  private static final long RETENTION_MS = 30 * 86_400_000L;
  private static final int DAY = 48;

  private final ArchiveRig rig =
      new ArchiveRig(1_800_000, Timestamps.parseMs("2026-12-20T00:00:00Z"), RETENTION_MS);
  private final long first = rig.firstWindow;

  @Test
  void anAnswerChangesOnceLateEventsOfItsRangeArePublished() {
    publish(4);
    assertThat(rollup(first, first + 2).lateEvents()).isZero();

    publishLate(first + 1, "big", 2);
    assertThat(rollup(first, first + 2).lateEvents()).isEqualTo(2);
    assertThat(rollup(first, first + 2).cutShort()).isEmpty();

    publishLate(first + 1, "big", 1);
    assertLate(first, first + 2, 3, new Windows(first + 1, first + 1));
    assertLate(first, rig.latest(), 3, new Windows(first + 1, first + 1));
    assertLate(first + 2, rig.latest(), 0);
  }

  @Test
  void aKnownAnswerIsCheckedAgainstNewWindowsWithoutWaitingForATurn() {
    publish(4);
    Rollup known = rollup(first, first + 2);
    int turns = rig.turnsTaken;

    publish(2);

    assertThat(rollup(first, first + 2)).isEqualTo(known);
    assertThat(rig.turnsTaken).isPositive().isEqualTo(turns);
  }

  @Test
  void theHistoryStillListsAWindowAfterItsResultHasExpiredAndTheNodeHasRestarted() {
    rig.archive();
    publish(2 * DAY - 1);
    long outage = first + DAY - 1;
    publishLate(outage, "big", 50);
    publish(40 * DAY);
    rig.restart(RETENTION_MS);
    rig.archive();

    Windows listed = new Windows(outage, outage);
    assertLate(outage - 1, outage, 50, listed);
    assertLate(first, first + DAY - 1, 50, listed);
    assertLate(first, rig.latest(), 50, listed);
    assertLate(outage + 1, rig.latest(), 0);
    Series days =
        rig.ask(
            all -> all.series(first, rig.latest(), Step.parse("1d"), LatencyQuestion.USUAL),
            Series.class);
    assertThat(days.points().stream().filter(Series.Point::cutShort).map(Series.Point::lateEvents))
        .containsExactly(50L);
    assertThat(days.points().get(0).lateEvents()).isEqualTo(50);
    assertThat(history("big", first, rig.latest(), "1d").cutShort()).containsExactly(listed);
    assertThat(history("small", first, rig.latest(), "1d").cutShort()).isEmpty();
  }

  @Test
  void anEventThatIsOverADayLateMakesTheCountOfItsTimeALowerBound() {
    rig.archive();
    publish(5 * DAY);
    publishLate(first + 3, "big", 1);

    assertThat(rollup(first, first + DAY - 1).lateEventsExact()).isFalse();
    assertLate(first + DAY, first + 2 * DAY - 1, 0);
  }

  @Test
  void aLostWindowMakesTheCountOfTheDayBeforeItALowerBound() {
    rig.archive();
    publish(3 * DAY);
    rig.lostWindows.add(Range.singleton(rig.latest() + 1));
    publish(1);

    assertThat(rollup(rig.latest() - 3, rig.latest() - 1).lateEventsExact()).isFalse();
    assertLate(first, first + DAY - 1, 0);
  }

  @Test
  void aRangeWhoseLaterWindowsCannotBeReadIsNotShownToBeWhole() {
    publish(4);
    assertLate(first, first + 1, 0);
    publish(1);
    rig.logsAway.add(Context.RESULTS_LOG);

    assertThat(rollup(first, first + 1).cutShort()).containsExactly(new Windows(first, first + 1));
    assertThat(rollup(first, first + 1).lateEventsExact()).isFalse();

    rig.logsAway.clear();
    assertLate(first, first + 1, 0);
  }

  @Test
  void aMerchantIsJudgedByItsOwnEvents() {
    publish(3);
    publishLate(first, "small", 1);
    publishLate(first + 1, "big", 50);

    MerchantHistory small = history("small", first, first + 2, "1");
    assertThat(small.cutShort()).containsExactly(new Windows(first, first));
    assertThat(small.lateEvents()).isEqualTo(1);
    assertThat(small.lateEventsExact()).isTrue();
    assertThat(List.of(small.lower(), small.upper())).containsExactly(6L, 7L);
    assertLate(first, first + 2, 51, new Windows(first + 1, first + 1));

    MerchantReport report =
        rig.ask(
            all -> all.report(first, first + 1, Step.parse("1h"), 2, false), MerchantReport.class);
    assertThat(report.points().get(0).status()).isEqualTo("cut_short");
    assertThat(report.points().get(0).counts()).contains(new MerchantReport.Count("small", 4, 5));
  }

  @Test
  void aBacklogThatCountsInAWindowDoesNotHideThatItsOwnEventsCameLate() {
    publish(1);
    publishLate(first, "big", 6000);
    publishLate(first + 1, "big", 50);

    long window = first + 1;
    Windows listed = new Windows(window, window);
    assertThat(history("big", window, window, "1").cutShort()).containsExactly(listed);
    assertLate(window, window, 50, listed);
    Series series =
        rig.ask(
            all -> all.series(window, window, Step.parse("1"), LatencyQuestion.USUAL),
            Series.class);
    assertThat(series.cutShort()).containsExactly(listed);
    MerchantReport report =
        rig.ask(
            all -> all.report(window, window, Step.parse("1h"), 2, false), MerchantReport.class);
    assertThat(report.cutShort()).containsExactly(listed);
  }

  @Test
  void aSmallMerchantsBacklogHidesNothingInAPointOfSeveralWindows() {
    publish(8);
    publishLate(first, "small", 6000);
    publish(7);
    publishLate(first + 8, "small", 1);

    assertThat(history("small", first + 8, first + 15, "8").cutShort())
        .containsExactly(new Windows(first + 8, first + 15));
    assertLate(first + 8, first + 15, 1);
  }

  @Test
  void anotherMerchantsBacklogDoesNotCountAgainstAMerchant() {
    publish(1);
    publishLate(first, "small", 6000);
    publishLate(first + 1, "big", 2);
    publishLate(first + 1, "small", 50);

    assertThat(history("big", first + 1, first + 1, "1").cutShort()).isEmpty();
  }

  @Test
  void aWindowIsJudgedByAllEventsIfAnUnnamedBacklogMayBeTheMerchants() {
    publish(1);
    publishLate(first - 2 * DAY, "big", 6000);
    publishLate(first + 1, "big", 50);

    assertThat(history("big", first + 1, first + 1, "1").cutShort())
        .containsExactly(new Windows(first + 1, first + 1));
  }

  /** A third of its events came late. Those of a day before have no names, and may be its own. */
  @Test
  void aMerchantWhoseCountOnTimeIsUndecidedIsNotShownToBeWhole() {
    publish(1);
    publishLate(first - 2 * DAY, "small", 6000);
    publishLate(first + 1, "small", 1);

    long window = first + 1;
    assertThat(rollup(window, window).cutShort()).isEmpty();
    assertThat(history("small", window, window, "1").cutShort())
        .containsExactly(new Windows(window, window));
    assertThat(history("big", window, window, "1").cutShort()).isEmpty();
  }

  @Test
  void aReportIsJudgedByTheEventsOfEachMerchantThatItLists() {
    publish(4);
    publishLate(first, "small", 1);
    publishLate(first + 2, "big", 1);

    assertLate(first, first + 3, 2);
    assertThat(report(first, first + 3, 1).cutShort()).isEmpty();
    MerchantReport both = report(first, first + 3, 2);
    assertThat(both.cutShort()).containsExactly(new Windows(first, first + 1));
    assertThat(both.points())
        .extracting(MerchantReport.Point::status)
        .containsExactly("cut_short", "complete");
  }

  @Test
  void eventsFromBeforeTheClustersFirstWindowAreLateForThatTime() {
    publishLate(first - 5, "small", 3);

    assertThat(rollup(first - 9, first - 2).lateEvents()).isEqualTo(3);
    assertThat(history("small", first - 9, first, "1").lateEvents()).isEqualTo(3);
    assertThat(history("big", first - 9, first, "1").lateEvents()).isZero();
  }

  @Test
  void lateEventsOfTooManyMerchantsToNameAreInEachOnesUpperBound() {
    publish(2);
    publishWith(IntStream.range(0, 600).mapToObj(i -> new LateEvents.Key(first, "m" + i)).toList());

    MerchantHistory unnamed = history("m599", first, first + 1, "1");
    assertThat(unnamed.lateEventsExact()).isFalse();
    assertThat(unnamed.upper()).isBetween(1L, 600L);
    assertThat(unnamed.cutShort()).containsExactly(new Windows(first, first));
  }

  @Test
  void lateEventsWithoutANameCountAgainstASmallMerchant() {
    for (int window = 0; window < 2; window++) {
      rig.publish(
          shard ->
              IntStream.range(0, 70_000)
                  .forEach(i -> shard.add(i < 10 ? "small" : "big", "eu", 900)));
    }
    publishWith(
        IntStream.range(0, 650)
            .mapToObj(i -> new LateEvents.Key(first, i < 600 ? "m" + i : "small"))
            .toList());

    assertLate(first, first + 1, 650);
    assertThat(history("small", first, first + 1, "1").cutShort())
        .containsExactly(new Windows(first, first));
    assertThat(history("big", first, first + 1, "1").cutShort()).isEmpty();
    assertThat(report(first, first + 1, 2).points())
        .extracting(MerchantReport.Point::status)
        .containsExactly("cut_short");
  }

  @Test
  void lateEventsThatCountInTheirOwnStepWidenNothing() {
    publish(9);
    publishWith(IntStream.range(0, 600).mapToObj(i -> new LateEvents.Key(first, "m" + i)).toList());

    MerchantHistory small = history("small", first, first + 9, "1d");

    assertThat(small.points()).hasSize(1).allMatch(point -> point.upper() == 20);
  }

  @Test
  void eventsOfAnAbsurdTimeWidenNoOtherRange() {
    publish(2);
    long early = rig.latest() + 2;
    publishWith(
        Stream.of(early, 1000 * early, first - 2 * DAY, 0L)
            .map(own -> new LateEvents.Key(own, "big"))
            .toList());
    publish(3);

    assertLate(first, first + 1, 0);
    RangeFacts later =
        rig.ask(
            all ->
                all.facts(early + 1, rig.latest(), Step.WHOLE, "", Map.of())
                    .thenApply(facts -> Rollups.Answer.of(facts.whole(), facts.lacks())),
            RangeFacts.class);
    assertThat(later.byOwnTime(7)).isEqualTo(new Bounds(7, 7));
  }

  private void assertLate(long from, long to, long events, Windows... cutShort) {
    Rollup rollup = rollup(from, to);
    assertThat(rollup.missing()).isEmpty();
    assertThat(rollup.lateEvents()).isEqualTo(events);
    assertThat(rollup.lateEventsExact()).isTrue();
    assertThat(rollup.cutShort()).containsExactly(cutShort);
  }

  private Rollup rollup(long from, long to) {
    return rig.ask(all -> all.rollup(from, to, LatencyQuestion.USUAL), Rollup.class);
  }

  private MerchantHistory history(String merchant, long from, long to, String step) {
    return rig.ask(all -> all.history(merchant, from, to, Step.parse(step)), MerchantHistory.class);
  }

  private MerchantReport report(long from, long to, int merchants) {
    return rig.ask(
        all -> all.report(from, to, Step.parse("1h"), merchants, false), MerchantReport.class);
  }

  private void publish(int windows) {
    IntStream.range(0, windows).forEach(window -> publishWith(List.of()));
  }

  private void publishLate(long ownWindow, String merchant, int events) {
    publishWith(Collections.nCopies(events, new LateEvents.Key(ownWindow, merchant)));
  }

  /** Beside 200 events that are on time, of which two are the small merchant's. */
  private void publishWith(List<LateEvents.Key> late) {
    rig.publish(
        shard ->
            IntStream.range(0, 200).forEach(i -> shard.add(i < 2 ? "small" : "big", "eu", 900)),
        late);
  }
}
