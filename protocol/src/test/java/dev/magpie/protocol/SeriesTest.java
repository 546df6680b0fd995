package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Rollup.Missing;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesTest {
  private static final Layout LAYOUT = Layout.of(1000, 1, 1);
  private static final Missing EXPIRED = new Missing(0, 0, Missing.EXPIRED, List.of());
  private static final Missing FUTURE = new Missing(2, 2, Missing.NOT_PUBLISHED, List.of());

  private static RangeFacts facts(long from, long to, Missing... missing) {
    return RangeFacts.unread(LAYOUT, from, to, List.of(missing));
  }

  private static Series.Piece pieceOf(RangeFacts range) {
    Bounds none = new Bounds(0, 0);
    return Series.Piece.of(
        range, new BreakdownAnswer.Table(List.of(), none, List.of(), 0), none, List.of());
  }

  @Test
  void doubtfulSpansLowerAPointsCounts() {
    RangeFacts range =
        new RangeFacts(
            0, 0, 0, 1000, List.of(), List.of(), List.of(), 0, true, 0, 0, 0, 0, 0, 100, true);
    Bounds counted = new Bounds(200, 200);

    Series.Point point =
        Series.Piece.of(
                range,
                new BreakdownAnswer.Table(List.of(), counted, List.of(), 0),
                counted,
                List.of())
            .point();

    assertThat(List.of(point.events(), point.failedEvents())).containsOnly(100L);
    assertThat(point.eventsUpper()).isEqualTo(200).isEqualTo(point.failedEventsUpper());
  }

  @Test
  void onlyAPointsOwnSourceSaysWhatItLacks() {
    Missing inResult = new Missing(1, 1, Missing.SHARDS, List.of(0));
    RangeFacts.Stepped published =
        new RangeFacts.Stepped(
            facts(0, 2, inResult, FUTURE), 1, List.of(facts(0, 0), facts(1, 1, inResult)));

    Series series =
        Series.of(
            published.outsidePoints(),
            1,
            List.of(pieceOf(facts(0, 0, EXPIRED)), pieceOf(facts(1, 1))),
            points -> List.of(),
            null);

    assertThat(series.missing()).containsExactly(EXPIRED, FUTURE);
    assertThat(series.points()).extracting(Series.Point::from).containsExactly(1L);
  }
}
