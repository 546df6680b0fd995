package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.disk.FaultyDisk.Fault;
import dev.magpie.server.LiveFolders;
import dev.magpie.server.engine.storage.StorageCluster;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Fails each write or sync of a compaction in turn, and then cuts the power. */
@Tag("slow")
class FailingCompactionTest {
  private static final long KEPT = 100_000;
  private static final long TRIMMED = 100_001;
  private static final int SIZE = 70_000;
  // Two of each ledger fill a file.
  private static final int ENTRIES = 6;

  @ParameterizedTest
  @EnumSource(names = {"TORN_WRITE", "SYNC_LOSES_WRITES", "SYNC_SKIPS_WRITES"})
  @Timeout(300)
  void noEntryIsLostOnItsWayAndNothingLooksDamaged(Fault fault, @TempDir Path folder)
      throws Exception {
    Path earlier = folder.resolve("earlier");
    try (TestBookie bookie = new TestBookie(earlier)) {
      for (int id = 0; id < ENTRIES; id++) {
        assertThat(bookie.add(KEPT, id, SIZE).get()).isTrue();
        assertThat(bookie.add(TRIMMED, id, 7 * SIZE).get()).isTrue();
      }
    }
    new TestBookie(earlier).close();
    FaultyDisk disk = FaultyDisk.under(folder.resolve("disk"), folder.resolve("faults"));
    Process process = FailingWritesTest.start(FailingCompactionTest.class, disk);
    try (PrintWriter orders = new PrintWriter(process.outputWriter(UTF_8), true);
        BufferedReader answers = process.inputReader(UTF_8)) {
      int call = 0;
      do {
        Path data = folder.resolve("disk/call-" + ++call);
        LiveFolders.copy(earlier, data);
        disk.failOnly(call, fault, FaultyDisk.EVERYWHERE);
        orders.println(data);
        FailingWritesTest.awaitAnswer(answers, new StringBuilder());
        disk.cutPower(call % 2 * call);
        check(data);
      } while (disk.failures() > 0);
      assertThat(call).isGreaterThan(8);
    } finally {
      process.destroyForcibly();
    }
  }

  private static void check(Path data) throws IOException {
    try (TestBookie bookie = new TestBookie(data)) {
      for (int id = 0; id <= ENTRIES; id++) {
        assertThat(bookie.ask(KEPT, id, SIZE))
            .as("entry %d after %s", id, data)
            .isEqualTo(id < ENTRIES ? Knows.HAS_IT : Knows.MAY_HAVE_LOST_IT);
      }
    }
  }

  /** Runs until the first files are gone. After a failure it makes room, as a node does. */
  public static void main(String[] args) throws Exception {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String data = orders.readLine(); data != null; data = orders.readLine()) {
      try (TestBookie bookie = new TestBookie(Path.of(data))) {
        bookie.run.bookie().delete(TRIMMED);
        bookie.await(
            () ->
                LongStream.rangeClosed(1, ENTRIES / 2)
                    .mapToObj(file -> SharedFiles.pathOf(bookie.disk.ledgers(), file))
                    .allMatch(Files::notExists));
      } catch (IOException stopped) {
        try (Disk disk = new Disk(Path.of(data), StorageCluster.ID, Long.MAX_VALUE)) {
          SharedFiles.deleteUnusedOn(disk);
        }
      }
      System.out.println(FailingWritesTest.DONE + List.of());
    }
  }
}
