package dev.magpie.server.placement;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Guidance;
import dev.magpie.server.cluster.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Shares logs out among nodes by weight, moving few of them from where they are.
 *
 * <p>Hot logs are spread first, with no regard to the others, which then fill the gaps. Owners make
 * the moves in any order and plan again meanwhile. Since light logs never push a hot one, no move
 * that is half made looks better undone.
 */
final class Balance {
  private static final int HOT = 2 * Guidance.EVEN;

  /** A log's new node must end this much lighter than its old one was, to be worth a replay. */
  private static final int MARGIN = Guidance.EVEN / 2;

  /** Wider, since machines may differ in size. */
  private static final int MACHINE_MARGIN = MARGIN + Guidance.EVEN;

  private static final class Load {
    int weight;
  }

  /** {@code now} is all that the node owns; the others count only what is placed so far. */
  private record Bin(Member node, Load own, Load machine, Load now) {}

  private final ClusterView view;
  private final Map<String, Bin> bins = new LinkedHashMap<>();
  private final Map<String, Bin> places = new HashMap<>();

  private Balance(ClusterView view, List<Member> nodes) {
    this.view = view;
    Map<String, Load> machines = new HashMap<>();
    for (Member node : nodes) {
      Load machine = machines.computeIfAbsent(node.machine(), unused -> new Load());
      Load own = new Load();
      own.weight = view.guidance().handicapOf(node.id());
      bins.put(node.id(), new Bin(node, own, machine, new Load()));
    }
  }

  /** Where each log should be. There must be a node. */
  static Map<String, Member> targets(ClusterView view, List<Member> nodes, List<String> logs) {
    Balance balance = new Balance(view, nodes);
    for (String log : logs) {
      balance.homeOf(log).ifPresent(bin -> bin.now().weight += balance.weightOf(log));
    }
    balance.spread(logs.stream().filter(log -> balance.weightOf(log) >= HOT).toList());
    balance.spread(logs.stream().filter(log -> balance.weightOf(log) < HOT).toList());
    Map<String, Member> targets = new HashMap<>();
    balance.places.forEach((log, bin) -> targets.put(log, bin.node()));
    return targets;
  }

  /** Ends, since each move lowers the sum of the nodes' squared loads, or else the machines'. */
  private void spread(List<String> logs) {
    logs.forEach(log -> homeOf(log).ifPresent(bin -> put(log, bin)));
    logs.stream()
        .filter(log -> !places.containsKey(log))
        .sorted(Comparator.comparing(log -> -weightOf(log)))
        .toList()
        .forEach(log -> put(log, lightest()));
    while (true) {
      Bin to = lightest();
      Optional<String> best =
          logs.stream()
              .filter(log -> isWorthMoving(log, to))
              .max(
                  Comparator.comparingInt((String log) -> placeOf(log).own().weight)
                      .thenComparingInt(log -> weightOf(log) * relief(log, to)));
      if (best.isEmpty()) {
        return;
      }
      put(best.get(), to);
    }
  }

  private boolean isWorthMoving(String log, Bin to) {
    int machineRelief = placeOf(log).machine().weight - to.machine().weight - weightOf(log);
    return relief(log, to) >= MARGIN
        || (to.own().weight == 0 && relief(log, to) >= 0 && machineRelief >= MACHINE_MARGIN);
  }

  /** How much lighter the log's new node would be than its old one was. */
  private int relief(String log, Bin to) {
    return placeOf(log).own().weight - to.own().weight - weightOf(log);
  }

  private Bin lightest() {
    return Collections.min(
        bins.values(),
        Comparator.comparingInt((Bin bin) -> bin.own().weight)
            .thenComparingInt(bin -> bin.machine().weight)
            .thenComparingInt(bin -> bin.now().weight));
  }

  private void put(String log, Bin bin) {
    Bin old = places.put(log, bin);
    if (old != null) {
      add(old, -weightOf(log));
    }
    add(bin, weightOf(log));
  }

  private static void add(Bin bin, int weight) {
    bin.own().weight += weight;
    bin.machine().weight += weight;
  }

  private Optional<Bin> homeOf(String log) {
    return Optional.ofNullable(view.ownerOf(log)).map(owner -> bins.get(owner.id()));
  }

  private Bin placeOf(String log) {
    return requireNonNull(places.get(log));
  }

  private int weightOf(String log) {
    return view.guidance().weightOf(log);
  }
}
