package dev.magpie.summary;

import dev.magpie.summary.latency.LatencySummary;
import java.util.Collection;
import java.util.Optional;

/**
 * Gives a fold one region's summary at a time, so that they need not all be on the heap at once.
 */
interface LatencySource {
  /** Has at least the regions with events. */
  Collection<String> regions();

  /** Empty if the region has no events. */
  Optional<LatencySummary> summaryOf(String region);
}
