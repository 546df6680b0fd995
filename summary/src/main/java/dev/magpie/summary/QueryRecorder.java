package dev.magpie.summary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.latency.LatencyRecorder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Makes a {@link QuerySummary}. The caller gives it each event's merchant, source and latency, in
 * any order and grouping. Not thread-safe.
 */
public final class QueryRecorder {
  /** Half of it survives an eviction, which is twice what a summary keeps. */
  private static final int CAPACITY = 4 * Contribution.MERGE_KEEP;

  /** The events of one region. */
  public static final class Region {
    private final LatencyRecorder latencies;
    private long failed;

    private Region(FoldSettings settings) {
      latencies = new LatencyRecorder(settings.latency());
    }

    public void add(long latencyUs) {
      latencies.add(latencyUs);
    }

    public void addFailure() {
      failed++;
    }
  }

  private final FoldSettings settings;
  private final CounterTable merchants = new CounterTable(CAPACITY);
  private final CountQueue waiting = new CountQueue(merchants);
  // A source keeps to one row of shards, so a row's error is not charged to the others' sources.
  private final SortedMap<Integer, CounterTable> sourcesByRow = new TreeMap<>();
  private final Map<String, Region> regions = new HashMap<>();
  private final Doubts.Recorder doubts = new Doubts.Recorder();
  private long redated;
  private long sampled;

  public QueryRecorder(FoldSettings settings) {
    this.settings = settings;
    sourcesByRow.put(0, new CounterTable(CAPACITY));
  }

  public void addMerchant(byte[] name, int offset, int length, int events) {
    waiting.add(name, offset, length, events);
  }

  /** A source must always be given the same row, which lies below the spread. */
  public void addSource(String name, int row, int events) {
    byte[] key = name.getBytes(UTF_8);
    sourcesByRow
        .computeIfAbsent(row, first -> new CounterTable(CAPACITY))
        .add(key, 0, key.length, events);
  }

  /** A region that never gets an event is not reported. */
  public Region region(String name) {
    return regions.computeIfAbsent(name, first -> new Region(settings));
  }

  public void addRedated(int events) {
    redated += events;
  }

  public Doubts.Recorder doubts() {
    return doubts;
  }

  public void addSampled(int events) {
    sampled += events;
  }

  /** About what the sources and the latencies take. The merchants take at most 2 MB more. */
  public long heapBytes() {
    return regions.values().stream().mapToLong(one -> 500 + one.latencies.reservedBytes()).sum()
        + sourcesByRow.values().stream().mapToLong(CounterTable::memoryBytes).sum();
  }

  public QuerySummary summarize() {
    waiting.release();
    RegionLatencies latencies = new RegionLatencies();
    SortedMap<String, Long> failed = new TreeMap<>();
    regions.forEach(
        (name, region) -> {
          if (region.latencies.count() > 0) {
            latencies.put(name, region.latencies.summarize(), 0);
          }
          if (region.failed > 0) {
            failed.put(name, region.failed);
          }
        });
    List<CounterSummary> sources = new ArrayList<>();
    sourcesByRow.forEach(
        (row, table) ->
            sources.add(table.summarize(row, settings.spread(), Contribution.MERGE_KEEP)));
    return new QuerySummary(
        merchants.summarize(0, 1, Contribution.MERGE_KEEP),
        CounterSummary.merge(sources, Contribution.MERGE_KEEP),
        latencies,
        new Failures(failed),
        redated,
        sampled,
        doubts.summarize());
  }
}
