package dev.magpie.server.ingest.credit;

/** How one group fares with the requests of this node. Thread-safe. */
public interface GroupLoad {
  /** Whether any request waits for it. */
  boolean isCongested();

  /** Whether it has stopped answering, so that another node may do better. */
  boolean hasStalled();
}
