package dev.magpie.server.group.window;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Slice;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.RowCounts;
import java.util.Arrays;

/**
 * A decoded batch as one window sees it, from which events can be left out. It lies in the thread's
 * working memory, and is valid until the next one is made.
 */
final class BatchView {
  /** The merchant of an event that is left out. No list has this rank. */
  private static final int NOBODY = DecodedEvents.OWN - 1;

  final Scratch memory;
  final LoggedBatch logged;
  final DecodedEvents events;
  private int[] merchants;
  private int counted;

  BatchView(LoggedBatch logged, Scratch memory) {
    this.memory = memory;
    this.logged = logged;
    events = memory.eventsOf(logged);
    counted = events.size();
    merchants = events.merchants();
  }

  /** At most once for an event. */
  void leaveOut(int event) {
    if (counted == events.size()) {
      merchants = memory.merchants(counted);
      System.arraycopy(events.merchants(), 0, merchants, 0, counted);
    }
    merchants[event] = NOBODY;
    counted--;
  }

  /** Leaves out all events but those of {@code [fromMs, endMs)}. None may be left out yet. */
  void keepTimes(long fromMs, long endMs) {
    int size = events.size();
    long[] timesMs = events.timesMs();
    int[] all = events.merchants();
    int[] kept = memory.merchants(size);
    int count = 0;
    for (int i = 0; i < size; i++) {
      boolean isWithin = timesMs[i] >= fromMs && timesMs[i] < endMs;
      kept[i] = isWithin ? all[i] : NOBODY;
      count += isWithin ? 1 : 0;
    }
    merchants = kept;
    counted = count;
  }

  boolean counts(int event) {
    return merchants[event] != NOBODY;
  }

  int counted() {
    return counted;
  }

  /** By event. Those that are not ranks of the list lie beyond it. */
  int[] merchants() {
    return merchants;
  }

  /** Counts the events whose merchants the batch spells. */
  void addSpeltTo(RowCounts row) {
    int own = events.ownCount();
    int[] counts = memory.values(own);
    boolean eachOnce = counted == events.size() && events.repeatedCount() == 0;
    Arrays.fill(counts, 0, own, eachOnce ? 1 : 0);
    for (int i = 0, size = eachOnce ? 0 : events.size(); i < size; i++) {
      if (merchants[i] >= DecodedEvents.OWN) {
        counts[merchants[i] - DecodedEvents.OWN]++;
      }
    }
    row.addAll(events.ownBytes(), events.ownNames(), counts, own, memory.indexes(own));
  }

  void addMerchantTo(CountQueue queue, int event) {
    int slice = logged.sliceOf(merchants[event], events);
    queue.add(
        logged.bytesOf(merchants[event], events), Slice.offset(slice), Slice.length(slice), 1);
  }

  String regionOf(int event) {
    return logged.regions().get(events.regions()[event]);
  }

  String merchantOf(int event) {
    return logged.nameOf(merchants[event], events);
  }
}
