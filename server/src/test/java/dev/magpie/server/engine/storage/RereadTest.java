package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.engine.storage.bookie.BookieGuard;
import dev.magpie.server.engine.storage.bookie.LocalStore;
import dev.magpie.server.engine.storage.bookie.Repair;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A node that has just started reads all its copies before it calls them whole. */
class RereadTest extends StorageFixture {
  private static final int MEGABYTES = 10_000;

  /** Has every entry, each of a megabyte, and gives it at once. */
  private static final class FastDisk implements LocalStore {
    final Set<Long> read = ConcurrentHashMap.newKeySet();
    private final LedgerEntry entry = LedgerEntry.of(1, 1, 0, 0, new byte[1 << 20]);

    @Override
    public LedgerEntry read(long ledger, long entryId) {
      read.add(entryId);
      return entry;
    }

    @Override
    public int check(long ledger, long entryId) {
      return entry.size();
    }

    @Override
    public Set<Long> ledgers() {
      return Set.of();
    }

    @Override
    public boolean hasSynced(long ledger) {
      return true;
    }

    @Override
    public void delete(long ledger) {}

    @Override
    public void discardSetAside() {}

    @Override
    public long storedBytes() {
      return (long) MEGABYTES << 20;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }
  }

  @Test
  void theLimitOnCopyingDoesNotHoldThatUp() throws Exception {
    LedgerLogStore store = cluster.client("a").store;
    Segment closed = new Segment(store.own().create(LOG, false).join(), 0, List.of("a"));
    Segment open = new Segment(store.own().create(LOG, false).join(), MEGABYTES, List.of("b"));
    store.manifests().update(LOG, old -> old.continuedBy(closed, 1).continuedBy(open, 1)).join();
    FastDisk disk = new FastDisk();

    try (ThreadLoop loop = new ThreadLoop("repair", ThreadLoop.HALT)) {
      Repair repair =
          new Repair(store, store.own(), new BookieGuard(), disk, Duration.ofHours(1), loop, loop);
      await(() -> repair.shortSegments() == 0);
    }

    assertThat(disk.read).hasSize(MEGABYTES + 1);
  }
}
