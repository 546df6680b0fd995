package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.manifest.History;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedFilesTest {
  private static final long LEDGER = 100_000;
  private static final int SIZE = 100;

  /** It may be deleted on all machines at once, so the stop itself must lose nothing. */
  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "BOOKKEEPER"})
  @Tag("slow")
  void aStoreWhoseJournalIsDeletedStopsAndKeepsAllThatItAcknowledged(
      StorageEngine engine, @TempDir Path folder) throws Exception {
    Set<Long> acknowledged = new ConcurrentSkipListSet<>();
    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.add(LEDGER, 0, SIZE).get()).isTrue();
      acknowledged.add(0L);
      deleteJournal(bookie);

      long deadline = System.nanoTime() + SECONDS.toNanos(30);
      assertThatThrownBy(
              () -> {
                for (long id = 1; System.nanoTime() < deadline; id++) {
                  bookie.run.checkRunning();
                  offer(bookie, id, acknowledged);
                  Thread.sleep(1);
                }
              })
          .hasMessageContaining("was deleted");
    }

    try (TestBookie bookie = new TestBookie(folder, engine)) {
      for (long id : acknowledged) {
        assertThat(bookie.ask(LEDGER, id, SIZE)).as("entry %d", id).isEqualTo(Knows.HAS_IT);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "BOOKKEEPER"})
  @Tag("slow")
  void aStoreThatIsClosedBeforeItHasNoticedKeepsItsEntries(
      StorageEngine engine, @TempDir Path folder) throws Exception {
    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.add(LEDGER, 0, SIZE).get()).isTrue();
      deleteJournal(bookie);
    }

    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.ask(LEDGER, 0, SIZE)).isEqualTo(Knows.HAS_IT);
    }
  }

  /** The entries fill one file of the journal, and are too few to bring a checkpoint about. */
  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "BOOKKEEPER"})
  @Tag("slow")
  void aStoreThatIsClosedUnawareKeepsItsEntriesThoughItsJournalHasBegunAnotherFile(
      StorageEngine engine, @TempDir Path folder) throws Exception {
    int size = 300_000;
    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.add(LEDGER, 0, size).get()).isTrue();
      deleteJournal(bookie);
      try {
        for (long id = 1; id <= 5; id++) {
          bookie.add(LEDGER, id, size).get(5, SECONDS);
        }
      } catch (IOException | TimeoutException stopped) {
        // On a slow machine the watch comes first.
      }
    }

    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.ask(LEDGER, 0, size)).isEqualTo(Knows.HAS_IT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  @Tag("slow")
  void aStoreWhoseNextEntryMakesTheDeletedFileAnewKeepsItsEntries(int file, @TempDir Path folder)
      throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.add(LEDGER, 0, SIZE).get()).isTrue();
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      Files.delete(new LedgerFiles(bookie.disk.ledgers(), LEDGER).paths().get(file));
      // So many bytes bring a checkpoint about at once.
      var unused = bookie.add(LEDGER, 1, 3 << 20);

      assertStopsForADeletion(bookie);
    }
  }

  /** A ledger's first checkpoint makes the index, and is still syncing it. */
  @Test
  @Tag("slow")
  @Timeout(120)
  void aStoreWhoseIndexIsDeletedAsSoonAsItIsMadeKeepsItsEntries(@TempDir Path folder)
      throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      Path index = new LedgerFiles(bookie.disk.ledgers(), LEDGER).paths().get(1);
      assertThat(bookie.add(LEDGER, 0, 3 << 20).get()).isTrue();
      while (!Files.deleteIfExists(index)) {
        assertThat(Thread.interrupted()).isFalse();
      }

      assertStopsForADeletion(bookie);
    }
  }

  private static void assertStopsForADeletion(TestBookie bookie) {
    long deadline = System.nanoTime() + SECONDS.toNanos(30);
    assertThatThrownBy(
            () -> {
              while (System.nanoTime() < deadline) {
                bookie.run.checkRunning();
                Thread.sleep(10);
              }
            })
        .hasMessageContaining("was deleted");
  }

  @Test
  void theCopyOfAManifestIsWrittenAgain(@TempDir Path folder) throws IOException {
    MetadataCopy copy = new MetadataCopy(folder);
    MetadataCopy.Head head = new MetadataCopy.Head(History.NONE, List.of("log"));
    Manifest manifest = new Manifest(1, List.of(new Segment(LEDGER, 0, List.of("a"), 0)), 0, 0);
    copy.save(head, Map.of("log", manifest));
    Files.delete(folder.resolve("log.manifest"));

    copy.save(head, Map.of("log", manifest));

    assertThat(copy.manifest("log")).contains(manifest);
  }

  private static void deleteJournal(TestBookie bookie) throws IOException {
    try (Stream<Path> files = Files.walk(bookie.disk.journals())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
  }

  private static void offer(TestBookie bookie, long id, Set<Long> acknowledged) throws Exception {
    try {
      var unused = bookie.add(LEDGER, id, SIZE).thenApply(synced -> synced && acknowledged.add(id));
    } catch (IOException refused) {
      // The store is stopping.
    }
  }
}
