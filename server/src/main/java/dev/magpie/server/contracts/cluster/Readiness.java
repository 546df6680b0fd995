package dev.magpie.server.contracts.cluster;

/**
 * When the first standby of a group replays its log. journal/decisions/failover/standbys.md
 * compares the three.
 */
public enum Readiness {
  /** Once it has taken the log over. */
  // Off by default. It spares the replay that a false alarm costs, which took the threads that fold
  // and replay from 0.67 cores to 0.65. But results after a failure took 2.52 s at the median
  // instead of 2.12. Choose it only where false alarms are frequent and CPU is short. See
  // journal/decisions/failover/standbys.md.
  REPLAY,
  /** As soon as the owner falls silent, while it waits to be sure. */
  EARLY,
  /** All the time, so that every event is summarised twice. */
  // Off by default. It leaves nothing to replay at a takeover, but was no fresher in the runs and
  // cost 19 to 38% more CPU. Try it only with CPU to spare, if replays hold up your takeovers. See
  // journal/decisions/failover/one-detector.md and
  // journal/decisions/failover/where-a-takeover-spends-its-time.md.
  FOLLOW
}
