package dev.magpie.server.rollup;

import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayList;
import java.util.List;

/** Collects consecutive ranges for one fold, in bounded memory. Not thread-safe. */
final class RangeMerger {
  /** Parts beyond this are folded before more are taken. A day of 16 regions has 10 MB. */
  private static final long MAX_BYTES = 32 << 20;

  private final FoldSettings settings;
  private final List<RangeSummary> parts = new ArrayList<>();

  RangeMerger(FoldSettings settings) {
    this.settings = settings;
  }

  void add(RangeSummary part) {
    parts.add(part);
    if (parts.stream().mapToLong(RangeSummary::heapBytes).sum() > MAX_BYTES) {
      parts.add(fold());
    }
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Leaves it empty. */
  RangeSummary fold() {
    RangeSummary all = RangeSummary.fold(parts, settings);
    parts.clear();
    return all;
  }
}
