package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.engine.storage.StorageCluster;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.Unpooled;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FailedFlushTest {
  private static final long LEDGER = 100_000;
  private static final BookieIncarnation SELF = new BookieIncarnation(StorageCluster.ID, "a");

  /** The journal takes the entry, but the file that it should move to cannot be made. */
  @Test
  @Timeout(60)
  void anAcknowledgedEntryOutlivesAFlushThatFailed(@TempDir Path folder) throws Exception {
    StorageSettings settings = new StorageSettings(folder, "127.0.0.1", 1, 1 << 30, Duration.ZERO);
    LedgerEntry entry = LedgerEntry.of(LEDGER, 0, -1, 100, new byte[100]);
    try (Disk disk = new Disk(folder, "test", settings.maxStoredBytes())) {
      try (BookieRun run = new BookieRun(settings, disk, SELF)) {
        run.bookie().guard().trustFrom(LEDGER);
        Path obstacle = Files.createDirectory(disk.store().resolve("ledgers/" + LEDGER + ".index"));
        CompletableFuture<Added> synced = new CompletableFuture<>();
        run.bookie().append(entry.writeTo(Unpooled.buffer()), 0, synced::complete);
        assertThat(synced.get()).isEqualTo(Added.SYNCED);
        // Long enough for the flush that fails, and for a checkpoint after it.
        Thread.sleep(5000);
        assertThatThrownBy(run::checkRunning).hasMessageContaining(".index");
        Files.delete(obstacle);
      }
      try (BookieRun run = new BookieRun(settings, disk, SELF)) {
        assertThat(run.bookie().check(LEDGER, 0)).isEqualTo(entry.size());
      }
    }
  }
}
