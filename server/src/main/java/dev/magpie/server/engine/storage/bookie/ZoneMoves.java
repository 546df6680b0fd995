package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.LedgerLogStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits the segments that this node takes on only for the sake of its zone. They must not crowd
 * out new ones, so they come one at a time, and only if they leave half of its space free. Belongs
 * to the loop of {@link Repair}.
 */
final class ZoneMoves {
  private final LedgerLogStore store;
  private final LocalStore disk;
  private @Nullable ClosedSegment next;
  private CompletableFuture<Long> itsBytes = new CompletableFuture<>();
  private boolean admitted;

  ZoneMoves(LedgerLogStore store, LocalStore disk) {
    this.store = store;
    this.disk = disk;
  }

  /** The one to copy in this round, if any. */
  @Nullable ClosedSegment pick(List<ClosedSegment> closed, Predicate<ClosedSegment> wanted) {
    ClosedSegment segment = next;
    if (segment == null
        || !closed.contains(segment)
        || !wanted.test(segment)
        || itsBytes.isCompletedExceptionally()) {
      // After a failure it goes on with the others, and comes back to that one later.
      int after = itsBytes.isCompletedExceptionally() ? closed.indexOf(segment) : -1;
      segment = closed.stream().skip(after + 1L).filter(wanted).findFirst().orElse(null);
      next = segment;
      itsBytes = segment == null ? new CompletableFuture<>() : bytesOf(segment);
      admitted = false;
    }
    long spare = (disk.roomBytes() - disk.storedBytes()) / 2;
    admitted |=
        itsBytes.isDone() && !itsBytes.isCompletedExceptionally() && itsBytes.join() <= spare;
    return admitted ? segment : null;
  }

  private CompletableFuture<Long> bytesOf(ClosedSegment segment) {
    return store
        .reader()
        .readFromOthers(
            store.own().self(), segment.stretch(), segment.entries() - 1, segment.entries())
        .thenApply(last -> last.get(0).ledgerBytes());
  }
}
