package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.MachineRing;
import dev.magpie.server.contracts.cluster.MachineRing.Machine;
import dev.magpie.server.contracts.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lines up each log's standbys, on the machines next to its owner's in the {@link MachineRing}. The
 * more logs a machine has, the more of them stand by, so that each inherits one.
 */
final class StandbyLines {
  private static final int STANDBYS = 3;

  /** One node that had to take everything would be slower than two of which one is unready. */
  private static final int LEAST_READY = 2;

  /** A warm heir takes about as long over so many logs as the idle leader takes over one. */
  private static final int LOGS_LIKE_A_COLD_ONE = 2;

  /** Each costs a link for the heartbeats and the copies. */
  private static final int MOST_HEIRS = 12;

  private final ClusterView view;
  // The mean number of a machine's logs, rounded up.
  private final int mean;
  private final boolean wide;
  private final MachineRing ring;
  private final boolean zoned;
  private final Map<String, List<Member>> candidatesByMachine;
  private final Map<String, Integer> machineLoads = new HashMap<>();
  private final Map<String, Integer> nodeLoads = new HashMap<>();
  private final Map<String, List<Member>> lines = new HashMap<>();

  private StandbyLines(ClusterView view, List<Member> candidates, int mean, int format) {
    this.view = view;
    this.mean = mean;
    this.wide = format >= Version.WIDE_LINES_SINCE;
    this.ring = new MachineRing(view);
    this.zoned = ring.machines().stream().map(Machine::zone).distinct().count() > 1;
    this.candidatesByMachine = candidates.stream().collect(Collectors.groupingBy(Member::machine));
  }

