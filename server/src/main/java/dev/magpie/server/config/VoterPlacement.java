package dev.magpie.server.config;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** How many voters a new cluster gets by default, and which machines they run on. */
public final class VoterPlacement {
  public static final int MOST = 5;

  private VoterPlacement() {}

  /** Five voters outvote one that has gone back in time, and go on beside a lost one. */
  public static int countFor(int machines) {
    return machines >= MOST ? MOST : machines >= 3 ? 3 : 1;
  }

  /** Takes the first machines, but from each zone in turn. They keep their order. */
  static <M> List<M> choose(List<M> machines, int count, Function<M, String> zone) {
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

  /** The zone without which the voters in these zones are no quorum. */
  static Optional<String> indispensable(List<String> zones) {
    return zones.stream()
        .collect(groupingBy(zone -> zone, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .filter(zone -> 2 * zone.getValue() > zones.size())
        .map(Map.Entry::getKey)
        .findAny();
  }
}
