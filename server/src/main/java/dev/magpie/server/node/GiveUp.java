package dev.magpie.server.node;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.metadata.voter.Seating;
import dev.magpie.server.metadata.voter.Voter;
import dev.magpie.server.node.NodeBackend.Joined;
import dev.magpie.server.placement.Drains;
import dev.magpie.server.runtime.Peers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * An operator's overrule: the cluster stops waiting for a node. It must work before this node has
 * joined, since that may be just what the other holds up.
 */
record GiveUp(Peers peers, Seating seating, CompletableFuture<Joined> joined) {
  /** Asks whether the node at an address is this one, and healthy. */
  record Checkup(String node) implements Peers.Request<Finding> {}

  record Finding(boolean sound) {}

  private static final long CHECKUP_MS = 1000;
  private static final long GIVE_UP_TIMEOUT_S = 20;

  static void serveCheckups(Peers peers, String self, BooleanSupplier sound) {
    peers.serve(
        Checkup.class,
        checkup ->
            CompletableFuture.completedFuture(
                new Finding(checkup.node().equals(self) && sound.getAsBoolean())));
  }

  CompletableFuture<Void> on(String node) {
    // The voters go first, since writing the node off needs a quorum.
    return refuseIfSound(node)
        .thenCompose(unsound -> Voter.overrule(seating.holders(), peers))
        .thenCompose(reached -> joined.copy().orTimeout(GIVE_UP_TIMEOUT_S, TimeUnit.SECONDS))
        .thenCompose(
            member ->
                Drains.memberOf(member.metadata().directory().view(), node).has(Role.STORAGE)
                    ? member.storage().logs().declareLost(node)
                    : CompletableFuture.completedFuture(null));
  }

  /** A node that is up with all its data is not what the cluster waits for: the name is a slip. */
  private CompletableFuture<Void> refuseIfSound(String node) {
    Joined parts = joined.getNow(null);
    Stream<String> address =
        parts == null
            ? seating.holders().stream()
                .filter(other -> other.id().equals(node))
                .map(Endpoint::peerAddress)
            : Stream.of(Drains.memberOf(parts.metadata().directory().view(), node).peerAddress());
    return address
        .findAny()
        .map(
            at ->
                peers
                    .ask(at, new Checkup(node), CHECKUP_MS)
                    .handle((its, silence) -> its != null && its.sound()))
        .orElse(CompletableFuture.completedFuture(false))
        .thenAccept(
            sound -> {
              if (sound) {
                throw Refusal.conflict(
                    node
                        + " is up and healthy, so there is nothing to give up; to take it out, drain it");
              }
            });
  }
}
