package dev.magpie.summary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.Percentile;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** Random settings and a hostile stream from a seed, with every event kept for exact answers. */
final class RandomWindow {
  private static final List<String> TREES =
      List.of(
          "auto",
          "chain",
          "heaviest-first",
          "balanced",
          "kary:3",
          "huffman",
          "flat",
          "flat/3/chain");

  /** In thousandths, so that the test's own rank arithmetic is in whole numbers. */
  private static final int[] QUANTILES = {1, 70, 500, 990, 999, 1000};

  /** A histogram alone bounds values only. */
  static final double NO_RANK_BOUND = Double.POSITIVE_INFINITY;

  private record Event(String merchant, String region, long latency) {}

  final Random random;
  final FoldSettings settings;
  final long window;
  private final List<List<Event>> eventsByShard = new ArrayList<>();

  RandomWindow(long seed, int maxEvents) {
    this(seed, maxEvents, false);
  }

  RandomWindow(long seed, int maxEvents, boolean histogramOnly) {
    random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
    window = random.nextLong();
    int spread = pick(List.of(1, 2, 3, 16));
    int columns = pick(List.of(1, 2, 5, 16));
    settings = new FoldSettings(spread * columns, spread, pick(TREES), pick(TREES), histogramOnly);
    fill(maxEvents);
  }

  /** Another window of the same cluster. */
  RandomWindow(Random random, FoldSettings settings, long window, int maxEvents) {
    this.random = random;
    this.settings = settings;
    this.window = window;
    fill(maxEvents);
  }

  private void fill(int maxEvents) {
    int spread = settings.spread();
    int columns = settings.columns();
    for (int shard = 0; shard < settings.shards(); shard++) {
      eventsByShard.add(new ArrayList<>());
    }
    int events = random.nextInt(4) == 0 ? random.nextInt(300) : random.nextInt(maxEvents);
    IntFunction<String> merchants = merchants(events);
    IntToLongFunction latencies = latencies(events);
    int regions = pick(List.of(1, 3, 40));
    for (int i = 0; i < events; i++) {
      String merchant = merchants.apply(i);
      // Skewed, so that some shards and regions are heavy and others tiny or empty.
      int shard = skewed(spread) * columns + Math.floorMod(merchant.hashCode(), columns);
      eventsByShard
          .get(shard)
          .add(new Event(merchant, "é" + skewed(regions), latencies.applyAsLong(i)));
    }
  }

  List<Contribution> leaves() {
    return recorders().stream().map(recorder -> recorder.seal(window)).toList();
  }

  List<ShardRecorder> recorders() {
    List<ShardRecorder> recorders = emptyRecorders();
    record(recorders, 0, 1);
    return recorders;
  }

  List<ShardRecorder> emptyRecorders() {
    List<ShardRecorder> recorders = new ArrayList<>();
    for (int shard = 0; shard < settings.shards(); shard++) {
      recorders.add(new ShardRecorder(settings, shard));
      recorders.get(shard).region("idle");
    }
    return recorders;
  }

  /** Gives each shard those of its events that lie between two fractions of them. */
  void record(List<ShardRecorder> recorders, double from, double to) {
    for (int shard = 0; shard < settings.shards(); shard++) {
      List<Event> events = eventsByShard.get(shard);
      for (Event event : events.subList((int) (from * events.size()), (int) (to * events.size()))) {
        recorders.get(shard).add(event.merchant, event.region, event.latency);
      }
    }
  }

  /** Records the events from a fraction on, with their latencies in the shard's group. */
  void recordShared(List<ShardRecorder> recorders, IntFunction<GroupFold> groupOf, double from) {
    for (int shard = 0; shard < settings.shards(); shard++) {
      List<Event> events = eventsByShard.get(shard);
      CountQueue counts = recorders.get(shard).newCountQueue();
      for (Event event : events.subList((int) (from * events.size()), events.size())) {
        byte[] name = event.merchant.getBytes(StandardCharsets.UTF_8);
        counts.add(name, 0, name.length, 1);
        groupOf.apply(shard).region(event.region).add(event.latency);
      }
      counts.release();
    }
  }

  /** Folds through all three stages in random batches, with each result sent as bytes. */
  Contribution foldInStages(List<Contribution> leaves) {
    List<Contribution> parts = leaves;
    for (Stage stage : List.of(Stage.GROUP, Stage.NODE, Stage.NODE, Stage.ROOT)) {
      List<Contribution> waiting = new ArrayList<>(parts);
      Collections.shuffle(waiting, random);
      parts = new ArrayList<>();
      while (!waiting.isEmpty()) {
        int size = stage == Stage.ROOT ? waiting.size() : 1 + skewed(Math.min(24, waiting.size()));
        List<Contribution> batch = waiting.subList(0, size);
        parts.add(Contribution.fromBytes(Contribution.fold(batch, settings, stage).toBytes()));
        batch.clear();
      }
    }
    return parts.get(0);
  }

