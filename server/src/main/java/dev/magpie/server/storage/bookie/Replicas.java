package dev.magpie.server.storage.bookie;

import dev.magpie.server.storage.fleet.Fleet.Site;
import dev.magpie.server.storage.fleet.Health;
import dev.magpie.server.storage.fleet.OwnFleet;
import dev.magpie.server.storage.manifest.Segment;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Judges where segments' copies lie, by the cluster as it is now. Members were on different
 * machines when they were chosen, but a node may return on another machine or with other roles.
 */
final class Replicas {
  private final OwnFleet fleet;
  private final Health health;
  private final int copies;
  private final Predicate<String> isGone;
  private final Map<String, String> machines = new HashMap<>();
  private final Map<String, Optional<String>> zones = new HashMap<>();
  private final Set<Optional<String>> zonesWithFitNodes = new HashSet<>();

  /**
   * @param isGone whether a node has been away for so long that its copies should be rebuilt
   */
  Replicas(OwnFleet fleet, Health health, int copies, Predicate<String> isGone) {
    this.fleet = fleet;
    this.health = health;
    this.copies = copies;
    this.isGone = isGone;
    for (Site site : fleet.sites()) {
      machines.put(site.node(), site.machine());
      zones.put(site.node(), Optional.ofNullable(site.zone()));
      if (health.of(site.node()).isFit()) {
        zonesWithFitNodes.add(zoneOf(site.node()));
      }
    }
  }

  /** Whether fewer machines than it should have serve the segment. */
  boolean isShort(Segment segment) {
    return segment.members().stream()
            .filter(node -> health.of(node).isUp() && !fleet.hasLeftStorage(node))
            .map(this::machineOf)
            .distinct()
            .count()
        < copies;
  }

  /** The members that a further node should join, or nothing if the segment needs none. */
  Optional<List<String>> toBeJoined(Segment segment) {
    List<String> members = segment.members();
    if (members.size() < copies) {
      return Optional.of(members);
    }
    return first(members, node -> isGone.test(node) || fleet.hasLeftStorage(node))
        .or(() -> first(members, node -> health.of(node).isDraining()))
        .or(() -> first(members, node -> followsOnItsMachine(node, members)))
        .map(leaver -> without(leaver, members))
        .or(() -> toReachAnotherZone(segment));
  }

  /** Each such move adds a zone, so they come to an end. */
  private Optional<List<String>> toReachAnotherZone(Segment segment) {
    List<String> members = segment.members();
    List<Optional<String>> held = members.stream().map(this::zoneOf).toList();
    if (held.containsAll(zonesWithFitNodes)) {
      return Optional.empty();
    }
    return members.stream()
        .filter(node -> Collections.frequency(held, zoneOf(node)) > 1)
        .max(Comparator.naturalOrder())
        .map(leaver -> without(leaver, members))
        .filter(
            staying ->
                health
                    .heirOf(segment.ledger(), staying)
                    .filter(heir -> !held.contains(Optional.ofNullable(heir.zone())))
                    .isPresent());
  }

  private Optional<String> zoneOf(String node) {
    return zones.getOrDefault(node, Optional.empty());
  }

  private static List<String> without(String leaver, List<String> members) {
    return members.stream().filter(node -> !node.equals(leaver)).toList();
  }

  /** Of members that share a machine, the one with the lowest id stays, so that all nodes agree. */
  private boolean followsOnItsMachine(String node, List<String> members) {
    return members.stream()
        .anyMatch(other -> other.compareTo(node) < 0 && machineOf(other).equals(machineOf(node)));
  }

  /** A node that has not been heard of here yet is taken to have a machine of its own. */
  private String machineOf(String node) {
    return machines.getOrDefault(node, node);
  }

  private static Optional<String> first(List<String> members, Predicate<String> test) {
    return members.stream().filter(test).findFirst();
  }
}
