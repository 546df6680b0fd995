package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.Metadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The members without a vote, as witnesses. Every answer of the store tells a node how far the
 * voters have committed. A quorum may have gone back without knowing, so its leader asks them.
 */
final class Bystanders {
  @Peers.Named("voter.last-seen")
  record Ask(String askersAddress) implements Peers.Request<Seen> {}

  record Seen(long committed) {}

  private static final int MOST_ASKED = 8;
  // A silent one delays an election by this much.
  private static final long ASK_MS = 200;

  private Bystanders() {}

  /** A copy of the cluster asks from other addresses, and must not wait for the real writes. */
  static void answerFor(Metadata member, Peers peers) {
    peers.serve(
        Ask.class,
        ask ->
            CompletableFuture.completedFuture(
                new Seen(
                    member.directory().view().hasMemberAt(ask.askersAddress())
                        ? member.lastSeenWrite()
                        : 0)));
  }

  /** The latest position that some of them have seen committed. Never fails. */
  static CompletableFuture<Long> lastSeen(List<Member> members, Seating seating, Peers peers) {
    List<Member> others = new ArrayList<>(members);
    others.removeIf(member -> seating.isVoter(member.id()));
    Collections.shuffle(others);
    Ask ask = new Ask(seating.self().peerAddress());
    return Futures.valuesOf(
            others.stream()
                .limit(MOST_ASKED)
                .map(
                    member ->
                        peers
                            .ask(member.peerAddress(), ask, ASK_MS)
                            .handle((seen, silent) -> seen == null ? 0L : seen.committed()))
                .toList())
        .thenApply(all -> all.stream().reduce(0L, Math::max));
  }
}
