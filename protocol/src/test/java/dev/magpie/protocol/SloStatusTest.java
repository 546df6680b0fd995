package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.SloStatus.Counts;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SloStatusTest {
  private static final BigDecimal TARGET = new BigDecimal("0.999");
  private static final Missing GAP = new Missing(3, 3, Missing.SHARDS, List.of(1));

  private static RangeFacts range(
      long from,
      long to,
      List<Missing> missing,
      List<Windows> cutShort,
      long late,
      long sampled,
      long doubtful) {
    return new RangeFacts(
        from,
        to,
        from * 1000,
        (to + 1) * 1000,
        missing,
        cutShort,
        List.of(),
        late,
        true,
        late,
        0,
        0,
        sampled,
        0,
        doubtful,
        cutShort.isEmpty());
  }

  private static RangeFacts whole(long late, long doubtful) {
    return range(0, 9, List.of(), List.of(), late, 0, doubtful);
  }

  private static Counts counts(long events, long bad) {
    return new Counts(events, bad, bad, 0, List.of());
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 1, 0, 0, met",
    "999, 1, 0, 0, missed",
    "0, 0, 0, 0, met",
    // A double cannot tell these two apart.
    "1000000000000000000, 1000000000000000, 0, 0, met",
    "1000000000000000000, 1000000000000001, 0, 0, missed",
    "1000, 1, 1, 0, unproven",
    "999, 1, 1, 0, unproven",
    "998, 1, 1, 0, missed",
    "2000, 1, 1, 0, met",
    "999, 1, 0, 1, unproven",
    "1000, 1, 0, 1, unproven"
  })
  void aVerdictHoldsAtTheWorstOfItsBounds(
      long events, long bad, long late, long doubtful, String verdict) {
    assertThat(SloStatus.of(TARGET, whole(late, doubtful), counts(events, bad)).verdict())
        .isEqualTo(verdict);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void nothingIsProvedBesideEventsThatNobodyCounted(long bad) {
    assertThat(
            List.of(
                SloStatus.of(
                    TARGET, range(0, 9, List.of(GAP), List.of(), 0, 0, 0), counts(1000, bad)),
                SloStatus.of(
                    TARGET,
                    range(0, 9, List.of(), List.of(new Windows(2, 2)), 0, 0, 0),
                    counts(1000, bad)),
                SloStatus.of(TARGET, range(0, 9, List.of(), List.of(), 0, 1, 0), counts(1000, bad)),
                SloStatus.of(TARGET, whole(0, 0), new Counts(1000, bad, bad, 0, List.of(GAP)))))
        .extracting(SloStatus::verdict)
        .containsOnly(SloStatus.UNPROVEN);
  }

  @Test
  void theBudgetAndTheShareFollowFromTheCounts() {
    SloStatus status = SloStatus.of(TARGET, whole(0, 0), counts(12_000, 3));
    assertThat(status.burn()).isEqualTo(0.25);
    assertThat(status.budgetLeft()).isEqualTo(0.75);
    assertThat(status.good()).isEqualTo(new SloStatus.Share(0.99975, 0.99975));
    assertThat(SloStatus.of(TARGET, whole(0, 0), counts(3, 1)).good())
        .isEqualTo(new SloStatus.Share(0.666666666666666, 0.666666666666667));
  }

  @Test
  void theGapsOfARangeAndOfItsViewAreJoined() {
    RangeFacts range =
        range(0, 9, List.of(new Missing(0, 1, Missing.EXPIRED, List.of()), GAP), List.of(), 0, 0, 0)
            .lacking(
                List.of(
                    new Missing(-5, 2, Missing.NOT_STORED, List.of()),
                    new Missing(3, 4, Missing.SHARDS, List.of(0))));
    assertThat(range.missing())
        .containsExactly(
            new Missing(0, 1, Missing.EXPIRED, List.of()),
            new Missing(2, 2, Missing.NOT_STORED, List.of()),
            new Missing(3, 3, Missing.SHARDS, List.of(0, 1)),
            new Missing(4, 4, Missing.SHARDS, List.of(0)));
    assertThat(range.windows()).isEqualTo(7);
  }

  @Test
  void aWindowThatOnlyTheViewHasIsCountedAndNotListedAsMissing() {
    Missing noSummary = new Missing(2, 4, Missing.NOT_STORED, List.of());
    Missing noView = new Missing(4, 4, Missing.NOT_STORED, List.of());

    SloStatus status =
        SloStatus.of(
            TARGET,
            range(0, 9, List.of(noSummary), List.of(), 0, 0, 0),
            counts(9, 0).lacking(List.of(noView)));

    assertThat(status.missing()).containsExactly(noView);
    assertThat(status.cutShort()).containsExactly(new Windows(2, 3));
    assertThat(status.verdict()).isEqualTo(SloStatus.UNPROVEN);
  }

  @Test
  void aViewIsNotBlamedForAWindowThatWasPublishedWithoutAnyShard() {
    RangeFacts range =
        range(
            0,
            9,
            List.of(GAP, new Missing(4, 4, Missing.SHARDS, List.of(0, 1))),
            List.of(),
            0,
            0,
            0);

    assertThat(range.unexplained(List.of(new Missing(3, 4, Missing.NOT_STORED, List.of())), 2))
        .containsExactly(new Missing(3, 3, Missing.NOT_STORED, List.of()));
  }

  @Test
  void aReportShowsTheTimesThatHaveNoPoint() {
    Slo.Listed slo = new Slo.Listed("a", Map.of(), 0, 1, TARGET, 1, 0);
    RangeFacts all =
        range(
            0, 9, List.of(new Missing(5, 9, Missing.NOT_PUBLISHED, List.of())), List.of(), 0, 0, 0);
    RangeFacts.Stepped stepped =
        new RangeFacts.Stepped(all, 5, List.of(range(0, 4, List.of(), List.of(), 0, 0, 0)));
    SloStatus status = SloStatus.of(slo, null, stepped, List.of(counts(100, 1)), true);
    assertThat(status.verdict()).isEqualTo(SloStatus.UNPROVEN);
    assertThat(status.toCsv().lines())
        .containsExactly(
            "start,end,events_lower,events_upper,bad_lower,bad_upper,slow,failed,good_lower,good_upper,burn,verdict,status",
            "1970-01-01T00:00:00Z,1970-01-01T00:00:05Z,100,100,1,1,1,0,0.99,0.99,10,missed,complete",
            "1970-01-01T00:00:05Z,1970-01-01T00:00:10Z,,,,,,,,,,unproven,not_published");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{}",
        "{'under_us':1,'target':99.9,'period_ms':1}",
        "{'under_us':1,'target':1e-999999999,'period_ms':1}",
        "{'under_us':1,'target':0.9,'period_ms':1,'merchant':['a']}",
        "{'under_us':1,'target':0.9,'period_ms':1,'merchants':[null]}",
        "{'under_us':1,'target':0.9,'period_ms':1,'where':{'a':[]}}",
        "{'under_us':1,'target':0.9,'period_ms':1,'where':{'A':['b']}}"
      })
  void aBadDefinitionIsRefused(String json) {
    assertThatThrownBy(() -> Slo.parse(json.replace('\'', '"').getBytes(UTF_8)))
        .isInstanceOfSatisfying(Refusal.class, why -> assertThat(why.status()).isEqualTo(400));
  }
}
