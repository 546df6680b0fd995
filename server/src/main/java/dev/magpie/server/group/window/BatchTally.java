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
  // By the batch's number for the region, once an event of it has counted.
  private final Region[] regions;
  private int slow;
  private int failed;

  BatchTally(RegionTallies window, BatchView batch, ToLongFunction<String> statedSlowUs) {
    this.window = window;
    this.batch = batch;
    this.statedSlowUs = statedSlowUs;
    events = batch.events;
    regions = new Region[batch.logged.regions().size()];
  }

  /** Each region's recorder gets its values in the events' order. */
  Outcomes record(String source) {
    int[] small = batch.counted() == events.size() ? events.smallLatenciesUs() : null;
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
    int[] roaming = events.roamingEvents();
    int[] regionOf = events.roamingRegions();
    int count = 0;
    int from = 0;
    for (int i = 0, end = events.roamingCount(); i < end; i++) {
      int event = roaming[i];
      if (regionOf[i] != events.homeRegion()) {
        addOne(regionOf(regionOf[i]), event, latenciesUs[event]);
        System.arraycopy(latenciesUs, from, atHome, count, event - from);
        count += event - from;
        from = event + 1;
      }
    }
    System.arraycopy(latenciesUs, from, atHome, count, size - from);
    count += size - from;
    if (count > 0) {
      Region home = regionOf(events.homeRegion());
      home.latencies().addAll(atHome, 0, count);
      addSlowAtHome(latenciesUs, (int) Math.min(home.slowUs(), Integer.MAX_VALUE));
    }
  }

  private void addSlowAtHome(int[] latenciesUs, int slowUs) {
    int[] above = batch.memory.indexes(events.size());
    int count = 0;
    // A call in this loop would double its time.
    for (int event = 0, size = events.size(); event < size; event++) {
      if (latenciesUs[event] > slowUs) {
        above[count++] = event;
      }
    }
    for (int i = 0; i < count; i++) {
      if (events.regions()[above[i]] == events.homeRegion()) {
        addSlow(above[i]);
      }
    }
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
