package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.server.group.owner.GroupRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the cluster's {@link AttributeSchedule} ahead of the spans that this node gets. The times
 * of an export's spans are known only once it is read. So it is read by a proposal, and saved only
 * when the cluster has decided as proposed. No clock or view needs to be right for that.
 *
 * <p>A decision is made in one group's log, since the saved spans outlive metadata that is restored
 * from a backup. It holds once the metadata has it too, from where every node learns it, and which
 * outlives entries that are given up. Thread-safe.
 */
public final class AttributeDecider {
  /**
   * How far beyond the present, or beyond the latest span, the schedule is extended. A change waits
   * for up to this long, and exports outlast an outage of the metadata by at least half of it.
   */
  private static final long LEAD_MS = 5 * 60_000;

  /** A group would reject a later span anyway. */
  private static final long MAX_AHEAD_MS = 24 * 3_600_000;

  /** Any sender can cause a write to the metadata. */
  private static final long PAUSE_MS = 100;

  private static final int DECIDING_GROUP = 0;

  private static final long ASK_TIMEOUT_MS = 2000;

  /** Enough for a takeover of that group. */
  private static final long PATIENCE_MS = 5000;

  private static final int RELAYS_AT_ONCE = 3;

  /** Asks a node to pass the wish on to its group's owner. */
  @Peers.Named("otlp.relay-attributes")
  public record Relay(GroupRequests.ExtendAttributes wish)
      implements Peers.Request<AttributeSchedule> {}

  private final Context context;
  private final Loop loop;
  private final SharedQuestion<Guidance> extension;
  private final AtomicLong latestSpanMs = new AtomicLong();
  private final AtomicInteger firstRelay = new AtomicInteger();

  public AttributeDecider(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
    this.extension =
        new SharedQuestion<>(
            loop,
            PAUSE_MS,
            () -> CompletableFuture.completedFuture(context).thenCompose(unused -> extend()));
    context.peers().serve(Relay.class, relay -> askOwner(relay.wish()));
  }

  /**
   * What is decided, continued with the attributes that most nodes have. Throws a {@link Refusal}.
   */
  public AttributeSchedule proposal() {
    return decided().extended(context.timeMs() + MAX_AHEAD_MS, usualKeys());
  }

  /**
   * Completes once the proposal holds up to this time, or fails with a retryable {@link Refusal}.
   */
  public CompletableFuture<Void> confirm(AttributeSchedule proposal, long timeMs) {
    AttributeSchedule known = decided();
    CompletableFuture<AttributeSchedule> decision = CompletableFuture.completedFuture(known);
    // Or a span just before the schedule's end would move that end, again and again.
    long wantedMs = Math.min(timeMs, context.timeMs() + MAX_AHEAD_MS);
    if (isRunningOut(known, wantedMs)) {
      latestSpanMs.accumulateAndGet(wantedMs, Math::max);
      CompletableFuture<AttributeSchedule> extended =
          extension.ask().thenApply(Guidance::spanAttributes);
      decision = timeMs < known.decidedBelowMs() ? decision : extended;
    }
    return decision.handle(
        (schedule, failure) -> {
          if (failure != null) {
            throw Refusal.unavailable(Retry.reasonOf(Loop.cause(failure)));
          }
          if (!schedule.confirms(proposal, timeMs)) {
            throw Refusal.unavailable("the cluster's span attributes have just changed");
          }
          return null;
        });
  }

  private CompletableFuture<Guidance> extend() {
    long spanMs = latestSpanMs.get();
    GroupRequests.ExtendAttributes wish =
        new GroupRequests.ExtendAttributes(
            DECIDING_GROUP,
            decided(),
            spanMs + LEAD_MS / 2,
            Math.max(spanMs, context.timeMs()) + LEAD_MS,
            usualKeys());
    AtomicInteger tries = new AtomicInteger();
    return Retry.within(PATIENCE_MS, loop, () -> ask(wish, tries.getAndIncrement()))
        .thenCompose(this::store);
  }

  /** Every second try goes through third nodes, or one bad link would stop all groups' exports. */
  private CompletableFuture<AttributeSchedule> ask(
      GroupRequests.ExtendAttributes wish, int earlierTries) {
    ClusterView view = context.directory().view();
    Member owner = view.ownerOf(Context.groupLog(wish.group()));
    List<Member> others =
        view.members().values().stream()
            .filter(member -> view.present().contains(member.id()))
            .filter(member -> !member.equals(owner) && !member.id().equals(context.self()))
            .toList();
    if (earlierTries % 2 == 0 || others.isEmpty()) {
      return askOwner(wish);
    }
    return askThrough(others, wish);
  }

  /**
   * Over silent links an extension has time for only one such try. So it asks several nodes at
   * once, and if all of them fail, the next try asks others, also in a later extension.
   */
  private CompletableFuture<AttributeSchedule> askThrough(
      List<Member> others, GroupRequests.ExtendAttributes wish) {
    List<CompletableFuture<AttributeSchedule>> answers = new ArrayList<>();
    for (int i = 0; i < Math.min(RELAYS_AT_ONCE, others.size()); i++) {
      Member relay = others.get(Math.floorMod(firstRelay.get() + i, others.size()));
      answers.add(context.peers().ask(relay.peerAddress(), new Relay(wish), ASK_TIMEOUT_MS));
    }
    return Futures.firstValueOf(answers)
        .whenComplete(
            (schedule, failure) -> firstRelay.addAndGet(failure == null ? 0 : answers.size()));
  }

  private CompletableFuture<AttributeSchedule> askOwner(GroupRequests.ExtendAttributes wish) {
    return Retry.refusing(context.askOwner(Context.groupLog(wish.group()), wish, ASK_TIMEOUT_MS));
  }

  private CompletableFuture<Guidance> store(AttributeSchedule logged) {
    return context
        .directory()
        .amend(
            guidance ->
                logged.continues(guidance.spanAttributes())
                    ? guidance.withSpanAttributes(logged)
                    : guidance);
  }

  private static boolean isRunningOut(AttributeSchedule schedule, long timeMs) {
    return timeMs >= schedule.decidedBelowMs() - LEAD_MS / 2;
  }

  private AttributeSchedule decided() {
    return context.directory().view().guidance().spanAttributes();
  }

  private List<String> usualKeys() {
    return SharedSettings.usual(context.directory().view(), SharedSettings::spanAttributes)
        .orElseThrow(
            () -> Refusal.unavailable("this node does not know the cluster's members yet"));
  }
}
