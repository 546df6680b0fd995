package dev.magpie.summary.latency;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The latencies of one window of the reference load: 30 million events over 256 shards in 16 groups
 * of 16, and 16 regions of Zipf-distributed size. One shard of each group holds the hot merchant,
 * and with it four times the mean.
 */
final class ReferenceWindow {
  static final int GROUPS = 16;
  static final int SHARDS_PER_GROUP = 16;
  static final int REGIONS = 16;
  static final int EVENTS = 30_000_000;

  /** For each group, its events in order: the latency, then a byte of shard and region. */
  private final long[][] events = new long[GROUPS][EVENTS / GROUPS];

  ReferenceWindow(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double[] weightUpTo = new double[REGIONS];
    Arrays.setAll(weightUpTo, r -> (r == 0 ? 0 : weightUpTo[r - 1]) + 1.0 / (r + 1));
    for (long[] group : events) {
      for (int i = 0; i < group.length; i++) {
        int shard = random.nextInt(5) == 0 ? 0 : random.nextInt(SHARDS_PER_GROUP);
        int found = Arrays.binarySearch(weightUpTo, random.nextDouble(weightUpTo[REGIONS - 1]));
        int region = found < 0 ? -found - 1 : found;
        long latency = Streams.ordinary(8_000 + 3_000 * region, random);
        group[i] = latency << 8 | (shard * REGIONS + region);
      }
    }
  }

  /** Feeds each group's 256 recorders in turn, as a server's thread does. Index: shard, region. */
  LatencyRecorder[][] record(LatencySettings settings) {
    List<LatencyRecorder[]> shards = new ArrayList<>();
    for (long[] group : events) {
      LatencyRecorder[] recorders = new LatencyRecorder[SHARDS_PER_GROUP * REGIONS];
      Arrays.setAll(recorders, i -> new LatencyRecorder(settings));
      feed(group, recorders);
      for (int from = 0; from < recorders.length; from += REGIONS) {
        shards.add(Arrays.copyOfRange(recorders, from, from + REGIONS));
      }
    }
    return shards.toArray(LatencyRecorder[][]::new);
  }

  private static void feed(long[] group, LatencyRecorder[] recorders) {
    for (long event : group) {
      recorders[(int) event & 0xFF].add(event >> 8);
    }
  }

  long[] latenciesOf(int region) {
    return Arrays.stream(events)
        .flatMapToLong(Arrays::stream)
        .filter(event -> (event & 0xFF) % REGIONS == region)
        .map(event -> event >> 8)
        .toArray();
  }

  static LatencySummary chain(List<LatencySummary> parts, double spent) {
    return parts.stream()
        .reduce((sum, part) -> LatencySummary.merge(List.of(sum, part), spent))
        .orElseThrow();
  }

  /** A chain in each group, then a chain of the groups. */
  static LatencySummary chainOfChains(List<LatencySummary> leaves) {
    List<LatencySummary> groups = new ArrayList<>();
    for (int from = 0; from < leaves.size(); from += SHARDS_PER_GROUP) {
      groups.add(chain(leaves.subList(from, from + SHARDS_PER_GROUP), 0.5));
    }
    return chain(groups, 1);
  }
}
