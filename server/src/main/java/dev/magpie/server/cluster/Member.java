package dev.magpie.server.cluster;

import java.util.Set;

/**
 * A node, as it describes itself to the others.
 *
 * @param machine nodes that share it fail together
 * @param url where clients reach it
 * @param peerAddress the {@code host:port} at which other nodes do
 * @param storageAddress the {@code host:port} of its storage; meaningless without that role
 * @param leaving it is shutting down, and wants its logs taken over
 */
public record Member(
    String id,
    String machine,
    Set<Role> roles,
    String url,
    String peerAddress,
    String storageAddress,
    boolean leaving) {
  public Member {
    roles = Set.copyOf(roles);
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  public Member asLeaving() {
    return new Member(id, machine, roles, url, peerAddress, storageAddress, true);
  }
}
