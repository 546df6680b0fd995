package dev.magpie.server.contracts.cluster;

/** Whether a node wants logs. It announces this itself, and all nodes plan by it. */
public enum Availability {
  READY,
  /**
   * Its code is still cold, it has lately lost a log, or it takes fewer logs than others. It keeps
   * its logs, but stands by last.
   */
  UNREADY,
  /** It leads the voters, so its failure would hold up the takeover of its own logs. */
  LEADING,
  /** It is shutting down. Only its next start changes that. */
  LEAVING
}
