package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.Fleet.Site;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges where segments' copies lie, by the cluster as it is now. Members were on different
 * machines when they were chosen, but a node may return on another machine or with other roles.
 */
final class Replicas {
  private static final String STALLED = "cannot end the drain of %s: waiting for storage node %s";

  private final OwnFleet fleet;
  private final Health health;
  private final int copies;
  private final Predicate<String> isGone;
  private final Map<String, String> machines = new HashMap<>();
  private final Map<String, @Nullable String> zones = new HashMap<>();

  /**
   * @param copies how many a new segment gets
   * @param isGone whether a node has been away for so long that its copies should be rebuilt
   */
  Replicas(OwnFleet fleet, Health health, int copies, Predicate<String> isGone) {
    this.fleet = fleet;
    this.health = health;
    this.copies = copies;
    this.isGone = isGone;
    for (Site site : fleet.sites()) {
      machines.put(site.node(), site.machine());
      zones.put(site.node(), site.zone());
    }
  }

  /** Whether fewer machines than it should have serve the segment. */
  boolean isShort(Segment segment) {
    return segment.members().stream()
            .filter(node -> health.of(node).isUp() && !fleet.hasLeftStorage(node))
            .map(this::machineOf)
            .distinct()
            .count()
        < wantedOf(segment);
  }

  /**
   * A segment keeps three members in a cluster of four copies, and needs only three of its four in
   * one of three.
   */
  private int wantedOf(Segment segment) {
    return Math.min(copies, Math.max(3, segment.members().size()));
  }

  /** The members that are enough, if the segment has one too many and only that one is leaving. */
  Optional<List<String>> toBeLeft(Segment segment) {
    return segment.members().size() > copies
        ? withoutLeaver(segment.members()).filter(rest -> withoutLeaver(rest).isEmpty())
        : Optional.empty();
  }

  /** The members that a further node should join, or nothing if the segment needs none. */
  Optional<List<String>> toBeJoined(Segment segment) {
    List<String> members = segment.members();
    if (members.size() < wantedOf(segment)) {
      return Optional.of(members);
    }
    return toBeLeft(segment).isPresent() ? Optional.empty() : withoutLeaver(members);
  }

  /**
   * Why the segment's draining members cannot leave, if that is for nodes that are down or full.
   */
  Stream<String> stalledDrainsOf(Segment segment) {
    return segment.members().stream()
        .filter(node -> health.of(node).isDraining())
        .flatMap(
            node ->
                Stream.of(String.join(" or ", awaitedBy(segment)))
                    .filter(awaited -> !awaited.isEmpty())
                    .map(awaited -> STALLED.formatted(node, awaited)));
  }

  /** The members that this node should join, if two share a zone and none is in this node's. */
  Optional<List<String>> toBeSpread(Segment segment) {
    List<String> members = segment.members();
    List<@Nullable String> theirs = members.stream().<@Nullable String>map(zones::get).toList();
    if (theirs.contains(zones.get(fleet.self())) || withoutLeaver(members).isPresent()) {
      return Optional.empty();
    }
    return first(members, node -> theirs.indexOf(zones.get(node)) < members.indexOf(node))
        .map(second -> members.stream().filter(node -> !node.equals(second)).toList());
  }

  private List<String> awaitedBy(Segment segment) {
    Predicate<String> takesCopies = node -> health.of(node).isUp() && !health.of(node).isFull();
    Optional<List<String>> enough = toBeLeft(segment);
    List<String> staying =
        enough.orElseGet(
            () ->
                health.sites().stream().filter(site -> !site.draining()).map(Site::node).toList());
    return staying.stream().filter(takesCopies).map(this::machineOf).distinct().count() >= copies
        ? List.of()
        : staying.stream().filter(takesCopies.negate()).sorted().toList();
  }

  private Optional<List<String>> withoutLeaver(List<String> members) {
    return first(members, node -> isGone.test(node) || fleet.hasLeftStorage(node))
        .or(() -> first(members, node -> health.of(node).isDraining()))
        .or(() -> first(members, node -> followsOnItsMachine(node, members)))
        .map(leaver -> members.stream().filter(node -> !node.equals(leaver)).toList());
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
