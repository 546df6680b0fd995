package dev.magpie.server.storage;

import static dev.magpie.server.storage.StorageCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.server.Folders;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.log.LogWriter;
import dev.magpie.server.log.LostEntries;
import dev.magpie.server.storage.bookie.Disk;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Bookies.Added;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.meta.LedgerManager;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class ExternalBookKeeperTest extends StorageFixture {
  private final Written written = new Written(LOG, 20_000);

  @Test
  void writesLedgersThatAnyClientCanReadAndLeavesNoneBehind() throws Exception {
    cluster.segmentBytes(1 << 20);
    Documents documents = cluster.metadata.documents();
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      try (LedgerLogStore one =
              LedgerLogStore.external(stock.uri, "c", documents, cluster.settings);
          LedgerLogStore two =
              LedgerLogStore.external(stock.uri, "c", documents, cluster.settings);
          BookKeeper other = stock.client()) {
        long foreign = other.createLedger(BookKeeper.DigestType.CRC32C, new byte[0]).getId();
        LogWriter old = StorageCluster.takeOver(one, LOG, 1);
        while (manifestIn(one).segments().size() < 3) {
          written.append(old, 16);
        }
        long first = manifestIn(one).segments().get(0).ledger();
        await(() -> other.isClosed(first));
        byte[] seenByOther =
            other
                .openLedger(first, BookKeeper.DigestType.CRC32C, "magpie".getBytes(UTF_8))
                .readEntries(1, 1)
                .nextElement()
                .getEntry();
        assertThat(seenByOther).isEqualTo(two.read(LOG, 0, 1).join().get(0));

        stock.stop("a");
        written.append(old, 10);
        LogWriter next = StorageCluster.takeOver(two, LOG, 2);
        assertThat(next.start()).isEqualTo(written.end());
        assertThatThrownBy(written.append(old)::join).hasMessageContaining("was taken over");
        written.append(next, 10);
        written.check(one, 0);

        two.trim(LOG, written.end()).join();
        await(() -> ledgersIn(other).equals(Set.of(foreign, manifestIn(two).openLedger())));
      }
    }
  }

  @Test
  void aBookieWithAnOldDiskIsNotBelieved() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      leaveTheLastEntriesOnOneAbsentBookie(stock);
      try (LedgerLogStore store = open(stock)) {
        stock.start("d");
        await(() -> Stream.of("a", "c", "d").allMatch(node -> store.health().of(node).isUp()));
        assertThatThrownBy(store.takeOver(LOG, 2)::join).hasMessageContaining("storage node b");
        stock.start("b");
        assertThat(StorageCluster.takeOver(store, LOG, 2).start()).isEqualTo(20);
        written.check(store, 0);
      }
    }
  }

  @Test
  void aLedgerThatBookKeeperClosesOnTheWordOfAnOldDiskLosesNothing() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      leaveTheLastEntriesOnOneAbsentBookie(stock);
      try (LedgerLogStore store = open(stock);
          BookKeeper recoverer = stock.client()) {
        recoverer.openLedger(
            manifestIn(store).openLedger(), BookKeeper.DigestType.CRC32C, "magpie".getBytes(UTF_8));
        stock.start("b");
        assertThat(StorageCluster.takeOver(store, LOG, 2).start()).isEqualTo(20);

        // BookKeeper repairs and moves only what lies before the end that it knows.
        long ledger = manifestIn(store).segments().get(0).ledger();
        await(() -> recoverer.getLedgerMetadata(ledger).join().getLastEntryId() == 20);
        stock.stop("b");
        written.check(store, 0);
      }
    }
  }

  @Test
  void aBookieIsAwaitedUntilItIsDecommissioned() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      leaveTheLastEntriesOnOneAbsentBookie(stock);
      try (LedgerLogStore store = open(stock);
          BookKeeper recoverer = stock.client()) {
        recoverer.openLedger(
            manifestIn(store).openLedger(), BookKeeper.DigestType.CRC32C, "magpie".getBytes(UTF_8));
        stock.start("d");
        await(() -> Stream.of("a", "c", "d").allMatch(node -> store.health().of(node).isUp()));
        assertThatThrownBy(store.takeOver(LOG, 2)::join).hasMessageContaining("storage node b");

        stock.deleteCookieOf("b");

        assertThat(StorageCluster.takeOver(store, LOG, 2).start()).isEqualTo(10);
      }
    }
  }

  /**
   * It is asked directly, as by a deposed writer that has heard of neither takeover nor restart.
   */
  @Test
  void aBookieThatHasForgottenAFenceAcknowledgesNothing() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      FaultyDocuments documents = new FaultyDocuments(cluster.metadata.documents());
      try (LedgerLogStore deposed =
              LedgerLogStore.external(stock.uri, "c", documents, cluster.settings);
          LedgerLogStore next = open(stock)) {
        await(() -> Stream.of("a", "b", "c").allMatch(node -> deposed.health().of(node).isUp()));
        written.append(StorageCluster.takeOver(deposed, LOG, 1), 10);
        documents.out = true;
        Folders.copy(stock.diskOf("a").resolve("journal"), folder.resolve("old"));
        long ledger = manifestIn(next).openLedger();
        StorageCluster.takeOver(next, LOG, 2).close();
        stock.stop("a");
        putJournalBack(stock.diskOf("a"), folder.resolve("old"));
        stock.start("a");

        Bookies bookies = deposed.fleet().bookies();
        LedgerEntry late = LedgerEntry.of(ledger, 11, 10, 1, new byte[1]);
        await(() -> bookies.append("a", late).join() != Added.FAILED);
        assertThat(bookies.append("a", late).join()).isNotEqualTo(Added.SYNCED);
      }
    }
  }

  @Test
  void entriesThatOldMetadataHasForgottenAreReportedAsLost() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      forgetTheSecondSegment(stock);
      try (LedgerLogStore store = open(stock)) {
        await(() -> Stream.of("a", "b", "c").allMatch(node -> store.health().of(node).isUp()));

        assertThat(store.takeOver(LOG, 3, lost -> 100).join().start()).isEqualTo(100);

        for (long index : new long[] {10, 19}) {
          assertThat(LostEntries.in(catchThrowable(store.read(LOG, index, 20)::join))).isNotNull();
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "external bookies keep no copy of the manifests",
      withExceptions = AssertionError.class)
  void entriesThatOldMetadataHasForgottenAreFoundAgain() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      forgetTheSecondSegment(stock);
      try (LedgerLogStore store = open(stock)) {
        assertThat(StorageCluster.takeOver(store, LOG, 3).start()).isEqualTo(20);
      }
    }
  }

  /** Entries 10 to 19 go to a second segment. Then the manifest is put back to before it. */
  private void forgetTheSecondSegment(StockBookies stock) throws Exception {
    stock.start("a", "b", "c");
    try (LedgerLogStore store = open(stock)) {
      await(() -> Stream.of("a", "b", "c").allMatch(node -> store.health().of(node).isUp()));
      written.append(StorageCluster.takeOver(store, LOG, 1), 10);
      written.append(StorageCluster.takeOver(store, LOG, 2), 10);
      Manifest whole = manifestIn(store);
      List<Segment> older = whole.segments().subList(0, whole.placeOf(9) + 1);
      Segment last = older.get(older.size() - 1);
      await(() -> Stream.of("a", "b", "c").allMatch(node -> endsInATombstone(store, node, last)));
      store.manifests().update(LOG, now -> new Manifest(1, older, 0, 0)).join();
    }
  }

  private static boolean endsInATombstone(LedgerLogStore store, String node, Segment segment) {
    LedgerEntry last =
        store
            .fleet()
            .bookies()
            .fenceAndRead(node, segment.ledger(), Bookies.LAST_ENTRY)
            .join()
            .entry();
    return last != null && last.isTombstone();
  }

  @Test
  void readsALedgerWhereBookKeeperHasMovedIt() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      try (LedgerLogStore store = open(stock)) {
        written.append(StorageCluster.takeOver(store, LOG, 1), 5);
        StorageCluster.takeOver(store, LOG, 2).close();
        // To a reader, this is a move from bookies that have since returned empty.
        stock.start("d", "e", "f");
        await(() -> store.health().choose(6).size() == 6);
        Segment moved = manifestIn(store).segments().get(0);
        store.manifests().update(LOG, now -> now.withMembers(moved, List.of("d", "e", "f"))).join();
        written.check(store, 0);
      }
    }
  }

  /** Entries 10 to 19 go to a and b alone. Then a gets an old disk, and only a and c return. */
  private void leaveTheLastEntriesOnOneAbsentBookie(StockBookies stock) throws Exception {
    stock.start("a", "b", "c");
    FaultyDocuments documents = new FaultyDocuments(cluster.metadata.documents());
    try (LedgerLogStore store =
        LedgerLogStore.external(stock.uri, "c", documents, cluster.settings)) {
      LogWriter writer = StorageCluster.takeOver(store, LOG, 1);
      await(() -> writer.copies() == 3);
      written.append(writer, 10);
      // No roll-over is recorded from here on, so one segment holds all.
      documents.out = true;
      stock.stop("c");
      Folders.copy(stock.diskOf("a").resolve("journal"), folder.resolve("old"));
      written.append(writer, 10);
    }
    stock.stop("a", "b");
    putJournalBack(stock.diskOf("a"), folder.resolve("old"));
    stock.start("a", "c");
  }

  /** Leaves the bookie its cookies and this journal, from which it makes its ledgers again. */
  private static void putJournalBack(Path disk, Path journal) throws IOException {
    for (Path file : Folders.walk(disk)) {
      if (Files.isRegularFile(file) && !file.endsWith("VERSION")) {
        Files.delete(file);
      }
    }
    Disk.delete(disk.resolve("journal"));
    Folders.copy(journal, disk.resolve("journal"));
  }

  private LedgerLogStore open(StockBookies stock) throws IOException {
    return LedgerLogStore.external(stock.uri, "c", cluster.metadata.documents(), cluster.settings);
  }

  private static Manifest manifestIn(LedgerLogStore store) {
    return store.manifests().readLatest(LOG).join().manifest();
  }

  private static Set<Long> ledgersIn(BookKeeper client) throws IOException {
    Set<Long> ledgers = new HashSet<>();
    LedgerManager.LedgerRangeIterator ranges = client.getLedgerManager().getLedgerRanges(5000);
    while (ranges.hasNext()) {
      ledgers.addAll(ranges.next().getLedgers());
    }
    return ledgers;
  }
}
