package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.magpie.server.engine.storage.StorageCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpentReserveTest {
  private static final long NEW_LEDGER = 200_000;
  private static final int SEAL_BYTES = 200;
  private static final int RESULT_BYTES = 4000;

  /** When another program fills a disk, the ballast gives back 32 MB for seals and results. */
  @Test
  void theRoomThatTheBallastGivesBackIsUsedAtTheFullPace(@TempDir Path folder) throws IOException {
    try (Disk disk = new Disk(folder, StorageCluster.ID, Long.MAX_VALUE)) {
      // The fitting size is a 2,048th of the free space. Each entry takes at most a 16th of that.
      for (int bytes = 1 << 30; bytes >= RESULT_BYTES; bytes /= 2) {
        while (disk.fittingBytes() > (24 << 20) / 2048 && disk.admit(bytes, 0, false)) {
          // Nothing measures the disk again, so this counts as written.
        }
      }

      assertThat(disk.isSpent()).isFalse();
    }
  }

  /**
   * A shorter retention frees nothing until a new owner has written its marker and a seal. {@code
   * SmallDiskScenariosTest} shows that owners ration their entries once the disks say so.
   */
  @Test
  void sealsLeaveRoomForATakeover(@TempDir Path folder) throws IOException {
    try (Disk disk = new Disk(folder, StorageCluster.ID, Long.MAX_VALUE);
        LedgerStore store =
            new LedgerStore(
                disk, new StorageSettings(folder, "127.0.0.1", 1, Long.MAX_VALUE, Duration.ZERO))) {
      // Nothing measures the disk again, so what it admits here counts as written.
      for (int bytes = SEAL_BYTES << 20; bytes >= SEAL_BYTES; bytes /= 2) {
        while (!disk.isSpent() && disk.admit(bytes, 0, false)) {
          // Weeks of seals, in a few steps.
        }
      }
      assertThat(disk.isSpent()).isTrue();
      for (int rationed = 0; rationed < 100; rationed++) {
        assertThat(disk.admit(RESULT_BYTES, 0, false)).isTrue();
      }

      assertThatCode(
              () -> {
                store.add(TestBookie.entryOf(NEW_LEDGER, 0, 10), false, synced -> {});
                store.add(TestBookie.entryOf(NEW_LEDGER, 1, SEAL_BYTES), false, synced -> {});
              })
          .doesNotThrowAnyException();
    }
  }
}
