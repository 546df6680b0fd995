package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects consecutive ranges for one fold, in bounded memory. Regions can be retired and replaced
 * without end, so a long range may have too many, and is then refused. Not thread-safe.
 */
final class RangeMerger {
  /**
   * Parts that weigh more are folded before more are taken. A day of 16 regions weighs 20 MB. It is
   * the same on every node, since it decides which tree an answer comes from.
   */
  private static final long MAX_WEIGHT = 32 << 20;

  /** In one answer: some 6 MB of JSON, or 22 MB if the names are as long as can be. */
  private static final int MAX_REGIONS = 20_000;

  /** What a region takes in a fold, beside its bytes. */
  private static final int REGION_WEIGHT = 300;

  interface Fold {
    RangeSummary of(List<RangeSummary> parts, FoldSettings settings);
  }

  private final Context context;
  private final Fold how;
  private final long maxFoldWeight;
  private final long memory;
  private final int maxRegions;
  private final List<RangeSummary> parts = new ArrayList<>();

  /** For an answer, which is the same from every node that can give it. */
  RangeMerger(Context context) {
    this(context, RangeSummary::fold, 2 * MAX_WEIGHT, context.heap().rangeFold(), MAX_REGIONS);
  }

  private RangeMerger(Context context, Fold how, long maxFoldWeight, long memory, int maxRegions) {
    this.how = how;
    this.memory = memory;
    this.context = context;
    this.maxFoldWeight = maxFoldWeight;
    this.maxRegions = maxRegions;
  }

  /** Folds in smaller steps where this node's memory demands it, and takes any regions. */
  static RangeMerger forHistory(Context context, Fold how) {
    long memory = LargeSummaries.foldBytes(context.heap());
    return new RangeMerger(context, how, memory, memory, Integer.MAX_VALUE);
  }

  /** Throws a {@link Refusal} if the fold, or what comes of it, would take too much memory. */
  void add(RangeSummary part) {
    if (parts.size() > 1 && weightOf(parts) + weightOf(List.of(part)) > maxFoldWeight) {
      parts.add(fold());
    }
    parts.add(part);
    long weight = weightOf(parts);
    if (weight > maxFoldWeight && maxRegions == MAX_REGIONS) {
      throw tooManyRegions();
    }
    if (weight > memory) {
      throw LargeSummaries.beyondHeap();
    }
    if (weight > MAX_WEIGHT) {
      parts.add(fold());
    }
  }

  private static Refusal tooManyRegions() {
    return Refusal.invalid("to", "ends a range with too many regions; ask for a shorter one");
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Leaves it empty. */
  RangeSummary fold() {
    RangeSummary all = how.of(parts, context.foldSettings());
    if (all.regionCount() > maxRegions) {
      throw tooManyRegions();
    }
    parts.clear();
    return all;
  }

  /** A fold holds each part as it is stored, and once more by region. */
  private static long weightOf(List<RangeSummary> parts) {
    return parts.stream()
        .mapToLong(part -> 2 * part.heapBytes() + (long) REGION_WEIGHT * part.regionCount())
        .sum();
  }
}
