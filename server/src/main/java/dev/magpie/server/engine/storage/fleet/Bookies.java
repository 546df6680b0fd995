package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Requests to single bookies. Thread-safe. Each future completes within a few seconds, and only
 * those of {@link #probe} and {@link #extent} can fail.
 */
public interface Bookies extends AutoCloseable {
  long LAST_ENTRY = -1;

  /**
   * A member that has not heard from a ledger's writer for so long is given no more of it. It may
   * have missed entries that the writer has forgotten since, and could not tell the new from those.
   */
  long OUT_OF_TOUCH_MS = 5000;

  /** What became of an append. */
  enum Added {
    SYNCED,
    /** The ledger is being taken over, or closed by a roll-over that the append did not count. */
    FENCED,
    /** This bookie will take no more of this ledger. */
    REFUSED,
    /** It may be tried again. */
    FAILED
  }

  /** What a fenced bookie knows of an entry. */
  enum Knows {
    HAS_IT,
    NEVER_HAD_IT,
    /** It does not have it, and will not take it, but may have had it once. */
    MAY_HAVE_LOST_IT,
    /** The same, from a bookie that knows of damage where the entry is or may have been. */
    DAMAGED,
    NO_ANSWER
  }

  record Answer(Knows knows, @Nullable LedgerEntry entry) {}

  /**
   * How far a bookie knows a log to reach.
   *
   * @param entries it has no entry of the ledger in question from this id on
   * @param openLedger that of the log's newest tail which it has synced, or 0
   * @param unchecked its repair has not made sure that the ledger is closed and whole there
   */
  record Extent(long entries, long openLedger, boolean unchecked) {}

  CompletableFuture<Added> append(String node, LedgerEntry entry);

  /**
   * The same from a writer that has announced so many roll-overs of this ledger. One of the
   * cluster's own bookies then takes no more appends that count fewer.
   */
  default CompletableFuture<Added> append(String node, LedgerEntry entry, int rollOvers) {
    return append(node, entry);
  }

  /** Stores an entry that was read from another copy, in spite of fences. */
  CompletableFuture<Added> restore(String node, LedgerEntry entry);

  /**
   * The same, but a bookie keeps another version of the entry if it has one, and then answers
   * {@link Added#FENCED}. Two takeovers could otherwise overwrite each other's choice.
   */
  default CompletableFuture<Added> offer(String node, LedgerEntry entry) {
    return restore(node, entry);
  }

  /** Once the bookie has answered, it takes no more appends to the ledger. */
  CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId);

  /**
   * As many intact entries of {@code [from, to)} as the bookie gives in a row, maybe none. Absent
   * if it has not answered, which says nothing of what it has.
   */
  CompletableFuture<Optional<List<LedgerEntry>>> tryRead(
      String node, long ledger, long from, long to);

  /** The same, for a caller that concludes nothing from getting none. */
  default CompletableFuture<List<LedgerEntry>> read(String node, long ledger, long from, long to) {
    return tryRead(node, ledger, from, to).thenApply(answer -> answer.orElse(List.of()));
  }

  /** Asks about one of the log's ledgers, without fencing it. */
  CompletableFuture<Extent> extent(String node, String log, long ledger);

  CompletableFuture<Report> probe(String node);

  /** From now on, requests to this node go to that bookie, or over the network if it is null. */
  default void setLocal(String node, @Nullable LocalBookie bookie) {}

  /** Whatever is under way fails, and the next request connects again. */
  void hangUp(String node);

  @Override
  void close();
}
