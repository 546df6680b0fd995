package dev.magpie.lab.torture.record;

import dev.magpie.lab.torture.history.Fact;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the events that receipts have moved out of their own windows. Thread-safe. */
final class MissedEvents {
  private final Map<Long, Long> byWindow = new TreeMap<>();

  synchronized void add(long window) {
    byWindow.merge(window, 1L, Long::sum);
  }

  synchronized List<Fact.Redated> take(long nowMs) {
    List<Fact.Redated> facts =
        byWindow.entrySet().stream()
            .map(one -> new Fact.Redated(nowMs, one.getKey(), one.getValue()))
            .toList();
    byWindow.clear();
    return facts;
  }
}
