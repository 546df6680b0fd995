package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.MerchantReport;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.Timestamps;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.result.publish.ArchiveRig;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Ranges that reach back over 25 hours. The windows' length does not divide an hour. */
class LongRangesTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DAY_MS = 24 * HOUR_MS;
  private static final long WINDOW_MS = 25 * 60_000;
  private static final long RETENTION_MS = 30 * DAY_MS;

  private final ArchiveRig rig =
      new ArchiveRig(WINDOW_MS, Timestamps.parseMs("2026-12-20T09:40:00Z"), RETENTION_MS);

  @Test
  void everyRangeIsTrueAndLacksOnlyPartsOfHoursAtItsEnds() {
    rig.archive();
    publishFor(20 * DAY_MS);
    Random random = new Random(1);
    List<Rollup> answers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      long to = rig.latest() - random.nextInt(1 << random.nextInt(11));
      Rollup rollup = checked(to - 1 - random.nextInt(1 << random.nextInt(12)), to);
      assertThat(rollup.missing())
          .allMatch(
              run ->
                  run.reason().equals(Missing.BEFORE_FIRST)
                      || (run.reason().equals(Missing.EXPIRED) && run.to() - run.from() < 4));
      answers.add(rollup);
    }

    rig.restart(RETENTION_MS);
    rig.archive();
    answers.forEach(one -> assertThat(checked(one.from(), one.to())).isEqualTo(one));
  }

  @Test
  void noWindowThatIsKeptIsCalledExpired() {
    rig.archive();
    publishFor(3 * DAY_MS);
    for (int i = 0; i < 12; i++) {
      publishFor(WINDOW_MS);
      long oldest = rig.latest() - 25 * HOUR_MS / WINDOW_MS;
      for (long to = oldest; to < oldest + 3; to++) {
        assertThat(checked(oldest, to).missing()).isEmpty();
        assertThat(checked(midnightAgo(2), to).missing())
            .allMatch(run -> run.reason().equals(Missing.EXPIRED) && run.to() < oldest);
      }
    }
  }

  @Test
  @Tag("slow")
  void theHistoryIsTrimmedAfter400Days() {
    rig.archive();
    publishFor(403 * DAY_MS);

    assertThat(checked(midnightAgo(399), rig.latest()).missing()).isEmpty();
    assertThat(reasonsIn(midnightAgo(402), midnightAgo(398) - 1)).containsExactly(Missing.EXPIRED);
    assertThat(rig.trimmedBelow(Context.HISTORY_LOG)).isPositive();
  }

  @Test
  void aShorterRetentionOfResultsAlsoLimitsTheHistory() {
    rig.restart(3 * DAY_MS);
    rig.archive();
    publishFor(10 * DAY_MS);
    assertThat(reasonsIn(midnightAgo(2), rig.latest())).isEmpty();
    assertThat(reasonsIn(midnightAgo(9), rig.latest())).containsExactly(Missing.EXPIRED);

    rig.restart(RETENTION_MS);
    rig.archive();
    assertThat(reasonsIn(midnightAgo(9), midnightAgo(8) - 1)).containsExactly(Missing.NOT_STORED);
  }

  @Test
  @Tag("slow")
  void aLongRangeOverTrimmedHistoryIsAnsweredAfterTheRetentionWasRaised() {
    rig.restart(3 * DAY_MS);
    rig.archive();
    publishFor(70 * DAY_MS);
    rig.restart(RETENTION_MS);
    rig.archive();

    assertThat(reasonsIn(rig.firstWindow, rig.latest())).containsExactly(Missing.NOT_STORED);
  }

  @Test
  void aHistoryThatIsNoLongerKeptIsStillTakenOverAndTrimmed() {
    rig.archive();
    publishFor(DAY_MS);
    rig.restart(DAY_MS);
    rig.archive();
    publishFor(10 * DAY_MS);

    assertThat(rig.trimmedBelow(Context.HISTORY_LOG))
        .isPositive()
        .isEqualTo(rig.entriesOf(Context.HISTORY_LOG).size());
  }

  @Test
  void aClusterThatHadNoHistoryKeepsEverySummaryThatItStillHas() {
    publishFor(5 * DAY_MS);
    rig.archive();
    long upgraded = rig.latest();
    publishFor(3 * DAY_MS);

    assertThat(checked(rig.firstWindow, rig.latest()).missing())
        .containsExactly(
            new Missing(
                rig.firstWindow,
                upgraded - 25 * HOUR_MS / WINDOW_MS - 1,
                Missing.NOT_STORED,
                List.of()));
  }

  @Test
  void aNodeThatCannotLearnWhatIsStoredRefusesAndDoesNotCallItMissing() {
    rig.archive();
    publishFor(3 * DAY_MS);
    rig.restart(RETENTION_MS);

    assertThatThrownBy(() -> checked(rig.firstWindow, rig.latest()))
        .hasMessageContaining("history");
  }

  @Test
  void lostHoursAreNamedUntilTheyComeBack() {
    rig.archive();
    publishFor(4 * DAY_MS);
    rig.restart(RETENTION_MS);
    rig.archive();

    rig.historyLostBelow = 60;
    assertThat(reasonsIn(rig.firstWindow, midnightAgo(2) - 1)).containsExactly(Missing.LOST);
    rig.historyLostBelow = 0;
    assertThat(reasonsIn(rig.firstWindow, midnightAgo(2) - 1)).isEmpty();
  }

  @Test
  void seriesAndReportsKeepToUtcDays() {
    rig.archive();
    publishFor(6 * DAY_MS);
    long from = midnightAgo(7);
    long to = midnightAgo(0) - 1;
    Step day = Step.parse("1d");

    Series series =
        rig.ask(node -> node.series(from, to, day, LatencyQuestion.USUAL), Series.class);
    MerchantHistory counts =
        rig.ask(node -> node.history("a,0", from, to, day), MerchantHistory.class);
    String csv =
        rig.ask(node -> node.report(from, to, day, 2, false), MerchantReport.class)
            .toCsv(name -> name);

    assertThat(series.points()).hasSize(6);
    assertThat(csv).hasLineCount(14).contains("Z,,,,before_first\n");
    for (int i = 0; i < 6; i++) {
      Series.Point point = series.points().get(i);
      long windows = point.to() + 1 - point.from();
      assertThat(point.to() + 1).isEqualTo(midnightAgo(5 - i));
      assertThat(point.events()).isEqualTo(eventsIn(point.from(), point.to(), List.of()).size());
      assertThat(counts.points().get(i).lower()).isEqualTo(windows);
      assertThat(csv)
          .contains(
              "%s,\"a,0\",%d,%d,%s\n"
                  .formatted(
                      Instant.ofEpochMilli(point.endMs()),
                      windows,
                      windows,
                      i == 0 ? "partial" : "complete"));
    }
  }

  @Test
  void aReportsCsvKeepsAFormulaAsText() {
    rig.publish(shard -> shard.add("=1+2", "eu", 1));
    long window = rig.latest();

    String csv =
        rig.ask(
            node ->
                node.report(window, window, Step.parse("1"), 1, true)
                    .thenApply(
                        answer ->
                            new Rollups.Answer(
                                Json.toBytes(new String(answer.json(), UTF_8)), answer.lacks())),
            String.class);

    assertThat(csv).contains(",'=1+2,1,1,");
  }

  @Test
  void eachPeriodHasItsOwnIndexAfterThoseOfItsChildren() {
    Hours hours = new Hours(WINDOW_MS, rig.firstWindow);
    for (long index = 0; index < 4000; index++) {
      Period period = Period.at(hours, index);
      assertThat(period.index()).isEqualTo(index);
      assertThat(period.children())
          .allMatch(child -> child instanceof Block || child.index() < period.index());
    }
  }

  private void publishFor(long ms) {
    for (long left = ms / WINDOW_MS; left > 0; left--) {
      Stream<Event> events = eventsOf(rig.latest() + 1);
      rig.publish(
          shard -> events.forEach(one -> shard.add(one.merchant(), one.region(), one.latencyUs())));
    }
  }

  /** Each window has one event of the merchant {@code a,0}, and up to two of others. */
  private static Stream<Event> eventsOf(long window) {
    return LongStream.rangeClosed(0, window % 3)
        .mapToObj(i -> new Event(0, "a," + i, "eu", (window + i) * 7919 % 100_000));
  }

  private static List<Event> eventsIn(long from, long to, List<Missing> missing) {
    return LongStream.rangeClosed(from, to)
        .filter(
            window -> missing.stream().noneMatch(run -> run.from() <= window && window <= run.to()))
        .boxed()
        .flatMap(LongRangesTest::eventsOf)
        .toList();
  }

  /** The first window of that UTC day. */
  private long midnightAgo(long days) {
    return rig.layout.windowOf((rig.layout.startOf(rig.latest()) / DAY_MS - days) * DAY_MS - 1) + 1;
  }

  private List<String> reasonsIn(long from, long to) {
    return checked(from, to).missing().stream().map(Missing::reason).toList();
  }

  private Rollup checked(long from, long to) {
    Rollup rollup = rig.ask(node -> node.rollup(from, to, LatencyQuestion.USUAL), Rollup.class);
    List<Event> events = eventsIn(from, to, rollup.missing());
    assertThat(rollup.events()).isEqualTo(events.size());
    for (WindowResult.Merchant one : rollup.topMerchants()) {
      assertThat(events.stream().filter(event -> event.merchant().equals(one.merchant())).count())
          .isBetween(one.lower(), one.upper());
    }
    long[] sorted = events.stream().mapToLong(Event::latencyUs).sorted().toArray();
    for (WindowResult.Percentile one : rollup.allRegions().percentiles()) {
      long rank = (Math.round(1000 * one.q()) * sorted.length + 999) / 1000;
      assertThat(sorted[(int) rank - 1]).isBetween(one.lowerUs(), one.upperUs());
    }
    return rollup;
  }
}
