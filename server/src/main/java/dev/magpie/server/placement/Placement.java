package dev.magpie.server.placement;

import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where each log should live and who watches over it. Every node works this out for itself from its
 * view, so no master is needed; nodes whose views differ at worst move a log once too often.
 */
public final class Placement {
  private static final int STANDBYS = 3;

  private final ClusterView view;
  private final List<Member> candidates;
  private final Map<String, Member> targets = new HashMap<>();
  private final Map<String, List<Member>> standbys = new HashMap<>();

  Placement(ClusterView view, List<String> logs) {
    this.view = view;
    this.candidates = candidates(view);
    if (!candidates.isEmpty()) {
      balance(logs);
      Map<Member, List<String>> held = new HashMap<>();
      for (String log : logs) {
        Member owner = view.ownerOf(log);
        if (owner != null) {
          held.computeIfAbsent(owner, unused -> new ArrayList<>()).add(log);
        }
      }
      held.forEach((owner, itsLogs) -> chooseStandbys(owner, itsLogs, held));
    }
  }

  /** The nodes that can be given work, in order of their ids. */
  public static List<Member> candidates(ClusterView view) {
    return view.members().values().stream()
        .filter(
            node -> node.has(Role.SHARD) && !node.leaving() && view.present().contains(node.id()))
        .toList();
  }

  /** The id of the node that is first in line for the log. */
  public static Optional<String> heirOf(String log, ClusterView view, List<String> logs) {
    return new Placement(view, logs).standbysOf(log).stream().map(Member::id).findFirst();
  }

  ClusterView view() {
    return view;
  }

  /** Where the log would be in an even spread that is the fewest moves away, if anywhere. */
  Optional<Member> targetOf(String log) {
    return Optional.ofNullable(targets.get(log));
  }

  /** In the order in which they would take over. */
  List<Member> standbysOf(String log) {
    return standbys.getOrDefault(log, List.of());
  }

  private void balance(List<String> logs) {
    Map<Member, List<String>> held = new LinkedHashMap<>();
    candidates.forEach(node -> held.put(node, new ArrayList<>()));
    List<String> homeless = new ArrayList<>();
    for (String log : logs) {
      held.getOrDefault(view.ownerOf(log), homeless).add(log);
    }
    Comparator<List<String>> bySize = Comparator.comparingInt(List::size);
    homeless.forEach(log -> Collections.min(held.values(), bySize).add(log));
    while (true) {
      List<String> most = Collections.max(held.values(), bySize);
      List<String> fewest = Collections.min(held.values(), bySize);
      if (most.size() - fewest.size() <= 1) {
        break;
      }
      fewest.add(most.remove(0));
    }
    held.forEach((node, itsLogs) -> itsLogs.forEach(log -> targets.put(log, node)));
  }

  /**
   * Each of an owner's logs has another first standby, the least loaded first, so that the replays
   * after its death are shared out. A claim that follows this order leaves the rest as they were.
   */
  private void chooseStandbys(Member owner, List<String> itsLogs, Map<Member, List<String>> held) {
    List<Member> others = new ArrayList<>(candidates);
    // Equally loaded nodes are taken from the owner on, or all owners would choose the same.
    Collections.rotate(
        others, -(int) others.stream().filter(node -> node.id().compareTo(owner.id()) < 0).count());
    others.remove(owner);
    others.sort(Comparator.comparing(node -> held.getOrDefault(node, List.of()).size()));
    for (String log : itsLogs) {
      standbys.put(
          log,
          others.stream()
              .sorted(Comparator.comparing(node -> node.machine().equals(owner.machine())))
              .limit(STANDBYS)
              .toList());
      Collections.rotate(others, -1);
    }
  }
}
