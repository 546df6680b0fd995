package dev.magpie.server.group.window;

import dev.magpie.protocol.EventFlags;
import dev.magpie.server.group.entry.BatchCursor;
import dev.magpie.server.group.entry.Columns;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.Scratch;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.suspect.Outcomes.Kind;
import java.util.List;
import java.util.function.IntPredicate;

/** Records the latencies and flags of those events of one entry that count in one window. */
final class Tally {
  private final Scratch memory = Scratch.ofThisThread();
  private final List<String> regions;
  private final GroupFold fold;
  private final BadEvents bad;
  private final Dictionary names;
  private final Doubts.Recorder doubts;
  // By the entry's number for the region, once an event of it has counted.
  private final LatencyRecorder[] latencies;
  private final long[] limitsUs;

  private final int[] failedByRegion;
  private int sampled;

  Tally(Columns columns, GroupFold fold, BadEvents bad, Doubts.Recorder doubts) {
    this.regions = columns.regions();
    this.names = columns.names();
    this.doubts = doubts;
    this.fold = fold;
    this.bad = bad;
    latencies = new LatencyRecorder[regions.size()];
    limitsUs = new long[regions.size()];
    failedByRegion = new int[regions.size()];
  }

  /**
   * Takes the batch's events in {@code [from, to)}, which are at least one. Most of a source's
   * events are of one region, and not slow. One pass picks those out, and only the others are
   * looked at one by one.
   */
  void addLatencies(BatchCursor batch, int from, int to) {
    int[] usual = memory.values(to - from);
    int[] others = memory.indexes(to - from);
    int middle = (from + to) >>> 1;
    int typical = batch.regionOf(from) == batch.regionOf(to - 1) ? from : middle;
    int home = batch.regionOf(typical);
    LatencyRecorder recorder = recorderOf(home);
    int count = batch.pickLatencies(from, to, typical, limitsUs[home], usual, others);
    int taken = 0;
    for (int i = 0; i < to - from - count; i++) {
      int region = batch.regionOf(others[i]);
      long latencyUs = batch.latencyUsOf(others[i]);
      if (region == home) {
        // Its recorder gets the values in the events' order.
        int before = others[i] - from - i;
        recorder.addAll(usual, taken, before);
        taken = before;
      }
      recorderOf(region).add(latencyUs);
      if (latencyUs > limitsUs[region]) {
        bad.addSlow(batch.merchantOf(others[i]));
      }
    }
    recorder.addAll(usual, taken, count);
  }

  void addFlags(BatchCursor batch, IntPredicate counts) {
    int[] events = memory.indexes(batch.head().size());
    for (int i = 0, count = batch.listFlagged(EventFlags.FAILED, events); i < count; i++) {
      if (counts.test(events[i])) {
        failedByRegion[batch.regionOf(events[i])]++;
        bad.addFailed(batch.merchantOf(events[i]));
      }
    }
    for (int i = 0, count = batch.listFlagged(EventFlags.SAMPLED, events); i < count; i++) {
      sampled += counts.test(events[i]) ? 1 : 0;
    }
    for (int i = 0, count = batch.listFlagged(EventFlags.DOUBTFUL, events); i < count; i++) {
      if (counts.test(events[i])) {
        addDoubt(batch, events[i]);
      }
    }
  }

  private void addDoubt(BatchCursor batch, int event) {
    String region = regions.get(batch.regionOf(event));
    String merchant = names.nameOf(batch.merchantOf(event));
    String source = batch.head().id().source();
    doubts.add(region, merchant, source);
    if ((batch.flagsOf(event) & EventFlags.FAILED) != 0) {
      doubts.addBad(Kind.FAILED, region, merchant, source);
    }
    if (batch.latencyUsOf(event) > limitsUs[batch.regionOf(event)]) {
      doubts.addBad(Kind.SLOW, region, merchant, source);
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
      limitsUs[region] = bad.fixLimitOf(region);
    }
    return latencies[region];
  }
}
