package dev.magpie.server.group.window;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFlags;
import dev.magpie.summary.RegionTallies;
import dev.magpie.summary.RegionTallies.Region;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import java.util.function.ToLongFunction;

/** Records the latencies and flags of those events of one batch that count in one window. */
final class BatchTally {
  private final RegionTallies window;
  private final BatchView batch;
  private final DecodedEvents events;
  private final ToLongFunction<String> statedSlowUs;
  // By the batch's number for the region. Null until an event of it has counted in the window.
  private final Region[] regions;
  private int slow;
  private int failed;

  BatchTally(RegionTallies window, BatchView batch, ToLongFunction<String> statedSlowUs) {
    this.window = window;
    this.batch = batch;
    this.statedSlowUs = statedSlowUs;
    events = batch.events;
    regions = new Region[batch.logged.regions().size()];
    // Together, so that their cache misses overlap, and no event's branch on a first use is missed.
    for (int i = 0; i < regions.length; i++) {
      regions[i] = window.known(batch.logged.regions().get(i));
    }
  }

  /** Each region's recorder gets its values in the events' order. */
  Outcomes record(String source) {
    int[] small = events.smallLatenciesUs();
    if (small != null) {
      addSmall(small);
    }
    for (int event = 0; small == null && event < events.size(); event++) {
      if (batch.counts(event)) {
        addOne(regionOf(events.regions()[event]), event, events.latenciesUs()[event]);
      }
    }
    for (int i = 0; i < events.flaggedCount(); i++) {
      if (batch.counts(events.flaggedEvents()[i])) {
        addFlags(events.flaggedEvents()[i], events.flags()[i], source);
      }
    }
    return new Outcomes(batch.counted(), slow, failed);
  }

  /** Most of a source's events are of one region. Only the others are looked at one by one. */
  private void addSmall(int[] latenciesUs) {
    int size = events.size();
    int[] atHome = batch.memory.values(size);
    System.arraycopy(latenciesUs, 0, atHome, 0, size);
    int count = batch.counted();
    for (int event = 0, end = count < size ? size : 0; event < end; event++) {
      atHome[event] = batch.counts(event) ? atHome[event] : -1;
    }
    int[] roaming = events.roamingEvents();
    int[] regionOf = events.roamingRegions();
    for (int i = 0, end = events.roamingCount(); i < end; i++) {
      if (regionOf[i] != events.homeRegion() && atHome[roaming[i]] >= 0) {
        addOne(regionOf(regionOf[i]), roaming[i], atHome[roaming[i]]);
        atHome[roaming[i]] = -1;
        count--;
      }
    }
    if (count > 0) {
      Region home = regionOf(events.homeRegion());
      int[] above = batch.memory.indexes(size);
      int slowCount =
          closeGaps(atHome, size, (int) Math.min(home.slowUs(), Integer.MAX_VALUE), above);
      home.latencies().addAll(atHome, 0, count);
      for (int i = 0; i < slowCount; i++) {
        addSlow(above[i]);
      }
    }
  }

  /**
   * Moves the latencies that are not negative to the front. Lists the events of those above the
   * limit, and returns their number. A call in this loop would double its time.
   */
  private static int closeGaps(int[] latenciesUs, int size, int slowUs, int[] above) {
    int slowCount = 0;
    for (int event = 0, kept = 0; event < size; event++) {
      int latencyUs = latenciesUs[event];
      latenciesUs[kept] = latencyUs;
      kept += ~latencyUs >>> 31;
      if (latencyUs > slowUs) {
        above[slowCount++] = event;
      }
    }
    return slowCount;
  }

  private void addOne(Region region, int event, long latencyUs) {
    region.latencies().add(latencyUs);
    if (latencyUs > region.slowUs()) {
      addSlow(event);
    }
  }

  private void addSlow(int event) {
    slow++;
    batch.addMerchantTo(window.merchants(Kind.SLOW), event);
  }

  private void addFlags(int event, int flags, String source) {
    Region region = regionOf(events.regions()[event]);
    boolean hasFailed = (flags & EventFlags.FAILED) != 0;
    if (hasFailed) {
      failed++;
      region.addFailure();
      batch.addMerchantTo(window.merchants(Kind.FAILED), event);
    }
    if ((flags & EventFlags.SAMPLED) != 0) {
      window.addSampled();
    }
    if ((flags & EventFlags.DOUBTFUL) != 0) {
      long latencyUs = events.latenciesUs()[event];
      window.addDoubt(region, batch.merchantOf(event), source, latencyUs, hasFailed);
    }
  }

  private Region regionOf(int number) {
    if (regions[number] == null) {
      regions[number] = window.region(batch.logged.regions().get(number), statedSlowUs);
    }
    return regions[number];
  }
}
