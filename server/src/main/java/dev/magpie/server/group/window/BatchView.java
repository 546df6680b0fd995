package dev.magpie.server.group.window;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Slice;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.RowCounts;
import java.util.Arrays;

/**
 * A decoded batch as one window sees it, from which events can be left out. It lies in the thread's
 * working memory, and is valid until the next one is made.
 */
final class BatchView {
  /** Stands for this latency and all longer ones. */
  static final int LONG = Integer.MAX_VALUE;

  /** The latency of an event that is left out. */
  static final int LEFT_OUT = -1;

  /** Its merchant. No list has this rank. */
  private static final int NOBODY = DecodedEvents.OWN - 1;

  private final Scratch memory = Scratch.ofThisThread();
  final DecodedEvents events;
  final NameList list;

  /** A copy, which may be changed. */
  final int[] latenciesUs;

  private int[] merchants;
  private int counted;

  BatchView(DecodedEvents events, NameList list) {
    this.events = events;
    this.list = list;
    counted = events.size();
    merchants = events.merchants();
    latenciesUs = memory.values(counted);
    int[] small = events.smallLatenciesUs();
    if (small != null) {
      System.arraycopy(small, 0, latenciesUs, 0, counted);
    }
    for (int i = 0; small == null && i < counted; i++) {
      latenciesUs[i] = (int) Math.min(events.latenciesUs()[i], LONG);
    }
  }

  /** Whatever has become of the copy. */
  long latencyUsOf(int event) {
    int[] small = events.smallLatenciesUs();
    return small == null ? events.latenciesUs()[event] : small[event];
  }

  /** At most once for an event. */
  void leaveOut(int event) {
    if (counted == events.size()) {
      merchants = memory.indexes(counted);
      System.arraycopy(events.merchants(), 0, merchants, 0, counted);
    }
    merchants[event] = NOBODY;
    latenciesUs[event] = LEFT_OUT;
    counted--;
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
    // By name, after one place for all other events.
    long[] counts = memory.longs(own + 1);
    boolean eachOnce = counted == events.size() && events.repeatedCount() == 0;
    Arrays.fill(counts, 0, own + 1, eachOnce ? 1 : 0);
    for (int i = 0, size = eachOnce ? 0 : events.size(); i < size; i++) {
      counts[Math.max(0, merchants[i] - NOBODY)]++;
    }
    byte[] bytes = events.ownBytes();
    int[] names = events.ownNames();
    for (int name = 0; name < own; name++) {
      if (counts[name + 1] > 0) {
        row.add(
            bytes, Slice.offset(names[name]), Slice.length(names[name]), (int) counts[name + 1]);
      }
    }
  }

  void addMerchantTo(CountQueue queue, int event) {
    int slice = sliceOf(event);
    queue.add(bytesOf(event), Slice.offset(slice), Slice.length(slice), 1);
  }

  String merchantOf(int event) {
    int slice = sliceOf(event);
    return new String(bytesOf(event), Slice.offset(slice), Slice.length(slice), UTF_8);
  }

  private byte[] bytesOf(int event) {
    return merchants[event] < DecodedEvents.OWN ? list.merchantBytes() : events.ownBytes();
  }

  private int sliceOf(int event) {
    int own = merchants[event] - DecodedEvents.OWN;
    return own < 0 ? list.merchantSlice(merchants[event]) : events.ownNames()[own];
  }
}
