package dev.magpie.server.group.window;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFlags;
import dev.magpie.summary.RegionTallies;
import dev.magpie.summary.RegionTallies.Region;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import java.util.List;
import java.util.function.ToLongFunction;

/** Records the latencies and flags of those events of one batch that count in one window. */
final class BatchTally {
  private final RegionTallies window;
  private final BatchView batch;
  private final List<String> names;
  private final ToLongFunction<String> statedSlowUs;
  // By the batch's number for the region, once an event of it has counted.
  private final Region[] regions;
  private int slow;
  private int failed;

  BatchTally(
      RegionTallies window, BatchView batch, List<String> names, ToLongFunction<String> slowUs) {
    this.window = window;
    this.batch = batch;
    this.names = names;
    statedSlowUs = slowUs;
    regions = new Region[names.size()];
  }

  Outcomes record(String source) {
    if (addRoaming() < batch.counted()) {
      addRest(regionOf(batch.events.homeRegion()));
    }
    for (int i = 0; i < batch.events.flaggedCount(); i++) {
      int event = batch.events.flaggedEvents()[i];
      if (batch.counts(event)) {
        addFlags(event, batch.events.flags()[i], source);
      }
    }
    return new Outcomes(batch.counted(), slow, failed);
  }

  /** Takes the events that are not of the home region out of the view, and says how many. */
  private int addRoaming() {
    DecodedEvents events = batch.events;
    int[] roaming = events.roamingEvents();
    int[] regionOf = events.roamingRegions();
    int taken = 0;
    for (int i = 0; i < events.roamingCount(); i++) {
      if (batch.counts(roaming[i])) {
        addOne(regionOf(regionOf[i]), roaming[i]);
        batch.latenciesUs[roaming[i]] = BatchView.LEFT_OUT;
        taken++;
      }
    }
    return taken;
  }

  /** One pass picks out the usual events. The recorder gets all values in the events' order. */
  private void addRest(Region home) {
    int[] usual = batch.latenciesUs;
    int size = batch.events.size();
    int mostUsualUs = (int) Math.min(home.slowUs(), BatchView.LONG - 1);
    int count = 0;
    for (int i = 0; i < size; i++) {
      int latencyUs = usual[i];
      if (latencyUs > mostUsualUs) {
        home.latencies().addAll(usual, 0, count);
        count = 0;
        addOne(home, i);
      } else {
        usual[count] = latencyUs;
        count += ~latencyUs >>> 31;
      }
    }
    home.latencies().addAll(usual, 0, count);
  }

  private void addOne(Region region, int event) {
    long latencyUs = batch.latencyUsOf(event);
    region.latencies().add(latencyUs);
    if (latencyUs > region.slowUs()) {
      slow++;
      batch.addMerchantTo(window.merchants(Kind.SLOW), event);
    }
  }

  private void addFlags(int event, int flags, String source) {
    Region region = regionOf(batch.events.regions()[event]);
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
      window.addDoubt(region, batch.merchantOf(event), source, batch.latencyUsOf(event), hasFailed);
    }
  }

  private Region regionOf(int number) {
    if (regions[number] == null) {
      regions[number] = window.region(names.get(number), statedSlowUs);
    }
    return regions[number];
  }
}
