package dev.magpie.server.storage;

import static dev.magpie.server.storage.StorageCluster.await;
import static dev.magpie.server.storage.StorageCluster.takeOver;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.server.cluster.Documents;
import dev.magpie.server.log.LogWriter;
import dev.magpie.server.log.LostEntries;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.ExternalFleet.Tenant;
import dev.magpie.server.storage.fleet.ExternalTails;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Manifests;
import dev.magpie.server.storage.manifest.Segment;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An external BookKeeper beside metadata that goes back in time, or that is a copy's. */
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class ExternalStepBackTest extends StorageFixture {
  private record Backup(Manifest manifest, Map<Long, LedgerMetadata> ledgers) {}

  private final Written written = new Written(LOG, 100);
  private StockBookies stock;
  private BookKeeper client;
  private long epoch;

  @BeforeEach
  void startBookies() throws Exception {
    stock = new StockBookies(folder, cluster.metadata);
    stock.putOffFlushes();
    stock.start("a", "b", "c");
    client = stock.client();
  }

  @AfterEach
  void stopBookies() throws Exception {
    client.close();
    stock.close();
  }

  /** The next owner ends as soon as its entries are acknowledged, and has no time to tidy up. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aStepBackIsSeenHoweverEmptyAndRecentTheOpenSegment(int entries) throws Exception {
    ownAndAppend(10);
    ownAndAppend(entries);
    Backup backup = backUp();
    long lost = written.end();
    Segment forgotten = ownAndAppend(10);
    restore(backup);
    drop(forgotten, "a", "b", "c");

    try (LedgerLogStore store = open()) {
      assertThat(takeOver(store, LOG, ++epoch).start()).isGreaterThan(lost);
      assertThat(LostEntries.in(catchThrowable(store.read(LOG, lost, lost + 1)::join))).isNotNull();
    }
  }

  @Test
  void aTakeoverWaitsForASilentBookieThatMayHoldAForgottenSegment() throws Exception {
    ownAndAppend(10);
    Backup backup = backUp();
    try (LedgerLogStore store = open()) {
      written.append(takeOver(store, LOG, ++epoch), 10);
      long first = backup.manifest().openLedger();
      await(() -> Stream.of("a", "b").allMatch(node -> endsInTombstone(store, node, first)));
      await(() -> holds(store, "c", manifest().openLedger(), 10));
      await(() -> holds(store, "b", manifest().openLedger(), 10));
    }
    Segment forgotten = manifest().segments().get(manifest().placeOf(10));
    restore(backup);
    drop(forgotten, "a");
    stock.start("d");

    try (LedgerLogStore store = open()) {
      stock.stop("c");
      assertThat(catchThrowable(store.takeOver(LOG, ++epoch)::join))
          .hasMessageContaining("storage node c");
      stock.start("c");
      assertThat(takeOver(store, LOG, epoch).start()).isGreaterThanOrEqualTo(20);
      written.check(store, 0);
    }
  }

  @Test
  void ledgersThatBookKeeperAloneHasForgottenAreEnteredAgainByATakeover() throws Exception {
    ownAndAppend(10);
    Backup backup = backUp();
    long closed = ownAndAppend(10).ledger();
    long open = ownAndAppend(10).ledger();
    StockBookies.restore(backup.ledgers(), client);

    try (LedgerLogStore store = open()) {
      assertThat(takeOver(store, LOG, ++epoch).start()).isGreaterThanOrEqualTo(30);
      assertThat(StockBookies.backUp(client)).containsKeys(closed, open);
      written.check(store, 0);
    }
  }

  /** The backup is older than the retention, so its anchor names a segment that is long gone. */
  @Test
  void aLogGoesOnAfterBookKeeperAloneHasGoneBackPastATrim() throws Exception {
    Segment trimmed = ownAndAppend(10);
    Backup backup = backUp();
    ownAndAppend(10);
    try (LedgerLogStore store = open()) {
      store.trim(LOG, 10).join();
      await(() -> !StockBookies.backUp(client).containsKey(trimmed.ledger()));
    }
    drop(trimmed, "a", "b", "c");
    StockBookies.restore(backup.ledgers(), client);

    try (LedgerLogStore store = open()) {
      assertThat(takeOver(store, LOG, ++epoch).start()).isGreaterThanOrEqualTo(20);
      assertThat(store.read(LOG, 10, 20).join()).hasSize(10);
    }
  }

  @Test
  void aLogGoesOnOnceTwoLostBookiesAreDecommissioned() throws Exception {
    try (LedgerLogStore store = open()) {
      LogWriter writer = takeOver(store, LOG, 1);
      written.append(writer, 10);
      await(() -> holds(store, "c", manifest().openLedger(), 10));
      stock.stop("a", "b");
      stock.start("d", "e");
      await(() -> manifest().segmentsOn("d") + manifest().segmentsOn("e") > 0);
      writer.close();

      stock.deleteCookieOf("a");
      stock.deleteCookieOf("b");

      written.append(takeOver(store, LOG, 2), 10);
      written.check(store, 0);
    }
  }

  /**
   * One owner stands still with its segment committed, and the manifest goes back. It wakes when
   * the next has read the anchor, and is about to commit a segment of its own.
   */
  @Test
  void aWriterWhoseSegmentWasForgottenBeforeItsAnchorIsToldNothing() throws Exception {
    ownAndAppend(10);
    Manifest older = manifest();
    FaultyDocuments ofStalled = new FaultyDocuments(cluster.metadata.documents());
    FaultyDocuments ofNext = new FaultyDocuments(cluster.metadata.documents());
    CompletableFuture<Void> wakes = new CompletableFuture<>();
    CompletableFuture<Void> hasRecovered = new CompletableFuture<>();
    CompletableFuture<Void> commits = new CompletableFuture<>();
    ofStalled.answerDelays = name -> wakes;
    ofNext.delays =
        name -> {
          hasRecovered.complete(null);
          return commits;
        };
    try (LedgerLogStore stalled = open(ofStalled);
        LedgerLogStore next = open(ofNext)) {
      CompletableFuture<LogWriter> forgotten = stalled.takeOver(LOG, ++epoch);
      await(() -> manifest().openLedger() > older.openLedger());
      long ledger = manifest().openLedger();
      putBack(older);
      CompletableFuture<LogWriter> successor = next.takeOver(LOG, ++epoch);
      hasRecovered.join();

      wakes.complete(null);
      CompletableFuture<Void> late = written.append(forgotten.join());
      await(() -> anchor().contains(Long.toString(ledger)));
      commits.complete(null);
      written.append(successor.join(), 10);
      forgotten.join().close();

      await(late::isDone);
      written.check(next, 0);
    }
  }

  @Test
  void aWriterLeavesBookiesThatHaveTurnedReadOnly() throws Exception {
    try (LedgerLogStore store = open()) {
      LogWriter writer = takeOver(store, LOG, 1);
      written.append(writer, 10);
      stock.start("d", "e");
      stock.makeReadOnly("a");
      stock.makeReadOnly("b");

      await(() -> manifest().segmentsOn("e") > 0);
      written.append(writer, 10);
      written.check(store, 0);
    }
  }

  @Test
  void aCopyOfTheClusterChangesNothing() throws Exception {
    try (LedgerLogStore real = open()) {
      LogWriter writer = takeOver(real, LOG, 1);
      written.append(writer, 10);

      try (MetadataServer itsMetadata = metadataOfACopy();
          LedgerLogStore copy = open("copy:1", Set.of("real:1"), itsMetadata.documents())) {
        assertThat(catchThrowable(copy.takeOver(LOG, 2)::join)).hasMessageContaining("a copy");
      }

      written.append(writer, 10);
      assertThat(takeOver(real, LOG, 2).start()).isEqualTo(20);
      written.check(real, 0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "while the real cluster is stopped, such a copy is just like a restore of it",
      withExceptions = AssertionError.class)
  void aCopyWithTheSameAddressesChangesNothingEither() throws Exception {
    ownAndAppend(10);
    try (MetadataServer itsMetadata = metadataOfACopy();
        LedgerLogStore copy = open(itsMetadata.documents())) {
      new Written(LOG, 100).append(takeOver(copy, LOG, 2), 10);
    }

    try (LedgerLogStore real = open()) {
      assertThat(takeOver(real, LOG, 2).start()).isEqualTo(10);
    }
  }

  @Test
  void aNodeAtANewAddressIsLetInByAnotherOrByAnOperator() throws Exception {
    Documents documents = cluster.metadata.documents();
    Set<String> members = ConcurrentHashMap.newKeySet();
    try (LedgerLogStore old = open("old:1", members, documents)) {
      written.append(takeOver(old, LOG, 1), 10);
      members.add("joined:1");
      try (LedgerLogStore joined = open("joined:1", members, documents)) {
        written.append(takeOver(joined, LOG, 2), 10);
      }
    }

    try (LedgerLogStore moved = open("moved:1", Set.of(), documents)) {
      long roster = ExternalTails.anchorOf("c", "");
      assertThat(catchThrowable(moved.takeOver(LOG, 3)::join))
          .hasMessageContaining("delete BookKeeper's ledger " + roster);
      client.deleteLedger(roster);
      assertThat(takeOver(moved, LOG, 3).start()).isEqualTo(20);
    }
  }

  private MetadataServer metadataOfACopy() throws Exception {
    MetadataServer copy = new MetadataServer(folder.resolve("copy"));
    Manifest real = manifest();
    new Manifests(copy.documents()).update(LOG, none -> real).join();
    return copy;
  }

  private Segment ownAndAppend(int entries) throws Exception {
    try (LedgerLogStore store = open()) {
      LogWriter writer = takeOver(store, LOG, ++epoch);
      written.append(writer, entries);
      Manifest manifest = manifest();
      await(() -> anchor().contains(Long.toString(manifest.openLedger())));
      return manifest.segments().get(manifest.segments().size() - 1);
    }
  }

  private String anchor() {
    return client
        .getLedgerMetadata(ExternalTails.anchorOf("c", LOG))
        .thenApply(metadata -> new String(metadata.getCustomMetadata().get("magpie-tail"), UTF_8))
        .exceptionally(absent -> "")
        .join();
  }

  private Backup backUp() throws IOException {
    return new Backup(manifest(), StockBookies.backUp(client));
  }

  private void restore(Backup backup) throws IOException {
    putBack(backup.manifest());
    StockBookies.restore(backup.ledgers(), client);
  }

  private void putBack(Manifest older) {
    new Manifests(cluster.metadata.documents()).update(LOG, now -> older).join();
  }

  private Manifest manifest() {
    return new Manifests(cluster.metadata.documents()).readLatest(LOG).join().manifest();
  }

  /** As their garbage collection does. */
  private void drop(Segment segment, String... nodes) throws Exception {
    try (LedgerLogStore store = open()) {
      for (String node : nodes) {
        stock.dropLedger(node, segment.ledger());
        await(() -> !holds(store, node, segment.ledger(), 0));
      }
    }
  }

  private static boolean holds(LedgerLogStore store, String node, long ledger, long entry) {
    return !store.fleet().bookies().read(node, ledger, entry, entry + 1).join().isEmpty();
  }

  private static boolean endsInTombstone(LedgerLogStore store, String node, long ledger) {
    LedgerEntry last =
        store.fleet().bookies().fenceAndRead(node, ledger, Bookies.LAST_ENTRY).join().entry();
    return last != null && last.isTombstone();
  }

  private LedgerLogStore open() throws Exception {
    return open(cluster.metadata.documents());
  }

  private LedgerLogStore open(Documents documents) throws Exception {
    return open("real:1", Set.of(), documents);
  }

  private LedgerLogStore open(String address, Set<String> members, Documents documents)
      throws Exception {
    Tenant tenant = new Tenant("c", address, () -> members);
    LedgerLogStore store = LedgerLogStore.external(stock.uri, tenant, documents, cluster.settings);
    await(() -> Stream.of("a", "b", "c").allMatch(node -> store.health().of(node).isUp()));
    return store;
  }
}
