package dev.magpie.summary.counter;

import static dev.magpie.summary.counter.Fixtures.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.Seeds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws a stream, a placement, capacities and a tree from each seed, and checks every node of the
 * tree against exact counts.
 */
class CounterPropertiesTest {
  /** A summary, the truth about its streams, and the divisor of its worst-case bound. */
  private record Node<S>(S summary, Truth truth, int divisor) {}

  private record Scenario(int columns, List<List<String>> shards) {
    static Scenario draw(SplittableRandom random) {
      int columns = 1 << random.nextInt(4);
      int spread = 1 + random.nextInt(8);
      List<List<String>> shards = new ArrayList<>();
      IntStream.range(0, columns * spread).forEach(shard -> shards.add(new ArrayList<>()));
      List<HostileStream> kinds = List.of(HostileStream.values());
      HostileStream kind = kinds.get(random.nextInt(kinds.size()));
      boolean keysStickToRows = random.nextInt(4) == 0;
      int events = random.nextInt(4) == 0 ? upTo(100, random) - 1 : random.nextInt(10_000);
      for (String key : kind.draw(events, upTo(3000, random), random)) {
        int hash = new Random(key.hashCode()).nextInt(1 << 20);
        int row = keysStickToRows ? hash / columns % spread : upTo(spread, random) - 1;
        shards.get(row * columns + hash % columns).add(key);
      }
      return new Scenario(columns, shards);
    }
  }

