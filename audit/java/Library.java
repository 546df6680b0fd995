import dev.magpie.summary.Answer;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.wire.DamagedBytesException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Uses the summary library as its README does, beside exact counting. It prints "ok" or a complaint for each case. */
public class Library {
  private static final long WINDOW = 42;

  public static void main(String[] args) {
    Random seeds = new Random(Long.parseLong(args[0]));
    for (int i = 0; i < 40; i++) {
      long seed = seeds.nextLong();
      byte[] bytes = foldAndCheck(new Random(seed)).toBytes();
      expect(Arrays.equals(bytes, foldAndCheck(new Random(seed)).toBytes()), "the same input gave other bytes");
      for (int j = 0; j < 50; j++) {
        byte[] damaged = j % 5 == 0 ? Arrays.copyOf(bytes, seeds.nextInt(bytes.length)) : bytes.clone();
        if (j % 5 != 0) damaged[seeds.nextInt(bytes.length)] ^= (byte) (1 << seeds.nextInt(8));
        expectThrown(DamagedBytesException.class, () -> Contribution.fromBytes(damaged), "damaged bytes");
      }
    }
    FoldSettings two = FoldSettings.of(2, 2);
    for (Contribution other : List.of(sealed(two, 0, WINDOW), sealed(two, 1, WINDOW + 1), sealed(FoldSettings.of(4, 4), 1, WINDOW))) {
      expectThrown(RuntimeException.class, () -> Contribution.fold(List.of(sealed(two, 0, WINDOW), other), two, Stage.ROOT), "a part that does not fit");
    }
  }

  private static Contribution foldAndCheck(Random random) {
    int shards = 1 << random.nextInt(7);
    List<String> trees = List.of("auto", "chain", "balanced", "flat", "kary:3");
    var settings = new FoldSettings(shards, shards, trees.get(random.nextInt(5)), trees.get(random.nextInt(5)));
    List<ShardRecorder> recorders = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) recorders.add(new ShardRecorder(settings, shard));
    long[] latencies = new long[1 + random.nextInt(1 << (1 + random.nextInt(19)))];
    Map<String, Long> counts = new HashMap<>();
    double skew = random.nextDouble(1, 8);
    int kind = random.nextInt(3);
    for (int i = 0; i < latencies.length; i++) {
      String merchant = "m" + (int) (100_000 * Math.pow(random.nextDouble(), skew));
      latencies[i] = kind == 0 ? i : kind == 1 ? random.nextLong(1L << random.nextInt(41)) : (long) Math.exp(random.nextGaussian(9, 1.5));
      counts.merge(merchant, 1L, Long::sum);
      recorders.get((int) (shards * Math.pow(random.nextDouble(), 2))).add(merchant, "r", latencies[i]);
    }
    Contribution root = Contribution.fold(recorders.stream().map(r -> Contribution.fromBytes(r.seal(WINDOW).toBytes())).toList(), settings, Stage.ROOT);
    int[] thousandths = {500, 990, 999};
    Answer answer = root.answer(100, 0.5, 0.99, 0.999);
    expect(answer.events() == latencies.length, "wrong number of events");
    for (KeyCount line : answer.top()) {
      long count = counts.remove(line.name());
      expect(line.lower() <= count && count <= line.upper(), line + " is truly " + count);
    }
    expect(counts.values().stream().allMatch(count -> count <= answer.unlistedUpper()), "an unlisted merchant is too large");
    Arrays.sort(latencies);
    for (int i = 0; i < thousandths.length; i++) {
      Percentile told = answer.regions().get(0).percentiles().get(i);
      long truth = latencies[(int) ((thousandths[i] * (long) latencies.length + 999) / 1000) - 1];
      expect(told.lower() <= truth && truth <= told.upper(), told + " is truly " + truth);
    }
    return root;
  }

  private static Contribution sealed(FoldSettings settings, int shard, long window) {
    var recorder = new ShardRecorder(settings, shard);
    recorder.add("m", "r", 1);
    return recorder.seal(window);
  }

  private static void expectThrown(Class<? extends RuntimeException> type, Runnable act, String what) {
    try {
      act.run();
      expect(false, what + " passed");
    } catch (RuntimeException e) {
      expect(type.isInstance(e), what + " gave " + e);
    }
  }

  private static void expect(boolean right, String complaint) {
    System.out.println(right ? "ok" : complaint);
  }
}
