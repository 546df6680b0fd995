package dev.magpie.server.group.window;

import dev.magpie.server.group.entry.Columns;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.entry.NewLimits.Limit;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Records the slow and the failed events of one entry that count in one window. */
final class BadEvents {
  private final SuspectRecorder recorder;
  private final List<String> regions;
  private final Dictionary names;
  // The limits that the entry states, by its number for a region.
  private final long[] statedUs;
  private final CountQueue slowMerchants;
  private final CountQueue failedMerchants;
  // In the current batch.
  private int slow;
  private int failed;

  BadEvents(SuspectRecorder recorder, long window, Columns columns, NewLimits stated) {
    this.recorder = recorder;
    regions = columns.regions();
    names = columns.names();
    slowMerchants = recorder.newCountQueue(Kind.SLOW);
    failedMerchants = recorder.newCountQueue(Kind.FAILED);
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

  /** The window's limit for a region of which an event counts. The first such event fixes it. */
  long fixLimitOf(int region) {
    long limitUs = recorder.limitOf(regions.get(region));
    if (limitUs != SuspectRecorder.UNSET) {
      return limitUs;
    }
    recorder.setLimit(regions.get(region), statedUs[region]);
    return statedUs[region];
  }

  void addSlow(int merchant) {
    slow++;
    slowMerchants.add(names.bytes(), names.offsetOf(merchant), names.lengthOf(merchant), 1);
  }

  void addFailed(int merchant) {
    failed++;
    failedMerchants.add(names.bytes(), names.offsetOf(merchant), names.lengthOf(merchant), 1);
  }

  /** For a batch of which so many events have counted. See {@link SuspectRecorder#addSource}. */
  boolean endBatch(String source, boolean whole, int events) {
    Outcomes outcomes = new Outcomes(events, slow, failed);
    slow = 0;
    failed = 0;
    return recorder.addSource(source, whole, outcomes);
  }

  void endEntry() {
    slowMerchants.release();
    failedMerchants.release();
  }
}
