package dev.magpie.server.contracts.cluster;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node, as it describes itself to the others.
 *
 * @param machine nodes that share it fail together
 * @param zone machines that share it may fail together; absent if the node names none
 * @param url where clients reach it
 * @param peerAddress the {@code host:port} at which other nodes do
 * @param storageAddress the {@code host:port} of its storage; meaningless without that role
 * @param small whether it has the memory for only a few groups
 * @param settings absent if it leaves them to the other members
 * @param mostLogs how many logs it takes, because it has been late or has just started; absent if
 *     it takes its share
 */
public record Member(
    String id,
    String machine,
    @Nullable String zone,
    Set<Role> roles,
    String url,
    String peerAddress,
    String storageAddress,
    Availability availability,
    boolean small,
    @Nullable SharedSettings settings,
    @Nullable Integer mostLogs) {
  public Member {
    roles = Set.copyOf(roles);
  }

  public Member(
      String id,
      String machine,
      @Nullable String zone,
      Set<Role> roles,
      String url,
      String peerAddress,
      String storageAddress,
      Availability availability) {
    this(
        id,
        machine,
        zone,
        roles,
        url,
        peerAddress,
        storageAddress,
        availability,
        false,
        null,
        null);
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  public boolean leaving() {
    return availability == Availability.LEAVING;
  }

  public Member without(Role role) {
    Set<Role> fewer = new HashSet<>(roles);
    fewer.remove(role);
    return new Member(
        id,
        machine,
        zone,
        fewer,
        url,
        peerAddress,
        storageAddress,
        availability,
        small,
        settings,
        mostLogs);
  }

  public Member with(Availability news, @Nullable Integer most) {
    return new Member(
        id, machine, zone, roles, url, peerAddress, storageAddress, news, small, settings, most);
  }
}
