package dev.magpie.server.config;

import java.util.List;
import java.util.Set;

/**
 * The ports of one node. Those of a role that it lacks stay closed.
 *
 * @param client HTTP and the binary protocol
 * @param metadata where a voter answers nodes
 * @param quorum where the leading voter is followed
 * @param election where voters choose a leader
 */
public record Ports(int client, int peer, int storage, int metadata, int quorum, int election) {
  public static final int DEFAULT = 7401;

  public Ports {
    List<Integer> all = List.of(client, peer, storage, metadata, quorum, election);
    for (int port : all) {
      NodeConfig.require(port >= 1 && port <= 65_535, "port " + port + " is not in 1 to 65535");
    }
    NodeConfig.require(Set.copyOf(all).size() == all.size(), "the ports must differ: " + all);
  }

  /** In steps of 100, so that nodes on one machine can have consecutive client ports. */
  public static Ports from(int client) {
    return new Ports(client, client + 100, client + 200, client + 300, client + 400, client + 500);
  }
}
