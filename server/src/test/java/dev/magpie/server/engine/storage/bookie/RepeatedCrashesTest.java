package dev.magpie.server.engine.storage.bookie;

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
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One store goes through run after run that a random fault ends, often while it still replays the
 * run before, and loses power in between. Its entries come with gaps and repeats.
 */
@Tag("slow")
class RepeatedCrashesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int RUNS = Integer.getInteger("steps", 60);
  // Entry n is entry n / 3 of one of three ledgers. Each store has this many runs.
  private static final int LEDGERS = 3;
  private static final int ENTRIES_A_RUN = 60;
  private static final int RUNS_A_STORE = 15;
  private static final List<Fault> FAULTS =
      List.copyOf(EnumSet.range(Fault.WRITE_EIO, Fault.SYNC_LOSES_WRITES));

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "BOOKKEEPER"})
  @Timeout(900)
  void nothingAcknowledgedIsLostAndNothingLooksDamaged(StorageEngine engine, @TempDir Path folder)
      throws Exception {
    List<String> patterns =
        List.of("*", "*", "*" + TestBookie.journalEnding(engine), "*.entries", "*.index");
    Random random = new Random(SEED);
    Path data = folder.resolve("disk/data");
    FaultyDisk disk = FaultyDisk.under(folder.resolve("disk"), folder.resolve("faults"));
    Process process = FailingWritesTest.start(RepeatedCrashesTest.class, disk, engine.name());
    Set<String> acknowledged = new HashSet<>();
    int struck = 0;
    int total = 0;
    try (PrintWriter orders = new PrintWriter(process.outputWriter(UTF_8), true);
        BufferedReader answers = process.inputReader(UTF_8)) {
      for (int run = 0; run < RUNS; run++) {
        int first = run % RUNS_A_STORE * ENTRIES_A_RUN;
        if (first == 0) {
          Disk.delete(data);
          acknowledged.clear();
        }
        Fault fault = FAULTS.get(random.nextInt(FAULTS.size()));
        String files = patterns.get(random.nextInt(patterns.size()));
        disk.failOnly(1 + random.nextInt(files.equals("*") ? 60 : 12), fault, files);
        orders.println(first + " " + random.nextLong() + " " + data);
        List<String> saved = FailingWritesTest.awaitAnswer(answers, new StringBuilder());
        acknowledged.addAll(saved);
        total += saved.size();
        struck += disk.failures() > 0 ? 1 : 0;
        if (random.nextInt(3) > 0) {
          disk.cutPower(random.nextInt(4));
        }
        // On a copy, so that the next run has the replay still to do.
        Disk.delete(folder.resolve("copy"));
        LiveFolders.copy(data, folder.resolve("copy"));
        String story = "run %d of seed %d (%s in %s)".formatted(run, SEED, fault, files);
        check(folder.resolve("copy"), first + ENTRIES_A_RUN, acknowledged, story);
      }
    } finally {
      process.destroyForcibly();
    }
    assertThat(struck).isGreaterThan(RUNS / 2);
    assertThat(total).isGreaterThan(RUNS * 5);
  }

  private static void check(Path data, int entries, Set<String> acknowledged, String story)
      throws IOException {
    try (TestBookie bookie = new TestBookie(data)) {
      for (int n = 0; n < entries + LEDGERS; n++) {
        Knows knows = bookie.ask(ledgerOf(n), n / LEDGERS, sizeOf(n));
        assertThat(knows).as("entry %d after %s", n, story).isNotEqualTo(Knows.DAMAGED);
        if (acknowledged.contains(String.valueOf(n))) {
          assertThat(knows).as("entry %d after %s", n, story).isEqualTo(Knows.HAS_IT);
        }
      }
    }
  }

  public static void main(String[] args) throws Exception {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = orders.readLine(); line != null; line = orders.readLine()) {
      String[] order = line.split(" ", 3);
      int first = Integer.parseInt(order[0]);
      Random random = new Random(Long.parseLong(order[1]));
      Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
      try (TestBookie bookie = new TestBookie(Path.of(order[2]), StorageEngine.valueOf(args[0]))) {
        for (int next = first; next < first + ENTRIES_A_RUN; next++) {
          int n = random.nextInt(8) == 0 ? random.nextInt(next + 1) : next;
          bookie
              .add(ledgerOf(n), n / LEDGERS, sizeOf(n))
              .thenAccept(synced -> acknowledged.addAll(synced ? Set.of(n) : Set.of()));
          Thread.sleep(random.nextInt(4) == 0 ? random.nextInt(30) : 0);
        }
        Thread.sleep(random.nextInt(200));
      } catch (IOException stopped) {
        // That is the aim.
      }
      System.out.println(FailingWritesTest.DONE + acknowledged);
    }
  }

  private static long ledgerOf(int n) {
    return 100_000L + n % LEDGERS;
  }

  private static int sizeOf(int n) {
    return n % 4 == 0 ? 200_000 + n : n * 31 % 2000;
  }
}
