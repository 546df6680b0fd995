package dev.magpie.summary;

/** Where in a cluster a fold happens, which tells it how many merges may still follow. */
public enum Stage {
  /** Consecutive shards that share a log. */
  GROUP,
  /** The groups of one node, or the nodes behind one relay. */
  NODE,
  /** Whatever reached the publisher. */
  ROOT
}
