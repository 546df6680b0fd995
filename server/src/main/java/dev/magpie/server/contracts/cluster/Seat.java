package dev.magpie.server.contracts.cluster;

import java.util.List;

/**
 * Who casts one of the votes on metadata, and where. Seats keep their order, and new ones come
 * last.
 *
 * @param ports in the order in which a configuration lists them
 * @param handover which of the cluster's handovers gave it to this node; 0 for a founder
 * @param moves how often that node has changed its address since
 */
public record Seat(String node, String host, List<Integer> ports, long handover, long moves) {
  public Seat {
    ports = List.copyOf(ports);
  }
}