  /** Checks every claim of the answer against the events of the shards that it names. */
  void check(Contribution root, int topK) {
    Map<String, Long> counts = new HashMap<>();
    Map<String, List<Long>> latencies = new TreeMap<>();
    tally(root.shards(), counts, latencies);
    Answer answer = root.answer(topK, quantiles());
    assertThat(root.window()).isEqualTo(window);
    assertThat(answer.events()).isEqualTo(counts.values().stream().mapToLong(n -> n).sum());
    checkCounts(answer.top(), answer.unlistedUpper(), counts, topK);
    checkRegions(answer.regions(), latencies, settings.histogramOnly() ? NO_RANK_BOUND : 0.02);
  }

  void tally(ShardSet shards, Map<String, Long> counts, Map<String, List<Long>> latencies) {
    for (int shard : shards.stream().toArray()) {
      for (Event event : eventsByShard.get(shard)) {
        counts.merge(event.merchant, 1L, Long::sum);
        latencies.computeIfAbsent(event.region, name -> new ArrayList<>()).add(event.latency);
      }
    }
  }

  static double[] quantiles() {
    return Arrays.stream(QUANTILES).mapToDouble(q -> q / 1000.0).toArray();
  }

  static void checkRegions(
      List<Answer.Region> regions, Map<String, List<Long>> latencies, double rankError) {
    assertThat(regions.stream().map(Answer.Region::name))
        .containsExactlyElementsOf(latencies.keySet());
    latencies.forEach(
        (name, values) ->
            checkRegion(
                regions.stream().filter(r -> r.name().equals(name)).findAny().orElseThrow(),
                values.stream().mapToLong(value -> value).sorted().toArray(),
                rankError));
  }

  static void checkCounts(
      List<KeyCount> top, long unlistedUpper, Map<String, Long> counts, int topK) {
    assertThat(top)
        .hasSize(Math.min(topK, counts.size()))
        .isSortedAccordingTo(Comparator.comparingLong(KeyCount::count).reversed());
    long[] sorted = counts.values().stream().mapToLong(n -> n).sorted().toArray();
    Map<String, Long> unlisted = new HashMap<>(counts);
    for (KeyCount line : top) {
      Long truth = unlisted.remove(line.name());
      assertThat(truth).isBetween(line.lower(), line.upper());
      assertThat(line.count()).isBetween(line.lower(), line.upper());
      if (line.certain()) {
        assertThat(truth).isGreaterThanOrEqualTo(sorted[Math.max(0, sorted.length - topK)]);
      }
    }
    assertThat(unlisted.values().stream().reduce(0L, Math::max)).isLessThanOrEqualTo(unlistedUpper);
  }

  private static void checkRegion(Answer.Region region, long[] sorted, double rankError) {
    int n = sorted.length;
    assertThat(region.events()).isEqualTo(n);
    for (int i = 0; i < QUANTILES.length; i++) {
      int rank = (int) (((long) QUANTILES[i] * n + 999) / 1000);
      Percentile percentile = region.percentiles().get(i);
      assertThat(sorted[rank - 1]).isBetween(percentile.lower(), percentile.upper());
      assertThat(100 * (percentile.upper() - percentile.lower()))
          .isLessThanOrEqualTo(sorted[rank - 1]);
      if (rankError == NO_RANK_BOUND) {
        continue;
      }
      int ranks = (int) ((n - rank) * Math.round(1000 * rankError) / 1000);
      assertThat(percentile.lower()).isGreaterThanOrEqualTo(sorted[Math.max(0, rank - 1 - ranks)]);
      assertThat(percentile.upper()).isLessThanOrEqualTo(sorted[rank - 1 + ranks]);
    }
  }

  private IntFunction<String> merchants(int events) {
    int keys = pick(List.of(99, 100, 101, 1500, 30_000));
    return pick(
        List.<IntFunction<String>>of(
            i -> "zipf" + (int) Math.pow(keys, random.nextDouble()),
            i -> "tied" + i % keys,
            i -> "sorted" + (long) i * keys / events,
            i -> i % 10 == 0 ? "heavy" + skewed(120) : "flood" + i,
            i -> i > 0.9 * events ? "late" + skewed(120) : "flood" + i,
            i -> "long".repeat(30) + skewed(keys),
            i -> "alone"));
  }

  private IntToLongFunction latencies(int events) {
    long largest = (1L << 40) - 1;
    return pick(
        List.<IntToLongFunction>of(
            i -> (long) (20_000 * Math.exp(random.nextGaussian())),
            i -> 7L * i,
            i -> 7L * (events - i),
            i -> i % 100 == 0 ? 30_000_000 + random.nextInt(1000) : 900 + random.nextInt(200),
            i -> 12_345,
            i -> random.nextBoolean() ? 0 : largest,
            i -> random.nextLong(largest) >>> random.nextInt(40)));
  }

  private int skewed(int bound) {
    return random.nextInt(1 + random.nextInt(bound));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
