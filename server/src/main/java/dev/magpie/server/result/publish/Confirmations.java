package dev.magpie.server.result.publish;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.result.publish.ResultFeed.Confirm;
import dev.magpie.server.result.publish.ResultFeed.ConfirmAbove;
import dev.magpie.server.result.publish.ResultFeed.Latest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Has the publisher prove which window is the latest, and gives that proof as one. Thread-safe. */
final class Confirmations {
  private static final long CONFIRM_PAUSE_MS = 10;
  private static final long CONFIRM_TIMEOUT_MS = 700;

  private final Context context;
  private final Loop loop;
  private final Relays relays;
  private final ResultFeed feed;
  private final SharedQuestion<Latest> confirmations;
  // As the publisher: each proof costs the metadata store a vote.
  private final SharedQuestion<Latest> proofs;

  Confirmations(Context context, Loop loop, Relays relays, ResultFeed feed) {
    this.context = context;
    this.loop = loop;
    this.relays = relays;
    this.feed = feed;
    this.confirmations = new SharedQuestion<>(loop, CONFIRM_PAUSE_MS, this::confirm);
    this.proofs = new SharedQuestion<>(loop, CONFIRM_PAUSE_MS, this::confirmAsPublisher);
    context
        .peers()
        .serve(Confirm.class, confirm -> confirm.passOn() ? askPublisher() : proofs.ask());
    context.peers().serve(ConfirmAbove.class, request -> confirmations.ask());
  }

  /** The feed knows of that window by the time it is given. */
  CompletableFuture<Latest> latest() {
    return confirmations.ask();
  }

  private CompletableFuture<Latest> confirm() {
    AtomicInteger failures = new AtomicInteger();
    return Retry.within(ResultFeed.PATIENCE_MS, loop, () -> confirmOnce(failures.getAndIncrement()))
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                throw Refusal.unavailable(
                    "cannot tell which result is the latest: " + Retry.reasonOf(failure));
              }
              feed.learn(reply.window(), null, reply.expired());
              return latestWithoutResult();
            });
  }

  /** First up the tree. If that fails, straight to the publisher and through a helper in turn. */
  private CompletableFuture<Latest> confirmOnce(int failures) {
    ClusterView view = context.directory().view();
    Member relay = relays.parent(view, loop.nowMs());
    boolean hasRelay = relay != null && !relay.equals(view.ownerOf(Context.RESULTS_LOG));
    if (relay != null && hasRelay && failures == 0) {
      return context.peers().ask(relay.peerAddress(), new ConfirmAbove(), CONFIRM_TIMEOUT_MS);
    }
    int turn = hasRelay ? failures - 1 : failures;
    Member helper = turn % 2 == 0 ? null : relays.helper(view, turn / 2);
    return helper == null
        ? askPublisher()
        : context.peers().ask(helper.peerAddress(), new Confirm(true), CONFIRM_TIMEOUT_MS);
  }

  private CompletableFuture<Latest> askPublisher() {
    return Retry.refusing(
        context.askOwner(Context.RESULTS_LOG, new Confirm(false), CONFIRM_TIMEOUT_MS));
  }

  private CompletableFuture<Latest> confirmAsPublisher() {
    OwnerTerm term = feed.publisher();
    Refusal deposed = Refusal.unavailable("the publisher is changing");
    if (term == null || !term.canWrite()) {
      return CompletableFuture.failedFuture(deposed);
    }
    return context
        .directory()
        .isCurrent(term.log(), term.epoch())
        .thenCombine(
            // The epoch is still current if this machine was resumed from a snapshot.
            Retry.refusing(term.confirmEnd()),
            (current, end) -> {
              if (!current) {
                throw deposed;
              }
              // The term's loop may not have heard yet that the last entry is durable.
              Expired gone = feed.expired();
              long window = Math.max(feed.latest(), context.firstWindow() + end - 1);
              return new Latest(window, null, gone, Map.of(), null);
            });
  }

  private Latest latestWithoutResult() {
    Expired gone = feed.expired();
    return new Latest(feed.latest(), null, gone, Map.of(), null);
  }
}
