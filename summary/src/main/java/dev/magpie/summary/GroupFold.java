package dev.magpie.summary;

import dev.magpie.summary.RegionLatencies.Size;
import dev.magpie.summary.counter.KeyList;
import dev.magpie.summary.counter.RowCounts;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Makes one part of a group's shards, which is the stage {@link Stage#GROUP}. Not thread-safe.
 *
 * <p>These shards are in a result all together or not at all. So they can share one latency
 * recorder for each region, which leaves the seal little to do, whatever the rate.
 */
public final class GroupFold {
  /** Enough for a group of the reference load over 1,000 regions. */
  private static final int MAX_REUSED_BYTES = 6_000_000;

  /** So many regions may count latencies in cells. More would not stay in the processor's cache. */
  private static final int MAX_REGIONS_WITH_CELLS = 32;

  /** So many rows may pin lists, each with counts of its own. */
  private static final int MAX_PINNING_ROWS = 4;

  /** Keys of further lists are counted as if they were spelt. */
  private static final int MAX_PINNED_LISTS = 24;

  private final List<ShardRecorder> shards;
  private final FoldSettings settings;
  private final Map<String, LatencyRecorder> shared = new HashMap<>();
  private int regionsWithCells;

  /** At least one recorder, all with these settings, and in the order of their shards. */
  public GroupFold(List<ShardRecorder> shards, FoldSettings settings) {
    this.shards = List.copyOf(shards);
    this.settings = settings;
  }

  /**
   * Takes the merchants of the events of the row that begins at this shard. There may be one for a
   * row, which must be settled before a seal. The group's shards must be consecutive.
   */
  public RowCounts newRowCounts(int rowStart, KeyList.Placement placement) {
    int columns = settings.columns();
    int first = shards.get(0).shard();
    List<ShardRecorder> row =
        shards.subList(
            Math.max(0, rowStart - first), Math.min(shards.size(), rowStart + columns - first));
    boolean pins = row.size() == columns && shards.size() <= MAX_PINNING_ROWS * columns;
    return new RowCounts(
        row.stream().map(ShardRecorder::counters).toList(),
        row.get(0).shard() - rowStart,
        placement,
        pins ? MAX_PINNED_LISTS : 0);
  }

  /** The most that the cells of a group's latency recorders take, beyond {@link #reservedBytes}. */
  public static long maxCellBytes(int shards, long events, long regions) {
    long recorders = Math.min(regions, mostWithCells(shards));
    return Math.min(
        recorders * LatencyRecorder.CELL_BYTES,
        events * (1 + LatencyRecorder.CELL_BYTES / LatencyRecorder.VALUES_BEFORE_CELLS));
  }

  /**
   * How many of its regions have asked for cells, and the fewest values with which another could.
   */
  public record CellOutlook(long asked, long valuesToNext) {
    public static final CellOutlook UNKNOWN = new CellOutlook(Integer.MAX_VALUE, 1);

    /** The most regions that can have asked after so many more values. */
    public long regionsAfter(long values) {
      return asked + values / valuesToNext;
    }
  }

  public CellOutlook cellOutlook() {
    long fullest =
        shared.values().stream()
            .mapToLong(LatencyRecorder::count)
            .filter(count -> count <= LatencyRecorder.VALUES_BEFORE_CELLS)
            .max()
            .orElse(0);
    return new CellOutlook(regionsWithCells, LatencyRecorder.VALUES_BEFORE_CELLS + 1 - fullest);
  }

  /** A group of few shards has little memory. */
  private static int mostWithCells(int shards) {
    return Math.min(MAX_REGIONS_WITH_CELLS, 2 * shards);
  }

  /** Takes the latencies of the events that were counted by {@link #newRowCounts}. */
  public LatencyRecorder region(String name) {
    LatencyRecorder recorder = shared.get(name);
    if (recorder == null) {
      recorder =
          new LatencyRecorder(
              settings.latency(), () -> ++regionsWithCells <= mostWithCells(shards.size()));
      shared.put(ShardRecorder.wellFormed(name), recorder);
    }
    return recorder;
  }

  /** The names that {@link #region} was given. */
  public Set<String> regions() {
    return Collections.unmodifiableSet(shared.keySet());
  }

  /** The sum of {@link LatencyRecorder#reservedBytes} over those regions. */
  public long reservedBytes() {
    return shared.values().stream().mapToLong(LatencyRecorder::reservedBytes).sum();
  }

  /** About what one more latency would reserve. {@code newRegionBytes} is for a region's first. */
  public int likelyBytesFor(String region, int newRegionBytes) {
    LatencyRecorder known = shared.get(region);
    return known == null ? newRegionBytes : known.likelyBytesPerValue();
  }

  /** Writes the state of those regions' recorders. */
  void writeTo(WireWriter out) {
    out.writeVarint(regionsWithCells);
    out.writeVarint(shared.size());
    shared.forEach(
        (name, recorder) -> {
          out.writeString(name);
          recorder.writeTo(out);
        });
  }

  void load(WireReader in) {
    regionsWithCells = in.readInt("the number of regions with cells", 0, Integer.MAX_VALUE);
    for (int left = in.readCount("the number of regions", 1); left > 0; left--) {
      region(in.readString()).load(in);
    }
  }

  /** Gives up a region's latencies. The group can then no longer be sealed. */
  public void forget(String region) {
    shared.remove(region);
    shards.forEach(shard -> shard.forget(region));
  }

  /**
   * Summarises the events so far, and changes nothing.
   *
   * @param whenFolded is told of each region whose latencies are no longer needed
   */
  public Contribution seal(long window, Consumer<String> whenFolded) {
    NavigableMap<String, List<LatencyRecorder>> regions = recordersWithEvents();
    RegionLatencies root = new RegionLatencies();
    Size size = Size.NONE;
    long freedBytes = 0;
    while (!regions.isEmpty()) {
      String name = regions.firstKey();
      List<LatencySummary> parts = new ArrayList<>();
      for (LatencyRecorder recorder : regions.pollFirstEntry().getValue()) {
        parts.add(recorder.summarize());
        freedBytes += recorder.reservedBytes();
      }
      LatencySummary summary =
          parts.size() == 1 ? parts.get(0) : LatencySummary.merge(parts, Stage.GROUP.slackSpent(1));
      size = size.plus(summary);
      // The part may also take the room that the recorders have left.
      long room = Math.min(MAX_REUSED_BYTES, freedBytes - root.packedBytes());
      root.put(name, summary, Contribution.maxUnpackedBytes(shards.size()) + Math.max(0, room));
      whenFolded.accept(name);
    }
    return Contribution.ofGroup(shards, settings, window, root, size);
  }

  private NavigableMap<String, List<LatencyRecorder>> recordersWithEvents() {
    NavigableMap<String, List<LatencyRecorder>> regions = new TreeMap<>();
    BiConsumer<String, LatencyRecorder> collect =
        (name, recorder) -> {
          if (recorder.count() > 0) {
            regions.computeIfAbsent(name, first -> new ArrayList<>()).add(recorder);
          }
        };
    shared.forEach(collect);
    shards.forEach(shard -> shard.forEachRegion(collect));
    return regions;
  }
}
