package dev.magpie.server.storage;

import static dev.magpie.server.storage.StorageCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.protocol.Json;
import dev.magpie.server.Folders;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.log.LogWriter;
import dev.magpie.server.log.LostEntries;
import dev.magpie.server.storage.bookie.Disk;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Bookies.Added;
import dev.magpie.server.storage.fleet.ExternalTails;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Version;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class ExternalBookKeeperTest extends StorageFixture {
  private static final long ANCHOR = ExternalTails.anchorOf("c", LOG);
  private static final long ROSTER = ExternalTails.anchorOf("c", "");

  private final Written written = new Written(LOG, 20_000);

  @Test
  void writesLedgersThatAnyClientCanReadAndLeavesNoneBehind() throws Exception {
    cluster.segmentBytes(1 << 20);
    Documents documents = cluster.metadata.documents();
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      try (LedgerLogStore one = stock.store(documents, cluster.settings);
          LedgerLogStore two = stock.store(documents, cluster.settings);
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
        await(
            () ->
                ledgersIn(other)
                    .equals(Set.of(foreign, ANCHOR, ROSTER, manifestIn(two).openLedger())));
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
      try (LedgerLogStore deposed = stock.store(documents, cluster.settings);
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
  void entriesThatTheBookiesHaveDroppedAreReportedAsLost() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      forgetTheSecondSegmentEverywhere(stock);
      try (LedgerLogStore store = open(stock)) {
        awaitBookies(store);

        assertThat(store.takeOver(LOG, 3, lost -> 100).join().start()).isEqualTo(100);

        for (long index : new long[] {10, 19}) {
          assertThat(LostEntries.in(catchThrowable(store.read(LOG, index, 20)::join))).isNotNull();
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "bookies delete the ledgers that BookKeeper's own metadata has forgotten",
      withExceptions = AssertionError.class)
  void entriesThatTheBookiesHaveDroppedAreFoundAgain() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      forgetTheSecondSegmentEverywhere(stock);
      try (LedgerLogStore store = open(stock)) {
        assertThat(StorageCluster.takeOver(store, LOG, 3).start()).isEqualTo(20);
      }
    }
  }

  /** Nothing says that the last of them was the log's last, so a gap follows. */
  @Test
  void segmentsThatAllMetadataHasForgottenAreFoundWhileTheBookiesHoldThem() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      forgetAllButTheFirstOf(3, stock);
      forgetUnlistedLedgers(stock);
      try (LedgerLogStore store = open(stock)) {
        assertThat(startOf(store, 4)).isGreaterThan(30);

        written.check(store, 0);
        assertThat(LostEntries.in(catchThrowable(store.read(LOG, 30, 31)::join))).isNotNull();
      }
    }
  }

  @Test
  void entriesThatOldMetadataHasForgottenAreFoundAgain() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      forgetAllButTheFirstOf(2, stock);
      try (LedgerLogStore store = open(stock)) {
        assertThat(StorageCluster.takeOver(store, LOG, 3).start()).isEqualTo(20);
        written.check(store, 0);
      }
    }
  }

  /** Its forty segments are more than one tail holds, and some between them have stayed empty. */
  @Test
  void aManifestIsMadeWholeFromAnyOfItsEarlierVersions() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      try (LedgerLogStore store = open(stock);
          BookKeeper other = stock.client()) {
        awaitBookies(store);
        List<Manifest> versions = new ArrayList<>(List.of(manifestIn(store)));
        int epoch = 0;
        while (written.end() < 40) {
          LogWriter writer = StorageCluster.takeOver(store, LOG, ++epoch);
          written.append(writer, epoch % 5 == 0 ? 0 : 1);
          writer.close();
          versions.add(manifestIn(store));
        }
        for (int version : new int[] {0, 5, 30}) {
          store.manifests().update(LOG, now -> versions.get(version)).join();
          assertThat(startOf(store, ++epoch)).isEqualTo(40);
          written.check(store, 0);
        }

        Manifest untrimmed = manifestIn(store);
        store.trim(LOG, 15).join();
        long lastTrimmed = untrimmed.segments().get(untrimmed.placeOf(14)).ledger();
        await(() -> !ledgersIn(other).contains(lastTrimmed));
        for (Manifest older : List.of(untrimmed, versions.get(3), versions.get(0))) {
          store.manifests().update(LOG, now -> older).join();
          assertThat(startOf(store, ++epoch)).isEqualTo(40);
          assertThat(manifestIn(store).firstIndex()).isEqualTo(15);
          written.check(store, 15);
        }
      }
    }
  }

  private static long startOf(LedgerLogStore store, long epoch) throws Exception {
    LogWriter writer = StorageCluster.takeOver(store, LOG, epoch);
    writer.close();
    return writer.start();
  }

  @Test
  void aNewLedgerDoesNotInheritTheEntriesOfOneThatBookKeeperHasForgotten() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      try (LedgerLogStore store = open(stock)) {
        awaitBookies(store);
        new Written("forgotten", 100).append(StorageCluster.takeOver(store, "forgotten", 1), 10);
      }
      try (BookKeeper client = stock.client()) {
        forgetAllBut(Set.of(), client);
        StockBookies.resetLedgerIds(client);
      }
      try (LedgerLogStore store = open(stock)) {
        awaitBookies(store);
        written.append(StorageCluster.takeOver(store, LOG, 1), 3);

        assertThat(startOf(store, 2)).isEqualTo(3);
      }
    }
  }

  @Test
  void autoRecoveryMovesAllLedgersOffADeadBookie() throws Exception {
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      try (LedgerLogStore store = open(stock);
          BookKeeper other = stock.client()) {
        awaitBookies(store);
        LogWriter writer = StorageCluster.takeOver(store, LOG, 1);
        written.append(writer, 10);
        writer.close();
        String dead = bookiesOf(ANCHOR, other).get(0);
        stock.start("d");
        stock.stop(dead);

        stock.startAutoRecovery("d");

        for (long ledger : List.of(ANCHOR, manifestIn(store).openLedger())) {
          await(() -> !bookiesOf(ledger, other).contains(dead));
        }
        written.append(StorageCluster.takeOver(store, LOG, 2), 10);
        store.manifests().update(LOG, now -> new Manifest(0, List.of(), 0, 0)).join();
        assertThat(startOf(store, 3)).isEqualTo(20);
        written.check(store, 0);
      }
    }
  }

  private static List<String> bookiesOf(long ledger, BookKeeper client) {
    return client.getLedgerMetadata(ledger).join().getEnsembleAt(0).stream()
        .map(BookieId::getId)
        .toList();
  }

  /** The bookies' garbage collection then deletes it. */
  private void forgetTheSecondSegmentEverywhere(StockBookies stock) throws Exception {
    stock.putOffFlushes();
    Manifest whole = forgetAllButTheFirstOf(2, stock);
    forgetUnlistedLedgers(stock);
    long second = whole.segments().get(whole.placeOf(10)).ledger();
    try (LedgerLogStore store = open(stock)) {
      awaitBookies(store);
      for (String node : List.of("a", "b", "c")) {
        stock.dropLedger(node, second);
        await(() -> store.fleet().bookies().read(node, second, 1, 2).join().isEmpty());
      }
    }
  }

  private void forgetUnlistedLedgers(StockBookies stock) throws Exception {
    try (LedgerLogStore store = open(stock);
        BookKeeper client = stock.client()) {
      forgetAllBut(
          manifestIn(store).segments().stream().map(Segment::ledger).collect(toSet()), client);
      StockBookies.resetLedgerIds(client);
    }
  }

  private static void forgetAllBut(Set<Long> kept, BookKeeper client) throws IOException {
    for (long ledger : ledgersIn(client)) {
      if (!kept.contains(ledger)) {
        client.getLedgerManager().removeLedgerMetadata(ledger, Version.ANY).join();
      }
    }
  }

  private static void awaitBookies(LedgerLogStore store) throws Exception {
    await(() -> Stream.of("a", "b", "c").allMatch(node -> store.health().of(node).isUp()));
  }

  /**
   * Each writer appends ten entries. Then the manifest is put back to before the second writer.
   *
   * @return the manifest as it was
   */
  private Manifest forgetAllButTheFirstOf(int writers, StockBookies stock) throws Exception {
    stock.start("a", "b", "c");
    try (LedgerLogStore store = open(stock)) {
      await(() -> Stream.of("a", "b", "c").allMatch(node -> store.health().of(node).isUp()));
      for (int epoch = 1; epoch <= writers; epoch++) {
        LogWriter writer = StorageCluster.takeOver(store, LOG, epoch);
        written.append(writer, 10);
        writer.close();
      }
      Manifest whole = manifestIn(store);
      List<Segment> older = whole.segments().subList(0, whole.placeOf(9) + 1);
      for (int place = 0; place < whole.segments().size() - 1; place++) {
        Segment closed = whole.segments().get(place);
        Segment next = whole.segments().get(place + 1);
        await(() -> Stream.of("a", "b", "c").allMatch(n -> pointsTo(next, store, n, closed)));
      }
      store.manifests().update(LOG, now -> new Manifest(1, older, 0, 0)).join();
      return whole;
    }
  }

  private static boolean pointsTo(
      Segment next, LedgerLogStore store, String node, Segment segment) {
    LedgerEntry last =
        store
            .fleet()
            .bookies()
            .fenceAndRead(node, segment.ledger(), Bookies.LAST_ENTRY)
            .join()
            .entry();
    return last != null
        && last.isTombstone()
        && next.equals(Json.read(last.payload(), Segment.class));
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
    try (LedgerLogStore store = stock.store(documents, cluster.settings)) {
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
    return stock.store(cluster.metadata.documents(), cluster.settings);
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
