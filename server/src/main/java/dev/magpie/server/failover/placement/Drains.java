package dev.magpie.server.failover.placement;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Retry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Begins drains that the cluster can afford. A drain is only a mark in the {@link Guidance}: owners
 * and storage nodes that see it do the work, so there is no driver that could crash.
 */
public final class Drains {
  private Drains() {}

  /** All marks lie in one entry, so of two drains that are too many together, one is refused. */
  public static CompletableFuture<Guidance> begin(Directory directory, String node, int copies) {
    return directory
        .amend(
            old -> {
              if (!old.isDraining(node)) {
                admit(directory.view(), old.withDrainOf(node), node, copies);
              }
              return old.withDrainOf(node);
            })
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(Retry.asRefusal(failure)));
  }

  public static Member memberOf(ClusterView view, String node) {
    Member member = view.members().get(node);
    if (member == null) {
      throw new Refusal(Refusal.NOT_FOUND, null, "there is no node " + node);
    }
    return member;
  }

  private static void admit(ClusterView view, Guidance after, String node, int copies) {
    Member member = memberOf(view, node);
    for (Role role : List.of(Role.STORAGE, Role.SHARD, Role.INGEST, Role.API)) {
      long machines =
          view.members().values().stream()
              .filter(other -> other.has(role) && !after.isDraining(other.id()))
              .filter(other -> !other.leaving() && view.present().contains(other.id()))
              .map(Member::machine)
              .distinct()
              .count();
      int needed = role == Role.STORAGE ? Copies.machinesNeeded(view, after, node, copies) : 1;
      if (member.has(role) && machines < needed) {
        throw Refusal.conflict(
            ("without %s, the role %s would be up on %d machines, and it needs %d; add a node first,"
                    + " or start or drain those that are down")
                .formatted(node, role.label(), machines, needed));
      }
    }
  }
}
