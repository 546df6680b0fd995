package dev.magpie.server.contracts.cluster;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What is decided about the nodes and their work. Every node watches it, so it is small and seldom
 * changes.
 *
 * @param drainsBegun how many drains were ever begun, which numbers them from 1
 * @param drains by node, the number of its drain, until that is cancelled or the node is removed
 * @param weights unused, but 0.6.0 cannot read a record without them
 * @param seats the voters, once they differ from those that founded the cluster
 * @param handicaps likewise
 * @param spanAttributes by which the nodes read OpenTelemetry spans
 */
public record Guidance(
    long drainsBegun,
    SortedMap<String, Long> drains,
    SortedMap<String, Integer> weights,
    List<Seat> seats,
    SortedMap<String, Integer> handicaps,
    AttributeSchedule spanAttributes) {
  public static final Guidance NONE =
      new Guidance(
          0, new TreeMap<>(), new TreeMap<>(), List.of(), new TreeMap<>(), AttributeSchedule.NONE);

  public Guidance {
    drains = Collections.unmodifiableSortedMap(new TreeMap<>(drains));
    weights = Collections.unmodifiableSortedMap(new TreeMap<>(weights));
    seats = List.copyOf(seats);
    handicaps = Collections.unmodifiableSortedMap(new TreeMap<>(handicaps));
  }

  /** Rises with each handover of a seat, and never falls while the metadata is kept. */
  public long generation() {
    long last = 0;
    for (Seat seat : seats) {
      last = Math.max(last, seat.handover());
    }
    return last;
  }

  public boolean isDraining(String node) {
    return drains.containsKey(node);
  }

  public Guidance withDrainOf(String node) {
    if (isDraining(node)) {
      return this;
    }
    SortedMap<String, Long> more = new TreeMap<>(drains);
    more.put(node, drainsBegun + 1);
    return new Guidance(drainsBegun + 1, more, weights, seats, handicaps, spanAttributes);
  }

  public Guidance withoutDrainOf(String node) {
    SortedMap<String, Long> fewer = new TreeMap<>(drains);
    fewer.remove(node);
    return new Guidance(drainsBegun, fewer, weights, seats, handicaps, spanAttributes);
  }

  public Guidance withSpanAttributes(AttributeSchedule now) {
    return new Guidance(drainsBegun, drains, weights, seats, handicaps, now);
  }

  public Guidance withSeats(List<Seat> now) {
    return new Guidance(drainsBegun, drains, weights, now, handicaps, spanAttributes);
  }
}
