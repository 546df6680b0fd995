package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.engine.storage.StorageCluster;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.Unpooled;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a bookie in a process of its own, which uses up its file descriptors. */
@Tag("slow")
final class OutOfFilesTest {
  private static final long LEDGER = 100_000;
  private static final BookieIncarnation SELF = new BookieIncarnation(StorageCluster.ID, "a");

  /** Three answers of "may have lost it" would end the log before an acknowledged entry. */
  @Test
  @Timeout(120)
  void aFileThatCannotBeOpenedJustNowIsNotReportedAsLost(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 1000 && exec \"$0\" \"$@\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                OutOfFilesTest.class.getName(),
                folder.resolve("disk").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      process.waitFor();
    } finally {
      process.destroyForcibly();
    }
    assertThat(Files.readString(output))
        .contains("never written: lost", "afterwards: served")
        .containsAnyOf("out of files: no answer", "out of files: served");
  }

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    StorageSettings settings = new StorageSettings(folder, "127.0.0.1", 1, 1 << 30, Duration.ZERO);
    try (Disk disk = new Disk(folder, StorageCluster.ID, settings.maxStoredBytes())) {
      try (BookieRun run = new BookieRun(settings, disk, SELF)) {
        run.bookie().guard().begin(LEDGER);
        LedgerEntry entry = LedgerEntry.of(LEDGER, 0, -1, 100, new byte[100]);
        CompletableFuture<Added> synced = new CompletableFuture<>();
        run.bookie().append(entry.writeTo(Unpooled.buffer()), 0, synced::complete);
        synced.join();
      }
      // After a restart, the entry is in a file that is not open.
      try (BookieRun run = new BookieRun(settings, disk, SELF)) {
        // The journal opens its file on its own thread, and rightly stops the bookie if it cannot.
        while (LiveFolders.walk(disk.store()).stream().noneMatch(OutOfFilesTest::isSecondJournal)) {
          Thread.sleep(10);
        }
        System.out.println("never written: " + read(run, 1));
        List<FileInputStream> all = openAllFiles();
        String answer = read(run, 0);
        for (FileInputStream file : all) {
          file.close();
        }
        System.out.println("out of files: " + answer);
        System.out.println("afterwards: " + read(run, 0));
      }
    }
  }

  private static String read(BookieRun run, long entryId) {
    try {
      return switch (run.bookie().find(LEDGER, entryId).knows()) {
        case HAS_IT -> "served";
        case NEVER_HAD_IT, MAY_HAVE_LOST_IT -> "lost";
        default -> "damaged";
      };
    } catch (IOException e) {
      return "no answer";
    }
  }

  private static boolean isSecondJournal(Path file) {
    return file.toString().endsWith("2.data") && file.toFile().length() > 512;
  }

  private static List<FileInputStream> openAllFiles() {
    List<FileInputStream> files = new ArrayList<>();
    try {
      while (true) {
        files.add(new FileInputStream("/dev/null"));
      }
    } catch (IOException noMore) {
      return files;
    }
  }
}
