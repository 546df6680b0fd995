package dev.magpie.bridge;

/** What came of sending a plan. */
sealed interface Outcome {
  record Settled(Counts counts) implements Outcome {}

  /** Nothing is saved. */
  record RegionRefused(String region) implements Outcome {}

  /** The cluster can no longer tell if it is saved. */
  record Doubt() implements Outcome {}
}
