package dev.magpie.server.shard;

import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.server.shard.WindowRecorder.Handles;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.server.shard.entry.Events;
import dev.magpie.server.shard.entry.NameIndex;
import dev.magpie.summary.ShardRecorder.Region;
import dev.magpie.summary.counter.CountQueue;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Groups those events of one entry that count in one window: by merchant for the counter tables,
 * and by region and shard for the latency recorders. So a summary, which has left the processor's
 * cache since the last entry, is fetched once and not for each event.
 *
 * <p>Shards are numbered from the group's first. A <i>lane</i> is a region in a shard.
 */
final class Tally {
  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private int fetched;

  private final Events events;
  private final NameIndex names;
  private final CountQueue[] counts;
  private final int shards;

  // By merchant: its column, and how many of its events wait to be counted.
  private final int[] columnOf;
  private final int[] waiting;
  // The merchants with events that wait. Those are all of the row that begins at this shard.
  private final int[] merchants;
  private int merchantCount;
  private int rowStart;

  // By event: 1 + its lane, or 0 if it does not count here. By that number: how many have it.
  private final int[] laneOf;
  private final int[] laneSizes;

  private final int[] failedByRegion;
  private int sampled;

  Tally(Columns columns, Layout layout, CountQueue[] counts) {
    this.counts = counts;
    shards = counts.length;
    events = columns.events();
    names = events.names;
    columnOf = new int[names.count()];
    for (int i = 0; i < columnOf.length; i++) {
      columnOf[i] = layout.columnOf(names.bytes(), names.offsetOf(i), names.lengthOf(i));
    }
    waiting = new int[columnOf.length];
    merchants = new int[columnOf.length + 1];
    laneOf = events.spareInts();
    Arrays.fill(laneOf, 0, events.size(), 0);
    laneSizes = new int[1 + columns.regions().size() * shards];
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
      int lane = 1 + regionOf[i] * shards + row + columnOf[merchant];
      laneOf[i] = lane;
      laneSizes[lane]++;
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

  /** The function takes the entry's number for a region. */
  void finish(IntFunction<Handles> handlesOf) {
    countWaiting();
    recordLatencies(handlesOf);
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

  /** A counting sort, which keeps the order of each lane. */
  private void recordLatencies(IntFunction<Handles> handlesOf) {
    int[] next = laneSizes;
    int[] used = new int[Math.min(next.length, events.size() + 1)];
    int usedCount = 0;
    int counted = 0;
    for (int lane = 1; lane < next.length; lane++) {
      int size = next[lane];
      next[lane] = counted;
      counted += size;
      used[usedCount] = lane;
      usedCount += -size >>> 31;
    }
    next[0] = counted;
    long[] latenciesUs = events.latenciesUs;
    long[] sorted = events.spareLongs();
    for (int i = 0; i < events.size(); i++) {
      sorted[next[laneOf[i]]++] = latenciesUs[i];
    }
    Region[] recorders = recordersOf(used, usedCount, handlesOf);
    for (int i = 0, from = 0; i < usedCount; from = next[used[i++]]) {
      recorders[i].addLatencies(sorted, from, next[used[i]]);
    }
  }

  private Region[] recordersOf(int[] lanes, int count, IntFunction<Handles> handlesOf) {
    Region[] recorders = new Region[count];
    for (int i = 0; i < count; ) {
      int region = (lanes[i] - 1) / shards;
      Handles handles = handlesOf.apply(region);
      for (int first = 1 + region * shards; i < count && lanes[i] < first + shards; i++) {
        recorders[i] = handles.in(lanes[i] - first);
      }
    }
    int sum = 0;
    for (Region recorder : recorders) {
      sum += recorder.prefetch();
    }
    fetched = sum;
    return recorders;
  }
}
