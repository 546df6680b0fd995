import dev.magpie.summary.Answer;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.latency.Percentile;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Takes the summary library past 2^31 and 2^32 events, beside exact counting. It prints "ok" or a complaint for each case. */
public class LargeCounts {
  private static final int MERCHANTS = 1 << 14;
  private static final int LATENCIES = 1 << 12;
  private static final int[] THOUSANDTHS = {500, 990, 999};
  private static final byte[][] NAMES = IntStream.range(0, MERCHANTS).mapToObj(i -> ("" + i).getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);

  /** Exact counts, by the index of each merchant and each latency. */
  private record Truth(long[] merchants, long[] latencies) {
    Truth() {
      this(new long[MERCHANTS], new long[LATENCIES]);
    }

    Truth plus(Truth other) {
      Truth sum = new Truth();
      Arrays.setAll(sum.merchants, i -> merchants[i] + other.merchants[i]);
      Arrays.setAll(sum.latencies, i -> latencies[i] + other.latencies[i]);
      return sum;
    }

    long events() {
      return Arrays.stream(merchants).sum();
    }
  }

  public static void main(String[] args) {
    var random = new SplittableRandom(Long.parseLong(args[0]));
    mergeAgainAndAgain(random);
    fillTwoShards(random, (1L << 31) + (1L << 27));
  }

  private static long latency(int index) {
    return (long) index * index * index;
  }

  /** Each summary is the sum of the two before it, until the counts pass 2^50. */
  private static void mergeAgainAndAgain(SplittableRandom random) {
    List<CounterSummary> counters = new ArrayList<>();
    List<LatencySummary> latencies = new ArrayList<>();
    List<Truth> truths = new ArrayList<>();
    for (int part = 0; part < 2; part++) {
      var table = new CounterTable(CounterTable.DEFAULT_CAPACITY);
      var recorder = new LatencyRecorder();
      var truth = new Truth();
      for (int i = 0; i < 1_000_000; i++) {
        int merchant = random.nextInt(1 + random.nextInt(1 << random.nextInt(15)));
        int index = random.nextInt(LATENCIES >> part);
        table.add(NAMES[merchant], 0, NAMES[merchant].length);
        recorder.add(latency(index));
        truth.merchants[merchant]++;
        truth.latencies[index]++;
      }
      counters.add(table.summarize(0, 1, 1024));
      latencies.add(recorder.summarize());
      truths.add(truth);
    }
    for (int i = 2; truths.get(i - 1).events() < 1L << 50; i++) {
      counters.add(CounterSummary.fromBytes(CounterSummary.merge(List.copyOf(counters.subList(i - 2, i)), 4096).toBytes()));
      latencies.add(LatencySummary.fromBytes(LatencySummary.merge(List.copyOf(latencies.subList(i - 2, i))).toBytes()));
      truths.add(truths.get(i - 2).plus(truths.get(i - 1)));
      expect(latencies.get(i).count() == truths.get(i).events(), "a merge has a wrong number of latencies");
      check(truths.get(i), counters.get(i).total(), counters.get(i).top(100), IntStream.of(THOUSANDTHS).mapToDouble(q -> q / 1000.0).mapToObj(latencies.get(i)::quantile).toList());
    }
  }

  /** In each shard, one merchant and one latency come over 2^31 times. The shards then make a window, and that a range. */
  private static void fillTwoShards(SplittableRandom random, long events) {
    FoldSettings settings = FoldSettings.of(2, 2);
    List<Truth> truths = List.of(new Truth(), new Truth());
    List<SplittableRandom> randoms = List.of(random.split(), random.split());
    List<Contribution> parts = IntStream.range(0, 2).parallel().mapToObj(shard -> {
      var recorder = new ShardRecorder(settings, shard);
      ShardRecorder.Region region = recorder.region("r");
      for (long i = 0; i < events; i++) {
        int merchant = i % 32 == 0 ? randoms.get(shard).nextInt(MERCHANTS) : 7;
        int index = i % 32 == 0 ? randoms.get(shard).nextInt(LATENCIES) : 100;
        recorder.add(NAMES[merchant], 0, NAMES[merchant].length, region, latency(index));
        truths.get(shard).merchants[merchant]++;
        truths.get(shard).latencies[index]++;
      }
      return Contribution.fromBytes(recorder.seal(42).toBytes());
    }).toList();
    Contribution root = Contribution.fromBytes(Contribution.fold(parts, settings, Stage.ROOT).toBytes());
    Truth truth = truths.get(0).plus(truths.get(1));
    Answer answer = root.answer(100, 0.5, 0.99, 0.999);
    check(truth, answer.events(), new TopKeys(answer.top(), answer.unlistedUpper()), answer.regions().get(0).percentiles());
    RangeSummary range = RangeSummary.fromBytes(
        RangeSummary.fold(List.of(RangeSummary.of(root, events), RangeSummary.withoutShards(settings, 43)), settings).toBytes());
    expect(range.redated() == events && range.regions(0.5).get(0).events() == truth.events(), "a range has wrong totals");
    check(truth, range.events(), range.top(100), range.regions(0.5, 0.99, 0.999).get(0).percentiles());
  }

  private static void check(Truth truth, long events, TopKeys top, List<Percentile> percentiles) {
    expect(events == truth.events(), events + " events are truly " + truth.events());
    long[] unlisted = truth.merchants.clone();
    for (KeyCount line : top.entries()) {
      long count = truth.merchants[Integer.parseInt(line.name())];
      unlisted[Integer.parseInt(line.name())] = 0;
      expect(line.lower() <= count && count <= line.upper(), line + " is truly " + count);
      expect(!line.certain() || Arrays.stream(truth.merchants).filter(other -> other > count).count() < 100, line + " is not in the top 100");
    }
    expect(Arrays.stream(unlisted).allMatch(count -> count <= top.unlistedUpper()), "an unlisted merchant is too large");
    for (int i = 0; i < THOUSANDTHS.length; i++) {
      int index = 0;
      for (long rank = (THOUSANDTHS[i] * events + 999) / 1000; rank > truth.latencies[index]; ) rank -= truth.latencies[index++];
      Percentile told = percentiles.get(i);
      expect(told.lower() <= latency(index) && latency(index) <= told.upper(), told + " of " + events + " is truly " + latency(index));
    }
  }

  private static void expect(boolean right, String complaint) {
    System.out.println(right ? "ok" : complaint);
  }
}
