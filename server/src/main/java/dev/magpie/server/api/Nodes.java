package dev.magpie.server.api;

import dev.magpie.protocol.DrainStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What an operator can do to a node, through any other. Behaves as {@link Backend} does. */
public interface Nodes {
  /** Begins to empty the node, unless that has begun. */
  CompletableFuture<DrainStatus> drain(String node);

  CompletableFuture<DrainStatus> drainStatus(String node);

  CompletableFuture<DrainStatus> cancelDrain(String node);

  /** Forgets a node that is drained and switched off. */
  CompletableFuture<Void> remove(String node);

  /**
   * Gives the leaver's vote to the heir. Repeat it until it gives the voters: then that is done.
   */
  CompletableFuture<List<String>> replaceVoter(String leaver, String heir);
}
