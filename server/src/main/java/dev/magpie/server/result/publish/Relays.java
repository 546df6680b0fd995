package dev.magpie.server.result.publish;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.failover.placement.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whom a node asks for news of results. The nodes form a tree below the publisher, so that none
 * tells more than a few. Each works its place out from its own view: while views differ, news may
 * take a longer way, but whoever passes on a result has it from the log or the publisher. Belongs
 * to the feed's loop.
 */
final class Relays {
  private static final int FAN_OUT = 16;

  /** So many cost the publisher less than a slow relay would cost the readers below it. */
  private static final int ALL_DIRECT = 64;

  private static final int HELPERS = 8;
  private static final long SHUN_MS = 10_000;

  private final String self;
  // Relays that did not answer, and until when they are passed over.
  private final Map<String, Long> shunned = new HashMap<>();

  Relays(String self) {
    this.self = self;
  }

  void failed(Member node, long nowMs) {
    shunned.put(node.id(), nowMs + SHUN_MS);
  }

  /** The nearest node above that has not failed lately: in a small cluster, the publisher. */
  @Nullable Member parent(ClusterView view, long nowMs) {
    shunned.values().removeIf(untilMs -> untilMs <= nowMs);
    Member publisher = view.ownerOf(Context.RESULTS_LOG);
    if (publisher == null || publisher.id().equals(self) || view.members().size() <= ALL_DIRECT) {
      return publisher;
    }
    // The publisher keeps its place in the order, so that the tree stands when it changes.
    List<String> before =
        view.present().stream()
            .filter(id -> Crowd.scatter(id) < Crowd.scatter(self))
            .sorted(Comparator.comparingInt(Crowd::scatter).thenComparing(id -> id))
            .toList();
    for (int place = before.size() / FAN_OUT - 1; place >= 0; place = place / FAN_OUT - 1) {
      if (!shunned.containsKey(before.get(place))) {
        return view.members().getOrDefault(before.get(place), publisher);
      }
    }
    return publisher;
  }

  /** A node that may hear the publisher. Each asker has a few of its own, so they do not flock. */
  @Nullable Member helper(ClusterView view, int turn) {
    Member publisher = view.ownerOf(Context.RESULTS_LOG);
    List<Member> others =
        Placement.candidates(view).stream()
            .filter(node -> !node.equals(publisher) && !node.id().equals(self))
            .toList();
    return others.isEmpty()
        ? publisher
        : others.get(Math.floorMod((long) Crowd.scatter(self) + turn % HELPERS, others.size()));
  }
}
