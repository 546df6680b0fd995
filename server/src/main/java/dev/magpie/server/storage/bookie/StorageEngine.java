package dev.magpie.server.storage.bookie;

/** How a store writes. Each engine opens the folders of the others. See journal/write-once.md. */
public enum StorageEngine {
  /** Writes events once, past the page cache. This is the default. */
  DIRECT,

  /**
   * Writes events once, through the page cache, so that takeovers and queries find recent ones in
   * memory. Off, since its writes take three times the CPU. Turn it on where reading the disk is
   * slow, as with a throttled network volume.
   */
  BUFFERED,

  /**
   * Writes everything to BookKeeper's journal and again to its ledger's file, so that each ledger's
   * space comes back at once. Off, since it doubles the disk's traffic. Turn it on if space is
   * scarcer than bandwidth.
   */
  BOOKKEEPER
}
