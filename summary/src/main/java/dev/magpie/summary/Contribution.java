package dev.magpie.summary;

import dev.magpie.summary.RegionLatencies.Size;
import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.Recount;
import dev.magpie.summary.counter.Shortlist;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.tree.MergePlan;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;

/**
 * The counts and latencies of one window over one set of shards. Immutable.
 *
 * <p>Invariant: both summaries cover each event of those shards exactly once, and no other. A
 * recorder's seal starts it; {@link #fold} keeps it, as the only way to combine contributions.
 */
public final class Contribution {
  /** How many merchants a merge keeps. */
  public static final int MERGE_KEEP = CounterSummary.DEFAULT_MERGE_KEEP;

  /** Latency summaries beyond this are held as bytes. The reference load's fit. */
  public static final int MAX_UNPACKED_BYTES = 1_500_000;

  /** Counts of this size take milliseconds to fold: those of three or four busy groups. */
  private static final int SHARED_FOLD_BYTES = 1 << 20;

  private static final Envelope ENVELOPE = new Envelope('W', 3);

  private final FoldSettings settings;
  private final long window;
  private final ShardSet shards;
  private final Folded<CounterSummary> counters;
  private final Folded<RegionLatencies> latencies;

  /** One that no merge has touched, as far as its levels tell. */
  Contribution(
      FoldSettings settings,
      long window,
      ShardSet shards,
      CounterSummary counters,
      int counterDepth,
      RegionLatencies latencies,
      int latencyDepth) {
    this(
        settings,
        window,
        shards,
        Folded.leaf(counters, counterDepth, Gauges.COUNTERS),
        Folded.leaf(latencies.size(), latencyDepth, Gauges.LATENCY).with(latencies));
  }

  private Contribution(
      FoldSettings settings,
      long window,
      ShardSet shards,
      Folded<CounterSummary> counters,
      Folded<RegionLatencies> latencies) {
    long counted = counters.summary().total();
    long timed = latencies.summary().events();
    if (counted != timed) {
      throw new IllegalArgumentException(
          "the counts cover " + counted + " events, the latencies " + timed);
    }
    this.settings = settings;
    this.window = window;
    this.shards = shards;
    this.counters = counters;
    this.latencies = latencies;
  }

  /**
   * Folds each summary type through its own tree. The same parts give the same bytes, in whatever
   * order they are listed.
   *
   * @throws IllegalArgumentException if there are no parts, if two share a shard, or if one is of
   *     another window or was made with other settings
   */
  public static Contribution fold(List<Contribution> parts, FoldSettings settings, Stage stage) {
    return fold(parts, settings, stage, MAX_UNPACKED_BYTES, Runnable::run);
  }

  /**
   * The same, with the same bytes.
   *
   * @param maxUnpackedBytes so much is left as objects, for a result that will be read at once
   * @param helpers may fold the counts and some of the regions meanwhile, if those are large
   */
  public static Contribution fold(
      List<Contribution> parts,
      FoldSettings settings,
      Stage stage,
      long maxUnpackedBytes,
      Executor helpers) {
    ShardSet shards = coveredBy(parts, settings);
    List<Contribution> ordered =
        parts.stream().sorted(Comparator.comparingInt(part -> part.shards.first())).toList();
    long[] weights = ordered.stream().mapToLong(Contribution::events).toArray();
    FutureTask<Folded<CounterSummary>> counters =
        new FutureTask<>(
            () ->
                foldCounters(
                    ordered.stream().map(part -> part.counters).toList(),
                    weights,
                    settings,
                    stage));
    if (ordered.stream().mapToLong(part -> part.counters().heapBytes()).sum()
        >= SHARED_FOLD_BYTES) {
      helpers.execute(counters);
    }
    MergePlan plan = settings.latencyShape().plan(weights);
    RegionLatencies.Fold latencies =
        RegionLatencies.fold(
            ordered.stream().map(Contribution::latencies).toList(),
            plan,
            mergeAt(stage),
            maxUnpackedBytes,
            helpers);
    // It does nothing if a helper has begun, so this thread never waits for one to be free.
    counters.run();
    return new Contribution(
        settings,
        parts.get(0).window,
        shards,
        RegionLatencies.outcomeOf(counters),
        storyOf(latencies, plan, stage, (leaf, size) -> ordered.get(leaf).latencies.with(size)));
  }

