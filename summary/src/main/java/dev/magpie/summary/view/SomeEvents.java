package dev.magpie.summary.view;

import java.util.Arrays;

/** The indexes of some events of a run, in order. Not thread-safe. */
final class SomeEvents {
  int[] events = {};
  int count;

  void makeRoom(int more) {
    if (events.length < count + more) {
      events = Arrays.copyOf(events, 3 * (count + more) / 2);
    }
  }

  int countBelow(int event) {
    int found = Arrays.binarySearch(events, 0, count, event);
    return found < 0 ? -found - 1 : found;
  }

  long heapBytes() {
    return 40 + (long) Integer.BYTES * events.length;
  }
}
