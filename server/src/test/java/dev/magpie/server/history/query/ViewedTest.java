package dev.magpie.server.history.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a scan may answer for the windows 0 to 99 in place of a view by merchant and region. */
class ViewedTest {
  private static final Selection KEPT = Selection.of("merchant", "region");
  private static final Missing BEFORE_VIEW = new Missing(0, 9, Missing.BEFORE_FIRST, List.of());

  private static RangeFacts lacking(Missing... missing) {
    return RangeFacts.unread(Layout.of(1000, 1, 1), 0, 99, List.of(missing));
  }

  private static Viewed viewed(Selection asked, long dropped, Missing... missing) {
    Bounds events = new Bounds(5, 5 + dropped);
    return new Viewed(
        new Viewed.Source("v", View.of(KEPT), 10),
        asked,
        lacking(missing),
        new BreakdownAnswer.Table(asked.by(), events, List.of(), dropped),
        events);
  }

  @Test
  void aYoungViewGivesWayOnlyWhileItsFirstEventsAreKept() {
    assertThat(viewed(KEPT, 0, BEFORE_VIEW).isWorseThanScan(5)).isTrue();
    assertThat(viewed(KEPT, 0, BEFORE_VIEW).isWorseThanScan(10)).isFalse();
    assertThat(viewed(KEPT, 0, BEFORE_VIEW).isWorseThanScan(50)).isFalse();
  }

  @Test
  void aViewThatIsOnlyBehindDoesNotGiveWay() {
    assertThat(
            viewed(KEPT, 0, new Missing(98, 99, Missing.NOT_FOLDED, List.of())).isWorseThanScan(0))
        .isFalse();
  }

  @Test
  void droppedRowsCallForAScanOnlyIfTheQuestionHasFewer() {
    assertThat(viewed(Selection.of("region"), 7).isWorseThanScan(0)).isTrue();
    assertThat(viewed(Selection.of("region"), 7).isWorseThanScan(1)).isFalse();
    assertThat(viewed(Selection.of("region"), 0).isWorseThanScan(0)).isFalse();
    assertThat(viewed(KEPT, 7).isWorseThanScan(0)).isFalse();
  }

  @Test
  void aScanMustHaveAllThatTheViewHas() {
    Viewed viewed = viewed(KEPT, 0, BEFORE_VIEW);

    assertThat(viewed.isCoveredBy(lacking(new Missing(0, 9, Missing.EXPIRED, List.of())))).isTrue();
    assertThat(viewed.isCoveredBy(lacking(new Missing(0, 10, Missing.EXPIRED, List.of()))))
        .isFalse();
    assertThat(viewed.isCoveredBy(lacking(new Missing(50, 50, Missing.SHARDS, List.of(0)))))
        .isFalse();
  }
}
