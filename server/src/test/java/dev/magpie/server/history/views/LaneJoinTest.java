package dev.magpie.server.history.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaneJoinTest {
  private static final View DECLARED = View.of(Selection.of("merchant"));

  private final List<String> judged = new ArrayList<>();
  private final LaneJoin join =
      new LaneJoin(
          10_000,
          (window, views) -> judged.add(window + (views.lacksWholly(DECLARED) ? " alone" : "")));

  @Test
  void aWindowIsJudgedOnceWithBothLanesOrAWindowLaterWithoutTheSecond() {
    add(1, View.LABELS, true);
    add(2, View.LABELS, false);
    add(2, DECLARED, true);
    add(3, View.LABELS, false);
    add(4, View.LABELS, false);
    add(3, DECLARED, true);
    add(4, DECLARED, true);

    assertThat(judged).containsExactly("1 alone", "2", "3 alone", "4");
  }

  private void add(long window, View view, boolean isLast) {
    join.add(window, ViewSummaries.empty(List.of(view), window, window, ShardSet.of(0), 1), isLast);
  }
}