  /** The end of a {@link GroupFold}, whose latencies are one leaf of their tree. */
  static Contribution ofGroup(
      List<ShardRecorder> recorders,
      FoldSettings settings,
      long window,
      RegionLatencies latencies,
      Size size) {
    long[] weights = recorders.stream().mapToLong(ShardRecorder::events).toArray();
    List<Folded<CounterSummary>> counters =
        ShardRecorder.countsOf(recorders, MERGE_KEEP).stream()
            .map(counts -> Folded.leaf(counts, 0, Gauges.COUNTERS))
            .toList();
    return new Contribution(
        settings,
        window,
        recorders.stream()
            .map(one -> ShardSet.of(one.shard()))
            .reduce(ShardSet.of(), ShardSet::plus),
        foldCounters(counters, weights, settings, Stage.GROUP),
        Folded.leaf(size, 0, Gauges.LATENCY).with(latencies));
  }

  private static Folded<CounterSummary> foldCounters(
      List<Folded<CounterSummary>> parts, long[] weights, FoldSettings settings, Stage stage) {
    return Folded.of(
        parts,
        settings.counterShape().plan(weights),
        (inputs, share) -> CounterSummary.merge(inputs, MERGE_KEEP),
        stage,
        Gauges.COUNTERS);
  }

  static MergePlan.Merge<LatencySummary> mergeAt(Stage stage) {
    return (inputs, share) -> LatencySummary.merge(alike(inputs), stage.slackSpent(share));
  }

  /** A region that has lost its ranks in one part, by {@link #shrunkTo}, loses them in all. */
  private static List<LatencySummary> alike(List<LatencySummary> parts) {
    for (LatencySummary part : parts) {
      if (!part.settings().equals(parts.get(0).settings())) {
        return parts.stream().map(LatencySummary::withoutRanks).toList();
      }
    }
    return parts;
  }

  /** Works out the tree's levels, by running its plan once more over the sizes that were seen. */
  private static Folded<RegionLatencies> storyOf(
      RegionLatencies.Fold fold,
      MergePlan plan,
      Stage stage,
      BiFunction<Integer, Size, Folded<Size>> leaf) {
    Iterator<Size> sizes = fold.sizes().iterator();
    List<Folded<Size>> leaves = new ArrayList<>();
    while (leaves.size() < plan.leaves()) {
      leaves.add(leaf.apply(leaves.size(), sizes.next()));
    }
    return Folded.of(leaves, plan, (inputs, share) -> sizes.next(), stage, Gauges.LATENCY)
        .with(fold.root());
  }

  /** What a group's part holds as objects, beyond the room that its recorders leave. */
  public static long maxUnpackedBytes(int shards) {
    return Math.min(MAX_UNPACKED_BYTES, 100_000L * shards);
  }

  /** The same with the counts of a second round, which must have asked just these shards. */
  public Contribution narrowed(Shortlist shortlist, Recount recount) {
    CounterSummary narrower = shortlist.narrow(counters(), recount, MERGE_KEEP);
    return new Contribution(settings, window, shards, counters.with(narrower), latencies);
  }

  /**
   * The same events in at most so many {@link #heapBytes}, or else in histograms alone, whose size
   * does not grow with the events. If this is larger, the regions that take more than an equal part
   * give up their GK summaries. Their intervals stay true, and at most 0.78% wide.
   */
  public Contribution shrunkTo(long bytes) {
    if (heapBytes() <= bytes) {
      return this;
    }
    RegionLatencies smaller = latencies().shrunkTo(bytes - heapBytes() + latencies().heapBytes());
    return new Contribution(settings, window, shards, counters, latencies.with(smaller));
  }

  /** The size of its GK summaries. */
  public long tuples() {
    return latencies.levels().get(latencies.levels().size() - 1).sizeOut();
  }

  /** The same with histograms alone: far smaller, and with the value guarantee only. */
  public Contribution withoutRanks() {
    return new Contribution(
        settings, window, shards, counters, latencies.with(latencies().withoutRanks()));
  }

