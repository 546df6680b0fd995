package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.disk.FaultyDisk.Fault;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After a failed sync, the journal's last records can be read although they are not on disk. */
@Tag("slow")
class SkippedSyncTest {
  private static final long LEDGER = 100_000;
  private static final int SIZE = 10_000;

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "BOOKKEEPER"})
  @Timeout(60)
  void aPowerCutDuringTheNextReplayDoesNotLookLikeDamage(StorageEngine engine, @TempDir Path folder)
      throws Exception {
    FaultyDisk disk = FaultyDisk.under(folder.resolve("disk"), folder.resolve("faults"));
    Process process = FailingWritesTest.start(SkippedSyncTest.class, disk, engine.name());
    try (PrintWriter orders = new PrintWriter(process.outputWriter(UTF_8), true);
        BufferedReader answers = process.inputReader(UTF_8)) {
      StringBuilder said = new StringBuilder();
      int call = 0;
      boolean cutShort;
      do {
        Path data = folder.resolve("disk/call-" + ++call);
        disk.heal();
        orders.println(data);
        FailingWritesTest.awaitAnswer(answers, said);
        disk.fail(Fault.SYNC_SKIPS_WRITES, "*" + TestBookie.journalEnding(engine));
        orders.println("add an entry");
        FailingWritesTest.awaitAnswer(answers, said);
        assertThat(disk.failures()).isPositive();

        // The replay gets as far as this sync.
        disk.failOnly(call, Fault.SYNC_EIO, FaultyDisk.EVERYWHERE);
        orders.println("start again");
        FailingWritesTest.awaitAnswer(answers, said);
        cutShort = disk.failures() > 0;
        disk.cutPower(0);

        try (TestBookie bookie = new TestBookie(data)) {
          assertThat(bookie.ask(LEDGER, 0, SIZE)).isEqualTo(Knows.HAS_IT);
          assertThat(bookie.ask(LEDGER, 1, SIZE)).as("sync %d", call).isNotEqualTo(Knows.DAMAGED);
          assertThat(bookie.disk.hasSetAside()).as("sync %d", call).isFalse();
        }
      } while (cutShort);
      assertThat(call).isGreaterThan(5);
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] args) throws Exception {
    StorageEngine engine = StorageEngine.valueOf(args[0]);
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String data = orders.readLine(); data != null; data = orders.readLine()) {
      try (TestBookie bookie = new TestBookie(Path.of(data), engine)) {
        bookie.add(LEDGER, 0, SIZE).join();
        awaitNextOrder(orders);
        bookie.add(LEDGER, 1, SIZE, synced -> {});
        awaitStop(bookie.run);
      }
      awaitNextOrder(orders);
      try {
        new TestBookie(Path.of(data), engine).close();
      } catch (IOException stopped) {
        // That is the aim.
      }
      System.out.println(FailingWritesTest.DONE + List.of());
    }
  }

  private static void awaitNextOrder(BufferedReader orders) throws IOException {
    System.out.println(FailingWritesTest.DONE + List.of());
    orders.readLine();
  }

  private static void awaitStop(BookieRun run) throws InterruptedException {
    try {
      while (true) {
        run.checkRunning();
        Thread.sleep(2);
      }
    } catch (IOException stopped) {
      // Its store has failed.
    }
  }
}
