package dev.magpie.server.shard;

import dev.magpie.protocol.EventFlags;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.server.shard.entry.Dictionary;
import dev.magpie.server.shard.entry.Events;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.latency.LatencyRecorder;
import java.util.List;

/**
 * Records the merchants, latencies and flags of those events of one entry that count in one window.
 */
final class Tally {
  private final Events events;
  private final Dictionary names;
  private final MerchantCounts counts;
  private final List<String> regions;
  private final GroupFold fold;
  // By the entry's number for the region, once an event of it has counted.
  private final LatencyRecorder[] latencies;

  private final int[] failedByRegion;
  private int sampled;

  Tally(Columns columns, MerchantCounts counts, GroupFold fold) {
    this.counts = counts;
    this.fold = fold;
    regions = columns.regions();
    events = columns.events();
    names = columns.names();
    latencies = new LatencyRecorder[regions.size()];
    failedByRegion = new int[columns.regions().size()];
  }

  /** Takes the events in {@code [from, to)}, whose source has the row that begins at this shard. */
  void add(int row, int from, int to) {
    counts.add(names, row, events, from, to);
    int[] regionOf = events.regions;
    long[] latenciesUs = events.latenciesUs;
    // Most of a source's events are of one region.
    for (int start = from, end = from; start < to; start = end) {
      int region = regionOf[start];
      do {
        end++;
      } while (end < to && regionOf[end] == region);
      recorderOf(region).addAll(latenciesUs, start, end);
    }
    for (int i = from; i < to; i++) {
      int flags = events.flagsOf(i);
      if (flags != 0) {
        sampled += (flags & EventFlags.SAMPLED) == 0 ? 0 : 1;
        failedByRegion[regionOf[i]] += (flags & EventFlags.FAILED) == 0 ? 0 : 1;
      }
    }
  }

  /** How many of the events that it took failed, by the entry's number for their region. */
  int failedIn(int region) {
    return failedByRegion[region];
  }

  /** How many of the events that it took are sampled spans. */
  int sampled() {
    return sampled;
  }

  private LatencyRecorder recorderOf(int region) {
    if (latencies[region] == null) {
      latencies[region] = fold.region(regions.get(region));
    }
    return latencies[region];
  }
}
