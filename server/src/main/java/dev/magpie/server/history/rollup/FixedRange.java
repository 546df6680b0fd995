package dev.magpie.server.history.rollup;

/**
 * A fixed run of windows whose summary is always the fold of its children's. Its windows are
 * counted from the cluster's first.
 */
sealed interface FixedRange permits LoggedRange, RestoredRange, ExpiredRange {
  long start();

  long end();
}
