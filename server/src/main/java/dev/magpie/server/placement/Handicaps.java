package dev.magpie.server.placement;

import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Guidance;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves work from machines that are nearly full to machines that are not. Machines that look alike
 * can differ threefold in speed, and with even shares the slowest sets the limit for all.
 *
 * <p>The busiest owner is paired with the idlest, the next with the next, and so on. One is made to
 * look a log heavier and the other a log lighter, which has {@link Balance} move one log. While no
 * machine is nearly full, or all are, nothing moves. Belongs to the weigher's loop.
 */
final class Handicaps {
  private static final double NEARLY_FULL = 0.68;

  /** More than one log makes up, or it would be moved back. */
  private static final double LEAST_GAP = 0.15;

  /** Once all have been this idle for so many rounds, shares are made even again. */
  private static final double IDLE = 0.25;

  private static final int IDLE_ROUNDS = 360;

  private Map<String, Double> lastRound = new HashMap<>();
  private int idleRounds;

  /**
   * Gives the handicaps as they should be.
   *
   * @param busy by owner, the share of its machine's processors that was in use in this round
   */
  Map<String, Integer> judge(ClusterView view, Map<String, Double> busy) {
    Map<String, Integer> handicaps = new TreeMap<>(view.guidance().handicaps());
    handicaps.keySet().retainAll(view.members().keySet());
    idleRounds = busy.values().stream().allMatch(share -> share < IDLE) ? idleRounds + 1 : 0;
    if (idleRounds >= IDLE_ROUNDS) {
      return Map.of();
    }

    // A burst in one round counts for nothing, and nor does a lull.
    Map<String, Double> least = new HashMap<>();
    Map<String, Double> most = new HashMap<>();
    Map<String, Double> before = lastRound;
    busy.forEach(
        (node, share) -> {
          least.put(node, Math.min(share, before.getOrDefault(node, 0.0)));
          most.put(node, Math.max(share, before.getOrDefault(node, 1.0)));
        });
    lastRound = new HashMap<>(busy);

    int limit = Guidance.EVEN * view.owners().size() / Math.max(1, busy.size());
    List<Map.Entry<String, Double>> givers =
        sorted(least, Comparator.reverseOrder()).stream()
            .filter(node -> logsOf(node.getKey(), view) > 1)
            .filter(node -> handicaps.getOrDefault(node.getKey(), 0) + Guidance.EVEN <= limit)
            .toList();
    List<Map.Entry<String, Double>> takers =
        sorted(most, Comparator.naturalOrder()).stream()
            .filter(node -> handicaps.getOrDefault(node.getKey(), 0) - Guidance.EVEN >= -limit)
            .toList();
    for (int i = 0; i < Math.min(givers.size(), takers.size()); i++) {
      double full = givers.get(i).getValue();
      double spare = takers.get(i).getValue();
      if (full >= NEARLY_FULL && spare <= Math.min(NEARLY_FULL, full - LEAST_GAP)) {
        shift(handicaps, givers.get(i).getKey(), Guidance.EVEN);
        shift(handicaps, takers.get(i).getKey(), -Guidance.EVEN);
      }
    }
    handicaps.values().removeIf(handicap -> handicap == 0);
    return handicaps;
  }

  /** The node is next judged by two rounds that both follow this one. */
  private void shift(Map<String, Integer> handicaps, String node, int by) {
    handicaps.merge(node, by, Integer::sum);
    lastRound.remove(node);
  }

  private static long logsOf(String node, ClusterView view) {
    return view.owners().values().stream().filter(log -> log.owner().equals(node)).count();
  }

  private static List<Map.Entry<String, Double>> sorted(
      Map<String, Double> shares, Comparator<Double> order) {
    return shares.entrySet().stream()
        .sorted(
            Map.Entry.<String, Double>comparingByValue(order)
                .thenComparing(Map.Entry.comparingByKey()))
        .toList();
  }
}
