package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.Metadata;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds this node's {@link Succession}, and evicts the node if it has joined the past. */
final class SuccessionWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SeatKeeper.class);
  private static final long LAST_WORD_MS = 250;

  private final Peers peers;
  private final Seating seating;
  private final VoterSearch search;
  private final Supplier<@Nullable Voter> voter;
  private final SuccessionGossip gossip;
  // The last that a serving voter has told this node since it joined.
  private volatile Succession.Known served = Succession.Known.NONE;
  private CompletableFuture<?> askingForHistory = completedFuture(null);

  SuccessionWatch(
      NodeConfig config,
      Peers peers,
      Seating seating,
      VoterSearch search,
      Supplier<@Nullable Voter> voter,
      Supplier<@Nullable String> clusterId,
      Supplier<List<Member>> members) {
    this.peers = peers;
    this.seating = seating;
    this.search = search;
    this.voter = voter;
    gossip = new SuccessionGossip(peers, seating, clusterId, this::history, members);
    gossip.remember(config.voters());
  }

  void spread(@Nullable Metadata member) {
    gossip.remember(search.servers());
    gossip.tellFormerVoters(
        member != null && !seating.succession().known().supersedes(seatsUsedBy(member)));
    if (voter.get() != null) {
      gossip.callMembers();
    }
  }

  /** That of the metadata which this node has used. */
  private EpochHistory history() {
    Voter now = voter.get();
    return now != null && now.history().hasServed() ? now.history() : served.history();
  }

  /**
   * All that the node has read since it joined is of a branch, and only a new run forgets that. One
   * that was merely cut off while the voters changed stays.
   */
  void leaveIfInThePast(@Nullable Metadata member) {
    if (member == null || member.evicted().isDone()) {
      return;
    }
    List<Seat> used = seatsUsedBy(member);
    Succession.Known latest = seating.succession().known();
    if (latest.supersedes(used) && !latest.continues(history())) {
      // Receipts need no voters, so the other nodes of the branch must stop too.
      gossip.tellMembers().completeOnTimeout(null, LAST_WORD_MS, MILLISECONDS).join();
      try {
        seating.succession().save();
      } catch (IOException e) {
        LOG.warn("Cannot note the later voters, so this node may serve again: {}", e.toString());
      }
      member.evict(
          "this node has used metadata from before the voters changed; see "
              + (used.size() == 1 ? WaitReason.ADDING_VOTERS : WaitReason.FORMER_VOTERS));
    }
  }

  private List<Seat> seatsUsedBy(Metadata member) {
    List<Seat> told = member.directory().view().guidance().seats();
    return told.isEmpty() ? seating.seats() : told;
  }

  /** Notes the committed seats at once, and their history when a voter has told it. */
  void note(List<Seat> told) {
    seating.succession().learn(new Succession.Known(told, EpochHistory.EMPTY));
    List<Endpoint> voters = search.servers();
    if ((served.history().hasServed() && served.seats().equals(told))
        || !askingForHistory.isDone()
        || voters.isEmpty()) {
      return;
    }
    Endpoint any = voters.get(ThreadLocalRandom.current().nextInt(voters.size()));
    askingForHistory =
        peers
            .ask(
                any.peerAddress(),
                Standing.Ask.tellingNothing(null, EpochHistory.EMPTY),
                VoterSearch.ASK_MS)
            .thenAccept(
                its -> {
                  if (its.waitingFor().isEmpty()
                      && its.history().seats() >= told.size()
                      && its.recordedHandover() == Seating.lastHandover(told)) {
                    served = new Succession.Known(told, its.history());
                    seating.succession().learn(served);
                  }
                });
  }
}
