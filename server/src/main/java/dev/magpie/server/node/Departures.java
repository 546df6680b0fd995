package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.DrainStatus;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.api.Nodes;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.failover.placement.Drains;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Drains and removes nodes. It keeps nothing, so each call may go to another node. */
record Departures(Context context, LedgerLogStore logs, Handovers handovers, NodeConfig config)
    implements Nodes {
  @Override
  public CompletableFuture<DrainStatus> drain(String node) {
    return Drains.begin(directory(), node, config.copies()).thenCompose(now -> statusOf(node, now));
  }

  @Override
  public CompletableFuture<DrainStatus> drainStatus(String node) {
    return directory().amend(same -> same).thenCompose(now -> statusOf(node, now));
  }

  @Override
  public CompletableFuture<DrainStatus> cancelDrain(String node) {
    return directory()
        .amend(old -> old.withoutDrainOf(node))
        .thenCompose(now -> statusOf(node, now));
  }

  /** The mark goes last, so a removal that was cut short can be repeated. */
  @Override
  public CompletableFuture<Void> remove(String node) {
    ClusterView view = directory().view();
    boolean halfDone = !view.members().containsKey(node) && view.guidance().isDraining(node);
    return (halfDone ? completedFuture(null) : drainStatus(node).thenAccept(this::checkRemovable))
        .thenCompose(removable -> directory().expel(node))
        .thenCompose(expelled -> directory().amend(old -> old.withoutDrainOf(node)))
        .thenAccept(forgotten -> {});
  }

  @Override
  public CompletableFuture<List<String>> replaceVoter(String leaver, String heir) {
    return handovers.replace(leaver, heir);
  }

  private void checkRemovable(DrainStatus status) {
    if (!status.drained()) {
      throw Refusal.conflict(status.node() + " is not drained; drain it first, even if it is down");
    }
    if (directory().view().present().contains(status.node())) {
      throw Refusal.unavailable(
          status.node() + " still runs; it can be removed some seconds after it stops");
    }
  }

  private CompletableFuture<DrainStatus> statusOf(String node, Guidance guidance) {
    ClusterView view = directory().view();
    CompletableFuture<Boolean> needed =
        handovers.isNeeded(Drains.memberOf(view, node).id(), guidance);
    int owned =
        (int) view.owners().values().stream().filter(log -> log.owner().equals(node)).count();
    boolean draining = guidance.isDraining(node);
    List<String> names = Context.allLogsOf(context.layout());
    return logs.release(node, guidance.drains().getOrDefault(node, 0L), names)
        .thenCombine(
            needed,
            (segments, voter) ->
                new DrainStatus(
                    node,
                    draining,
                    draining && owned + segments == 0 && !voter,
                    owned,
                    segments,
                    voter));
  }

  private Directory directory() {
    return context.directory();
  }
}
