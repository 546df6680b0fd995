package dev.magpie.server.shard;

import dev.magpie.protocol.EventFlags;
import dev.magpie.server.baseline.SlowLimits;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.server.shard.entry.Dictionary;
import dev.magpie.server.shard.entry.Events;
import dev.magpie.server.shard.entry.NewLimits;
import dev.magpie.server.shard.entry.NewLimits.Limit;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the slow and the failed events of one entry that count in one window, and records them. */
final class BadEvents {
  private final SuspectRecorder recorder;
  private final List<String> regions;
  private final Dictionary names;
  // Both by the entry's number for a region: the window's limit, and the one that the entry states.
  private final long[] limitsUs;
  private final long[] statedUs;

  BadEvents(SuspectRecorder recorder, long window, Columns columns, NewLimits stated) {
    this.recorder = recorder;
    regions = columns.regions();
    names = columns.names();
    limitsUs = new long[regions.size()];
    Arrays.setAll(limitsUs, region -> recorder.limitOf(regions.get(region)));
    statedUs = new long[regions.size()];
    Arrays.fill(statedUs, SuspectSummary.NO_LIMIT);
    for (Limit limit : stated.limits()) {
      if (limit.window() == window) {
        statedUs[limit.region()] = limit.slowUs();
      }
    }
  }

  /** What an entry with these regions must state, if it may have events of the window. */
  static List<Limit> limitsToState(
      SuspectRecorder recorder, long window, List<String> regions, SlowLimits planned) {
    List<Limit> limits = new ArrayList<>();
    for (int region = 0; region < regions.size(); region++) {
      if (recorder.limitOf(regions.get(region)) == SuspectRecorder.UNSET) {
        limits.add(new Limit(window, region, planned.of(regions.get(region), window)));
      }
    }
    limits.removeIf(limit -> limit.slowUs() == SuspectSummary.NO_LIMIT);
    return limits;
  }

  /**
   * Takes the events in {@code [from, to)}, which are all of this source.
   *
   * @param whole whether no other group can have events of the source
   */
  void add(String source, boolean whole, Events events, int from, int to) {
    long[] latenciesUs = events.latenciesUs;
    int[] regionOf = events.regions;
    int slow = 0;
    int failed = 0;
    for (int i = from; i < to; i++) {
      if (latenciesUs[i] > limitsUs[regionOf[i]] && latenciesUs[i] > fixedLimitOf(regionOf[i])) {
        slow++;
        addMerchant(Kind.SLOW, events, i);
      }
      if ((events.flagsOf(i) & EventFlags.FAILED) != 0) {
        failed++;
        addMerchant(Kind.FAILED, events, i);
      }
    }
    if (to > from) {
      recorder.addSource(source, whole, new Outcomes(to - from, slow, failed));
    }
  }

  /** A region's first event comes here, since every latency exceeds a limit that is unset. */
  private long fixedLimitOf(int region) {
    if (limitsUs[region] == SuspectRecorder.UNSET) {
      limitsUs[region] = statedUs[region];
      recorder.setLimit(regions.get(region), statedUs[region]);
    }
    return limitsUs[region];
  }

  private void addMerchant(Kind kind, Events events, int event) {
    int merchant = events.merchants[event];
    recorder.addMerchant(kind, names.bytes(), names.offsetOf(merchant), names.lengthOf(merchant));
  }
}