  /** For each log that has an owner, its standbys in the order in which they would take over. */
  static Map<String, List<Member>> of(
      ClusterView view, List<Member> candidates, List<String> logs, int mean, int format) {
    StandbyLines plan = new StandbyLines(view, candidates, mean, format);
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
   * work after its death is shared. A partner that would end more than one above the mean misses
   * its turns.
   */
  private void lineUp(List<String> logs) {
    int heirs = wide ? Math.min(logs.size(), MOST_HEIRS) : 0;
    List<List<Member>> partners =
        partnersOf(
            requireNonNull(view.ownerOf(logs.get(0))), Math.max(MachineRing.PARTNERS, heirs));
    Multiset<String> dealt = HashMultiset.create();
    for (String log : logs) {
      if (wide) {
        partners.sort(nextInTurnFirst(dealt));
      }
      List<Member> line = lineOf(requireNonNull(view.ownerOf(log)), partners, dealt);
      lines.put(log, line);
      for (List<Member> nodes : List.copyOf(partners)) {
        line.forEach(standby -> moveToEnd(nodes, standby));
        if (!line.isEmpty() && nodes.contains(line.get(0))) {
          moveToEnd(partners, nodes);
          dealt.add(line.get(0).machine());
        }
      }
    }
    if (wide && ring.machines().size() > 1 + MachineRing.PARTNERS) {
      logs.stream()
          .collect(Collectors.groupingBy(log -> requireNonNull(view.ownerOf(log))))
          .values()
          .forEach(this::pairOff);
    }
  }

  /**
   * Where each heir has one of an owner's logs, this decides which, by their names alone. Or a move
   * nearby would change every first place, and each new first standby would fetch a snapshot.
   */
  private void pairOff(List<String> logs) {
    Map<String, List<Member>> byHeir = new HashMap<>();
    logs.stream()
        .map(log -> requireNonNull(lines.get(log)))
        .filter(line -> !line.isEmpty())
        .forEach(line -> byHeir.put(line.get(0).id(), line));
    if (byHeir.size() < logs.size()) {
      return;
    }
    Set<String> unpaired = new HashSet<>(logs);
    Lists.cartesianProduct(logs, byHeir.keySet().stream().sorted().toList()).stream()
        .sorted(Comparator.comparingInt(pair -> Crowd.scatter(pair.get(0) + pair.get(1))))
        .forEachOrdered(
            pair -> {
              if (byHeir.containsKey(pair.get(1)) && unpaired.remove(pair.get(0))) {
                lines.put(pair.get(0), requireNonNull(byHeir.remove(pair.get(1))));
              }
            });
  }

  /**
   * Each gets one log before any gets two, however few it has: a log brings a backlog and all its
   * clients, and its first standby follows it. That an unready machine has few means no room.
   */
  private Comparator<List<Member>> nextInTurnFirst(Multiset<String> dealt) {
    int fullest = Collections.max(machineLoads.values());
    ToIntFunction<String> logs =
        name -> dealt.count(name) + (allOn(name, StandbyLines::isUnready) ? fullest : loadOf(name));
    return Comparator.comparing(
        nodes -> nodes.get(0).machine(),
        Comparator.comparingInt((String name) -> Math.max(mean, logs.applyAsInt(name)))
            .thenComparingInt(dealt::count)
            .thenComparingInt(logs));
  }

  private static <T> void moveToEnd(List<T> list, T item) {
    if (list.remove(item)) {
      list.add(item);
    }
  }

  private List<Member> lineOf(Member owner, List<List<Member>> partners, Multiset<String> dealt) {
    List<Member> left = new ArrayList<>();
    partners.forEach(left::addAll);
    left.remove(owner);
    List<Member> warm = left.stream().filter(node -> !isCold(node)).toList();
    boolean sparesLeader =
        !wide || warm.stream().anyMatch(node -> dealt.count(node.machine()) < LOGS_LIKE_A_COLD_ONE);
    List<Member> line = new ArrayList<>();
    Predicate<Member> spared =
        node ->
            warm.size() >= LEAST_READY
                && ((line.isEmpty() && sparesLeader) ? isCold(node) : isUnready(node));
    while (line.size() < STANDBYS && !left.isEmpty()) {
      Member next =
          Collections.min(
              left,
              Comparator.comparingInt(node -> unsuitability(node, owner, line, spared.test(node))));
      left.remove(next);
      line.add(next);
    }
    return List.copyOf(line);
  }

  /**
   * The candidates of the owner's machine, of the nearest others, and of the nearest in other
   * zones, by machine. With three zones or more, the last two are the same. Further ones stand in
   * for those that are cold, or have more than the mean already.
   */
  private List<List<Member>> partnersOf(Member owner, int reach) {
    String zone = Objects.toString(owner.zone(), "");
    Predicate<Machine> elsewhere = other -> !zoned || !other.zone().equals(zone);
    return Stream.of(
            Stream.of(owner.machine()).filter(candidatesByMachine::containsKey),
            nearest(owner, reach, any -> true),
            nearest(owner, reach, other -> hasRoom(other.name())),
            nearest(owner, reach, elsewhere),
            nearest(owner, reach, elsewhere.and(other -> !wide || hasRoom(other.name()))))
        .flatMap(names -> names)
        .distinct()
        .sorted(
            Comparator.comparingInt(this::loadOf)
                .thenComparingInt(name -> ring.steps(owner.machine(), name)))
        .map(this::candidatesOn)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Stream<String> nearest(Member owner, int reach, Predicate<Machine> fits) {
    return ring.outwardFrom(owner.machine())
        .skip(1)
        .filter(fits)
        .map(Machine::name)
        .filter(candidatesByMachine::containsKey)
        .limit(reach);
  }

  private int loadOf(String machine) {
    return machineLoads.getOrDefault(machine, 0);
  }

  private boolean hasRoom(String machine) {
    return wide
        ? loadOf(machine) <= mean && !allOn(machine, this::isCold)
        : !allOn(machine, node -> node.mostLogs() != null);
  }

  private boolean allOn(String machine, Predicate<Member> test) {
    return candidatesByMachine.getOrDefault(machine, List.of()).stream().allMatch(test);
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
   * claims wait for its processors. So it stays in line, but is first only for what would be
   * another heir's third log.
   */
  private boolean isCold(Member node) {
    return isUnready(node)
        || (node.availability() == Availability.LEADING && !nodeLoads.containsKey(node.id()));
  }

  /** Higher if the node would fail together with the owner or an earlier standby, or is unready. */
  private int unsuitability(Member node, Member owner, List<Member> earlier, boolean spared) {
    if (node.machine().equals(owner.machine())) {
      return 4;
    }
    if (spared) {
      return 3;
    }
    if (earlier.stream().anyMatch(other -> other.machine().equals(node.machine()))) {
      return 2;
    }
    return Objects.equals(node.zone(), owner.zone()) ? 1 : 0;
  }
}
