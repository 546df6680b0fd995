package dev.magpie.bridge;

import java.util.List;

/** What came of sending a plan. */
sealed interface Outcome {
  record Settled(Counts counts) implements Outcome {}

  /** This try saved nothing, because of the records at these offsets. */
  record RegionRefused(List<Long> offsets) implements Outcome {}

  /** The cluster can no longer tell if it is saved. */
  record Doubt() implements Outcome {}
}
