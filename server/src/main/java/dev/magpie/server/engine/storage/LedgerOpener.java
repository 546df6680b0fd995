package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts ledgers on the best members. */
final class LedgerOpener {
  private static final long OPEN_MS = 3000;
  private static final long TICK_MS = 50;
  // Longer than a restart, which ends with a roll-over anyway.
  private static final Duration LEAVE_OUT_AFTER = Duration.ofSeconds(30);

  private final Fleet fleet;
  private final Health health;
  private final LogSettings settings;

  private final Loop loop;

  LedgerOpener(Fleet fleet, Health health, LogSettings settings, Loop loop) {
    this.fleet = fleet;
    this.health = health;
    this.settings = settings;

    this.loop = loop;
  }

  /** Gives a ledger whose marker is durable. If no manifest comes to list it, it is garbage. */
  CompletableFuture<LedgerWriter> open(String log, boolean rollOver) {
    int copies = settings.copies();
    List<String> members = new ArrayList<>(health.choose(copies, settings.heir().apply(log)));
    if (Segment.hasSpare(copies)) {
      // The first has no vote between two versions of an entry.
      members.sort(Comparator.comparing(node -> !fleet.isOnThisMachine(node)));
    }
    int quorum = quorumOf(copies);
    String obstacle = health.obstacle(members, copies, quorum);
    if (obstacle != null) {
      return LogException.failed(obstacle);
    }
    // Settled before the id, so that a writer which is resumed cannot settle it anew.
    List<String> down = members.stream().filter(node -> !health.of(node).isUp()).limit(1).toList();
    return fleet
        .create(log, rollOver)
        .thenComposeAsync(
            id ->
                await(
                    new LedgerWriter(log, id, members, quorum, fleet, health, loop)
                        .leavingOut(down)),
            loop);
  }

  /** Whether a new ledger would be better off than this one. */
  boolean canImprove(LedgerWriter ledger) {
    int copies = settings.copies();
    int quorum = quorumOf(copies);
    boolean resize = ledger.members().size() != copies || ledger.quorum() != quorum;
    if (!resize && ledger.ensemble().fitMembers() == copies) {
      return health.canSpread(ledger.members());
    }
    List<Health.State> best = health.choose(copies).stream().map(health::of).toList();
    long fit = best.stream().filter(Health.State::isFit).count();
    return ledger.hasRestartedMember()
        || ledger.countsOnAMemberAwayFor(LEAVE_OUT_AFTER)
        || ledger.ensemble().liveMembers() < ledger.quorum()
        || fit > ledger.ensemble().fitMembers()
        || (resize && fit >= quorum);
  }

  /** How many members of a new ledger must have an entry before it is acknowledged. */
  private int quorumOf(int members) {
    return quorumOf(members, settings, health);
  }

  static int quorumOf(int members, LogSettings settings, Health health) {
    return members == 3 && settings.allThreeNow().getAsBoolean() && !health.isDownToTwoByALostZone()
        ? 3
        : Segment.quorumOf(members);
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
        || (ledger.ensemble().fitMembers() < ledger.quorum() && canImprove(ledger))) {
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
