package dev.magpie.server.contracts.cluster;

/** When the first standby of a group replays its log. */
public enum Readiness {
  /** Once it has taken the log over. */
  // Off by default. Beside EARLY it spares only the replay that a false alarm costs, and results
  // after a failure come about 0.4 s later. Choose it only where false alarms are frequent and CPU
  // is short. See journal/decisions/failover/standbys.md.
  REPLAY,
  /** As soon as the owner falls silent, while it waits to be sure. */
  // Off by default. It spares the snapshots, but a takeover at a window's end then replays the
  // whole window, which at a high rate delays its result by a second or more. Choose it where the
  // network matters more than that. See journal/decisions/failover/snapshots.md.
  EARLY,
  /** Likewise, and near each window's end, from a snapshot of the owner's state. */
  FOLLOW
}
