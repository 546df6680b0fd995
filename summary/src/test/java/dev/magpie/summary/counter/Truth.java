package dev.magpie.summary.counter;

import static dev.magpie.summary.counter.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Exact counts, and the judge of an answer. */
final class Truth {
  private final Map<String, Long> counts = new HashMap<>();

  static Truth sum(List<Truth> parts) {
    Truth sum = new Truth();
    parts.forEach(part -> part.counts.forEach(sum::add));
    return sum;
  }

  void add(String key, long count) {
    counts.merge(key, count, Long::sum);
  }

  long total() {
    return counts.values().stream().mapToLong(count -> count).sum();
  }

  int keys() {
    return counts.size();
  }

  List<Long> descending() {
    return counts.values().stream().sorted(Comparator.reverseOrder()).toList();
  }

  /** The least of (events outside the j heaviest keys) / (divisor - j), over all j. */
  long residualBound(int divisor) {
    List<Long> sorted = descending();
    long rest = total();
    long bound = rest / divisor;
    for (int j = 1; j < divisor && j <= sorted.size(); j++) {
      rest -= sorted.get(j - 1);
      bound = Math.min(bound, rest / (divisor - j));
    }
    return bound;
  }

  /** Checks everything that an answer to top(k) promises. */
  void check(TopKeys top, int k, long maxError) {
    List<Long> sorted = descending();
    long kth = k <= sorted.size() ? sorted.get(k - 1) : 0;
    Map<String, Long> unlisted = new HashMap<>(counts);
    long previous = Long.MAX_VALUE;
    for (KeyCount line : top.entries()) {
      String key = text(line.key());
      long count = counts.getOrDefault(key, 0L);
      assertTrue(unlisted.remove(key, count), () -> line + " is invented or repeated");
      assertTrue(line.lower() <= count && count <= line.upper(), () -> line + " misses " + count);
      assertTrue(line.upper() - line.lower() <= maxError, () -> line + " is too wide");
      assertTrue(!line.certain() || count >= kth, () -> line + " is below " + kth);
      assertTrue(line.count() <= previous, () -> line + " is out of order");
      assertTrue(line.lower() <= line.count() && line.count() <= line.upper());
      previous = line.count();
    }
    assertThat(top.entries().size()).isLessThanOrEqualTo(k);
    assertThat(unlisted.values().stream().mapToLong(count -> count).max().orElse(0))
        .isLessThanOrEqualTo(top.unlistedUpper());
  }
}
