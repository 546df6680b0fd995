package dev.magpie.protocol;

/** The release that this code belongs to. A test holds it to the build's. */
public final class Version {
  public static final String NUMBER = "0.6.0";

  /** The format of 0.6.0. A cluster that began with it stays in it until it is finalized. */
  public static final int PREVIOUS_FORMAT = 11;

  /** The format of a new cluster, and of an older one after {@code upgrade --finalize}. */
  public static final int FORMAT = 12;

  /**
   * A format names all that nodes store and send each other. A change that would mislead the last
   * release needs a new one; CONTRIBUTING.md says how to add it.
   */
  public static final Release RELEASE = new Release(NUMBER, PREVIOUS_FORMAT, FORMAT);

  // Each gate has the fixed number of the format that brought its feature. Never compare with the
  // two constants above: they move, and stored logs would then replay by other rules.

  /** What a group's log entry of an earlier format is read as. */
  public static final int OLDEST_ENTRY_FORMAT = 10;

  /** Labels, views and objectives. */
  public static final int LABELS_SINCE = 11;

  /** A summary says which windows its late events belong to. */
  public static final int LATE_EVENTS_SINCE = 11;

  /** A log entry states when the senders will have caught up with all outages. */
  public static final int CATCH_UP_SINCE = 11;

  /** A group's roster has its senders' backlogs and unused numbers. */
  public static final int SENDER_DETAILS_SINCE = 11;

  /** A standby may load a snapshot of its group. */
  public static final int SNAPSHOTS_SINCE = 11;

  /** A group remembers the sessions that may have a spool for longer. */
  public static final int SPOOLS_SINCE = 11;

  /** A group's checkpoint has the names of such sessions for a day after they are forgotten. */
  public static final int SPOOL_NAMES_SINCE = 12;

  /** A group remembers the processes that nest server spans without flags. */
  public static final int NESTING_SINCE = 12;

  /** Declared views are stored in logs of their own, and large folds of views travel in slices. */
  public static final int VIEW_LANES_SINCE = 12;

  /** A window's views may be stored without a group that is away, whose part is added later. */
  public static final int LATE_VIEWS_SINCE = 12;

  /** A restore's plan may name lost windows before its first piece, and a backup carries marks. */
  public static final int RESTORED_PAST_SINCE = 12;

  /** Seals, parts and summaries say which sources were behind, and which were sampled. */
  public static final int BLAME_SINCE = 12;

  /** As many machines stand by for an owner as it has logs. All nodes must form the same lines. */
  public static final int WIDE_LINES_SINCE = 12;

  /** A group's owner tells of the late events that no result shows yet. */
  public static final int UNPUBLISHED_LATE_SINCE = 12;

  /** A stored baseline says which window each change's figures are of. */
  public static final int CHANGE_WINDOWS_SINCE = 12;

  private Version() {}
}
