package dev.magpie.lab.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExactTallyTest {
  @Test
  void latenciesKeepTheirExactRanksWhenTheyAreCountedAndMerged() {
    long[] values =
        new Random(1).doubles(1_500_000).mapToLong(share -> (long) Math.exp(14 * share)).toArray();
    Latencies all = new Latencies();
    int from = 0;
    for (int to : new int[] {1000, 600_000, 700_000, values.length}) {
      Latencies part = new Latencies();
      Arrays.stream(values, from, to).forEach(part::add);
      all.addAll(part);
      from = to;
    }

    Arrays.sort(values);
    for (int rank = values.length; rank > 0; rank -= 14_999) {
      assertThat(all.smallest(rank)).isEqualTo(values[rank - 1]);
    }
    assertThat(all.heapBytes()).isLessThan(2L * values.length);
  }

  @Test
  void aWholeBatchCountsAsItsEventsDoOneByOne() {
    BatchBuilder builder = new BatchBuilder();
    ExactTally oneByOne = new ExactTally();
    for (int i = 0; i < 500; i++) {
      Event event = new Event(i, "m" + i * i % 70, "r" + i % 3, i, i % 9 == 4);
      builder.add(event);
      oneByOne.add(event, false);
    }
    ExactTally whole = new ExactTally();
    whole.add(Batch.parse(builder.toColumns(new BatchId("s", "t", 0), 0, 0, 0)));

    assertThat(whole.events()).isEqualTo(500);
    assertThat(whole.sources()).isEqualTo(1);
    assertThat(whole.top(100)).containsExactlyInAnyOrderElementsOf(oneByOne.top(100));
    assertThat(whole.failedIn("r1")).isPositive().isEqualTo(oneByOne.failedIn("r1"));
    assertThat(whole.regions().values()).map(r -> r.smallest(100)).containsOnly(297L, 298L, 299L);
  }

  @Test
  void mergedTalliesAgreeWithAMapAndASortedList() {
    SplittableRandom random = new SplittableRandom(1);
    List<ExactTally> parts = List.of(new ExactTally(), new ExactTally(), new ExactTally());
    Map<String, Long> counts = new HashMap<>();
    List<Long> latencies = new ArrayList<>();
    // Enough names that some share their 32 bits of hash.
    for (int i = 0; i < 600_000; i++) {
      String merchant = "é".repeat(i % 97 == 0 ? 59 : 0) + random.nextInt(1 << random.nextInt(30));
      long latencyUs = random.nextLong(1L << random.nextInt(41));
      parts.get(random.nextInt(3)).add(new Event(0, merchant, "eu", latencyUs), i % 10 == 0);
      counts.merge(merchant, 1L, Long::sum);
      latencies.add(latencyUs);
    }
    ExactTally tally = new ExactTally();
    parts.forEach(tally::addAll);

    assertThat(tally.events()).isEqualTo(600_000);
    assertThat(tally.redatedEvents()).isEqualTo(60_000);
    assertThat(tally.merchants()).isEqualTo(counts.size());
    counts.forEach((merchant, count) -> assertThat(tally.countOf(merchant)).isEqualTo(count));
    assertThat(tally.countOf("absent")).isZero();
    assertThat(tally.top(101).stream().map(ExactTally.Count::count))
        .isEqualTo(counts.values().stream().sorted(Comparator.reverseOrder()).limit(101).toList());
    latencies.sort(null);
    Latencies eu = tally.regions().values().iterator().next();
    for (int rank = 1; rank <= 600_000; rank += rank < 599_990 ? 9_836 : 1) {
      assertThat(eu.smallest(rank)).isEqualTo(latencies.get(rank - 1));
    }
  }
}
