package dev.magpie.server.contracts.log;

/**
 * How a node writes its copies. Each engine opens the folders of the others. See
 * journal/decisions/storage/write-once.md.
 */
public enum StorageEngine {
  /** Writes events once, past the page cache. This is the default. */
  DIRECT,

  /**
   * Writes events once, through the page cache, so that takeovers and queries find recent ones in
   * memory. Off, since it costs a cluster 0.03 cores at the reference load and 0.3 at four times
   * that. Turn it on if queries over minutes must be quick, or reading the disk is slow.
   */
  BUFFERED,

  /**
   * Writes everything to BookKeeper's journal and again to its ledger's file, so that each ledger's
   * space comes back at once. Off, since it doubles the disk's traffic. Turn it on if space is
   * scarcer than bandwidth.
   */
  BOOKKEEPER
}
