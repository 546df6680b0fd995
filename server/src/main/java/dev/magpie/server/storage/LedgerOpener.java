package dev.magpie.server.storage;

import dev.magpie.server.log.LogException;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.storage.fleet.Fleet;
import dev.magpie.server.storage.fleet.Health;
import dev.magpie.server.storage.manifest.Segment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts ledgers on the best members. */
final class LedgerOpener {
  private static final long OPEN_MS = 3000;
  private static final long TICK_MS = 50;

  private final Fleet fleet;
  private final Health health;
  private final int copies;
  private final Function<String, Optional<String>> heir;
  private final Loop loop;

  LedgerOpener(Fleet fleet, Health health, LogSettings settings, Loop loop) {
    this.fleet = fleet;
    this.health = health;
    this.copies = settings.copies();
    this.heir = settings.heir();
    this.loop = loop;
  }

  /** Gives a ledger whose marker is durable. If no manifest comes to list it, it is garbage. */
  CompletableFuture<LedgerWriter> open(String log, boolean rollOver) {
    List<String> members = health.choose(copies, heir.apply(log));
    String obstacle = health.obstacle(members, copies);
    if (obstacle != null) {
      return LogException.failed(obstacle);
    }
    return fleet
        .create(log, members, rollOver)
        .thenComposeAsync(
            id -> await(new LedgerWriter(log, id, members, fleet, health, loop)), loop);
  }

  /** Whether a new ledger would be better off than this one. */
  boolean canImprove(LedgerWriter ledger) {
    if (ledger.fitMembers() == copies) {
      return health.canSpread(ledger.members());
    }
    List<Health.State> best = health.choose(copies).stream().map(health::of).toList();
    return ledger.hasRestartedMember()
        || ledger.liveMembers() < Segment.quorumOf(copies)
        || best.stream().filter(Health.State::isFit).count() > ledger.fitMembers();
  }

  private CompletableFuture<LedgerWriter> await(LedgerWriter ledger) {
    long deadlineMs = loop.nowMs() + OPEN_MS;
    loop.schedule(TICK_MS, () -> tick(ledger, deadlineMs));
    return ledger.opened().thenApply(unused -> ledger);
  }

  private void tick(LedgerWriter ledger, long deadlineMs) {
    if (ledger.opened().isDone()) {
      return;
    }
    ledger.tick();
    // The marker may show that members are slow. Waiting for them would hold up a better choice.
    if (loop.nowMs() > deadlineMs
        || (ledger.fitMembers() < Segment.quorumOf(copies) && canImprove(ledger))) {
      ledger
          .opened()
          .completeExceptionally(
              new LogException(
                  "waiting for storage node %s to accept writes"
                      .formatted(String.join(" or ", ledger.laggards()))));
    } else {
      loop.schedule(TICK_MS, () -> tick(ledger, deadlineMs));
    }
  }
}
