package dev.magpie.server.contracts.cluster;

import java.util.Locale;

/** A job that a node can hold. */
public enum Role {
  /** Takes events from clients. */
  INGEST,
  /** Owns groups of shards, folds, and may be the publisher. */
  SHARD,
  /** Holds copies of logs. */
  STORAGE,
  /** Votes on metadata. */
  VOTER,
  /** Serves results and replays. */
  API;

  /** As configurations and operators spell it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
