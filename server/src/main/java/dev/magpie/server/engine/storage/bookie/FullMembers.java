package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.OwnFleet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks members that have no room to fetch anything whether their copies are short. Belongs to the
 * loop of {@link Repair}.
 */
final class FullMembers {
  private record Copy(long ledger, String node, long run) {}

  private final OwnFleet fleet;
  private Map<Copy, CompletableFuture<Boolean>> lastRound = new HashMap<>();
  private Map<Copy, CompletableFuture<Boolean>> thisRound = new HashMap<>();

  FullMembers(OwnFleet fleet) {
    this.fleet = fleet;
  }

  /** An answer is kept only while each round asks for it, and so while the member stays full. */
  void beginRound() {
    lastRound = thisRound;
    thisRound = new HashMap<>();
  }

  /** False until the member has answered. */
  boolean lacksTheEnd(String node, ClosedSegment segment) {
    Copy copy = new Copy(segment.ledger(), node, fleet.ids().runOf(node));
    CompletableFuture<Boolean> lacks = lastRound.get(copy);
    if (lacks == null || lacks.isCompletedExceptionally()) {
      lacks =
          fleet
              .bookies()
              .extent(node, segment.log(), segment.ledger())
              .thenApply(extent -> extent.entries() < segment.entries());
    }
    thisRound.put(copy, lacks);
    return lacks.exceptionally(silent -> false).getNow(false);
  }
}
