package dev.magpie.summary.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.Arrays;

/** Checks every promise of a summary against the sorted values themselves. */
final class Exact {
  private final long[] sorted;

  Exact(long[] values) {
    sorted = values.clone();
    Arrays.sort(sorted);
  }

  static LatencySummary summarize(LatencySettings settings, long... values) {
    LatencyRecorder recorder = new LatencyRecorder(settings);
    for (long value : values) {
      recorder.add(value);
    }
    return recorder.summarize();
  }

  /** Checks every rank near the two ends, and about 3,000 between. */
  void check(LatencySummary summary) {
    int n = sorted.length;
    assertThat(summary.count()).isEqualTo(n);
    if (summary.settings().keepsRanks()) {
      assertThat(summary.rankError()).isBetween(0.0, summary.settings().rankError());
    }
    Percentile previous = new Percentile(0, 0, 0);
    for (int rank = 1; rank <= n; rank += 1 + Math.min(rank, n - rank) / 300) {
      Percentile answer = check(summary, rank);
      require(
          answer.value() >= previous.value()
              && answer.lower() >= previous.lower()
              && answer.upper() >= previous.upper(),
          "falls as the rank rises",
          rank,
          answer);
      previous = answer;
      if (rank % 16 == 1) {
        checkAtMost(summary, at(rank));
      }
    }
  }

  Percentile check(LatencySummary summary, long rank) {
    Percentile answer = summary.atRank(rank);
    long truth = at(rank);
    require(answer.lower() <= truth && truth <= answer.upper(), "misses the truth", rank, answer);
    if (summary.settings().keepsHistogram()) {
      long width = answer.upper() - answer.lower();
      require(width == 0 || width * 128 < answer.lower(), "is too wide in value", rank, answer);
    }
    if (summary.settings().keepsRanks()) {
      boolean exact = sorted.length <= 1_024;
      long slip = exact ? 0 : (long) (summary.rankError() * (sorted.length - rank));
      require(answer.lower() >= at(rank - slip), "reaches too low in rank", rank, answer);
      require(answer.upper() <= at(rank + slip), "reaches too high in rank", rank, answer);
    }
    return answer;
  }

  private void checkAtMost(LatencySummary summary, long limit) {
    CountBounds bounds = summary.atMost(limit);
    boolean enough = bounds.lower() == 0 || at(bounds.lower()) <= limit;
    boolean noMore = bounds.upper() == sorted.length || at(bounds.upper() + 1) > limit;
    if (!enough || !noMore) {
      fail("%s are not the bounds for at most %d", bounds, limit);
    }
  }

  private long at(long rank) {
    return sorted[(int) Math.max(1, Math.min(rank, sorted.length)) - 1];
  }

  private void require(boolean holds, String complaint, long rank, Percentile answer) {
    if (!holds) {
      fail("rank %d of %d is %d, but %s %s", rank, sorted.length, at(rank), answer, complaint);
    }
  }
}
