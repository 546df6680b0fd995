package dev.magpie.server.failover.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The nodes that have claimed a stopping node's logs. They need the metadata to open them, so a
 * voter that went first could make them wait for an election.
 */
public final class NewOwners {
  private static final long PATIENCE_MS = 1500;
  private static final long PAUSE_MS = 30;

  private NewOwners() {}

  /** Completes when none of them is still opening one of these logs, or after a short time. */
  public static CompletableFuture<Void> awaitOpening(
      Context context, Loop loop, List<String> logs) {
    long deadlineMs = loop.nowMs() + PATIENCE_MS;
    return Futures.all(logs.stream().map(log -> await(context, loop, log, deadlineMs)).toList());
  }

  private static CompletableFuture<Void> await(
      Context context, Loop loop, String log, long deadlineMs) {
    return isOpening(context, log)
        .thenCompose(
            opening ->
                opening && loop.nowMs() < deadlineMs
                    ? Futures.after(loop, PAUSE_MS)
                        .thenCompose(due -> await(context, loop, log, deadlineMs))
                    : completedFuture(null));
  }

  private static CompletableFuture<Boolean> isOpening(Context context, String log) {
    ClusterView view = context.directory().view();
    Member newOwner = view.ownerOf(log);
    if (newOwner == null || newOwner.leaving()) {
      return completedFuture(false);
    }
    return context
        .peers()
        .ask(newOwner.peerAddress(), new Heartbeats.Heartbeat(), PATIENCE_MS / 2)
        .thenApply(
            reply ->
                reply.logs().stream()
                    .noneMatch(state -> state.log().equals(log) && state.serving()))
        .exceptionally(silence -> false);
  }
}
