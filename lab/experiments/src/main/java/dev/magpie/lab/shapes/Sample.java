package dev.magpie.lab.shapes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The events of one window, held in columns: 16 bytes each, and every name once. */
public final class Sample {
  private static final int LATENCY_BITS = 40;

  private final Dictionary sources = new Dictionary();
  private final Dictionary merchants = new Dictionary();
  private final Dictionary regions = new Dictionary();
  private int[] sourceOf = new int[1024];
  private int[] merchantOf = new int[1024];
  private long[] regionAndLatencyOf = new long[1024];
  private int size;

  private Sample() {}

  public static Sample generate(Traffic traffic, int events) {
    Sample sample = new Sample();
    Traffic.Generator event = traffic.generator(0);
    while (sample.size < events) {
      event.next();
      sample.add(event.source(), event.merchant(), event.region(), event.latencyUs(), events);
    }
    return sample;
  }

  /** Takes the rows as one window, whatever their times, and stops after {@code limit}. */
  public static Sample read(EventCsv.Reader rows, int limit) {
    Sample sample = new Sample();
    for (EventCsv.Row row; sample.size < limit && (row = rows.next()) != null; ) {
      var event = row.event();
      sample.add(row.source(), event.merchant(), event.region(), event.latencyUs(), limit);
    }
    return sample;
  }

  public int size() {
    return size;
  }

  public int merchants() {
    return merchants.names.size();
  }

  public int regions() {
    return regions.names.size();
  }

  /** The events of each shard, as indexes in their original order. */
  public int[][] split(Layout layout) {
    int[] rows = sources.names.stream().mapToInt(layout::rowStartOf).toArray();
    int[] columns =
        merchants.bytes.stream().mapToInt(name -> layout.columnOf(name, 0, name.length)).toArray();
    int[] sizes = new int[layout.shards()];
    for (int event = 0; event < size; event++) {
      sizes[rows[sourceOf[event]] + columns[merchantOf[event]]]++;
    }
    int[][] shards = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
    for (int event = size - 1; event >= 0; event--) {
      int shard = rows[sourceOf[event]] + columns[merchantOf[event]];
      shards[shard][--sizes[shard]] = event;
    }
    return shards;
  }

  /** The caller must not change the bytes. */
  public byte[] merchantBytes(int event) {
    return merchants.bytes.get(merchantOf[event]);
  }

  public String merchant(int event) {
    return merchants.names.get(merchantOf[event]);
  }

  /** Regions are numbered from 0, as they first appear. */
  public int region(int event) {
    return (int) (regionAndLatencyOf[event] >>> LATENCY_BITS);
  }

  public long latency(int event) {
    return regionAndLatencyOf[event] & ((1L << LATENCY_BITS) - 1);
  }

  public Map<String, Long> exactCounts() {
    long[] counts = new long[merchants()];
    for (int event = 0; event < size; event++) {
      counts[merchantOf[event]]++;
    }
    Map<String, Long> byName = new HashMap<>();
    merchants.ids.forEach((name, id) -> byName.put(name, counts[id]));
    return byName;
  }

  /** Each region's latencies, smallest first. */
  public long[][] sortedLatencies() {
    int[] sizes = new int[regions()];
    for (int event = 0; event < size; event++) {
      sizes[region(event)]++;
    }
    long[][] latencies = Arrays.stream(sizes).mapToObj(long[]::new).toArray(long[][]::new);
    for (int event = 0; event < size; event++) {
      latencies[region(event)][--sizes[region(event)]] = latency(event);
    }
    Arrays.stream(latencies).parallel().forEach(Arrays::sort);
    return latencies;
  }

  private void add(String source, String merchant, String region, long latencyUs, int limit) {
    if (size == sourceOf.length) {
      int capacity = (int) Math.min(limit, 2L * size);
      sourceOf = Arrays.copyOf(sourceOf, capacity);
      merchantOf = Arrays.copyOf(merchantOf, capacity);
      regionAndLatencyOf = Arrays.copyOf(regionAndLatencyOf, capacity);
    }
    long regionId = regions.idOf(region);
    if (regionId >>> (Long.SIZE - LATENCY_BITS) != 0) {
      throw new IllegalArgumentException("there are more than 2^24 regions");
    }
    sourceOf[size] = sources.idOf(source);
    merchantOf[size] = merchants.idOf(merchant);
    regionAndLatencyOf[size++] = regionId << LATENCY_BITS | latencyUs;
  }

  private static final class Dictionary {
    final Map<String, Integer> ids = new HashMap<>();
    final List<String> names = new ArrayList<>();
    final List<byte[]> bytes = new ArrayList<>();

    int idOf(String name) {
      int id = ids.computeIfAbsent(name, unused -> names.size());
      if (id == names.size()) {
        names.add(name);
        bytes.add(name.getBytes(UTF_8));
      }
      return id;
    }
  }
}
