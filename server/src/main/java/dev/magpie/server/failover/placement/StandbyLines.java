package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.MachineRing;
import dev.magpie.server.contracts.cluster.MachineRing.Machine;
import dev.magpie.server.contracts.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lines up each log's standbys, on the machines next to its owner's in the {@link MachineRing}. */
final class StandbyLines {
  private static final int STANDBYS = 3;

  /** One node that had to take everything would be slower than two of which one is unready. */
  private static final int LEAST_READY = 2;

  private final ClusterView view;
  private final MachineRing ring;
  private final boolean zoned;
  private final Map<String, List<Member>> candidatesByMachine;
  private final Map<String, Integer> machineLoads = new HashMap<>();
  private final Map<String, Integer> nodeLoads = new HashMap<>();
  private final Map<String, List<Member>> lines = new HashMap<>();

  private StandbyLines(ClusterView view, List<Member> candidates) {
    this.view = view;
    this.ring = new MachineRing(view);
    this.zoned = ring.machines().stream().map(Machine::zone).distinct().count() > 1;
    this.candidatesByMachine = candidates.stream().collect(Collectors.groupingBy(Member::machine));
  }

  /** For each log that has an owner, its standbys in the order in which they would take over. */
  static Map<String, List<Member>> of(
      ClusterView view, List<Member> candidates, List<String> logs) {
    StandbyLines plan = new StandbyLines(view, candidates);
    Map<String, List<String>> logsByMachine = new HashMap<>();
    for (String log : logs) {
      Member owner = view.ownerOf(log);
      if (owner != null) {
        logsByMachine.computeIfAbsent(owner.machine(), unused -> new ArrayList<>()).add(log);
        plan.machineLoads.merge(owner.machine(), 1, Integer::sum);
        plan.nodeLoads.merge(owner.id(), 1, Integer::sum);
      }
    }
    logsByMachine.values().forEach(plan::lineUp);
    return plan.lines;
  }

  /**
   * One machine's logs are dealt out to its partners in turn, the least loaded first, so that the
   * replays after its death are shared. A claim that follows this order leaves the rest as they
   * were.
   */
  private void lineUp(List<String> logs) {
    List<List<Member>> partners = partnersOf(requireNonNull(view.ownerOf(logs.get(0))));
    for (String log : logs) {
      List<Member> line = lineOf(requireNonNull(view.ownerOf(log)), partners);
      lines.put(log, line);
      for (List<Member> nodes : List.copyOf(partners)) {
        line.forEach(standby -> moveToEnd(nodes, standby));
        if (!line.isEmpty() && nodes.contains(line.get(0))) {
          moveToEnd(partners, nodes);
        }
      }
    }
  }

  private static <T> void moveToEnd(List<T> list, T item) {
    if (list.remove(item)) {
      list.add(item);
    }
  }

  private List<Member> lineOf(Member owner, List<List<Member>> partners) {
    List<Member> left = new ArrayList<>();
    partners.forEach(left::addAll);
    left.remove(owner);
    boolean sparesUnready = left.stream().filter(node -> !isCold(node)).count() >= LEAST_READY;
    List<Member> line = new ArrayList<>();
    while (line.size() < STANDBYS && !left.isEmpty()) {
      Member next =
          Collections.min(
              left,
              Comparator.comparingInt(node -> unsuitability(node, owner, line, sparesUnready)));
      left.remove(next);
      line.add(next);
    }
    return List.copyOf(line);
  }

  /**
   * The candidates of the owner's machine, of the nearest others, and of the nearest in other
   * zones, by machine. With three zones or more, the last two are the same. Machines with a limit
   * stand by last, so further ones share a dead owner's logs in their place.
   */
  private List<List<Member>> partnersOf(Member owner) {
    String zone = Objects.toString(owner.zone(), "");
    return Stream.of(
            Stream.of(owner.machine()).filter(candidatesByMachine::containsKey),
            nearest(owner, any -> true),
            nearest(owner, other -> hasNoLimit(other.name())),
            nearest(owner, other -> !zoned || !other.zone().equals(zone)))
        .flatMap(names -> names)
        .distinct()
        .sorted(
            Comparator.comparingInt((String name) -> machineLoads.getOrDefault(name, 0))
                .thenComparingInt(name -> ring.steps(owner.machine(), name)))
        .map(this::candidatesOn)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Stream<String> nearest(Member owner, Predicate<Machine> fits) {
    return ring.outwardFrom(owner.machine())
        .skip(1)
        .filter(fits)
        .map(Machine::name)
        .filter(candidatesByMachine::containsKey)
        .limit(MachineRing.PARTNERS);
  }

  private boolean hasNoLimit(String machine) {
    return candidatesByMachine.getOrDefault(machine, List.of()).stream()
        .anyMatch(node -> node.mostLogs() == null);
  }

  /** The least loaded first. */
  private List<Member> candidatesOn(String machine) {
    List<Member> nodes = new ArrayList<>(requireNonNull(candidatesByMachine.get(machine)));
    nodes.sort(Comparator.comparingInt(node -> nodeLoads.getOrDefault(node.id(), 0)));
    return nodes;
  }

  private static boolean isUnready(Member node) {
    return node.availability() == Availability.UNREADY || node.mostLogs() != null;
  }

  /**
   * A leader of the voters that is kept free of logs has never run an owner's code, and the others'
   * claims wait for its processors. So it is not first, but it stays in line.
   */
  private boolean isCold(Member node) {
    return isUnready(node)
        || (node.availability() == Availability.LEADING && !nodeLoads.containsKey(node.id()));
  }

  /** Higher if the node would fail together with the owner or an earlier standby, or is unready. */
  private int unsuitability(
      Member node, Member owner, List<Member> earlier, boolean sparesUnready) {
    if (node.machine().equals(owner.machine())) {
      return 4;
    }
    if (sparesUnready && (earlier.isEmpty() ? isCold(node) : isUnready(node))) {
      return 3;
    }
    if (earlier.stream().anyMatch(other -> other.machine().equals(node.machine()))) {
      return 2;
    }
    return Objects.equals(node.zone(), owner.zone()) ? 1 : 0;
  }
}
