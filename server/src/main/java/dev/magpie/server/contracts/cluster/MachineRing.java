package dev.magpie.server.contracts.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster's machines in a circle, on which the zones take turns. A machine keeps the copies and
 * the standbys of its logs among its nearest neighbours. So its links do not grow with the cluster,
 * and two failures meet in a log only if they are neighbours. See
 * journal/decisions/storage/copy-sets.md.
 *
 * <p>Every node works out the same ring from the members, up or not, so no failure changes it.
 */
public final class MachineRing {
  /** Three for the other copies and one to spare. At least as many stand by. */
  public static final int PARTNERS = 4;

  /** A machine, with its nodes in the order of their ids. */
  public record Machine(String name, List<Member> nodes) {
    public String zone() {
      return Objects.toString(nodes.get(0).zone(), "");
    }

    public boolean has(Role role) {
      return nodes.stream().anyMatch(node -> node.has(role));
    }

    /** Mixes the racks that no zone names, whose machines often have consecutive names. */
    private long hash() {
      return new SplittableRandom(nodes.get(0).id().hashCode()).nextLong();
    }
  }

  private final List<Machine> machines;
  private final Map<String, Integer> places = new HashMap<>();

  public MachineRing(ClusterView view) {
    Map<String, Machine> byName = new LinkedHashMap<>();
    for (Member node : view.members().values()) {
      byName
          .computeIfAbsent(node.machine(), name -> new Machine(name, new ArrayList<>()))
          .nodes()
          .add(node);
    }
    // Machines without storage lie evenly between those with it, which then get equal shares.
    Function<Machine, String> kind = machine -> String.valueOf(machine.has(Role.STORAGE));
    List<Machine> mixed =
        byName.values().stream().sorted(Comparator.comparingLong(Machine::hash)).toList();
    machines = interleave(interleave(mixed, one -> kind.apply(one) + one.zone()), kind);
    machines.forEach(machine -> places.put(machine.name(), places.size()));
  }

  /** Spaces each class evenly round the ring, whatever its size, and keeps the order within it. */
  private static List<Machine> interleave(List<Machine> all, Function<Machine, String> classOf) {
    Collection<List<Machine>> classes =
        all.stream().collect(Collectors.groupingBy(classOf)).values();
    Map<String, Double> angles = new HashMap<>();
    for (List<Machine> alike : classes) {
      for (int i = 0; i < alike.size(); i++) {
        angles.put(alike.get(i).name(), (i + 0.5) / alike.size());
      }
    }
    return all.stream()
        .sorted(
            Comparator.comparingDouble((Machine one) -> requireNonNull(angles.get(one.name())))
                .thenComparing(classOf))
        .toList();
  }

  public List<Machine> machines() {
    return machines;
  }

  /** This machine, and then all others to both sides in turn. It is lazy, so take only a few. */
  public Stream<Machine> outwardFrom(String machine) {
    int place = placeOf(machine);
    return IntStream.range(0, machines.size())
        .map(turn -> turn % 2 == 0 ? place - turn / 2 : place + (turn + 1) / 2)
        .mapToObj(other -> machines.get(Math.floorMod(other, machines.size())));
  }

  /** How many steps lead from one machine to the other, going one way round. */
  public int steps(String from, String to) {
    return Math.floorMod(placeOf(to) - placeOf(from), machines.size());
  }

  /** A tool that is no member may use the logs too. */
  private int placeOf(String machine) {
    return places.getOrDefault(machine, 0);
  }
}
