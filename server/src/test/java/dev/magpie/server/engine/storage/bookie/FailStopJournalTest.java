package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ways in which BookKeeper's journal, as it comes, loses an entry that it has acknowledged. */
@Tag("slow")
class FailStopJournalTest {
  private static final long LEDGER = 100_000;
  private static final int SIZE = 1000;
  private static final int MORE_THAN_A_FILE = 1_100_000;
  // Far longer than the journal waits for more entries before it asks for a sync.
  private static final long GROUP_MS = 200;

  @Test
  @Timeout(60)
  void anEntryInAFullFileIsNotAcknowledgedOnTheSyncOfTheNext(@TempDir Path folder)
      throws Exception {
    Path data = folder.resolve("disk/data");
    FaultyDisk disk = FaultyDisk.under(folder.resolve("disk"), folder.resolve("faults"));
    Process process = FailingWritesTest.start(FailStopJournalTest.class, disk);
    try (PrintWriter orders = new PrintWriter(process.outputWriter(UTF_8), true);
        BufferedReader answers = process.inputReader(UTF_8)) {
      orders.println(data);
      assertThat(FailingWritesTest.awaitAnswer(answers, new StringBuilder())).contains("1");
    } finally {
      process.destroyForcibly().waitFor();
    }
    disk.cutPower(0);
    try (TestBookie bookie = new TestBookie(data, StorageEngine.BOOKKEEPER)) {
      assertThat(bookie.ask(LEDGER, 1, SIZE)).isEqualTo(Knows.HAS_IT);
    }
  }

  /** Stalls the syncs, as a slow disk does, until the journal has moved on to its second file. */
  public static void main(String[] args) throws Exception {
    Path data = Path.of(new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine());
    CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    TestBookie bookie = new TestBookie(data, StorageEngine.BOOKKEEPER);
    bookie.add(
        LEDGER,
        0,
        SIZE,
        synced -> {
          stalled.complete(true);
          resumed.join();
        });
    stalled.join();
    bookie.add(
        LEDGER,
        1,
        SIZE,
        synced -> {
          System.out.println(FailingWritesTest.DONE + (synced ? List.of(1) : List.of()));
          Runtime.getRuntime().halt(0);
        });
    Thread.sleep(GROUP_MS);
    bookie.add(LEDGER, 2, MORE_THAN_A_FILE, synced -> {});
    while (LiveFolders.walk(data).stream().filter(f -> f.toString().endsWith(".txn")).count() < 2) {
      Thread.sleep(10);
    }
    bookie.add(LEDGER, 3, SIZE, synced -> {});
    Thread.sleep(GROUP_MS);
    resumed.complete(true);
  }
}
