package dev.magpie.server.history.rollup;

import java.util.List;

/** A range of the cluster's own windows, whose summary the {@link Archivist} stores. */
sealed interface LoggedRange extends FixedRange permits Block, Period {
  /** Its entry in its log. */
  long index();

  List<? extends LoggedRange> children();
}
