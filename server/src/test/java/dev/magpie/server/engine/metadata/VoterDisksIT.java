package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.disk.FaultyDisk.Fault;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Threads;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same fault strikes the disks of all voters, which are real processes, under writes. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class VoterDisksIT {
  // ZooKeeper ends each record with a B, so no torn record of these passes for the log's end.
  private static final byte[] VALUE = "B".repeat(700).getBytes(UTF_8);
  private static final long OUT_OF_TOUCH_MS = 5500;

  private final List<VoterProcess> voters = new ArrayList<>();
  private final Queue<String> acknowledged = new ConcurrentLinkedQueue<>();
  @TempDir private Path dir;
  private Rig rig;
  private Documents documents;

  @BeforeEach
  void startWriting() throws Exception {
    rig = new Rig(dir, 3);
    for (int index = 0; index < 3; index++) {
      voters.add(rig.closeLater(new VoterProcess(index)));
      voters.get(index).start();
    }
    documents = rig.startOther("writer").join().documents();
    Thread writer = Threads.daemon("writer", this::keepWriting);
    rig.closeLater(writer::interrupt);
    writer.start();
    awaitAllServe();
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"TORN_WRITE", "SYNC_LOSES_WRITES"})
  void oneFailedCallOnEachLogLosesNothing(Fault fault) throws Exception {
    voters.forEach(voter -> voter.disk.failOnly(1, fault, "*/log.*"));
    await("all were struck", () -> voters.stream().allMatch(voter -> voter.disk.failures() > 0));
    assertAllIsKept();
  }

  @ParameterizedTest
  @CsvSource({"SYNC_EIO, */log.*", "WRITE_ENOSPC, *"})
  void nothingIsAcknowledgedWhileLogsFail(Fault fault, String files) throws Exception {
    voters.forEach(voter -> voter.disk.fail(fault, files));
    // The third may lose its quorum before it has anything to write. All must serve in the end.
    await("two try again", () -> voters.stream().filter(v -> v.disk.failures() > 1).count() >= 2);
    assertThat(documents.write("refused", VALUE, Documents.ABSENT).exceptionally(no -> false).get())
        .isFalse();
    assertAllIsKept();
  }

  /** It is proven by its memory, so it need not wait for the absent voter. */
  @ParameterizedTest
  @CsvSource({"TORN_WRITE", "SYNC_LOSES_WRITES"})
  void twoVotersGoOnAfterAFailedWrite(Fault fault) throws Exception {
    voters.remove(2).close();
    // Until then, the others cannot rule out that it has gone on with one of them.
    Thread.sleep(2 * OUT_OF_TOUCH_MS);
    awaitAllServe();

    for (VoterProcess voter : voters) {
      voter.disk.failOnly(1, fault, "*/log.*");
      await("it was struck", () -> voter.disk.failures() > 0);
      awaitAllServe();
    }

    assertAcknowledgedExist();
  }

  /** Now and then a start gets through, and fails at some other step than the last did. */
  @Test
  void disksThatFailNowAndThenAreNeverTakenForDamaged() throws Exception {
    for (Fault fault : List.of(Fault.TORN_WRITE, Fault.SYNC_EIO)) {
      voters.forEach(voter -> voter.disk.failOneIn(12, fault, FaultyDisk.EVERYWHERE));
      // The faults come by chance, so each of the ten is awaited by itself.
      for (int failures = 1; failures <= 10; failures++) {
        int due = failures;
        await("a call fails", () -> voters.stream().mapToLong(v -> v.disk.failures()).sum() >= due);
      }
    }
    assertAllIsKept();
  }

  /** These files are written at a start and in elections. */
  @ParameterizedTest
  @CsvSource({"TORN_WRITE, *snapshot*", "SYNC_LOSES_WRITES, *Epoch*", "WRITE_EIO, *voter-runs*"})
  void aStartOnFailingDisksDiscardsNothing(Fault fault, String files) throws Exception {
    for (VoterProcess voter : voters) {
      voter.close();
      voter.disk.fail(fault, files);
    }
    startAll();
    await("they try again", () -> voters.stream().anyMatch(voter -> voter.disk.failures() > 2));
    assertAllIsKept();
  }

  @Test
  void aDamagedLengthNeitherExhaustsTheHeapNorKeepsAVoterDown() throws Exception {
    VoterProcess voter = voters.get(0);
    // The lengths of the log's first record and of the snapshot's table of sessions.
    for (Callable<Path> file : List.<Callable<Path>>of(voter::newestLog, voter::newestSnapshot)) {
      voter.close();
      try (RandomAccessFile bytes = new RandomAccessFile(file.call().toFile(), "rw")) {
        bytes.seek(file.call().equals(voter.newestLog()) ? 24 : 16);
        bytes.write(0x40);
      }
      voter.start();
      awaitAllServe();
    }
    voter.close();
    try (RandomAccessFile log = new RandomAccessFile(voter.newestLog().toFile(), "rw")) {
      log.setLength(log.length() | 1 << 28);
    }
    voter.start();
    awaitAllServe();
    assertAcknowledgedExist();
  }

  /** Such as those of a long list of regions, which is written whole for each new one. */
  @Test
  void largeWritesDoNotFillTheHeap() throws Exception {
    byte[] large = new byte[700_000];
    for (int number = 0; number < 250; number++) {
      await(
          "it is written",
          () -> {
            for (VoterProcess voter : voters) {
              voter.servedSince(0);
            }
            return documents
                .readLatest("large")
                .thenCompose(old -> documents.write("large", large, old.version()))
                .exceptionally(busy -> false)
                .get();
          });
    }
    assertAllIsKept();
  }

  /** Once the disks work, the voters resume by themselves, and what they hold is really on disk. */
  private void assertAllIsKept() throws Exception {
    voters.forEach(voter -> voter.disk.heal());
    awaitAllServe();
    voters.forEach(voter -> voter.process.destroyForcibly());
    for (int index = 0; index < 3; index++) {
      voters.get(index).close();
      voters.get(index).disk.cutPower(0);
      assertThat(Identity.of(rig.dataDir(index))).isPresent();
      assertThat(Files.readAllBytes(rig.dataDir(index).resolve("voter-runs"))).endsWith(']');
    }
    startAll();
    awaitAllServe();
    assertAcknowledgedExist();
    for (int index = 0; index < 3; index++) {
      assertThat(rig.dataDir(index).resolve("voter.damaged-1")).doesNotExist();
    }
  }

  private void assertAcknowledgedExist() throws Exception {
    for (String name : List.copyOf(acknowledged)) {
      await("it answers", () -> documents.read(name).handle((its, no) -> no == null).get());
      assertThat(documents.read(name).get().bytes()).as(name).isEqualTo(VALUE);
    }
  }

  private void startAll() throws IOException {
    for (VoterProcess voter : voters) {
      voter.start();
    }
  }

  private void awaitAllServe() throws Exception {
    long sinceMs = System.currentTimeMillis();
    for (VoterProcess voter : voters) {
      await("each voter serves", () -> voter.servedSince(sinceMs));
    }
    int before = acknowledged.size();
    await("writes are acknowledged", () -> acknowledged.size() > before + 20);
  }

  private void keepWriting() {
    try {
      for (int number = 0; ; number++) {
        String name = "write-" + number;
        if (documents.write(name, VALUE, Documents.ABSENT).exceptionally(no -> false).get()) {
          acknowledged.add(name);
        }
        Thread.sleep(5);
      }
    } catch (InterruptedException | ExecutionException stop) {
      Thread.currentThread().interrupt();
    }
  }

  /** A {@link ClaimingNode} with the launcher's flags, a small heap and a disk that can fail. */
  private final class VoterProcess implements AutoCloseable {
    final FaultyDisk disk;
    private final Path files;
    private final Path config;
    private final Path output;

    @SuppressWarnings("NullAway.Init")
    Process process;

    VoterProcess(int index) throws IOException, InterruptedException {
      disk = FaultyDisk.under(rig.dataDir(index), dir.resolve("disk-" + index));
      files = rig.dataDir(index).resolve("voter/version-2");
      String toml = rig.config(rig.voters.get(index)).toToml();
      config = Files.writeString(dir.resolve(index + ".toml"), toml);
      output = dir.resolve(index + ".out");
    }

    void start() throws IOException {
      ProcessBuilder builder =
          new ProcessBuilder(
              "../cli/src/release/magpie",
              "--java-for",
              config.toString(),
              "-cp",
              System.getProperty("java.class.path"),
              ClaimingNode.class.getName(),
              config.toString());
      builder.environment().putAll(disk.environment());
      builder.environment().put("MAGPIE_JAVA_OPTS", "-Xmx128m -XX:TieredStopAtLevel=1");
      process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    }

    /** Whether it has made a claim since then, and had caught up. */
    boolean servedSince(long timeMs) throws IOException {
      List<String> lines = Files.readAllLines(output);
      assertThat(process.isAlive()).as("alive after %s", lines).isTrue();
      return lines.stream()
          .filter(line -> line.matches("\\d+ \\d+ \\w+ false"))
          .anyMatch(line -> Long.parseLong(line.substring(0, line.indexOf(' '))) > timeMs);
    }

    Path newestLog() throws IOException {
      return newest("log.");
    }

    Path newestSnapshot() throws IOException {
      return newest("snapshot.");
    }

    private Path newest(String prefix) throws IOException {
      try (Stream<Path> all = Files.list(files)) {
        return all.filter(file -> file.getFileName().toString().startsWith(prefix))
            .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
            .orElseThrow();
      }
    }

    @Override
    public void close() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }
  }
}
