package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class JournalReplayTest {
  private static final long DELETED = 100_000;
  private static final long LIVE = 200_000;
  private static final int SIZE = 10;

  /** Each would cost a start four syncs and a descriptor, and one file can name 60,000 of them. */
  @Test
  @Timeout(60)
  void aLedgerThatWasCheckpointedAndDeletedStaysDeleted(@TempDir Path folder) throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.add(DELETED, 0, SIZE).get()).isTrue();
      while (new LedgerFiles(bookie.disk.store().resolve("ledgers"), DELETED).slots() == 0) {
        Thread.sleep(10);
      }
      bookie.run.bookie().delete(DELETED);
      while (!bookie.run.bookie().ledgers().isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(bookie.add(LIVE, 0, SIZE).get()).isTrue();
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.run.bookie().ledgers()).containsExactly(LIVE);
      assertThat(bookie.ask(LIVE, 0, SIZE)).isEqualTo(Knows.HAS_IT);
    }
  }

  @Test
  void readsThatFailedBeforeAGoodStartDoNotMakeTheNextFailureDamage(@TempDir Path folder)
      throws Exception {
    try (Disk disk = new Disk(folder, "test", Long.MAX_VALUE)) {
      for (int incident = 0; incident < 10; incident++) {
        assertThat(disk.keepsFailingReads()).as("incident %d", incident).isFalse();
        OldJournals.replayAll(disk);
      }
    }
  }

  /** A full disk would have to find room for it again, before the store could open. */
  @Test
  void aLedgerThatWasDiscardedWhileTheStoreWasClosedStaysDeleted(@TempDir Path folder)
      throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.add(DELETED, 0, SIZE).get()).isTrue();
      assertThat(bookie.add(LIVE, 0, SIZE).get()).isTrue();
      bookie.run.close();
      bookie.disk.discard(DELETED);

      try (LedgerStore next = new LedgerStore(bookie.disk, bookie.settings)) {
        assertThat(next.ledgers()).containsExactly(LIVE);
        assertThat(bookie.disk.hasSetAside()).isFalse();
      }
    }
  }
}
