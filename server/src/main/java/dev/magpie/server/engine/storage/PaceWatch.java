package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Health;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Times a ledger's members, and tells {@link Health} which are slow or stuck. Confined to the
 * store's loop.
 */
final class PaceWatch {
  // Counted in ticks, so that a pause of this process is not blamed on the bookies.
  private static final int SLOW_TICKS = 4;
  private static final long TRIAL_PAUSE_MS = 1000;

  private final Ensemble ensemble;
  private final Function<Copy, CompletableFuture<Added>> sendMarker;
  private final Loop loop;
  // When each entry was added that no member has answered for yet.
  private final TreeMap<Long, Long> unansweredSinceMs = new TreeMap<>();
  private long triedMs = Long.MIN_VALUE / 2;
  private long added;
  private long addedAtLastTick;

  PaceWatch(Ensemble ensemble, Function<Copy, CompletableFuture<Added>> sendMarker, Loop loop) {
    this.ensemble = ensemble;
    this.sendMarker = sendMarker;
    this.loop = loop;
  }

  void noteAdded() {
    unansweredSinceMs.put(added++, loop.nowMs());
  }

  void noteAnswered(long id) {
    unansweredSinceMs.headMap(id, true).clear();
  }

  boolean hasTraffic() {
    return added > addedAtLastTick || ensemble.count(copy -> copy.ticksAwaited > 0) > 0;
  }

  void tick(Copy copy) {
    checkPace(copy);
    copy.ticksAwaited = copy.entriesInFlight == 0 && !copy.onTrial ? 0 : copy.ticksAwaited + 1;
    // One that is down is known to be so, and need not prove anything when it is back.
    copy.health.noteAwaited(copy.isLive() ? copy.ticksAwaited * Writers.TICK_MS : 0);
  }

  void endTick() {
    addedAtLastTick = added;
  }

  boolean allAreSlow() {
    return unansweredMs() >= SLOW_TICKS * Writers.TICK_MS;
  }

  /** How long even the quickest member has taken so far over the oldest entry. */
  long unansweredMs() {
    return unansweredSinceMs.isEmpty()
        ? 0
        : loop.nowMs() - unansweredSinceMs.firstEntry().getValue();
  }

  /** Sends the marker again to members that have synced nothing lately. It changes no copy. */
  void tryDisks() {
    if (loop.nowMs() - triedMs < TRIAL_PAUSE_MS) {
      return;
    }
    triedMs = loop.nowMs();
    for (Copy copy : ensemble.copies()) {
      if (copy.health.hasSyncedWithin(TRIAL_PAUSE_MS / 2)) {
        copy.failedTrial = false;
      } else if (ensemble.isFed(copy) && !copy.onTrial) {
        copy.onTrial = true;
        sendMarker.apply(copy).thenAccept(answer -> loop.execute(() -> tried(copy, answer)));
      }
    }
  }

  private void tried(Copy copy, Added answer) {
    copy.onTrial = false;
    copy.failedTrial = answer != Added.SYNCED;
    if (answer == Added.SYNCED) {
      copy.health.noteSynced();
    }
  }

  boolean awaitsTrial() {
    return ensemble.count(copy -> copy.isLive() && !copy.onTrial && !copy.failedTrial)
        < ensemble.quorum();
  }

  /**
   * Two slow members show only beside a fast one. So while they hold entries back from the third,
   * that one syncs the marker again in their place, which changes no copy.
   */
  void sendStandIn(Copy copy, long syncedElsewhere) {
    if (!copy.comesSecond
        || Math.max(syncedElsewhere, copy.standInSent) >= addedAtLastTick
        || !ensemble.isFed(copy)) {
      return;
    }
    long upTo = added;
    copy.standInSent = upTo;
    sendMarker.apply(copy).thenAccept(answer -> loop.execute(() -> stoodIn(copy, upTo, answer)));
  }

  private void stoodIn(Copy copy, long upTo, Added answer) {
    if (answer == Added.SYNCED) {
      copy.health.noteSynced();
      copy.standInSynced = Math.max(copy.standInSynced, upTo);
      unansweredSinceMs.headMap(upTo).clear();
    }
  }

  /**
   * A member is slow only beside a faster one, so a delay that all share is blamed on none. One
   * that answers no probe either has another fault than its disk. One whose appends fail counts as
   * slow only if no receipt can do without it.
   */
  private void checkPace(Copy copy) {
    if (copy.pace() >= copy.target
        || (copy.failed && ensemble.quorum() < ensemble.copies().size())
        || !ensemble.isFed(copy)) {
      for (Copy other : ensemble.copies()) {
        copy.target = Math.max(copy.target, other.pace());
      }
      copy.ticksBehind = 0;
    } else if (++copy.ticksBehind >= SLOW_TICKS && copy.health.hasJustAnswered()) {
      copy.health.markSlow();
    }
    if (copy.onTrial
        && copy.ticksAwaited >= SLOW_TICKS
        && copy.health.hasJustAnswered()
        && ensemble.count(other -> ensemble.isFed(other) && !other.onTrial) > 0) {
      copy.health.markSlow();
    }
  }
}
