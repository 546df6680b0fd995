package dev.magpie.server.history.query;

import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.RangeAnswer;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.Set;

/** What one view says to a question, and how that compares with what another source could say. */
public record Viewed(
    Source source,
    Selection asked,
    RangeFacts range,
    BreakdownAnswer.Table table,
    Bounds failedEvents) {
  /** A view as readers know it. {@code since} is its first window. */
  public record Source(String name, View view, long since) {
    public static final Source BUILT_IN = new Source("(labels)", View.LABELS, Long.MIN_VALUE);
  }

  public BreakdownAnswer answer(int top) {
    return BreakdownAnswer.of(range, source.name, null, table.top(top));
  }

  /** The same conditions, by region. */
  public Selection byRegion() {
    return new Selection(List.of(Conditions.REGION), asked.where());
  }

  /** By how many events the rows that the view has dropped widen its answer. 0 if it is exact. */
  public long width() {
    long ofRows =
        table.rows().stream()
            .mapToLong(row -> row.events().upper() - row.events().lower())
            .max()
            .orElse(0);
    return table.events().upper() - table.events().lower() + ofRows + table.unlistedUpper();
  }

  /** Whether events that are kept from this window on should give all of this answer, and more. */
  public boolean isWorseThanScan(long keptFrom) {
    if (range.windows() == 0) {
      return true;
    }
    long first = range.from();
    for (Missing run : range.missing()) {
      first = run.whole() && run.from() == first ? run.to() + 1 : first;
    }
    return first >= keptFrom && (lacksWindowsFrom(keptFrom) || (width() > 0 && asksForFewerRows()));
  }

  private boolean lacksWindowsFrom(long window) {
    Set<String> passing = Set.of(Missing.NOT_PUBLISHED, Missing.NOT_FOLDED);
    return range.missing().stream()
        .anyMatch(run -> run.whole() && run.to() >= window && !passing.contains(run.reason()));
  }

  /** If not, a scan would have to drop rows as the view did. */
  private boolean asksForFewerRows() {
    Selection kept = source.view.selection();
    boolean splitsAllMerchants =
        asked.by().contains(Conditions.MERCHANT) && !asked.where().containsKey(Conditions.MERCHANT);
    return !splitsAllMerchants
        && (!asked.where().equals(kept.where()) || !asked.by().containsAll(kept.by()));
  }

  /** Whether the other answer has every shard of every window that this one has. */
  public boolean isCoveredBy(RangeAnswer other) {
    return range.lacking(other.missing()).missing().equals(range.missing());
  }
}
