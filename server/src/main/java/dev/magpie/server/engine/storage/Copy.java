package dev.magpie.server.engine.storage;

import dev.magpie.server.engine.storage.fleet.Health;
import java.util.HashSet;
import java.util.Set;

/**
 * One member's copy of a ledger, as its writer knows it. It has synced all entries below {@code
 * synced}.
 */
final class Copy {
  final String node;
  final Health.State health;
  // It is sent an entry only once a member that comes first has synced it.
  final boolean comesSecond;
  final Set<Long> syncedOutOfOrder = new HashSet<>();
  long synced;
  long next;
  // It has been sent no entry from this one on. A trial may send it the marker at any time.
  long sentBelow = 1;
  int entriesInFlight;
  long bytesInFlight;
  boolean failed;
  // It may have turned away any entry below this.
  long failedBelow;
  boolean dropped;
  // Up to this time, it has never been silent for long.
  long inTouchMs;
  // The marker has stood in for the entries below these: it was sent to it, and was synced.
  long standInSent;
  long standInSynced;
  // Another member had kept pace with the entries below this, so many ticks ago.
  long target;
  int ticksBehind;
  // For how long it has had entries in flight without a break.
  int ticksAwaited;
  boolean onTrial;
  // Its last trial failed, and it is not known to have synced anything since.
  boolean failedTrial;

  Copy(String node, Health.State health, boolean comesSecond) {
    this.node = node;
    this.health = health;
    this.comesSecond = comesSecond;
  }

  /** How far it would have got, had no entry been held back from it. */
  long pace() {
    return Math.max(synced, standInSynced);
  }

  boolean isLive() {
    return !dropped && health.isUp();
  }
}