  static LongStream seeds() {
    return Seeds.usually(400);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void boundsHoldAtEveryNodeOfAnyTree(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Scenario scenario = Scenario.draw(random);
    List<Node<CounterSummary>> leaves = new ArrayList<>();
    int capacity = 1 + upTo(1500, random);
    int keep = upTo(1500, random);
    for (List<String> events : scenario.shards()) {
      CounterTable table = new CounterTable(capacity + random.nextInt(3));
      events.forEach(key -> Fixtures.add(table, key));
      int column = leaves.size() % scenario.columns();
      CounterSummary summary = table.summarize(column, scenario.columns(), keep);
      int held = Math.min(keep, table.guaranteedCapacity() / 2);
      leaves.add(checked(summary, truthOf(events), held + 1, random));
      assertThat(table.total()).isEqualTo(events.size());
      assertThat(table.memoryBytes()).isLessThanOrEqualTo(table.maxMemoryBytes());
      assertThat(summary.size()).isLessThanOrEqualTo(keep);
      assertThat(summary.isWithinColumn(column)).isTrue();
    }

    foldAtRandom(
        leaves,
        random,
        parts -> {
          int mergeKeep = keep + random.nextInt(keep + 1);
          CounterSummary merged = CounterSummary.merge(summaries(parts), mergeKeep);
          assertThat(merged.size()).isLessThanOrEqualTo(mergeKeep);
          Collections.reverse(parts);
          assertThat(CounterSummary.merge(summaries(parts), mergeKeep).toBytes())
              .isEqualTo(merged.toBytes());
          int divisor = parts.stream().mapToInt(Node::divisor).min().orElseThrow();
          return checked(merged, truthOfAll(parts), divisor, random);
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withoutInnerCutsAKeyPaysOnlyForItsOwnColumnAndShapeIsIrrelevant(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Scenario scenario = Scenario.draw(random);
    int keep = upTo(200, random);
    List<CounterSummary> leaves = new ArrayList<>();
    long[] eventsByColumn = new long[scenario.columns()];
    for (List<String> events : scenario.shards()) {
      CounterTable table = new CounterTable(2 * keep);
      events.forEach(key -> Fixtures.add(table, key));
      int column = leaves.size() % scenario.columns();
      eventsByColumn[column] += events.size();
      leaves.add(table.summarize(column, scenario.columns(), keep));
    }

    Function<List<CounterSummary>, CounterSummary> sum =
        parts -> CounterSummary.merge(parts, Integer.MAX_VALUE);
    CounterSummary root = foldAtRandom(leaves, random, sum);

    assertThat(root.toBytes()).isEqualTo(sum.apply(leaves).toBytes());
    assertThat(root.maxError())
        .isLessThanOrEqualTo(LongStream.of(eventsByColumn).max().orElseThrow() / (keep + 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void misraGriesKeepsItsBoundUnderAnyTree(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int capacity = upTo(500, random);
    BiConsumer<MisraGriesSummary, Truth> check =
        (summary, truth) -> {
          int k = upTo(600, random);
          truth.check(summary.top(k), k, summary.maxError());
          assertThat(summary.total()).isEqualTo(truth.total());
          assertThat(summary.maxError()).isLessThanOrEqualTo(truth.residualBound(capacity + 1));
        };
    List<Node<MisraGriesSummary>> leaves = new ArrayList<>();
    for (List<String> events : Scenario.draw(random).shards()) {
      MisraGriesTable table = new MisraGriesTable(capacity);
      events.forEach(key -> table.add(bytes(key), 0, key.length()));
      Node<MisraGriesSummary> leaf = new Node<>(table.summarize(), truthOf(events), capacity + 1);
      check.accept(leaf.summary(), leaf.truth());
      leaves.add(leaf);
    }

    foldAtRandom(
        leaves,
        random,
        parts -> {
          MisraGriesSummary merged = MisraGriesSummary.merge(summaries(parts));
          MisraGriesSummary copy = MisraGriesSummary.fromBytes(merged.toBytes());
          assertThat(copy.top(capacity)).isEqualTo(merged.top(capacity));
          Truth truth = truthOfAll(parts);
          check.accept(copy, truth);
          return new Node<>(copy, truth, capacity + 1);
        });
  }

  /** Checks the summary, and half the time passes on the copy that went through bytes. */
  private static Node<CounterSummary> checked(
      CounterSummary summary, Truth truth, int divisor, SplittableRandom random) {
    CounterSummary copy = CounterSummary.fromBytes(summary.toBytes());
    assertThat(copy.total()).isEqualTo(summary.total()).isEqualTo(truth.total());
    assertThat(copy.maxError()).isLessThanOrEqualTo(truth.residualBound(divisor));
    assertThat(copy.size()).isGreaterThanOrEqualTo(Math.min(truth.keys(), divisor - 1));
    for (int k : new int[] {upTo(120, random), Integer.MAX_VALUE}) {
      TopKeys top = copy.top(k);
      assertThat(top).isEqualTo(summary.top(k));
      assertThat(top.entries()).hasSize(Math.min(k, copy.size()));
      truth.check(top, k, copy.maxError());
    }
    return new Node<>(random.nextBoolean() ? copy : summary, truth, divisor);
  }

  /** Folds through a chain, a level-by-level tree or a random one, with a random fan-in. */
  private static <T> T foldAtRandom(
      List<T> leaves, SplittableRandom random, Function<List<T>, T> merge) {
    List<T> waiting = new ArrayList<>(leaves);
    if (random.nextBoolean()) {
      Collections.shuffle(waiting, new Random(random.nextLong()));
    }
    int shape = random.nextInt(3);
    int widest = 1 + upTo(leaves.size(), random);
    do {
      List<T> parts = waiting.subList(0, Math.min(waiting.size(), 1 + random.nextInt(widest)));
      T merged = merge.apply(new ArrayList<>(parts));
      parts.clear();
      int[] places = {0, waiting.size(), random.nextInt(waiting.size() + 1)};
      waiting.add(places[shape], merged);
    } while (waiting.size() > 1);
    return waiting.get(0);
  }

  /** From 1 to the limit, evenly over the orders of magnitude. */
  private static int upTo(int limit, SplittableRandom random) {
    return (int) Math.pow(limit + 1, random.nextDouble());
  }

  private static Truth truthOf(List<String> events) {
    Truth truth = new Truth();
    events.forEach(key -> truth.add(key, 1));
    return truth;
  }

  private static <S> Truth truthOfAll(List<Node<S>> parts) {
    return Truth.sum(parts.stream().map(Node::truth).toList());
  }

  private static <S> List<S> summaries(List<Node<S>> parts) {
    return parts.stream().map(Node::summary).toList();
  }
}
