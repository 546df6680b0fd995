package dev.magpie.compare;

import static dev.magpie.compare.Accuracy.LAYOUT;

import dev.magpie.lab.shapes.Sample;
import dev.magpie.protocol.WindowResult;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.tree.MergePlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.apache.datasketches.common.ArrayOfStringsSerDe;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.ItemsSketch;

/**
 * The top 100 of Magpie's counter table and of DataSketches' ItemsSketch, through the same tree.
 */
final class CountScores {
  /** It fills three quarters of them, which is as many keys as Magpie's table holds. */
  private static final int ITEMS_SKETCH_SLOTS = 8192;

  private static final FoldSettings SETTINGS = FoldSettings.of(LAYOUT.shards(), LAYOUT.spread());

  private static final class Score {
    final LongSummaryStatistics shardBytes = new LongSummaryStatistics();
    long widest;
    long largestError;
    int exact;
    int listed;
    long fastestFoldNanos = Long.MAX_VALUE;

    void add(long estimate, long lower, long upper, long truth) {
      if (truth < lower || truth > upper) {
        throw new AssertionError(truth + " is outside [" + lower + ", " + upper + "]");
      }
      widest = Math.max(widest, upper - lower);
      largestError = Math.max(largestError, Math.abs(estimate - truth));
      exact += lower == upper ? 1 : 0;
      listed++;
    }

    <T> T fold(List<T> leaves, MergePlan.Merge<T> merge) {
      long start = System.nanoTime();
      T root = SETTINGS.counterShape().plan(new long[leaves.size()]).execute(leaves, merge);
      fastestFoldNanos = Math.min(fastestFoldNanos, System.nanoTime() - start);
      return root;
    }

    String line(String title) {
      return String.format(
          Locale.ROOT,
          "| %s | %,d | %,d | %d of %d | %.1f | %.0f |\n",
          title,
          widest,
          largestError,
          exact,
          listed,
          shardBytes.getAverage() / 1e3,
          fastestFoldNanos / 1e6);
    }
  }

  private final Score magpie = new Score();
  private final Score itemsSketch = new Score();

  void add(Sample sample, int[][] shards) {
    Map<String, Long> truth = sample.exactCounts();
    addMagpie(sample, shards, truth);
    addItemsSketch(sample, shards, truth);
  }

  String table() {
    return "| counts | Widest interval | Largest error | Proved exact | KB a shard | Fold ms |\n"
        + "|---|--:|--:|--:|--:|--:|\n"
        + magpie.line("Magpie")
        + itemsSketch.line("ItemsSketch (8,192 slots)");
  }

  private void addMagpie(Sample sample, int[][] shards, Map<String, Long> truth) {
    List<CounterSummary> leaves = new ArrayList<>();
    for (int shard = 0; shard < shards.length; shard++) {
      CounterTable table = new CounterTable(CounterTable.DEFAULT_CAPACITY);
      for (int event : shards[shard]) {
        table.add(sample.merchantBytes(event), 0, sample.merchantBytes(event).length);
      }
      leaves.add(
          table.summarize(shard % LAYOUT.columns(), LAYOUT.columns(), CounterTable.DEFAULT_KEEP));
      magpie.shardBytes.accept(leaves.get(shard).toBytes().length);
    }
    CounterSummary root =
        magpie.fold(
            leaves, (inputs, share) -> CounterSummary.merge(inputs, Contribution.MERGE_KEEP));
    for (KeyCount line : root.top(WindowResult.TOP).entries()) {
      magpie.add(line.count(), line.lower(), line.upper(), truth.getOrDefault(line.name(), 0L));
    }
  }

  private void addItemsSketch(Sample sample, int[][] shards, Map<String, Long> truth) {
    List<ItemsSketch<String>> leaves = new ArrayList<>();
    for (int[] events : shards) {
      ItemsSketch<String> sketch = new ItemsSketch<>(ITEMS_SKETCH_SLOTS);
      for (int event : events) {
        sketch.update(sample.merchant(event));
      }
      leaves.add(sketch);
      itemsSketch.shardBytes.accept(sketch.toByteArray(new ArrayOfStringsSerDe()).length);
    }
    ItemsSketch<String> root =
        itemsSketch.fold(
            leaves, (inputs, share) -> inputs.stream().reduce(ItemsSketch::merge).orElseThrow());
    List.of(root.getFrequentItems(0, ErrorType.NO_FALSE_NEGATIVES)).stream()
        .sorted(Comparator.comparingLong(line -> -line.getEstimate()))
        .limit(WindowResult.TOP)
        .forEach(
            line ->
                itemsSketch.add(
                    line.getEstimate(),
                    line.getLowerBound(),
                    line.getUpperBound(),
                    truth.getOrDefault(line.getItem(), 0L)));
  }
}
