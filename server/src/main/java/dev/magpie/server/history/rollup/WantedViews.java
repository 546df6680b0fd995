package dev.magpie.server.history.rollup;

import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reader takes of each stored summary.
 *
 * @param views null for all
 * @param label if it is given, the built-in view is wanted only for this label
 */
record WantedViews(@Nullable List<View> views, @Nullable String label) {
  static final WantedViews ALL = new WantedViews(null, null);

  /** In the sum, and in the part that is being added. */
  private static final long OBJECTIVE_ROW_BYTES = 1200;

  /** Of one stored view, at all of its limits. */
  private static final long MOST_PART_BYTES = 20 << 20;

  ViewSummaries pick(ViewSummaries all) {
    ViewSummaries some = views == null ? all : all.only(views);
    return label == null ? some : some.onlyLabel(label);
  }

  /** What merging them in this room takes. Views are decoded one at a time. */
  long decodedBytes(long roomBytes) {
    return views != null && views.stream().allMatch(View::isObjective)
        ? OBJECTIVE_ROW_BYTES * views.stream().mapToInt(View::rows).max().orElse(0)
        : roomBytes + Math.min(roomBytes, MOST_PART_BYTES);
  }
}
