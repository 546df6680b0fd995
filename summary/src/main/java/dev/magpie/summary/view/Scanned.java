package dev.magpie.summary.view;

import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a scan of saved events has found. A query fills the summary. A breakdown fills the view, and
 * only the summary's numbers of redated, sampled and doubtful events.
 */
public record Scanned(QuerySummary summary, ViewSummaries view) {
  public static Scanned fromBytes(byte[] summary, byte @Nullable [] view) {
    return new Scanned(
        QuerySummary.fromBytes(summary),
        view == null ? ViewSummaries.NONE : ViewSummaries.fromBytes(view));
  }

  /** The parts must have no event in common. */
  public static Scanned fold(List<Scanned> parts, FoldSettings settings, Stage stage) {
    return new Scanned(
        QuerySummary.fold(parts.stream().map(Scanned::summary).toList(), settings, stage),
        ViewSummaries.merge(parts.stream().map(Scanned::view).toList()));
  }

  public long heapBytes() {
    return summary.heapBytes() + view.heapBytes();
  }
}
