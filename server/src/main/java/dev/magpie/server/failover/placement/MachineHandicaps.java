package dev.magpie.server.failover.placement;

import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Moves work from machines that are nearly full to machines that are not. Machines that look alike
 * can differ threefold in speed, and with even shares the slowest sets the limit for all.
 *
 * <p>Each machine is taken to be busy in proportion to its logs' weights. Logs are passed, on
 * paper, from the busiest to the one that would then be least busy, for as long as that clearly
 * helps. The handicaps make the outcome look even, so {@link Balance} brings all of it about at
 * once.
 *
 * <p>Part of a machine's load is not its logs', so the proportion overstates what a further log
 * would cost. Hence, while the load stays as it is, no move looks better undone. Belongs to the
 * weigher's loop.
 */
final class MachineHandicaps {
  private static final double NEARLY_FULL = 0.65;

  /** Below this, a machine must be busy in two rounds, since one may have met a burst. */
  private static final double URGENT = 0.85;

  /** A log's new machine must end this much less busy than its old one was. */
  private static final double LEAST_GAIN = 0.1;

  /** No machine gets more than this many times the mean, since logs also take memory. */
  private static final int MOST_SHARES = 2;

  /** Once all have been this idle for so many rounds, shares are made even again. */
  private static final double IDLE = 0.25;

  private static final int IDLE_ROUNDS = 360;

  /** A cost is the share of the machine that a unit of weight takes; it lies between these two. */
  private record Share(
      String machine, double seenBusy, double leastCost, double mostCost, Queue<Integer> logs) {
    int weight() {
      return logs.stream().mapToInt(log -> log).sum();
    }

    double busy() {
      return leastCost * weight();
    }

    double busyWith(int log) {
      return mostCost * (weight() + log);
    }
  }

  private Map<String, Double> lastCosts = Map.of();
  private int idleRounds;

  /** A machine's handicap is the sum of its nodes', whether they are up or not. */
  static Map<String, Integer> byMachine(ClusterView view) {
    Map<String, Integer> sums = new HashMap<>();
    for (Member node : view.members().values()) {
      sums.merge(node.machine(), view.guidance().handicapOf(node.id()), Integer::sum);
    }
    return sums;
  }

  /**
   * Gives the handicaps as they should be.
   *
   * @param busy by owner, the share of its machine's processors that is in use
   */
  Map<String, Integer> judge(Placement placement, Map<String, Double> busy) {
    idleRounds = busy.values().stream().allMatch(share -> share < IDLE) ? idleRounds + 1 : 0;
    if (idleRounds >= IDLE_ROUNDS) {
      return Map.of();
    }
    ClusterView view = placement.view();
    Map<String, Integer> handicaps = new TreeMap<>(view.guidance().handicaps());
    handicaps.keySet().retainAll(view.members().keySet());
    List<Share> shares = sharesOf(placement, busy);
    int mean = (int) shares.stream().mapToInt(Share::weight).average().orElse(Guidance.EVEN);
    Map<String, Integer> changed = new HashMap<>();
    while (passOneLog(shares, MOST_SHARES * mean)) {
      shares.forEach(share -> changed.put(share.machine(), mean - share.weight()));
    }
    for (Member node : view.members().values()) {
      // The machine's first node gets all of it.
      Integer handicap = changed.replace(node.machine(), 0);
      if (handicap != null) {
        handicaps.put(node.id(), handicap);
      }
    }
    handicaps.values().removeIf(handicap -> handicap == 0);
    return handicaps;
  }

  /** Costs come from the logs that machines own, and shares from those that they are meant to. */
  private List<Share> sharesOf(Placement placement, Map<String, Double> busyByOwner) {
    ClusterView view = placement.view();
    Map<String, Integer> owned = new HashMap<>();
    Map<String, Double> busy = new HashMap<>();
    Map<String, Queue<Integer>> meant = new TreeMap<>();
    for (String log : view.owners().keySet()) {
      int weight = view.guidance().weightOf(log);
      Member owner = view.ownerOf(log);
      if (owner != null) {
        owned.merge(owner.machine(), weight, Integer::sum);
        busy.computeIfAbsent(owner.machine(), unused -> busyByOwner.get(owner.id()));
      }
      placement
          .targetOf(log)
          .ifPresent(
              node ->
                  meant
                      .computeIfAbsent(node.machine(), unused -> new PriorityQueue<>())
                      .add(weight));
    }
    Map<String, Double> costs = new HashMap<>();
    List<Share> shares = new ArrayList<>();
    meant.forEach(
        (machine, logs) -> {
          Double now = busy.get(machine);
          Integer weight = owned.get(machine);
          if (now != null && weight != null) {
            double cost = now / weight;
            costs.put(machine, cost);
            double least =
                now >= URGENT ? cost : Math.min(cost, lastCosts.getOrDefault(machine, 0.0));
            // A machine that has stood still looks idle, so one round never makes it a taker.
            double most = Math.max(cost, lastCosts.getOrDefault(machine, 1.0));
            shares.add(new Share(machine, now, least, most, logs));
          }
        });
    lastCosts = costs;
    return shares;
  }

  /** A machine keeps one log, or it would no longer be measured. */
  private static boolean passOneLog(List<Share> shares, int mostWeight) {
    Share giver =
        shares.stream()
            .filter(share -> share.logs().size() > 1 && share.busy() >= NEARLY_FULL)
            .max(Comparator.comparingDouble(Share::busy))
            .orElse(null);
    if (giver == null) {
      return false;
    }
    int log = giver.logs().element();
    Share taker =
        shares.stream()
            .filter(share -> share.weight() + log <= mostWeight)
            // Machines that share their processors, as containers may, are equally busy whatever
            // they own.
            .filter(share -> share.seenBusy() <= giver.seenBusy() - LEAST_GAIN)
            .min(Comparator.comparingDouble(share -> share.busyWith(log)))
            .orElse(null);
    return taker != null
        && taker.busyWith(log) <= giver.busy() - LEAST_GAIN
        && taker.logs().add(giver.logs().remove());
  }
}
