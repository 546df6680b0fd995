package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Entries that stay where the journal wrote them, and how their space comes back. */
@Tag("slow")
@Timeout(120)
class SharedFilesTest {
  private static final long KEPT = 100_000;
  private static final long TRIMMED = 100_001;
  private static final int SIZE = 100_000;
  // They fill more than two files, and so bring a checkpoint about.
  private static final int ENTRIES = 25;

  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path folder;

  @Test
  void onlyTheEntriesOfALongLivedLogAreWrittenTwice() throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      LedgerEntry marker =
          LedgerEntry.of(KEPT, 0, -1, 0, TestBookie.LONG_LIVED_LOG.getBytes(UTF_8));
      bookie.run.bookie().restore(marker.writeTo(Unpooled.buffer()), added -> {});
      assertThat(bookie.add(KEPT, 1, SIZE).get()).isTrue();
      assertThat(bookie.add(TRIMMED, 1, SIZE).get()).isTrue();
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(Files.size(entriesOf(bookie, KEPT))).isGreaterThan(SIZE);
      assertThat(entriesOf(bookie, TRIMMED)).hasSize(Pointer.BYTES);
    }
  }

  @Test
  void eachEngineOpensWhatTheOthersLeftInACrash() throws Exception {
    int written = 0;
    for (int round = 0; round < 2; round++) {
      for (StorageEngine engine : StorageEngine.values()) {
        try (TestBookie bookie = new TestBookie(folder, engine)) {
          assertHas(bookie, KEPT, written);
          assertThat(bookie.add(KEPT, written++, SIZE).get()).isTrue();
        }
      }
    }
  }

  @Test
  void aLaterRunDeletesOnlyTheFilesThatNoLedgerUses() throws Exception {
    Path first = writeOneLedgerAfterTheOther();
    try (TestBookie bookie = new TestBookie(folder)) {
      bookie.run.bookie().delete(TRIMMED);

      bookie.await(() -> Files.notExists(first));
      assertHas(bookie, KEPT, ENTRIES);
    }
  }

  @Test
  void aNodeWhoseStoreCannotOpenDeletesOnlyTheFilesThatNoLedgerUses() throws Exception {
    Path first = writeOneLedgerAfterTheOther();
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.add(KEPT, ENTRIES, SIZE).get()).isTrue();
      bookie.run.close();
      bookie.disk.discard(TRIMMED);
      SharedFiles.deleteUnusedOn(bookie.disk);
    }

    assertThat(first).doesNotExist();
    try (TestBookie bookie = new TestBookie(folder)) {
      assertHas(bookie, KEPT, ENTRIES + 1);
    }
  }

  @Test
  void noFileIsDeletedWhileALedgerThatMayUseItCannotBeRead() throws Exception {
    writeOneLedgerAfterTheOther();
    try (TestBookie bookie = new TestBookie(folder)) {
      bookie.run.close();
      Path entries = entriesOf(bookie, KEPT);
      Path aside = Files.move(entries, folder.resolve("aside"));
      Files.createDirectory(entries);
      SharedFiles.deleteUnusedOn(bookie.disk);
      Files.delete(entries);
      Files.move(aside, entries);
    }

    try (TestBookie bookie = new TestBookie(folder)) {
      assertHas(bookie, KEPT, ENTRIES);
    }
  }

  @Test
  void aLedgerThatOutlivesTheOthersIsMovedOutUnderItsReaders() throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      for (int id = 0; id < ENTRIES; id++) {
        assertThat(bookie.add(KEPT, id, SIZE).get()).isTrue();
        assertThat(bookie.add(TRIMMED, id, 4 * SIZE).get()).isTrue();
      }
      List<Path> early = bookie.journalFiles().subList(0, 4);
      bookie.run.bookie().delete(TRIMMED);

      while (early.stream().anyMatch(Files::exists)) {
        assertHas(bookie, KEPT, ENTRIES);
      }
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      assertHas(bookie, KEPT, ENTRIES);
    }
  }

  @Test
  void entriesThatCameBeforeADeletionDoNotBringTheirLedgerBack() throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.add(TRIMMED, 0, SIZE).get()).isTrue();
      bookie.run.bookie().delete(TRIMMED);
      // Entries reach their files in batches, so the second of these comes after the trimmed one.
      for (long ledger : List.of(KEPT, KEPT - 1)) {
        assertThat(bookie.add(ledger, 0, SIZE).get()).isTrue();
        bookie.await(() -> Files.exists(entriesOf(bookie, ledger)));
      }

      bookie.await(() -> Files.notExists(entriesOf(bookie, TRIMMED)));
      assertThat(bookie.ask(TRIMMED, 0, SIZE)).isNotEqualTo(Knows.HAS_IT);
    }
  }

  @Test
  void aFullDiskGetsThePaddingOfSmallEntriesBackAtEachCheckpoint() throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      bookie.disk.admit(64 << 20, 0, false);
      bookie.disk.measureFree();
      assertThat(bookie.add(KEPT, 0, 100).get()).isTrue();
      Path first = SharedFiles.pathOf(bookie.disk.ledgers(), 1);

      bookie.await(() -> Files.notExists(first));
      assertThat(bookie.ask(KEPT, 0, 100)).isEqualTo(Knows.HAS_IT);
    }
  }

  @Test
  void aLedgerThatIsKeptForAnOperatorKeepsItsSharedFiles() throws Exception {
    Path first = writeOneLedgerAfterTheOther();
    try (TestBookie bookie = new TestBookie(folder)) {
      bookie.disk.keepAsLost(TRIMMED);
    }

    assertThat(folder.resolve("cluster-test/lost-segments").resolve(first.getFileName()))
        .hasSameBinaryContentAs(first);
  }

  @Test
  void aSecondLedgerIsKeptThoughItsSharedFileHasTheNumberOfTheFirstOnes() throws Exception {
    List<String> contents = new ArrayList<>();
    for (long ledger : List.of(TRIMMED, KEPT)) {
      try (TestBookie bookie = new TestBookie(folder)) {
        assertThat(bookie.add(ledger, 0, SIZE).get()).isTrue();
        bookie.disk.keepAsLost(ledger);
        bookie.disk.keepAsLost(ledger);
        bookie.run.close();
        contents.add(Files.readString(bookie.journalFiles().get(0), ISO_8859_1));
        // A start that fails after its replay, and then makes room.
        OldJournals.replayAll(bookie.disk);
        bookie.disk.discard(ledger);
        SharedFiles.deleteUnusedOn(bookie.disk);
      }
    }

    for (Path kept : LiveFolders.walk(folder.resolve("cluster-test/lost-segments"))) {
      if (kept.getFileName().toString().contains(".data")) {
        assertThat(contents.remove(Files.readString(kept, ISO_8859_1))).as("%s", kept).isTrue();
      }
    }
    assertThat(contents.size()).as("files that were not kept").isZero();
  }

  /** The counts that decide what is deleted are changed by all of these steps. */
  @Test
  void noOrderOfWritesTrimsMovesAndRestartsDeletesAFileThatIsInUse() throws Exception {
    Random random = new Random(Long.getLong("seed", 1));
    NavigableMap<Long, Integer> entries = new TreeMap<>();
    long nextLedger = KEPT;
    for (int run = 0; run < Integer.getInteger("runs", 8); run++) {
      List<StorageEngine> engines = List.of(StorageEngine.values());
      StorageEngine engine = engines.get(random.nextInt(engines.size()));
      try (TestBookie bookie = new TestBookie(folder, engine)) {
        for (int step = random.nextInt(300); step >= 0; step--) {
          while (entries.size() < 5) {
            entries.put(nextLedger++, 0);
          }
          long ledger = List.copyOf(entries.keySet()).get(random.nextInt(entries.size()));
          int count = entries.getOrDefault(ledger, 0);
          assertHas(bookie, ledger, count);
          // The oldest outlives the others, and so is moved.
          if (random.nextInt(ledger == entries.firstKey() ? 100 : 8) == 0) {
            bookie.run.bookie().delete(ledger);
            entries.remove(ledger);
          } else {
            int id = random.nextInt(5) == 0 ? random.nextInt(count + 1) : count;
            assertThat(bookie.add(ledger, id, SIZE).get()).isTrue();
            entries.put(ledger, Math.max(count, id + 1));
          }
        }
        bookie.run.close();
        if (random.nextBoolean()) {
          bookie.disk.discard(entries.pollLastEntry().getKey());
          SharedFiles.deleteUnusedOn(bookie.disk);
        }
      }
    }
  }

  @Test
  void aFileThatSomebodyDeletesStopsTheStoreAndIsKnownAsDamage() throws Exception {
    Path first = writeOneLedgerAfterTheOther();
    try (TestBookie bookie = new TestBookie(folder)) {
      Files.delete(first);

      assertThatThrownBy(() -> bookie.await(() -> false)).hasMessageContaining("was deleted");
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.ask(TRIMMED, 0, SIZE)).isEqualTo(Knows.DAMAGED);
      assertHas(bookie, KEPT, ENTRIES);
    }
  }

  /** Gives a file that only the trimmed ledger uses. */
  private Path writeOneLedgerAfterTheOther() throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      for (long ledger : List.of(TRIMMED, KEPT)) {
        for (int id = 0; id < ENTRIES; id++) {
          assertThat(bookie.add(ledger, id, SIZE).get()).isTrue();
        }
      }
      return bookie.journalFiles().get(0);
    }
  }

  private static Path entriesOf(TestBookie bookie, long ledger) {
    return new LedgerFiles(bookie.disk.ledgers(), ledger).paths().get(0);
  }

  private static void assertHas(TestBookie bookie, long ledger, int entries) throws IOException {
    for (int id = 0; id < entries; id++) {
      assertThat(bookie.ask(ledger, id, SIZE)).as("entry %d", id).isEqualTo(Knows.HAS_IT);
    }
  }
}
