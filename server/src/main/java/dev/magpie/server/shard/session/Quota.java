package dev.magpie.server.shard.session;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a table's places among sources: one gets another place only while it holds less than a
 * tenth of what is free. So a single source stops at an eleventh of the table, each further greedy
 * one at less, and one that holds nothing is let in until the table is full. Not thread-safe.
 */
final class Quota {
  private static final int FREE_PER_HELD = 10;

  private final int places;
  // Invariant: the counts are positive, and add up to taken.
  private final Map<String, Integer> held = new HashMap<>();
  private int taken;

  Quota(int places) {
    this.places = places;
  }

  boolean admits(String source) {
    return heldBy(source) * FREE_PER_HELD < places - taken;
  }

  /** A negative count gives places back. */
  void take(String source, int count) {
    if (count != 0) {
      taken += count;
      held.merge(source, count, (had, more) -> had + more == 0 ? null : had + more);
    }
  }

  int taken() {
    return taken;
  }

  int heldBy(String source) {
    return held.getOrDefault(source, 0);
  }

  /** One that holds the most, or the empty name if none holds any. */
  String largestSource() {
    return held.isEmpty()
        ? ""
        : Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
