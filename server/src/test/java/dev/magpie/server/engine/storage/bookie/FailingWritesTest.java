package dev.magpie.server.engine.storage.bookie;

import static dev.magpie.lab.disk.FaultyDisk.Fault.SHORT_WRITE;
import static dev.magpie.lab.disk.FaultyDisk.Fault.SYNC_LOSES_WRITES;
import static dev.magpie.lab.disk.FaultyDisk.Fault.TORN_WRITE;
import static dev.magpie.lab.disk.FaultyDisk.Fault.WRITE_EIO;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.disk.FaultyDisk.Fault;
import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails the first write or sync of a bookie's run, then the second, and so on to the last. The run
 * replays a journal, fills two files of its own, and makes a checkpoint. The power is cut after it.
 */
@Tag("slow")
class FailingWritesTest {
  private static final int SIZE = 150_000;
  // Entry n of a run is entry n / 2 of one of two ledgers.
  private static final int EARLIER = 2;
  private static final int ENTRIES = 20;
  private static final int BURST = 4;
  static final String DONE = "acknowledged:";

  @Test
  @Timeout(300)
  void nothingAcknowledgedIsLostAndNothingLooksDamaged(@TempDir Path folder) throws Exception {
    List<Callable<Integer>> sweeps = new ArrayList<>();
    for (Fault fault : List.of(WRITE_EIO, TORN_WRITE, SHORT_WRITE, SYNC_LOSES_WRITES)) {
      for (StorageEngine engine : List.of(StorageEngine.DIRECT, StorageEngine.BOOKKEEPER)) {
        sweeps.add(() -> sweep(engine, fault, folder.resolve(engine + "-" + fault)));
      }
    }
    // Side by side, since each mostly waits.
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Integer> calls : threads.invokeAll(sweeps)) {
        assertThat(calls.get()).isGreaterThan(20);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private static int sweep(StorageEngine engine, Fault fault, Path folder) throws Exception {
    Path earlier = folder.resolve("earlier");
    try (TestBookie bookie = new TestBookie(earlier, engine)) {
      for (int n = 0; n < EARLIER; n++) {
        assertThat(bookie.add(ledgerOf(n), n / 2, SIZE).get()).isTrue();
      }
    }
    Path root = folder.resolve("disk");
    FaultyDisk disk = FaultyDisk.under(root, folder.resolve("faults"));
    Process process = start(FailingWritesTest.class, disk, engine.name());
    try (PrintWriter orders = new PrintWriter(process.outputWriter(UTF_8), true);
        BufferedReader answers = process.inputReader(UTF_8)) {
      StringBuilder said = new StringBuilder();
      int call = 0;
      do {
        Path data = root.resolve("call-" + ++call);
        LiveFolders.copy(earlier, data);
        disk.failOnly(call, fault, FaultyDisk.EVERYWHERE);
        orders.println(data);
        List<String> acknowledged = awaitAnswer(answers, said);
        disk.cutPower(call % 2 * call);
        check(data, acknowledged);
        Disk.delete(data);
      } while (disk.failures() > 0);
      System.out.printf("%s: swept %d calls%n", fault, call - 1);
      // With BookKeeper, these come from FailStopJournal's hooks, which a new BookKeeper might
      // cease to call.
      switch (fault) {
        case SYNC_LOSES_WRITES ->
            assertThat(said).contains("stopped: its journal cannot be synced");
        case SHORT_WRITE -> {
          if (engine == StorageEngine.BOOKKEEPER) {
            assertThat(said).contains("header was cut short");
          } else {
            assertThat(said).doesNotContain("stopped");
          }
        }
        default -> assertThat(said).contains("stopped: its journal cannot be written");
      }
      return call - 1;
    } finally {
      process.destroyForcibly();
    }
  }

  static Process start(Class<?> main, FaultyDisk disk, String... args) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName())
            .redirectErrorStream(true);
    builder.command().addAll(List.of(args));
    builder.environment().putAll(disk.environment());
    return builder.start();
  }

  /** The numbers in the process's next answer. Its other lines go to {@code said}. */
  static List<String> awaitAnswer(BufferedReader answers, StringBuilder said) throws IOException {
    for (String line = answers.readLine(); line != null; line = answers.readLine()) {
      if (line.startsWith(DONE)) {
        return List.of(line.split("[^0-9]+"));
      }
      said.append(line).append('\n');
    }
    throw new AssertionError("the process ended: " + said);
  }

  private static void check(Path data, List<String> acknowledged) throws IOException {
    try (TestBookie bookie = new TestBookie(data)) {
      for (int n = 0; n < ENTRIES + 2; n++) {
        Knows knows = bookie.ask(ledgerOf(n), n / 2, SIZE);
        assertThat(knows).as("entry %d after %s", n, data).isNotEqualTo(Knows.DAMAGED);
        if (n < EARLIER || acknowledged.contains(String.valueOf(n))) {
          assertThat(knows).as("entry %d after %s", n, data).isEqualTo(Knows.HAS_IT);
        }
      }
    }
  }

  /** Makes a run in each folder that it is told, and another if that fails, as a node does. */
  public static void main(String[] args) throws Exception {
    StorageEngine engine = StorageEngine.valueOf(args[0]);
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String data = orders.readLine(); data != null; data = orders.readLine()) {
      Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
      try (TestBookie bookie = new TestBookie(Path.of(data), engine)) {
        write(bookie, acknowledged);
      } catch (IOException stopped) {
        System.out.println("stopped: " + stopped.getMessage());
        try {
          new TestBookie(Path.of(data), engine).close();
        } catch (IOException e) {
          // A torn write fails a second call. The check makes the start that must work.
        }
      }
      System.out.println(DONE + acknowledged);
    }
  }

  private static void write(TestBookie bookie, Set<Integer> acknowledged) throws Exception {
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    bookie.await(() -> !journalFilesOf(bookie).isEmpty());
    List<Path> first = journalFilesOf(bookie);
    // The shared files take one write for a burst, where BookKeeper takes several.
    int burst = bookie.settings.engine() == StorageEngine.BOOKKEEPER ? BURST : BURST / 2;
    for (int i = EARLIER; i < ENTRIES; i++) {
      int n = i;
      answers.add(
          bookie
              .add(ledgerOf(n), n / 2, SIZE)
              .thenAccept(synced -> acknowledged.addAll(synced ? Set.of(n) : Set.of())));
      bookie.await(
          () -> n % burst < burst - 1 || answers.stream().allMatch(CompletableFuture::isDone));
    }
    // The checkpoint is over once it has let go of the journal's first file.
    bookie.await(() -> !journalFilesOf(bookie).containsAll(first));
    bookie.run.checkRunning();
  }

  private static List<Path> journalFilesOf(TestBookie bookie) {
    return LiveFolders.walk(bookie.disk.journals()).stream()
        .filter(file -> file.toString().endsWith(".txn") || SharedFiles.isMarker(file))
        .toList();
  }

  private static long ledgerOf(int n) {
    return 100_000L + n % 2;
  }
}
