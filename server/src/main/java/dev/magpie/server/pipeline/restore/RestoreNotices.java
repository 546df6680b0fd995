package dev.magpie.server.pipeline.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.concurrent.CompletableFuture;

/**
 * Tells every member that a restore has begun. Nodes of format 9 deny restored windows until they
 * have heard that, so it is needed for as long as one may be a member. Later ones ask the voters.
 */
final class RestoreNotices {
  /** The reply is the id of the node that now knows. */
  @Peers.Named("restore.notice")
  record Notice() implements Peers.Request<String> {}

  private static final int LAST_FORMAT = 9;
  private static final long NOTICE_TIMEOUT_MS = 2000;

  private RestoreNotices() {}

  static void serve(Context context) {
    context.peers().serve(Notice.class, notice -> completedFuture(context.self()));
  }

  /** Call it once the voters have recorded the restore. It fails unless all who must hear do. */
  static CompletableFuture<Void> tellAll(Context context) {
    if (context.format() > LAST_FORMAT) {
      return completedFuture(null);
    }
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
}
