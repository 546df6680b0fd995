package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Shares logs out among machines by weight, and each machine's share among its nodes. It moves few
 * of them from where they are.
 *
 * <p>Hot logs are spread first, with no regard to the others, which then fill the gaps. Owners make
 * the moves in any order and plan again meanwhile. Since light logs never push a hot one, no move
 * that is half made looks better undone.
 */
final class Balance {
  private static final int HOT = 2 * Guidance.EVEN;

  /** A log's new node must end this much lighter than its old one was, to be worth a replay. */
  private static final int MARGIN = Guidance.EVEN / 2;

  /** A small node gets more logs than this only if no other node has room. */
  private static final int SMALL_NODE_LOGS = 2;

  /** {@code now} is the weight of all that is owned; the others count what is placed so far. */
  private static final class Load {
    int weight;
    int logs;
    int now;
  }

  /** {@code siblings} are the bins of its machine, with itself. */
  private static final class Bin {
    final Member node;
    final Load own = new Load();
    final Load machine;
    final List<Bin> siblings;

    Bin(Member node, Load machine, List<Bin> siblings) {
      this.node = node;
      this.machine = machine;
      this.siblings = siblings;
    }

    /** For how many logs it would lack the memory, if it had so many more. */
    int excessWith(int more) {
      return node.small() ? Math.max(0, own.logs + more - SMALL_NODE_LOGS) : 0;
    }
  }

  private static final Comparator<Bin> LIGHTEST_FIRST =
      Comparator.comparingInt((Bin bin) -> bin.excessWith(1))
          .thenComparingInt(bin -> bin.machine.weight)
          .thenComparingInt(bin -> bin.machine.now)
          .thenComparingInt(bin -> bin.own.weight)
          .thenComparingInt(bin -> bin.own.now);

  private record Move(String log, int weight, Bin from, Bin to) {
    /** How much lighter the log's new machine would be than its old one was; or its new node. */
    int relief() {
      return from.machine.equals(to.machine)
          ? from.own.weight - to.own.weight - weight
          : from.machine.weight - to.machine.weight - weight;
    }

    boolean isWorthwhile() {
      int freed = from.excessWith(0) - to.excessWith(1);
      return freed > 0 || (freed == 0 && relief() >= MARGIN);
    }
  }

  private static final Comparator<Move> MOST_PRESSING_LAST =
      Comparator.comparingInt((Move move) -> move.from.excessWith(0))
          .thenComparingInt(move -> move.from.machine.weight)
          .thenComparingInt(move -> move.from.own.weight)
          .thenComparingInt(move -> move.weight * move.relief());

  private final ClusterView view;
  private final Map<String, Bin> bins = new LinkedHashMap<>();
  private final Map<String, Bin> places = new HashMap<>();

  private Balance(ClusterView view, List<Member> nodes) {
    this.view = view;
    Map<String, Load> machines = new HashMap<>();
    Map<String, List<Bin>> siblings = new HashMap<>();
    for (Member node : nodes) {
      Bin bin =
          new Bin(
              node,
              machines.computeIfAbsent(node.machine(), unused -> new Load()),
              siblings.computeIfAbsent(node.machine(), unused -> new ArrayList<>()));
      bin.siblings.add(bin);
      bins.put(node.id(), bin);
    }
    Map<String, Integer> handicaps = MachineHandicaps.byMachine(view);
    machines.forEach((name, load) -> load.weight = handicaps.getOrDefault(name, 0));
  }

  /** Where each log should be. There must be a node. */
  static Map<String, Member> targets(ClusterView view, List<Member> nodes, List<String> logs) {
    Balance balance = new Balance(view, nodes);
    for (String log : logs) {
      balance
          .homeOf(log)
          .ifPresent(
              bin -> {
                bin.own.now += balance.weightOf(log);
                bin.machine.now += balance.weightOf(log);
              });
    }
    balance.spread(logs.stream().filter(log -> balance.weightOf(log) >= HOT).toList());
    balance.spread(logs.stream().filter(log -> balance.weightOf(log) < HOT).toList());
    Map<String, Member> targets = new HashMap<>();
    balance.places.forEach((log, bin) -> targets.put(log, bin.node));
    return targets;
  }

  /**
   * Ends, since each move lowers a sum of squares and raises none before it: that of the small
   * nodes' excesses, of the machines' loads, or of the nodes' loads.
   */
  private void spread(List<String> logs) {
    logs.forEach(log -> homeOf(log).ifPresent(bin -> put(log, bin)));
    logs.stream()
        .filter(log -> !places.containsKey(log))
        .sorted(Comparator.comparing(log -> -weightOf(log)))
        .toList()
        .forEach(log -> put(log, Collections.min(bins.values(), LIGHTEST_FIRST)));
    while (true) {
      Bin lightest = Collections.min(bins.values(), LIGHTEST_FIRST);
      Optional<Move> best =
          bestMove(logs, from -> lightest)
              .or(() -> bestMove(logs, from -> Collections.min(from.siblings, LIGHTEST_FIRST)));
      if (best.isEmpty()) {
        return;
      }
      put(best.get().log, best.get().to);
    }
  }

  private Optional<Move> bestMove(List<String> logs, UnaryOperator<Bin> takerFor) {
    return logs.stream()
        .map(log -> new Move(log, weightOf(log), placeOf(log), takerFor.apply(placeOf(log))))
        .filter(Move::isWorthwhile)
        .max(MOST_PRESSING_LAST);
  }

  private void put(String log, Bin bin) {
    Bin old = places.put(log, bin);
    if (old != null) {
      add(old, -1, -weightOf(log));
    }
    add(bin, 1, weightOf(log));
  }

  private static void add(Bin bin, int logs, int weight) {
    bin.own.logs += logs;
    bin.own.weight += weight;
    bin.machine.weight += weight;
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
