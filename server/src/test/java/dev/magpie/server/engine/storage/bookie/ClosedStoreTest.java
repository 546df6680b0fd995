package dev.magpie.server.engine.storage.bookie;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.engine.storage.StorageCluster;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bookie whose journal fails closes its store at once, while requests and repair go on. */
@Tag("slow")
class ClosedStoreTest {
  private static final long LEDGER = 100_000;
  private static final BookieIncarnation SELF = new BookieIncarnation(StorageCluster.ID, "a");
  private static final int READERS = 4;

  /** In a process of its own, because the failure would be a crash in native memory. */
  @Test
  void aStoreThatClosesUnderItsUsersGivesThemPlainErrors(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-CreateCoredumpOnCrash",
                "-cp",
                System.getProperty("java.class.path"),
                ClosedStoreTest.class.getName())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(120, SECONDS)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] args) {
    try {
      for (int round = 0; round < 5; round++) {
        closeWhileInUse(Path.of("round-" + round).toAbsolutePath());
      }
    } catch (Exception | AssertionError e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private static void closeWhileInUse(Path folder) throws Exception {
    StorageSettings settings = new StorageSettings(folder, "127.0.0.1", 1, 1 << 30, Duration.ZERO);
    try (Disk disk = new Disk(folder, "test", settings.maxStoredBytes());
        BookieRun run = new BookieRun(settings, disk, SELF)) {
      GuardedBookie bookie = run.bookie();
      bookie.guard().trustFrom(LEDGER);
      assertThat(append(bookie, 0).get()).isEqualTo(Added.SYNCED);
      // From here on, a read goes through the index.
      while (new LedgerFiles(disk.store().resolve("ledgers"), LEDGER).slots() == 0) {
        Thread.sleep(10);
      }

      CountDownLatch reading = new CountDownLatch(READERS);
      List<FutureTask<IOException>> readers = new ArrayList<>();
      for (int i = 0; i < READERS; i++) {
        long entry = i % 2 == 0 ? 0 : Bookies.LAST_ENTRY;
        Callable<IOException> reader = () -> readUntilRefused(bookie, entry, reading);
        readers.add(new FutureTask<>(reader));
        new Thread(readers.get(i)).start();
      }
      reading.await();
      stop(run);

      for (FutureTask<IOException> reader : readers) {
        assertThat(reader.get()).isExactlyInstanceOf(IOException.class);
      }
      for (Callable<?> use :
          List.<Callable<?>>of(
              () -> bookie.check(LEDGER, 0),
              () -> bookie.check(LEDGER - 1, 0),
              () -> bookie.find(LEDGER, 1),
              () -> bookie.find(LEDGER - 1, 0),
              () -> bookie.find(LEDGER, Bookies.LAST_ENTRY),
              () -> append(bookie, 1))) {
        assertThatThrownBy(use::call).isExactlyInstanceOf(IOException.class);
      }
      assertThat(bookie.guard().takeMissing()).isEmpty();
    }
  }

  private static void stop(BookieRun run) {
    run.close();
  }

  private static IOException readUntilRefused(
      GuardedBookie bookie, long entry, CountDownLatch reading) throws Exception {
    try {
      requireNonNull(bookie.find(LEDGER, entry).entry()).release();
    } finally {
      reading.countDown();
    }
    try {
      while (true) {
        requireNonNull(bookie.find(LEDGER, entry).entry()).release();
      }
    } catch (IOException e) {
      return e;
    }
  }

  private static CompletableFuture<Added> append(GuardedBookie bookie, long id) throws Exception {
    CompletableFuture<Added> synced = new CompletableFuture<>();
    LedgerEntry entry = LedgerEntry.of(LEDGER, id, -1, 100, new byte[100]);
    bookie.append(entry.writeTo(Unpooled.buffer()), 0, synced::complete);
    return synced;
  }
}
