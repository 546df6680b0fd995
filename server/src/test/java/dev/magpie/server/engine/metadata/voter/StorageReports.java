package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Peers;

/** Speaks for a storage node in tests whose nodes have no {@link SeatKeeper}. */
public final class StorageReports {
  private StorageReports() {}

  /** Tells that voter that the node knows of no other voter. */
  public static void confirmSingleVoter(Endpoint voter, Endpoint node, Peers peers) {
    peers.ask(voter.peerAddress(), reportOf(node), OtherVoters.ASK_MS).join();
  }

  /** The node says the same whenever a voter asks it. */
  public static void answerFor(Endpoint node, Peers peers) {
    peers.serve(StorageRollCall.Question.class, question -> completedFuture(reportOf(node)));
  }

  private static StorageRollCall.Report reportOf(Endpoint node) {
    return new StorageRollCall.Report(null, node.id(), node.id(), node.peerAddress(), 1, 0);
  }
}
