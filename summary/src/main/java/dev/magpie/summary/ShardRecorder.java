package dev.magpie.summary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySummary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Records the events of one shard in one window. It starts small and grows to a cap that depends on
 * the number of regions, not on the number of merchants. Not thread-safe.
 *
 * <p>The caller promises the placement: all the shards that get one merchant's events have the same
 * number modulo {@link FoldSettings#columns}. With a spread equal to the number of shards, any
 * event may go anywhere.
 */
public final class ShardRecorder {
  /** A region of one recorder, so that a caller need not look it up for every event. */
  public static final class Region {
    private final ShardRecorder owner;
    private final LatencyRecorder latencies;

    private Region(ShardRecorder owner) {
      this.owner = owner;
      this.latencies = new LatencyRecorder(owner.settings.latency());
    }
  }

  private final FoldSettings settings;
  private final int shard;
  private final CounterTable counters = new CounterTable(CounterTable.DEFAULT_CAPACITY);
  private final Map<String, Region> regions = new HashMap<>();

  public ShardRecorder(FoldSettings settings, int shard) {
    this.settings = settings;
    this.shard = Objects.checkIndex(shard, settings.shards());
  }

  /** A region that never gets an event is not reported. */
  public Region region(String name) {
    Region region = regions.get(name);
    if (region == null) {
      region = new Region(this);
      regions.put(wellFormed(name), region);
    }
    return region;
  }

  /**
   * Records one event in both summaries, or throws and records it in neither.
   *
   * @param length 1 to 128 bytes
   * @param region from this recorder's {@link #region}
   * @param latencyMicros in [0, 2^40)
   */
  public void add(byte[] merchant, int offset, int length, Region region, long latencyMicros) {
    if (region.owner != this) {
      throw new IllegalArgumentException("the region belongs to another recorder");
    }
    if (latencyMicros < 0 || latencyMicros > LatencySummary.MAX_VALUE) {
      throw new IllegalArgumentException("a latency must be in [0, 2^40): " + latencyMicros);
    }
    counters.add(merchant, offset, length);
    region.latencies.add(latencyMicros);
  }

  /**
   * For callers that group events by merchant, and give their latencies to {@link
   * GroupFold#region}. A group whose two halves differ in number cannot be sealed, so the queue
   * must be released first.
   */
  public CountQueue newCountQueue() {
    return new CountQueue(counters);
  }

  /** One event, for callers that can spare an allocation and a lookup for each event. */
  public void add(String merchant, String region, long latencyMicros) {
    byte[] name = merchant.getBytes(UTF_8);
    add(name, 0, name.length, region(region), latencyMicros);
  }

  public long events() {
    return counters.total();
  }

  /** The bytes in this recorder's arrays. */
  public long memoryBytes() {
    return counters.memoryBytes()
        + regions.values().stream().mapToLong(region -> region.latencies.heapBytes()).sum();
  }

  public long keyCount() {
    return counters.size();
  }

  /** The length of the merchants' names that the table holds. */
  public long keyBytes() {
    return counters.keyBytes();
  }

  /** See {@link CounterTable#reservedBytes}. */
  public long reservedTableBytes() {
    return counters.reservedBytes();
  }

  /** What a second round can still ask after the seal. It holds no latencies. */
  public ShardTable table() {
    return new ShardTable(counters, shard % settings.columns(), settings.columns());
  }

  /** Summarises the events so far as this shard's part of the window. */
  public Contribution seal(long window) {
    SortedMap<String, LatencySummary> latencies = new TreeMap<>();
    regions.forEach(
        (name, region) -> {
          if (region.latencies.count() > 0) {
            latencies.put(name, region.latencies.summarize());
          }
        });
    return new Contribution(
        settings, window, ShardSet.of(shard), counts(), 0, new RegionLatencies(latencies), 0);
  }

  void forget(String region) {
    regions.remove(region);
  }

  int shard() {
    return shard;
  }

  CounterTable counters() {
    return counters;
  }

  CounterSummary counts() {
    int columns = settings.columns();
    return counters.summarize(shard % columns, columns, CounterTable.DEFAULT_KEEP);
  }

  /** Each shard's counts, less the keys that their merge is sure to cut. */
  static List<CounterSummary> countsOf(List<ShardRecorder> shards, int mergeKeep) {
    int columns = shards.get(0).settings.columns();
    int[] columnOf = shards.stream().mapToInt(one -> one.shard % columns).toArray();
    return Arrays.stream(columnOf).distinct().count() < shards.size()
        ? shards.stream().map(ShardRecorder::counts).toList()
        : CounterTable.summarizeDisjoint(
            shards.stream().map(one -> one.counters).toList(),
            columnOf,
            columns,
            CounterTable.DEFAULT_KEEP,
            mergeKeep);
  }

  void forEachRegion(BiConsumer<String, LatencyRecorder> action) {
    regions.forEach((name, region) -> action.accept(name, region.latencies));
  }

  /** A lone surrogate would come back from the binary form as another name. */
  static String wellFormed(String region) {
    if (!new String(region.getBytes(UTF_8), UTF_8).equals(region)) {
      throw new IllegalArgumentException("a region's name must be well-formed text");
    }
    return region;
  }
}
