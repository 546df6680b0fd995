package dev.magpie.server.takeover;

/** What the publisher wants of a log's standby, when the owner's part of a window is late. */
public enum Demand {
  NONE,
  /** To replay the log as far as the window's seal. */
  CATCH_UP,
  /** It has replayed as far as it was told, and found no seal. */
  SEAL
}