  /** The least that its latencies can take as bytes. It makes no copy of them to find out. */
  public long histogramBytes() {
    return latencies().histogramBytes();
  }

  public FoldSettings settings() {
    return settings;
  }

  public long window() {
    return window;
  }

  /** Never empty. */
  public ShardSet shards() {
    return shards;
  }

  /** The exact number of events. */
  public long events() {
    return counters().total();
  }

  /** The {@code topK} largest merchants, and each region's latency at the given quantiles. */
  public Answer answer(int topK, double... quantiles) {
    TopKeys top = counters().top(topK);
    return new Answer(
        events(),
        top.entries(),
        top.unlistedUpper(),
        latencies().answer(quantiles),
        new Answer.Tree(settings.counterShape().name(), counters.depth()),
        new Answer.Tree(settings.latencyShape().name(), latencies.depth()));
  }

  /**
   * Whether the top is certain, and no count in it is 1% wide. If not, a second round may help. It
   * speaks of the events that are counted, whatever requests they are.
   */
  public boolean settles(int topK) {
    return counters().top(topK).entries().stream()
        .allMatch(
            line -> line.certain() && line.upper() - line.lower() <= (line.lower() - 1) / 100);
  }

  /** Any merchant's bounds, given its column. */
  public KeyCount countOf(byte[] merchant, int column) {
    return counters().countOf(merchant, column);
  }

  /** Of a region that has events. */
  public LatencySummary latenciesOf(String region) {
    return latencies().summaryOf(region).orElseThrow();
  }

  /** What each level of the counters' tree did, from the shards up. */
  public List<Level> counterLevels() {
    return counters.levels();
  }

  public List<Level> latencyLevels() {
    return latencies.levels();
  }

  /** An upper bound on what this holds on the heap. */
  public long heapBytes() {
    return 2048 + counters().heapBytes() + latencies().heapBytes();
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(this::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static Contribution fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, Contribution::readFrom);
  }

  @Override
  public String toString() {
    return "window " + window + ", shards " + shards + ", " + events() + " events";
  }

  CounterSummary counters() {
    return counters.summary();
  }

  RegionLatencies latencies() {
    return latencies.summary();
  }

  private static ShardSet coveredBy(List<Contribution> parts, FoldSettings settings) {
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("there is nothing to fold");
    }
    long window = parts.get(0).window;
    ShardSet shards = ShardSet.of();
    for (Contribution part : parts) {
      if (part.window != window) {
        throw new IllegalArgumentException("cannot fold window " + part.window + " into " + window);
      }
      if (!part.settings.equals(settings)) {
        throw new IllegalArgumentException("cannot fold " + part.settings + " into " + settings);
      }
      shards = shards.plus(part.shards);
    }
    return shards;
  }

  private void writeTo(WireWriter out) {
    settings.writeTo(out);
    out.writeSignedVarint(window);
    shards.writeTo(out);
    out.writeVarint(counters.depth());
    out.writeVarint(latencies.depth());
    counters().writeTo(out);
    latencies().writeTo(out);
    Level.writeAll(counters.levels(), out);
    Level.writeAll(latencies.levels(), out);
  }

  private static Contribution readFrom(WireReader in) {
    FoldSettings settings = FoldSettings.readFrom(in);
    long window = in.readSignedVarint();
    ShardSet shards = ShardSet.readFrom(in, settings.shards());
    // Every merge joins at least one more shard.
    int counterDepth = in.readInt("the counter tree's depth", 0, shards.size() - 1);
    int latencyDepth = in.readInt("the latency tree's depth", 0, shards.size() - 1);
    CounterSummary counters = CounterSummary.readFrom(in);
    WireReader.check(counters.columns() == settings.columns(), "the counts have another spread");
    RegionLatencies latencies =
        RegionLatencies.readFrom(
            in,
            List.of(settings.latency(), settings.latency().with(Parts.HISTOGRAM_ONLY))::contains);
    return new Contribution(
        settings,
        window,
        shards,
        new Folded<>(counters, counterDepth, Level.readAll(in)),
        new Folded<>(latencies, latencyDepth, Level.readAll(in)));
  }
}
