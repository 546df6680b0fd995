package dev.magpie.lab.torture.record;

import dev.magpie.lab.torture.history.Fact;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the events that receipts have moved out of their own windows. Thread-safe. */
final class MissedEvents {
  private static final class Counts {
    long timely;
    long untimely;
  }

  private final Map<Long, Counts> byWindow = new TreeMap<>();

  synchronized void add(long window, boolean timely) {
    Counts counts = byWindow.computeIfAbsent(window, first -> new Counts());
    counts.timely += timely ? 1 : 0;
    counts.untimely += timely ? 0 : 1;
  }

  synchronized List<Fact.Redated> take(long nowMs) {
    List<Fact.Redated> facts =
        byWindow.entrySet().stream()
            .map(
                one ->
                    new Fact.Redated(
                        nowMs, one.getKey(), one.getValue().timely, one.getValue().untimely))
            .toList();
    byWindow.clear();
    return facts;
  }
}
