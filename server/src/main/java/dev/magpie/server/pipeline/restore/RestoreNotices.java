package dev.magpie.server.pipeline.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a node rule a restore out without the voters. Thread-safe.
 *
 * <p>Invariant: a restore is marked as done only after every member has been told that it has
 * begun. A process that starts later hears that from the voters. So one that has asked them, and
 * has heard of none since, knows that none is done. It still needs a second node's word, since it
 * may have been resumed from a snapshot, or dropped from the members while it was cut off.
 */
final class RestoreNotices {
  /** The reply is the id of the node that now knows. */
  @Peers.Named("restore.notice")
  record Notice() implements Peers.Request<String> {}

  @Peers.Named("restore.is-ruled-out")
  record IsRuledOut() implements Peers.Request<Boolean> {}

  private static final long NOTICE_TIMEOUT_MS = 2000;
  private static final long WITNESS_TIMEOUT_MS = 500;

  /** More than the three of five voters whose absence ends the quorum. */
  private static final int WITNESSES = 4;

  private final Context context;
  private volatile boolean votersAsked;
  private volatile boolean begun;

  RestoreNotices(Context context) {
    this.context = context;
    context.peers().serve(IsRuledOut.class, request -> completedFuture(knowsOfNone()));
    context
        .peers()
        .serve(
            Notice.class,
            notice -> {
              noteBegun();
              return completedFuture(context.self());
            });
  }

  /** Call it once the voters have recorded the restore. It fails unless all members answer. */
  static CompletableFuture<Void> tellAll(Context context) {
    return context
        .directory()
        .latestMembers()
        .thenCompose(
            members -> Futures.all(members.stream().map(member -> tell(context, member)).toList()));
  }

  private static CompletableFuture<Void> tell(Context context, Member member) {
    return context
        .peers()
        .ask(member.peerAddress(), new Notice(), NOTICE_TIMEOUT_MS)
        .exceptionally(failure -> "")
        .thenAccept(
            told -> {
              if (!told.equals(member.id())) {
                throw Refusal.unavailable(
                    "every node must hear of a restore, and %s does not answer; start or remove it"
                        .formatted(member.id()));
              }
            });
  }

  void noteBegun() {
    begun = true;
  }

  /** Call it after a read that cannot be stale, and after {@link #noteBegun} if that found one. */
  void noteVotersAsked() {
    votersAsked = true;
  }

  boolean isUninformed() {
    return !votersAsked;
  }

  private boolean knowsOfNone() {
    return votersAsked && !begun;
  }

  /** True only if no restore was done before the call. It never fails. */
  CompletableFuture<Boolean> ruleOut() {
    if (!knowsOfNone()) {
      return completedFuture(false);
    }
    List<Member> witnesses =
        context.directory().view().members().values().stream()
            // Only an operator drops a storage node from the members.
            .sorted(Comparator.comparing(member -> !member.has(Role.STORAGE)))
            .filter(member -> !member.id().equals(context.self()))
            .limit(WITNESSES)
            .toList();
    CompletableFuture<Boolean> ruledOut = new CompletableFuture<>();
    Futures.all(witnesses.stream().map(witness -> hear(witness, ruledOut)).toList())
        .thenRun(() -> ruledOut.complete(witnesses.isEmpty()));
    return ruledOut;
  }

  private CompletableFuture<Boolean> hear(Member witness, CompletableFuture<Boolean> ruledOut) {
    return context
        .peers()
        .ask(witness.peerAddress(), new IsRuledOut(), WITNESS_TIMEOUT_MS)
        .handle((agrees, failure) -> failure == null && agrees && ruledOut.complete(true));
  }
}
