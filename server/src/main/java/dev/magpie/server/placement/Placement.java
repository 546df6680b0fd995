package dev.magpie.server.placement;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.Availability;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Where each log should live and who watches over it. Every node works this out for itself from its
 * view, so no master is needed; nodes whose views differ at worst move a log once too often.
 */
public final class Placement {
  private static final int STANDBYS = 3;

  /**
   * An owner's standbys are among this many nodes, so choosing them costs the same in any cluster.
   */
  private static final int NEIGHBOURS = 16;

  /** The voters' leader is kept free of logs if that idles at most one machine in this many. */
  private static final int MACHINES_TO_SPARE_ONE = 5;

  /** Mixes the machines, whose nodes often have consecutive ids. */
  private static final Comparator<Member> RING_ORDER =
      Comparator.comparingLong(
              (Member node) -> new SplittableRandom(node.id().hashCode()).nextLong())
          .thenComparing(Member::id);

  private final ClusterView view;
  private final List<Member> candidates;
  private final Map<String, Member> targets = new HashMap<>();
  private final Map<String, List<Member>> standbys = new HashMap<>();

  public Placement(ClusterView view, List<String> logs) {
    this.view = view;
    this.candidates = candidates(view);
    if (!candidates.isEmpty()) {
      targets.putAll(Balance.targets(view, awayFromLeader(candidates), logs));
      Map<Member, List<String>> held = new HashMap<>();
      for (String log : logs) {
        Member owner = view.ownerOf(log);
        if (owner != null) {
          held.computeIfAbsent(owner, unused -> new ArrayList<>()).add(log);
        }
      }
      List<Member> ring = candidates.stream().sorted(RING_ORDER).toList();
      held.forEach((owner, itsLogs) -> chooseStandbys(owner, neighboursOf(owner, ring), held));
    }
  }

  /**
   * The nodes that can be given work, in order of their ids; draining ones only if no other is up.
   */
  public static List<Member> candidates(ClusterView view) {
    List<Member> up =
        view.members().values().stream()
            .filter(
                node ->
                    node.has(Role.SHARD) && !node.leaving() && view.present().contains(node.id()))
            .toList();
    List<Member> staying = up.stream().filter(view::stays).toList();
    return staying.isEmpty() ? up : staying;
  }

  /**
   * A takeover needs the voters, so one that had to wait for their election would take twice as
   * long. The leader's machine still stands by, and gets logs while another machine is down.
   */
  private static List<Member> awayFromLeader(List<Member> nodes) {
    List<String> leading =
        nodes.stream()
            .filter(node -> node.availability() == Availability.LEADING)
            .map(Member::machine)
            .toList();
    List<Member> others = nodes.stream().filter(node -> !leading.contains(node.machine())).toList();
    long machines = others.stream().map(Member::machine).distinct().count();
    return machines + 1 >= MACHINES_TO_SPARE_ONE ? others : nodes;
  }

  /** The id of the node that is first in line for the log. */
  public static Optional<String> heirOf(String log, ClusterView view, List<String> logs) {
    return new Placement(view, logs).heirOf(log).map(Member::id);
  }

  /** As this node sees it now. */
  public static Placement of(Context context) {
    return new Placement(context.directory().view(), Context.logsOf(context.layout()));
  }

  public Optional<Member> heirOf(String log) {
    return standbysOf(log).stream().findFirst();
  }

  public List<Member> candidates() {
    return candidates;
  }

  public ClusterView view() {
    return view;
  }

  /** Where the log would be in an even spread that is the fewest moves away, if anywhere. */
  public Optional<Member> targetOf(String log) {
    return Optional.ofNullable(targets.get(log));
  }

  /** In the order in which they would take over. */
  public List<Member> standbysOf(String log) {
    return standbys.getOrDefault(log, List.of());
  }

  /**
   * Each of an owner's logs has another first standby, the least loaded first, so that the replays
   * after its death are shared out. A claim that follows this order leaves the rest as they were.
   */
  private void chooseStandbys(Member owner, List<Member> others, Map<Member, List<String>> held) {
    others.sort(
        Comparator.comparing(
            node ->
                view.guidance().handicapOf(node.id())
                    + weightOf(held.getOrDefault(node, List.of()))));
    // One node that had to take everything would be slower than two of which one is unready.
    boolean sparesUnready = others.stream().filter(node -> !isUnready(node)).count() > 1;
    for (String log : held.getOrDefault(owner, List.of())) {
      List<Member> left = new ArrayList<>(others);
      List<Member> chosen = new ArrayList<>();
      while (chosen.size() < STANDBYS && !left.isEmpty()) {
        Member next =
            Collections.min(
                left,
                Comparator.comparingInt(node -> unsuitability(node, owner, chosen, sparesUnready)));
        left.remove(next);
        chosen.add(next);
      }
      standbys.put(log, List.copyOf(chosen));
      Collections.rotate(others, -1);
    }
  }

  /** The nodes that follow the owner on the ring, and more until they are on enough machines. */
  private static List<Member> neighboursOf(Member owner, List<Member> ring) {
    int found = Collections.binarySearch(ring, owner, RING_ORDER);
    int start = found < 0 ? -found - 1 : found;
    List<Member> neighbours = new ArrayList<>();
    Set<String> machines = new HashSet<>(Set.of(owner.machine()));
    for (int i = 0;
        i < ring.size() && (neighbours.size() < NEIGHBOURS || machines.size() <= STANDBYS);
        i++) {
      Member node = ring.get((start + i) % ring.size());
      if (!node.equals(owner) && (machines.add(node.machine()) || neighbours.size() < NEIGHBOURS)) {
        neighbours.add(node);
      }
    }
    return neighbours;
  }

  private int weightOf(List<String> logs) {
    return logs.stream().mapToInt(view.guidance()::weightOf).sum();
  }

  private static boolean isUnready(Member node) {
    return node.availability() == Availability.UNREADY;
  }

  /** Higher if the node would fail together with the owner or an earlier standby, or is unready. */
  private static int unsuitability(
      Member node, Member owner, List<Member> earlier, boolean sparesUnready) {
    if (node.machine().equals(owner.machine())) {
      return 4;
    }
    if (sparesUnready && isUnready(node)) {
      return 3;
    }
    if (earlier.stream().anyMatch(other -> other.machine().equals(node.machine()))) {
      return 2;
    }
    return Objects.equals(node.zone(), owner.zone()) ? 1 : 0;
  }
}
