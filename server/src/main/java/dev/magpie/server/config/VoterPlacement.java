package dev.magpie.server.config;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** How many voters a new cluster gets by default, and which machines they run on. */
public final class VoterPlacement {
  public static final String RULE = "there must be one voter, or 3 to 6 voters";
  private static final int MOST = 6;

  private VoterPlacement() {}

  public static boolean allows(int voters) {
    return voters == 1 || (voters >= 3 && voters <= MOST);
  }

  /** The fewest that bear as many failures as so many nodes can. */
  public static int countFor(int nodes) {
    return nodes >= 5 ? 5 : nodes >= 3 ? 3 : 1;
  }

  /** For a local cluster, which has no zones. Five nodes get four, as five machines do. */
  public static int localCountFor(int nodes) {
    return nodes == 5 ? 4 : countFor(nodes);
  }

  /**
   * Any two quorums of four or six voters share two, and so outvote a machine that has gone back in
   * time. So five machines get four. An odd number is taken on three machines, or if only that
   * outlasts every zone.
   */
  public static <M> List<M> choose(List<M> machines, Function<M, String> zone) {
    List<M> odd = choose(machines, countFor(machines.size()), zone);
    List<M> even = choose(machines, machines.size() == 5 ? 4 : odd.size() + 1, zone);
    Predicate<List<M>> outlastsZones =
        voters -> indispensable(voters.stream().map(zone).toList()).isEmpty();
    return allows(even.size()) && (outlastsZones.test(even) || !outlastsZones.test(odd))
        ? even
        : odd;
  }

  /** Takes the first machines, but from each zone in turn. They keep their order. */
  private static <M> List<M> choose(List<M> machines, int count, Function<M, String> zone) {
    List<M> left = new ArrayList<>(machines);
    List<M> chosen = new ArrayList<>();
    while (chosen.size() < count && !left.isEmpty()) {
      Map<String, Long> taken = chosen.stream().collect(groupingBy(zone, counting()));
      M next =
          left.stream()
              .min(Comparator.comparing(machine -> taken.getOrDefault(zone.apply(machine), 0L)))
              .orElseThrow();
      left.remove(next);
      chosen.add(next);
    }
    return machines.stream().filter(chosen::contains).toList();
  }

  /** Each zone without which the voters in these zones are no quorum. */
  public static List<String> indispensable(List<String> zones) {
    return zones.stream()
        .collect(groupingBy(zone -> zone, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .filter(zone -> 2 * zone.getValue() >= zones.size())
        .map(Map.Entry::getKey)
        .toList();
  }
}
