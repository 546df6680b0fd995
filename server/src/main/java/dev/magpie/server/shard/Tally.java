package dev.magpie.server.shard;

import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.server.shard.entry.Events;
import dev.magpie.server.shard.entry.NameIndex;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.latency.LatencyRecorder;
import java.util.List;

/**
 * Records those events of one entry that count in one window. It groups them by merchant, so that a
 * counter table is asked once for each merchant, and not for each event.
 */
final class Tally {
  private final Events events;
  private final NameIndex names;
  private final CountQueue[] counts;

  // By merchant: its column, and how many of its events wait to be counted.
  private final int[] columnOf;
  private final int[] waiting;
  // The merchants with events that wait. Those are all of the row that begins at this shard.
  private final int[] merchants;
  private int merchantCount;
  private int rowStart;

  private final List<String> regions;
  private final GroupFold fold;
  // By the entry's number for the region, once an event of it has counted.
  private final LatencyRecorder[] latencies;

  private final int[] failedByRegion;
  private int sampled;

  Tally(Columns columns, Layout layout, CountQueue[] counts, GroupFold fold) {
    this.counts = counts;
    this.fold = fold;
    regions = columns.regions();
    events = columns.events();
    names = events.names;
    columnOf = new int[names.count()];
    for (int i = 0; i < columnOf.length; i++) {
      columnOf[i] = layout.columnOf(names.bytes(), names.offsetOf(i), names.lengthOf(i));
    }
    waiting = new int[columnOf.length];
    merchants = new int[columnOf.length + 1];
    latencies = new LatencyRecorder[regions.size()];
    failedByRegion = new int[columns.regions().size()];
  }

  /** Takes the events in {@code [from, to)}, whose source has the row that begins at this shard. */
  void add(int row, int from, int to) {
    if (row != rowStart) {
      countWaiting();
      rowStart = row;
    }
    int[] merchantOf = events.merchants;
    int[] regionOf = events.regions;
    int listed = merchantCount;
    for (int i = from; i < to; i++) {
      int merchant = merchantOf[i];
      // Whether it is the merchant's first event is too random to branch on.
      merchants[listed] = merchant;
      listed += (waiting[merchant]++ - 1) >>> 31;
      recorderOf(regionOf[i]).add(events.latenciesUs[i]);
    }
    merchantCount = listed;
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

  void finish() {
    countWaiting();
  }

  private void countWaiting() {
    for (int i = 0; i < merchantCount; i++) {
      int merchant = merchants[i];
      counts[rowStart + columnOf[merchant]].add(
          names.bytes(), names.offsetOf(merchant), names.lengthOf(merchant), waiting[merchant]);
      waiting[merchant] = 0;
    }
    merchantCount = 0;
  }

  private LatencyRecorder recorderOf(int region) {
    if (latencies[region] == null) {
      latencies[region] = fold.region(regions.get(region));
    }
    return latencies[region];
  }
}
