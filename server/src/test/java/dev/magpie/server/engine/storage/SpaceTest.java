package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.FaultyDocuments.Fate.ANSWERED;
import static dev.magpie.server.engine.storage.FaultyDocuments.Fate.LOST;
import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.StorageCluster.Node;
import dev.magpie.server.engine.storage.bookie.Disk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SpaceTest extends StorageFixture {
  private static final int MB = 1 << 20;
  private static final List<String> NODES = List.of("a", "b", "c");

  private final Written written = new Written(LOG, 50_000);

  @Test
  void theReserveSuitsSmallAndLargeDisks() {
    assertThat(Disk.reserveOf(60L * MB)).isEqualTo(20L * MB);
    assertThat(Disk.reserveOf(200L * MB)).isEqualTo(64L * MB);
    assertThat(Disk.reserveOf(8000L * MB)).isEqualTo(800L * MB);
    assertThat(Disk.reserveOf(1L << 40)).isEqualTo(2048L * MB);
  }

  @Test
  void aTrimGivesSpaceBackThoughAnotherLogSharesTheFiles() throws Exception {
    cluster.segmentBytes(4 * MB);
    cluster.add("a", "b", "c");
    NODES.forEach(node -> cluster.node(node).maxStoredBytes = 64 * MB);
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    Written results = new Written("results", 1000);
    LogWriter resultsWriter = client.takeOver("results", 1);
    while (writer.hasRoom()) {
      written.append(writer, 4);
      results.append(resultsWriter, 1);
      Thread.sleep(5);
    }
    results.append(resultsWriter, 10);
    await(() -> cluster.node("a").storage().storedBytes() > 50 * MB);

    client.store.trim(LOG, 0).join();
    assertThat(client.store.firstIndex(LOG).join()).isZero();
    written.append(client.takeOver(LOG, 2), 10);
    long before = written.end() - 5;
    client.store.trim(LOG, before).join();
    long trimmedAt = System.nanoTime();
    assertThat(client.store.firstIndex(LOG).join()).isBetween(before - 5, before);
    assertThatThrownBy(client.store.read(LOG, 0, 1)::join).hasMessageContaining("trimmed");
    for (String node : NODES) {
      await(() -> cluster.node(node).storage().storedBytes() < 8 * MB);
    }
    System.out.printf("space came back %d ms after the trim%n", Futures.millisSince(trimmedAt));
    await(resultsWriter::hasRoom);
    written.check(client.store, before);
    results.check(client.store, 0);
  }

  /** A fifth of each file stays, as summaries do when the retention is short. */
  @Test
  void spaceComesBackThoughTrimsNeverPause() throws Exception {
    cluster.segmentBytes(4 * MB);
    cluster.add("a", "b", "c");
    NODES.forEach(node -> cluster.node(node).maxStoredBytes = 64 * MB);
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    Written kept = new Written("kept", 50_000);
    LogWriter keptWriter = client.takeOver("kept", 1);
    for (int i = 0; i < 80; i++) {
      written.append(writer, 4);
      kept.append(keptWriter, 1);
      // Slowly, since a flush sorts its entries by log.
      Thread.sleep(125);
    }
    await(() -> NODES.stream().allMatch(n -> cluster.node(n).storage().storedBytes() > 18 * MB));

    AtomicLong epoch = new AtomicLong(1);
    await(
        () -> {
          written.append(client.takeOver(LOG, epoch.incrementAndGet()), 1);
          client.store.trim(LOG, written.end() - 1).join();
          Thread.sleep(500);
          return NODES.stream().allMatch(n -> cluster.node(n).storage().storedBytes() < 13 * MB);
        });
    kept.check(client.store, 0);
  }

  @Test
  void takeoversThatKeepFailingLeaveFewLedgersBehind() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    written.append(writeToThree(client, 1), 10);

    // This one has opened its ledger, and is about to record it when it pauses.
    Client paused = cluster.client();
    CompletableFuture<Boolean> recording = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    paused.documents.delays =
        name -> name.startsWith("logs/") && recording.complete(true) ? resumed : completedFuture(0);
    CompletableFuture<LogWriter> late = paused.store.takeOver(LOG, 2);
    recording.join();
    await(() -> ledgersOn("a").anyMatch(id -> id > client.manifest(LOG).openLedger()));
    long itsLedger = ledgersOn("a").max().orElseThrow();

    AtomicLong tries = new AtomicLong();
    client.documents.writes =
        name -> name.startsWith("logs/") && tries.incrementAndGet() > 0 ? LOST : ANSWERED;
    while (tries.get() < 60) {
      assertThatThrownBy(client.store.takeOver(LOG, 3)::join).hasMessageContaining("out of reach");
    }
    for (String node : NODES) {
      await(() -> ledgersOn(node).count() < 40 && ledgersOn(node).allMatch(id -> id != itsLedger));
    }

    // Two members can still vouch for the open segment, and no deleted ledger gets recorded.
    cluster.stop("c");
    resumed.complete(true);
    late.exceptionally(failure -> null).join();
    assertThat(paused.manifest(LOG).openLedger()).isNotEqualTo(itsLedger);
    written.append(paused.takeOver(LOG, 4), 10);
    written.check(paused.store, 0);
  }

  private LongStream ledgersOn(String node) {
    return cluster.node(node).files("entries").stream()
        .mapToLong(file -> Long.parseLong(file.getFileName().toString().replace(".entries", "")));
  }

  /** A disk that has run out of inodes still has free bytes. */
  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void aFullStoreThatCannotOpenStillDeletesWhatHasExpired(long maxStoredBytes) throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    written.append(writeToThree(client, 1), 10);
    long expired = client.manifest(LOG).openLedger();
    written.append(writeToThree(client, 2), 10);
    long kept = client.manifest(LOG).openLedger();
    await(() -> ledgersOn("a").filter(id -> id == expired || id == kept).count() == 2);
    Node full = cluster.node("a");
    full.stop();
    // A file in the way of the journal stands for a disk on which no folder can be made.
    full.maxStoredBytes = maxStoredBytes;
    Path journals = full.disk.resolve("cluster-" + StorageCluster.ID + "/store/journal");
    Files.move(journals, journals.resolveSibling("journal-aside"));
    Files.createFile(journals);
    full.start();

    client.store.trim(LOG, written.end() - 1).join();

    await(() -> ledgersOn("a").noneMatch(id -> id == expired), () -> "the ledger's deletion");
    assertThat(ledgersOn("a")).contains(kept);
    assertThat(full.storage().waitingFor()).anyMatch(reason -> reason.contains("cannot run"));
  }

  @Test
  void oneFullNodeLeavesTwoCopies() throws Exception {
    cluster.add("a", "b", "c");
    cluster.node("a").maxStoredBytes = 10 * MB;
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 400);
    await(() -> writer.copies() == 2);

    written.append(writer, 400);
    assertThat(writer.hasRoom()).isTrue();
    assertThat(cluster.node("a").storage().waitingFor()).anyMatch(s -> s.contains("no room"));
    written.check(client.store, 0);
  }

  /** Something else fills each disk to the last byte, while entries are on their way to it. */
  @Test
  void trulyFullDisksLoseNothingAndRecover() throws Exception {
    cluster.segmentBytes(4 * MB);
    cluster.add("a", "b", "c");
    List<Node> nodes = NODES.stream().map(cluster::node).toList();
    try {
      for (Node node : nodes) {
        Files.createDirectories(node.disk);
        assumeTrue(
            run("mount", "-t", "tmpfs", "-o", "size=200m", "small", node.disk.toString()),
            "needs the right to mount a small file system");
      }
      cluster.start("a", "b", "c");
      Client client = cluster.client();
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 200);

      AtomicBoolean filling = new AtomicBoolean(true);
      List<Thread> fillers =
          nodes.stream()
              .map(n -> new Thread(() -> fill(n.disk.resolve("filler"), filling)))
              .toList();
      fillers.forEach(Thread::start);
      try {
        assertThatThrownBy(() -> written.append(writer, 100_000)).hasMessageContaining("waiting");
      } finally {
        filling.set(false);
      }
      for (int i = 0; i < nodes.size(); i++) {
        fillers.get(i).join();
        Files.delete(nodes.get(i).disk.resolve("filler"));
      }

      LogWriter next = writeToThree(client, 2);
      assertThat(next.start()).isGreaterThanOrEqualTo(written.end());
      await(next::hasRoom);
      written.append(next, 10);
      cluster.stop("a", "b", "c");
      cluster.start("a", "b", "c");
      written.check(client.store, 0);
    } finally {
      cluster.stop("a", "b", "c");
      for (Node node : nodes) {
        run("umount", "--lazy", node.disk.toString());
      }
    }
  }

  /** Storage leaves them four megabytes, and writes its marks to the metadata all the while. */
  @Test
  void aVoterGoesOnWritingInTheLastRoomOfItsDisk() throws Exception {
    Path small = Files.createDirectories(folder.resolve("small"));
    assumeTrue(
        run("mount", "-t", "tmpfs", "-o", "size=4m", "small", small.toString()),
        "needs the right to mount a small file system");
    try (MetadataServer voter = new MetadataServer(small.resolve("data"))) {
      for (int version = Documents.ABSENT; version < 600; version++) {
        assertThat(voter.documents().write("marks", new byte[10_000], version).join()).isTrue();
        // In place of the time between two marks.
        await(() -> small.toFile().getUsableSpace() > MB);
      }
    } finally {
      run("umount", "--lazy", small.toString());
    }
  }

  private static void fill(Path file, AtomicBoolean filling) {
    byte[] block = new byte[1 << 16];
    while (filling.get()) {
      try (OutputStream out =
          Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
        while (filling.get()) {
          out.write(block);
        }
      } catch (IOException full) {
        LockSupport.parkNanos(5_000_000);
      }
    }
  }

  private static boolean run(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
