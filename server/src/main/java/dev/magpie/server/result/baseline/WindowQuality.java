package dev.magpie.server.result.baseline;

/**
 * How far a window's events are those of its own time.
 *
 * @param mayLackEvents whether it is partial or cut short
 * @param backlog how many of its events are a {@link RedatedBacklog}
 * @param teaches whether it is fit for the baseline to learn from
 */
record WindowQuality(boolean mayLackEvents, long backlog, boolean teaches) {
  static final WindowQuality WHOLE = new WindowQuality(false, 0, true);

  /** A smaller backlog moves an average no more than ordinary windows do. */
  private static final double MAX_BACKLOG_SHARE = 0.1;

  static WindowQuality of(boolean mayLackEvents, long backlog, long events) {
    boolean teaches = !mayLackEvents && (double) backlog <= MAX_BACKLOG_SHARE * (double) events;
    return new WindowQuality(mayLackEvents, backlog, teaches);
  }

  /** At least so many of these events are of the window's own time. */
  double ownAmong(double events) {
    return Math.max(0, events - (double) backlog);
  }

  /** How many events of its own time are taken to be missing, if it has these and usually those. */
  double missingFrom(double events, double usual) {
    return mayLackEvents ? Math.max(0, usual - ownAmong(events)) : 0;
  }
}
