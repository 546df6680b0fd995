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
  /** In place of a latency that the home region must not get. */
  private static final int ELSEWHERE = -1;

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
    for (int event = 0; batch.counted() < size && event < size; event++) {
      atHome[event] = batch.counts(event) ? atHome[event] : ELSEWHERE;
    }
    int[] roaming = events.roamingEvents();
    int[] regionOf = events.roamingRegions();
    int left = batch.counted();
    for (int i = 0, count = events.roamingCount(); i < count; i++) {
      int event = roaming[i];
      if (atHome[event] != ELSEWHERE && regionOf[i] != events.homeRegion()) {
        addOne(regionOf(regionOf[i]), event, atHome[event]);
        atHome[event] = ELSEWHERE;
        left--;
      }
    }
    if (left > 0) {
      addAtHome(regionOf(events.homeRegion()), atHome);
    }
  }

  private void addAtHome(Region home, int[] latenciesUs) {
    int[] slowEvents = batch.memory.indexes(events.size());
    int slowUs = (int) Math.min(home.slowUs(), Integer.MAX_VALUE);
    int slowCount = 0;
    int count = 0;
    // A call in this loop would double its time.
    for (int event = 0, size = events.size(); event < size; event++) {
      int latencyUs = latenciesUs[event];
      if (latencyUs > slowUs) {
        slowEvents[slowCount++] = event;
      }
      latenciesUs[count] = latencyUs;
      count += ~latencyUs >>> 31;
    }
    home.latencies().addAll(latenciesUs, 0, count);
    for (int i = 0; i < slowCount; i++) {
      addSlow(slowEvents[i]);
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
