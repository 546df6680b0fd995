package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.DirectLoop;
import dev.magpie.server.result.publish.SummaryRef;
import dev.magpie.server.result.publish.SummaryRef.Place;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LossChecksTest {
  private static final long FIRST_WINDOW = 1000;
  private static final int WINDOWS_A_DAY = 8640;

  @Test
  void aCheckSaysWhatReadingEachWindowWould() {
    int returns = 0;
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Logs logs = new Logs(1 + random.nextInt(20));
      for (int window = 0; window < 64; window++) {
        // A summary that came too late for its result is named by none.
        if (random.nextInt(8) == 0) {
          logs.summaries.entries.add(new byte[0]);
        }
        Place elsewhere = random.nextBoolean() ? Place.HERE : Place.NOWHERE;
        logs.publish(random.nextInt(6) > 0 ? Place.LOG : elsewhere);
      }
      logs.results.lost.set(random.nextInt(20), 20 + random.nextInt(45));
      logs.summaries.lost.set(random.nextInt(20), 20 + random.nextInt(45));
      for (int step = 0; step < 20; step++) {
        List<Gap> before = logs.gaps();
        (random.nextBoolean() ? logs.results : logs.summaries).lost.clear(random.nextInt(64));
        boolean same = logs.gaps().equals(before);
        assertThat(logs.checks.areStillLost(before)).as("seed %d", seed).isCompletedWithValue(same);
        returns += same ? 0 : 1;
      }
    }
    assertThat(returns).isBetween(1000, 9000);
  }

  @Test
  void aDayOfLostResultsTakesOneReadForEachSegment() {
    Logs logs = dayInSegmentsOfAnHour();
    logs.results.lost.set(0, WINDOWS_A_DAY);

    assertThat(logs.checks.areStillLost(logs.gaps())).isCompletedWithValue(true);

    assertThat(logs.results.reads).isEqualTo(24);
  }

  @Test
  void theResultsOfLostSummariesAreReadOnlyOnce() {
    Logs logs = dayInSegmentsOfAnHour();
    logs.summaries.lost.set(0, WINDOWS_A_DAY);

    assertThat(logs.checks.areStillLost(logs.gaps())).isCompletedWithValue(true);
    assertThat(logs.checks.areStillLost(logs.gaps())).isCompletedWithValue(true);

    assertThat(logs.results.reads).isEqualTo(24);
    assertThat(logs.summaries.reads).isEqualTo(2 * 12);
  }

  /** Every other window is so small that its summary is in its result. */
  private static Logs dayInSegmentsOfAnHour() {
    Logs logs = new Logs(WINDOWS_A_DAY / 24);
    IntStream.range(0, WINDOWS_A_DAY)
        .forEach(i -> logs.publish(i % 2 == 0 ? Place.LOG : Place.HERE));
    return logs;
  }

  private static final class Logs {
    final Log<SummaryRef> results;
    final Log<byte[]> summaries;
    final LossChecks checks;

    Logs(int segmentLength) {
      results = new Log<>(segmentLength);
      summaries = new Log<>(segmentLength);
      checks = new LossChecks(new DirectLoop(), FIRST_WINDOW, results, summaries);
    }

    void publish(Place place) {
      results.entries.add(new SummaryRef(place, summaries.entries.size(), new byte[0]));
      if (place == Place.LOG) {
        summaries.entries.add(new byte[0]);
      }
    }

    List<Gap> gaps() {
      List<Gap> gaps = new ArrayList<>();
      for (int index = 0; index < results.entries.size(); index++) {
        SummaryRef ref = results.entries.get(index);
        if (results.lost.get(index)
            || (ref.place() == Place.LOG && summaries.lost.get((int) ref.index()))) {
          long window = FIRST_WINDOW + index;
          RangeSummary.extend(gaps, List.of(new Gap(window, window, ShardSet.of(), true)));
        }
      }
      return gaps;
    }
  }

  /** A read stops at the end of a segment, and where a loss begins or ends. */
  private static final class Log<T> implements LossChecks.Reader<T> {
    final List<T> entries = new ArrayList<>();
    final BitSet lost = new BitSet();
    private final int segmentLength;
    int reads;

    Log(int segmentLength) {
      this.segmentLength = segmentLength;
    }

    @Override
    public CompletableFuture<List<T>> read(long from, long end) {
      assertThat(end).isBetween(from + 1, (long) entries.size());
      reads++;
      int first = (int) from;
      int stop = first + 1;
      while (stop < end && stop % segmentLength != 0 && lost.get(stop) == lost.get(first)) {
        stop++;
      }
      return lost.get(first)
          ? failedFuture(new LostEntries("log", first, stop))
          : completedFuture(entries.subList(first, stop));
    }
  }
}
