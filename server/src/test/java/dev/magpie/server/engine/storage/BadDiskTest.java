package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.engine.storage.FaultyDocuments.Fate;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.StorageCluster.Node;
import dev.magpie.server.engine.storage.bookie.Disk;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerHandle;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class BadDiskTest extends StorageFixture {
  private final Written written = new Written(LOG, 20_000);

  /** The story of the next test, on BookKeeper as it comes. */
  @Test
  void stockBookKeeperLosesAcknowledgedEntriesToAnOldDisk() throws Exception {
    BookKeeper.DigestType digest = BookKeeper.DigestType.CRC32C;
    try (StockBookies stock = new StockBookies(folder, cluster.metadata)) {
      stock.start("a", "b", "c");
      long ledger;
      try (BookKeeper client = stock.client()) {
        LedgerHandle writer = client.createLedger(3, 3, 2, digest, new byte[0]);
        ledger = writer.getId();
        for (int i = 0; i < 10; i++) {
          writer.addEntry(new byte[100]);
        }
        stock.stop("a");
        LiveFolders.copy(stock.diskOf("a"), folder.resolve("old"));
        stock.start("a");
        stock.stop("c");
        for (int i = 0; i < 10; i++) {
          writer.addEntry(new byte[100]);
        }
      }
      stock.stop("a", "b");
      Disk.delete(stock.diskOf("a"));
      LiveFolders.copy(folder.resolve("old"), stock.diskOf("a"));
      stock.start("a", "c");

      try (BookKeeper client = stock.client()) {
        long kept = client.openLedger(ledger, digest, new byte[0]).getLastAddConfirmed() + 1;
        assertThat(kept).as("what is left of 20 acknowledged entries").isEqualTo(10);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "wiped", "damaged"})
  void losesNothingToSuchADisk(String fault) throws Exception {
    leaveTheLastEntriesOnOneAbsentNode(fault);

    Client next = cluster.client();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("waiting for storage node b,");
    assertThat(next.store.waitingFor()).singleElement().asString().contains("storage node b");
    assertThat(cluster.node("a").storage().shortSegments()).isPositive();

    cluster.start("b");
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(20);
    assertThat(next.store.waitingFor()).isEmpty();
    for (String node : List.of("a", "c")) {
      cluster.node(node).awaitRepair();
      checkHeldBy(node, written);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a and c are as they would be had b and an old disk of a taken a last entry",
      withExceptions = AssertionError.class)
  void afterACrashOfAllALogGoesOnWithoutAMemberThatStaysAway() throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, 1), 10);
    }
    cluster.stop("a", "b", "c");
    cluster.start("a", "c");

    assertThatCode(cluster.client().store.takeOver(LOG, 2)::join).doesNotThrowAnyException();
  }

  @Test
  void aGiveUpOutlastsALostConnectionToTheVoters() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    written.append(writeToThree(client, 1), 10);
    cluster.stop("b");
    Queue<Fate> fates = new ConcurrentLinkedQueue<>(List.of(Fate.LOST, Fate.ANSWER_LOST));
    client.documents.writes =
        name ->
            name.equals("storage/write-offs") && !fates.isEmpty() ? fates.remove() : Fate.ANSWERED;

    assertThatCode(client.store.declareLost("b")::join).doesNotThrowAnyException();
    assertThat(fates).isEmpty();
  }

  @Test
  void aQuestionAboutANodeThatHasDroppedTheRoleStorageOutlastsALostConnectionToTheVoters()
      throws Exception {
    cluster.start("a", "b", "c");
    try (Client writing = cluster.client()) {
      written.append(writeToThree(writing, 1), 10);
    }
    cluster.changes.put(
        "b", b -> new Member("b", "b", null, Set.of(Role.API), "", "", "", b.availability()));
    Client client = cluster.client();
    client.documents.out = true;

    CompletableFuture<Boolean> missed = client.store.missesCopiesOf("b");
    client.documents.out = false;

    assertThat(missed.join()).isTrue();
  }

  @Test
  void aNodeThatOnlyTheManifestsStillKnowCanBeGivenUp() throws Exception {
    cluster.add("d");
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, 1), 10);
      client.documents.out = true;
      cluster.stop("a", "b", "c");
    }
    cluster.forgotten.add("b");
    cluster.start("a", "c", "d");
    Client next = cluster.client();

    next.store.declareLost("b").join();

    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(10);
    await(() -> next.manifest(LOG).segmentsOn("b") == 0);
    written.check(next.store, 0);
  }

  @Test
  void anOperatorCanGiveUpOnTheNodeThatIsAwaited() throws Exception {
    leaveTheLastEntriesOnOneAbsentNode("old");
    Client next = cluster.client();
    assertThatThrownBy(next.store.declareLost("x")::join).hasMessageContaining("no storage node");
    next.store.declareLost("b").join();
    // The open segment is gone from all three, and that takes giving up on all three.
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("every copy");
    next.store.declareLost("a").join();
    next.store.declareLost("c").join();
    assertThat(next.takeOver(LOG, 2).start()).as("one index marks the loss").isEqualTo(11);
    awaitLoss(next, 10);

    cluster.start("b");
    WriteOffs writeOffs = new WriteOffs(next.documents);
    await(() -> Stream.of("a", "b", "c").noneMatch(writeOffs.read().join()::isGone));
    Written later = new Written("later", 100);
    later.append(writeToThree(next, "later", 1), 5);
    next.close();
    cluster.stop("a", "b", "c");
    cluster.start("a", "c");
    assertThatThrownBy(cluster.client().store.takeOver("later", 2)::join)
        .hasMessageContaining("waiting for storage node b");
  }

  @Test
  void aNodeThatHasReturnedSinceItWasGivenUpIsAwaitedAgain() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, 1), 10);
    }
    cluster.stop("a", "b", "c");
    Client next = cluster.client();
    next.store.declareLost("b").join();
    cluster.start("a", "b", "d", "e");
    WriteOffs writeOffs = new WriteOffs(next.documents);
    await(() -> !writeOffs.read().join().isGone("b"));
    cluster.stop("b");
    next.store.declareLost("c").join();

    assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("waiting for storage node b");
    cluster.start("b");
    assertThat(next.takeOver(LOG, 2).start()).as("no loss is recorded").isEqualTo(10);
    written.check(next.store, 0);
  }

  /** In the results log, a second entry at an index is a second result for its window. */
  @Test
  void noIndexIsUsedAgainAfterEveryCopyIsGivenUp() throws Exception {
    leaveTheLastEntriesOnOneAbsentNode("old");
    Client next = cluster.client();
    for (String node : List.of("a", "b", "c")) {
      next.store.declareLost(node).join();
    }
    AtomicReference<LogWriter> writer = new AtomicReference<>();
    await(
        () ->
            next.store
                .takeOver(LOG, 2, lost -> lost + 100)
                .thenAccept(writer::set)
                .handle((taken, failure) -> failure == null)
                .join());
    written.append(requireNonNull(writer.get()), 1);

    assertThat(written.end()).isEqualTo(111);
    written.check(next.store, 110);
    awaitLoss(next, 10);
    awaitLoss(next, 109);
  }

  /** In the results log, the next index may be that of a window which has not ended yet. */
  @Test
  void noIndexIsSkippedThatTheEarlierWriterCannotHaveReached() throws Exception {
    cluster.add("d", "e");
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, 1), 10);
      client.documents.out = true;
      cluster.stop("a", "b");
    }
    cluster.start("d", "e");
    Client next = cluster.client();
    next.store.declareLost("a").join();
    next.store.declareLost("b").join();
    AtomicReference<Long> firstLost = new AtomicReference<>();
    AtomicReference<LogWriter> writer = new AtomicReference<>();
    await(
        () ->
            next.store
                .takeOver(LOG, 2, lost -> firstLost.updateAndGet(before -> lost))
                .thenAccept(writer::set)
                .handle((taken, failure) -> failure == null)
                .join());

    assertThat(firstLost).hasValue(requireNonNull(writer.get()).start());
  }

  /** One of the ten entries, with no sign of the other nine, would pass for a whole log. */
  @Test
  void aNodeThatReturnsAfterItWasGivenUpDoesNotHideTheLoss() throws Exception {
    cluster.add("a", "b", "c", "d");
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      cluster.stop("c");
      written.append(writer, 10);
    }
    cluster.stop("a", "b");
    cluster.start("c", "d");
    try (Client next = cluster.client()) {
      next.store.declareLost("a").join();
      next.store.declareLost("b").join();
      assertThat(next.takeOver(LOG, 2).start()).isLessThan(written.end());
    }
    cluster.stop("c", "d");

    cluster.start("a");
    Client reader = cluster.client();
    long last = requireNonNull(reader.manifest(LOG).open()).first() - 1;
    assertThatThrownBy(reader.store.read(LOG, last, last + 1)::join)
        .hasRootCauseInstanceOf(LostEntries.class);
  }

  /** Entries are sent without waiting, so a later one need not confirm the one before it. */
  @Test
  void anIntactEntryIsKeptThoughTheOneBeforeItIsGivenUp() throws Exception {
    cluster.add("a", "b", "c", "d");
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, 1), 1);
      Segment open = requireNonNull(client.manifest(LOG).open());
      for (long index : List.of(0L, 2L)) {
        LedgerEntry entry = LedgerEntry.of(open.ledger(), open.entryOf(index), 0, 0, new byte[7]);
        client.store.own().bookies().restore("c", entry).join();
      }
    }
    cluster.stop("a", "b");
    cluster.start("d");
    Client next = cluster.client();
    next.store.declareLost("a").join();
    next.store.declareLost("b").join();

    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(4);
    assertThat(next.store.read(LOG, 2, 3).join()).containsExactly(new byte[7]);
    awaitLoss(next, 1);
    awaitLoss(next, 3);
  }

  @Test
  void twoDisksThatGoBackTogetherLoseNothingWithoutASign() throws Exception {
    loseTheLastEntriesToTwoOldDisks(true);
    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(written.end());
    assertThatThrownBy(next.store.read(LOG, 19, 20)::join).hasMessageContaining("entry 19");
  }

  /** The third has all that the two had recorded, so only their own loss shows the danger. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLogWaitsForTwoDisksThatAreWipedInACrash(boolean restored) throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      Histories histories = new Histories(client.documents);
      for (String node : List.of("a", "b", "c")) {
        await(
            () ->
                histories.read(node, true).join().history().progress().values().stream()
                    .anyMatch(progress -> progress.entries() == 11));
        cluster.node(node).documents().out = true;
      }
      client.documents.out = true;
      cluster.stop("c");
      written.append(writer, 10);
    }
    cluster.stop("a", "b");
    cluster.node("a").snapshot();
    cluster.node("a").wipe();
    cluster.node("b").wipe();
    cluster.start("a", "b", "c");

    Client next = cluster.client();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("from 10 on may have been acknowledged, but the disks of a, b");
    if (restored) {
      cluster.stop("a");
      cluster.node("a").rollBack();
      cluster.start("a");
      assertThat(next.takeOver(LOG, 2).start()).isEqualTo(20);
      written.check(next.store, 0);
    } else {
      next.store.declareLost("a").join();
      next.store.declareLost("b").join();
      assertThat(next.takeOver(LOG, 2).start()).isEqualTo(11);
      awaitLoss(next, 10);
    }
  }

  /** A term of the guarantees: entries 10 to 19 were on those two disks alone, and may be lost. */
  @Test
  void twoOldDisksLoseOnlyWhatWasSavedWhileTheThirdMachineWasAway() throws Exception {
    loseTheLastEntriesToTwoOldDisks(false);

    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isGreaterThanOrEqualTo(10);
    written.check(next.store, 0, 10);
  }

  @Test
  void aStandbyThatHeardOfTheEntriesReportsTheirLossToTwoOldDisks() throws Exception {
    DurableMark last = loseTheLastEntriesToTwoOldDisks(true);
    Client standby = cluster.client();
    standby.store.expectReads(LOG, last);

    assertThat(standby.takeOver(LOG, 2).start()).isEqualTo(written.end());
    assertThatThrownBy(standby.store.read(LOG, 19, 20)::join).hasMessageContaining("entry 19");
  }

  @Test
  void aMarkThatComesLateDoesNotMakeAStandbyForgetWhatItHasHeard() throws Exception {
    DurableMark last = loseTheLastEntriesToTwoOldDisks(false);
    Client standby = cluster.client();
    standby.store.expectReads(LOG, last);
    standby.store.expectReads(LOG, new DurableMark(last.writer(), 10, last.segment()));

    assertThatThrownBy(standby.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("from 10 on may have been acknowledged");
  }

  @Test
  void aStandbyStopsTheLogIfTheTwoDisksHadRecordedNothing() throws Exception {
    DurableMark last = loseTheLastEntriesToTwoOldDisks(false);
    Client standby = cluster.client();
    standby.store.expectReads(LOG, last);

    assertThatThrownBy(standby.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("from 10 on may have been acknowledged");
    standby.store.declareLost("a").join();
    standby.store.declareLost("b").join();
    assertThat(standby.takeOver(LOG, 2).start()).isEqualTo(written.end() + 1);
    awaitLoss(standby, 19);
  }

  @Test
  void aStandbyWaitsForTheMemberWhoseEntryARevertedMachineDenies() throws Exception {
    DurableMark last = leaveAnEntryOnBThatTheOthersDeny();
    Client standby = cluster.client();
    standby.store.expectReads(LOG, last);
    standby.to("b").pause();
    assertThatThrownBy(standby.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("waiting for storage node b");

    standby.to("b").resume();
    assertThat(standby.takeOver(LOG, 2).start()).isEqualTo(11);
    assertThat(standby.store.read(LOG, 10, 11).join()).containsExactly(new byte[7]);
  }

  /** A term of the guarantees: only the silent member has entry 10, which may be lost. */
  @Test
  void aResumedMemberBesideASilentOneLosesNothingFromBeforeItsSnapshot() throws Exception {
    leaveAnEntryOnBThatTheOthersDeny();
    Client next = cluster.client();
    next.to("b").pause();

    assertThat(next.takeOver(LOG, 2).start()).isGreaterThanOrEqualTo(10);
    written.check(next.store, 0, 10);
  }

  @Test
  void givingUpOnANodeLosesNothingThatTheOthersHave() throws Exception {
    cluster.start("a", "b", "c");
    Client first = cluster.client();
    written.append(writeToThree(first, 1), 50);
    first.close();
    cluster.stop("a", "b", "c");
    cluster.start("a", "c");

    Client next = cluster.client();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("storage node b");
    next.store.declareLost("b").join();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(50);
    written.check(next.store, 0);
  }

  @Test
  void aNodeThatWasGivenUpWhileAliveTakesNoMoreOfTheOpenLedger() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 10);
    client.store.declareLost("a").join();

    WriteOffs writeOffs = new WriteOffs(client.documents);
    await(() -> !writeOffs.read().join().covers("a", client.manifest(LOG).openLedger()));
    written.append(writer, 10);
    written.check(client.store, 0);
  }

  @Test
  void aWipedMemberOfALiveLedgerIsNotBelieved() throws Exception {
    cluster.start("a", "b", "c");
    Client first = cluster.client();
    LogWriter writer = writeToThree(first, 1);
    written.append(writer, 10);
    first.documents.out = true;
    first.to("c").pause();
    written.append(writer, 10);
    cluster.stop("a");
    cluster.node("a").wipe();
    cluster.start("a");

    Client next = cluster.client();
    next.to("b").pause();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("storage node b");
    next.to("b").resume();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(20);
    written.check(next.store, 0);
  }

  @Test
  void saysSoWhenEveryCopyIsGone() throws Exception {
    cluster.start("a", "b", "c");
    Client first = cluster.client();
    written.append(writeToThree(first, 1), 10);
    written.append(first.takeOver(LOG, 2), 10);
    first.close();
    cluster.stop("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      cluster.node(node).wipe();
    }
    cluster.start("a", "b", "c");

    Client next = cluster.client();
    assertThatThrownBy(next.store.takeOver(LOG, 3)::join)
        .hasMessageContaining("every copy of the entries from 10 on is lost");
    assertThatThrownBy(next.store.read(LOG, 0, 5)::join)
        .hasMessageContaining("every copy of entry 0 is lost");
    await(() -> cluster.node("a").storage().waitingFor().toString().contains("every copy"));
  }

  @ParameterizedTest
  @ValueSource(strings = {".entries", ".index", "\\.data", ""})
  void repairsADiskOnWhichTheseFilesAreDamaged(String ending) throws Exception {
    cluster.segmentBytes(1 << 20);
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 300);
    cluster.stop("a");
    cluster.start("a");
    cluster.node("a").awaitRepair();
    cluster.stop("a");
    damage(cluster.node("a"), ending);

    cluster.start("a");
    cluster.node("a").awaitRepair();
    checkHeldBy("a", written);
    await(() -> !Files.exists(cluster.node("a").disk.resolve("cluster-test/damaged")));
  }

  /** Small entries lie in their ledger's file, and large ones in the shared files. */
  @ParameterizedTest
  @CsvSource({"\\.data, 20000", ".entries, 2000"})
  void findsAndRepairsDamageWhileItRuns(String ending, int entryBytes) throws Exception {
    Written entries = new Written(LOG, entryBytes);
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    entries.append(writeToThree(client, 1), 2_000_000 / entryBytes);
    client.takeOver(LOG, 2);
    Node node = cluster.node("a");
    // Only once all are indexed can nothing but repair add to the files.
    String index = "/" + client.manifest(LOG).segments().get(0).ledger() + ".index";
    await(() -> bytesIn(node, index) == 2 * Long.BYTES * (entries.end() + 1));
    await(() -> bytesIn(node, ending) > 1_800_000);
    long before = bytesIn(node, ending);
    damage(node, ending);

    await(() -> bytesIn(node, ending) > before + 100_000);
    entries.check(client.store, 0);
    node.awaitRepair();
    checkHeldBy("a", entries);
  }

  @Test
  void anotherMachineTakesOnTheCopiesOfOneThatStaysAway() throws Exception {
    cluster.replaceAfter = Duration.ofSeconds(2);
    cluster.add("a", "b", "c", "d");
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 100);
    cluster.start("d");
    cluster.stop("a");

    await(() -> client.manifest(LOG).segments().stream().noneMatch(s -> s.members().contains("a")));
    await(() -> writer.copies() == 3);
    checkHeldBy("d", written);
  }

  @Test
  void refusesTheDiskOfAnotherCluster() throws Exception {
    cluster.add("a");
    Path foreign = Files.createDirectories(cluster.node("a").disk.resolve("cluster-other"));
    assertThatThrownBy(cluster.node("a")::start).hasMessageContaining("another cluster");
    assertThat(foreign).exists();
  }

  /**
   * Leaves all as it is when a and b have acknowledged entry 10, and a is then put back by a moment
   * with its memory. Gives the writer's last word.
   */
  private DurableMark leaveAnEntryOnBThatTheOthersDeny() throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      long ledger = client.manifest(LOG).openLedger();
      LedgerEntry entry = LedgerEntry.of(ledger, 11, 10, 0, new byte[7]);
      client.store.own().bookies().append("b", entry).join();
      return new DurableMark(ledger, 11, ledger);
    }
  }

  /** Gives the writer's last word. */
  private DurableMark loseTheLastEntriesToTwoOldDisks(boolean leavingMarks) throws Exception {
    cluster.start("a", "b", "c");
    DurableMark last;
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      cluster.stop("c");
      cluster.node("a").snapshot();
      cluster.node("b").snapshot();
      cluster.node("a").documents().out = !leavingMarks;
      cluster.node("b").documents().out = !leavingMarks;
      written.append(writer, 10);
      await(() -> writer.mark().end() == written.end());
      last = writer.mark();
    }
    cluster.stop("a", "b");
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c");
    return last;
  }

  /** Entries 10 to 19 go to a and b alone. Then a loses them, and only a and c return. */
  private void leaveTheLastEntriesOnOneAbsentNode(String fault) throws Exception {
    cluster.start("a", "b", "c");
    Node a = cluster.node("a");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      cluster.stop("a");
      a.snapshot();
      cluster.stop("c");
      cluster.start("a");
      written.append(writer, 10);
    }
    cluster.stop("a", "b");
    switch (fault) {
      case "old" -> a.rollBack();
      case "wiped" -> a.wipe();
      default -> damage(a, "(.entries|\\.data)");
    }
    cluster.start("a", "c");
  }

  private static long bytesIn(Node node, String ending) {
    return node.files(ending).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Overwrites a few bytes in every 10 KB. */
  private static void damage(Node node, String ending) throws IOException {
    Random random = new Random(1);
    List<Path> files = node.files(ending).stream().filter(Files::isRegularFile).toList();
    assertThat(files).isNotEmpty();
    for (Path path : files) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (long at = 0; at < file.length(); at += 10_000) {
          file.seek(at + random.nextLong(Math.min(10_000, file.length() - at)));
          file.writeLong(random.nextLong());
        }
      }
    }
  }
}
