package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.magpie.server.contracts.cluster.ClusterView;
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
 * Shares logs out evenly among machines, and each machine's share among its nodes. It moves few of
 * them from where they are. A node gets more than its limit only if no other has room.
 */
final class Balance {
  private static final int SMALL_NODE_LOGS = 2;

  private static final class Load {
    int logs;
  }

  /** {@code siblings} are the bins of its machine, with itself. */
  private static final class Bin {
    final Member node;
    final Load own = new Load();
    final Load machine;
    final List<Bin> siblings;
    int ownedNow;

    Bin(Member node, Load machine, List<Bin> siblings) {
      this.node = node;
      this.machine = machine;
      this.siblings = siblings;
    }

    /**
     * By how many logs it would be beyond its limit, if it had so many more. A limit that it has
     * announced only keeps more from it, since a late node gives logs away itself.
     */
    int excessWith(int more) {
      int most = node.small() ? SMALL_NODE_LOGS : Integer.MAX_VALUE;
      int announced = Math.max(ownedNow, requireNonNullElse(node.mostLogs(), most));
      return Math.max(0, own.logs + more - Math.min(most, announced));
    }
  }

  private static final Comparator<Bin> LIGHTEST_FIRST =
      Comparator.comparingInt((Bin bin) -> bin.excessWith(1))
          .thenComparingInt(bin -> bin.machine.logs)
          .thenComparingInt(bin -> bin.own.logs);

  private record Move(String log, Bin from, Bin to) {
    /** How many logs fewer its new machine would have than its old one had; or its new node. */
    int relief() {
      return from.machine.equals(to.machine)
          ? from.own.logs - to.own.logs - 1
          : from.machine.logs - to.machine.logs - 1;
    }

    boolean isWorthwhile() {
      int freed = from.excessWith(0) - to.excessWith(1);
      return freed > 0 || (freed == 0 && relief() > 0);
    }
  }

  private static final Comparator<Move> MOST_PRESSING_LAST =
      Comparator.comparingInt((Move move) -> move.from.excessWith(0))
          .thenComparingInt(move -> move.from.machine.logs)
          .thenComparingInt(move -> move.from.own.logs)
          .thenComparingInt(Move::relief);

  private final ClusterView view;
  private final boolean hasLimits;
  private final Map<String, Bin> bins = new LinkedHashMap<>();
  private final Map<String, Bin> places = new HashMap<>();

  private Balance(ClusterView view, List<Member> nodes) {
    this.view = view;
    this.hasLimits = nodes.stream().anyMatch(node -> node.mostLogs() != null);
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
  }

  /** Where each log should be. There must be a node. */
  static Map<String, Member> targets(ClusterView view, List<Member> nodes, List<String> logs) {
    Balance balance = new Balance(view, nodes);
    balance.spread(logs);
    Map<String, Member> targets = new HashMap<>();
    balance.places.forEach((log, bin) -> targets.put(log, bin.node));
    return targets;
  }

  /**
   * Ends, since each move lowers a sum of squares and raises none before it: that of the nodes'
   * excesses, of the machines' loads, or of the nodes' loads.
   */
  private void spread(List<String> logs) {
    logs.forEach(log -> homeOf(log).ifPresent(bin -> put(log, bin)));
    bins.values().forEach(bin -> bin.ownedNow = bin.own.logs);
    logs.stream()
        .filter(log -> !places.containsKey(log))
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
        .map(log -> new Move(log, placeOf(log), takerFor.apply(placeOf(log))))
        .filter(Move::isWorthwhile)
        .max(MOST_PRESSING_LAST.thenComparingLong(move -> -movesOf(move.log)));
  }

  /**
   * A log that a late node has given away may be a heavy one, and should not be the one to return.
   * So while any node has a limit, those that have moved least go first. 0.5.0 never sees a limit.
   */
  private long movesOf(String log) {
    return hasLimits ? view.epochOf(log) : 0;
  }

  private void put(String log, Bin bin) {
    Bin old = places.put(log, bin);
    if (old != null) {
      add(old, -1);
    }
    add(bin, 1);
  }

  private static void add(Bin bin, int logs) {
    bin.own.logs += logs;
    bin.machine.logs += logs;
  }

  private Optional<Bin> homeOf(String log) {
    return Optional.ofNullable(view.ownerOf(log)).map(owner -> bins.get(owner.id()));
  }

  private Bin placeOf(String log) {
    return requireNonNull(places.get(log));
  }
}
