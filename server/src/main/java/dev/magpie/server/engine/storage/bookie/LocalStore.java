package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Stretch;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** This node's own ledgers, as {@link Repair} sees them. Thread-safe, and calls may block. */
public interface LocalStore {
  /** What {@link #check} gives for an entry that was given up. No other is so small. */
  int TOMBSTONE = 0;

  Set<Long> ledgers() throws IOException;

  /** The ids under which it holds the logs' tails. Those are not among its ledgers. */
  default Set<Long> tailIds() {
    return Set.of();
  }

  /** The size of the entry on this disk, {@link #TOMBSTONE}, or -1 if it is missing or damaged. */
  int check(long ledger, long entryId) throws IOException;

  /** The same for one of a row. */
  default int check(long ledger, long entryId, OpenFiles open) throws IOException {
    return check(ledger, entryId);
  }

  /** The entry or tombstone on this disk, or null if it is missing or damaged. */
  @Nullable LedgerEntry read(long ledger, long entryId) throws IOException;

  /** Whether this run has seen the segment arrive in the version of its digest. Does not block. */
  default boolean hasSeenArrive(Stretch closed) {
    return false;
  }

  /** Whether all that can be read of the ledger would outlast a power cut. Does not block. */
  boolean hasSynced(long ledger);

  /** Throws unless the metadata that has been read so far may decide what this disk deletes. */
  default void checkMetadata() throws IOException {}

  /**
   * Sets aside the segments that these manifests have lost. Call it before deleting by them.
   *
   * @param manifests by the numbers of their logs
   */
  default void keepLostSegments(List<Manifest> manifests) throws IOException {}

  /** Keeps a copy for the operator, who is told of it. */
  default void keepAsLost(long ledger) throws IOException {}

  void delete(long ledger) throws IOException;

  /**
   * Deletes any damaged journal that was set aside, once all that it held has been fetched again.
   */
  void discardSetAside() throws IOException;

  long storedBytes();

  /** What more it can hold before it refuses events. Does not block. */
  default long roomBytes() {
    return 0;
  }

  /** Does not block. */
  boolean hasRoom();
}
