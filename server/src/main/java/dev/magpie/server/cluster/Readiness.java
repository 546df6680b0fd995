package dev.magpie.server.cluster;

/** When the first standby of a group replays its log. journal/standbys.md compares the three. */
public enum Readiness {
  /** Once it has taken the log over. */
  REPLAY,
  /** As soon as the owner falls silent, while it waits to be sure. */
  EARLY,
  /** All the time, so that every event is summarised twice. */
  FOLLOW
}
