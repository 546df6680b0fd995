package dev.magpie.server.rollup;

import java.util.List;

/**
 * A fixed run of windows whose summary is always the fold of its children's. Its windows are
 * counted from the cluster's first.
 */
sealed interface FixedRange permits Block, Period {
  long start();

  long end();

  /** Its entry in its log. */
  long index();

  List<? extends FixedRange> children();
}
