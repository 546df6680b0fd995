package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Peers;

/** Speaks for a storage node in tests whose nodes have no {@link SeatKeeper}. */
public final class StorageReports {
  private StorageReports() {}

  /** Tells that voter that the node knows of no other voter. */
  public static void confirmSingleVoter(Endpoint voter, String node, Peers peers) {
    peers
        .ask(
            voter.peerAddress(),
            new StorageRollCall.Report(null, node, node, 1, 0),
            OtherVoters.ASK_MS)
        .join();
  }
}
