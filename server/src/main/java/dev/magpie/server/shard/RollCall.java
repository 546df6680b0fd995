package dev.magpie.server.shard;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Padded;
import dev.magpie.server.runtime.Peers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Asks all nodes whether the cluster is holding senders up. A group cannot see that by itself: its
 * sender may be waiting at a node that is cut off, or for another group's disks. The roll is called
 * only when a punctual sender is about to miss the grace. Thread-safe.
 */
public final class RollCall {
  /** A node that takes longer to answer counts as silent. */
  private static final long TIMEOUT_MS = 1000;

  private static final long PAUSE_MS = 50;

  record Question() implements Peers.Request<Answer>, Padded {}

  /**
   * @param heldAgoMs how long ago the node last held a batch that it could not get saved
   */
  record Answer(long heldAgoMs, List<Stall> stalls) implements Padded {}

  /** A time in which none of a log's appends became durable. It may still be going on. */
  record Stall(String log, long epoch, long beganMs, long endedMs) {}

  /**
   * All times are the cluster's.
   *
   * @param calledMs when the last call began that is over
   * @param heldMs when some node last held a batch that it could not get saved
   * @param silentMs when some node last failed to answer
   * @param stalls the recent ones that have cost no owner its log
   */
  record Findings(long calledMs, long heldMs, long silentMs, List<Stall> stalls) {
    static final Findings NONE = new Findings(0, 0, 0, List.of());
  }

  private record Reply(boolean silent, long heldMs, List<Stall> stalls) {}

  private final Context context;
  private final Loop loop;
  private final AtomicBoolean calling = new AtomicBoolean();
  // The last of each group that this node has run.
  private final Map<String, Stall> ownStalls = new ConcurrentSkipListMap<>();
  private volatile Findings findings = Findings.NONE;

  RollCall(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
  }

  /** Answers the other nodes from now on. See {@link Answer} for what the supplier tells. */
  public void serve(LongSupplier heldAgoMs) {
    context
        .peers()
        .serve(
            Question.class,
            question -> {
              long sinceMs = context.timeMs() - SealPolicy.MAX_RETRIES_MS;
              ownStalls.values().removeIf(stall -> stall.endedMs() < sinceMs);
              return CompletableFuture.completedFuture(
                  new Answer(heldAgoMs.getAsLong(), List.copyOf(ownStalls.values())));
            });
  }

  void noteOwn(Stall stall) {
    ownStalls.put(stall.log(), stall);
  }

  /** Returns what is known so far, and calls the roll again unless that is under way. */
  Findings call() {
    if (calling.compareAndSet(false, true)) {
      loop.execute(this::askAll);
    }
    return findings;
  }

  private void askAll() {
    long calledMs = context.timeMs();
    ClusterView view = context.directory().view();
    List<CompletableFuture<Reply>> replies =
        view.members().values().stream()
            .filter(node -> view.present().contains(node.id()) && !node.leaving())
            .filter(node -> node.has(Role.INGEST) || node.has(Role.SHARD))
            .map(this::ask)
            .toList();
    Futures.all(replies)
        .thenRunAsync(
            () -> {
              sumUp(calledMs, replies.stream().map(CompletableFuture::join).toList());
              loop.schedule(PAUSE_MS, () -> calling.set(false));
            },
            loop);
  }

  private CompletableFuture<Reply> ask(Member node) {
    return context
        .peers()
        .ask(node.peerAddress(), new Question(), TIMEOUT_MS)
        .thenApply(
            answer -> new Reply(false, context.timeMs() - answer.heldAgoMs(), answer.stalls()))
        .exceptionally(silence -> new Reply(true, 0, List.of()));
  }

  private void sumUp(long calledMs, List<Reply> replies) {
    ClusterView view = context.directory().view();
    findings =
        new Findings(
            calledMs,
            replies.stream().mapToLong(Reply::heldMs).reduce(findings.heldMs(), Math::max),
            replies.stream().anyMatch(Reply::silent) ? context.timeMs() : findings.silentMs(),
            replies.stream()
                .flatMap(reply -> reply.stalls().stream())
                .filter(stall -> stall.epoch() == view.epochOf(stall.log()))
                .toList());
  }
}
