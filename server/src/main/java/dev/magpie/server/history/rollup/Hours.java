package dev.magpie.server.history.rollup;

import dev.magpie.server.Context;

/**
 * A cluster's windows by UTC hour, counted from 1970. A window belongs to the hour of its start.
 */
public record Hours(long windowMs, long firstWindow) {
  static final long HOUR_MS = 3_600_000;

  static Hours of(Context context) {
    return new Hours(context.layout().windowMs(), context.firstWindow());
  }

  /** All else here needs a window in every hour. */
  boolean allHaveWindows() {
    return windowMs <= HOUR_MS;
  }

  long first() {
    return hourOf(firstWindow);
  }

  public long hourOf(long window) {
    return Math.floorDiv(window * windowMs, HOUR_MS);
  }

  /** The cluster's first window in this hour or a later one. */
  public long startOf(long hour) {
    return Math.max(firstWindow, -Math.floorDiv(-hour * HOUR_MS, windowMs));
  }

  /** The cluster's first hour that has no window before this one. */
  long firstFrom(long window) {
    return window <= firstWindow ? first() : hourOf(window - 1) + 1;
  }
}
