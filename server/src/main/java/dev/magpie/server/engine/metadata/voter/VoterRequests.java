package dev.magpie.server.engine.metadata.voter;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What any node may ask of the voters directly, without a quorum. */
public final class VoterRequests {
  private VoterRequests() {}

  /**
   * Overrules the wait for one voter. Its own disk is never trusted, since it may be running, and
   * is the one that is known to be bad. A single voter has no other disk to go by.
   */
  public static CompletableFuture<List<String>> goOnWithout(
      String missing, List<Endpoint> voters, Peers peers) {
    return vouchFor(voter -> voters.size() == 1 || !voter.id().equals(missing), voters, peers);
  }

  /** The same in a copy of the cluster, which must vouch only for the voters that it lists. */
  public static CompletableFuture<List<String>> goOnInACopyWithout(
      String missing, Seating seating, Peers peers) {
    return vouchFor(
        voter -> !voter.id().equals(missing) && seating.isListed(voter.peerAddress()),
        seating.holders(),
        peers);
  }

  /**
   * Makes every voter that answers trust its disk, so that a bare quorum can go on. If one of those
   * disks is old, metadata may be lost. Works from any node, and needs no quorum.
   *
   * @return the ids of the voters that were reached
   */
  public static CompletableFuture<List<String>> overrule(List<Endpoint> voters, Peers peers) {
    return vouchFor(voter -> true, voters, peers);
  }

  static CompletableFuture<List<String>> vouchFor(
      Predicate<Endpoint> trusted, List<Endpoint> voters, Peers peers) {
    List<CompletableFuture<@Nullable String>> asked =
        voters.stream()
            .filter(trusted)
            .map(
                voter ->
                    peers
                        .ask(
                            voter.peerAddress(),
                            new Standing.Vouch(voter.id(), voters),
                            OtherVoters.ASK_MS)
                        .<@Nullable String>handle(
                            (its, silent) -> its != null && its.accepted() ? voter.id() : null))
            .toList();
    return Futures.all(asked)
        .thenApply(
            all -> asked.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList());
  }

  /** Whether that voter answers, and has its database open. Changes nothing. */
  public static CompletableFuture<Boolean> hasDatabase(Endpoint voter, Peers peers) {
    return peers
        .ask(
            voter.peerAddress(),
            Standing.Ask.tellingNothing(null, EpochHistory.EMPTY),
            OtherVoters.ASK_MS)
        .handle((its, silent) -> its != null && its.loaded());
  }

  /** Whether that voter takes this node for part of a copy of its cluster. Changes nothing. */
  public static CompletableFuture<Boolean> takesUsForACopy(
      Endpoint voter, Seating seating, Peers peers) {
    Standing.Introduction introduction = seating.introductionTo(voter.peerAddress());
    if (introduction == null) {
      return CompletableFuture.completedFuture(false);
    }
    return peers
        .ask(
            voter.peerAddress(),
            Standing.Ask.onlyIntroducing(introduction, seating.recordedHandover()),
            OtherVoters.ASK_MS)
        .handle(
            (its, failure) ->
                failure != null
                    && Loop.cause(failure) instanceof Refusal refusal
                    && refusal.status() == Refusal.FORBIDDEN);
  }
}
