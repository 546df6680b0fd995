package dev.magpie.server.publish;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Crowd;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.placement.Placement;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whom a node asks for news of results. The nodes form a tree below the publisher, so that none
 * tells more than a few. Each works its place out from its own view: while views differ, news may
 * take a longer way, but whoever passes on a result has it from the log or the publisher.
 */
final class Relays {
  private static final int FAN_OUT = 16;

  private Relays() {}

  /** In a small cluster this is the publisher. Absent until there is one. */
  static @Nullable Member parentOf(String self, ClusterView view) {
    Member publisher = view.ownerOf(Context.RESULTS_LOG);
    if (publisher == null || publisher.id().equals(self)) {
      return publisher;
    }
    // The publisher keeps its place in the order, so that the tree stands when it changes.
    List<String> before =
        view.present().stream().filter(id -> Crowd.scatter(id) < Crowd.scatter(self)).toList();
    if (before.size() < FAN_OUT) {
      return publisher;
    }
    String parent =
        before.stream()
            .sorted(Comparator.comparingInt(Crowd::scatter).thenComparing(id -> id))
            .skip(before.size() / FAN_OUT - 1)
            .findFirst()
            .orElseThrow();
    return view.members().getOrDefault(parent, publisher);
  }

  /** A node that may hear the publisher. Each asker has its own order, so they do not flock. */
  static @Nullable Member helperOf(String self, ClusterView view, int turn) {
    Member publisher = view.ownerOf(Context.RESULTS_LOG);
    List<Member> others =
        Placement.candidates(view).stream()
            .filter(node -> !node.equals(publisher) && !node.id().equals(self))
            .toList();
    return others.isEmpty()
        ? publisher
        : others.get(Math.floorMod((long) Crowd.scatter(self) + turn, others.size()));
  }
}
