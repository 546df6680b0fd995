package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bad block lies where a journal's entries must be added. It costs only what was in it. */
@Tag("slow")
@Timeout(120)
class UnreadableBlockTest {
  private static final long LEDGER = 100_000;
  // Their slots fill three blocks.
  private static final int ENTRIES = 600;
  private static final int STARTS = 10;

  @ParameterizedTest
  @CsvSource({
    "1000, ledgers/100000.index, 0, 256",
    "1000, ledgers/100000.index, 9000, 88",
    "1000, ledgers/100000.entries, 621599, 3",
    "5000, ledgers/100000.entries, 9599, 88",
    "5000, shared/0000000000000001.data, 4096, 1"
  })
  void theStoreOpensAndSaysWhatItHasLost(
      int size, String file, long offset, int lost, @TempDir Path folder) throws Exception {
    Path data = folder.resolve("disk");
    try (TestBookie bookie = new TestBookie(data)) {
      add(bookie, size, IntStream.range(0, ENTRIES).boxed().toList());
    }
    // The start indexes those. This one stays in the journal.
    try (TestBookie bookie = new TestBookie(data)) {
      add(bookie, size, List.of(ENTRIES));
    }
    FaultyDisk disk = FaultyDisk.under(data, folder.resolve("faults"));
    disk.spoil(data.resolve("cluster-test/store/" + file), offset);

    Process process =
        FailingWritesTest.start(UnreadableBlockTest.class, disk, String.valueOf(size));
    try (PrintWriter orders = new PrintWriter(process.outputWriter(UTF_8), true);
        BufferedReader answers = process.inputReader(UTF_8)) {
      orders.println(data);

      assertThat(FailingWritesTest.awaitAnswer(answers, new StringBuilder()))
          .as("damaged entries after the start, and after repair and another start")
          .endsWith(String.valueOf(lost), "0");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Opens the store that it is told, and gives it again what it calls damaged, as repair does. */
  public static void main(String[] args) throws Exception {
    Path data = Path.of(new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine());
    int size = Integer.parseInt(args[0]);
    List<Integer> damaged;
    try (TestBookie bookie = new TestBookie(data, StorageEngine.DIRECT, STARTS)) {
      damaged = damagedIn(bookie, size);
      add(bookie, size, damaged);
    }
    try (TestBookie bookie = new TestBookie(data)) {
      System.out.println(
          FailingWritesTest.DONE + List.of(damaged.size(), damagedIn(bookie, size).size()));
    }
  }

  private static List<Integer> damagedIn(TestBookie bookie, int size) throws IOException {
    List<Integer> damaged = new ArrayList<>();
    for (int id = 0; id <= ENTRIES; id++) {
      Knows knows = bookie.ask(LEDGER, id, size);
      assertThat(knows).isIn(Knows.HAS_IT, Knows.DAMAGED);
      if (knows == Knows.DAMAGED) {
        damaged.add(id);
      }
    }
    return damaged;
  }

  private static void add(TestBookie bookie, int size, List<Integer> ids) throws Exception {
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (int id : ids) {
      answers.add(bookie.add(LEDGER, id, size));
    }
    assertThat(answers).allMatch(CompletableFuture::join);
  }
}
