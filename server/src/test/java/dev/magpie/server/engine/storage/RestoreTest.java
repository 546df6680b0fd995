package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.History;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The metadata is restored from the disks after the cluster and a copy of it have been mixed up.
 */
@Tag("slow")
class RestoreTest extends OldMetadataFixture {
  private List<Segment> trueSegments = List.of();

  @Test
  void nodesThatReturnAfterARestoreDoNotUndoWhatCameSince() throws Exception {
    String[] five = {"a", "b", "c", "d", "e"};
    cluster.add(five);
    cluster.start("d", "e");
    cluster.stop("d", "e");
    cluster.start(ALL);
    // After their members have restarted, logs go on without one absent machine only.
    WriteOffs writeOffs = new WriteOffs(metadata);
    writeOffs.set("e", Long.MAX_VALUE).join();
    write(1);
    cluster.stop(ALL);
    metadata.putBack(runBeside(List.of(five), List.of(five)));
    launch(ALL);
    awaitObjection("different copies", ALL);
    cluster.stop(ALL);
    signalRestore(ALL);
    cluster.start(ALL);
    writeOffs.set("e", Long.MAX_VALUE).join();
    write(3);
    writeOffs.set("e", 0).join();

    launch("d", "e");
    awaitObjection("When the metadata does not fit a disk", "d", "e");
    cluster.stop(five);
    signalRestore("d", "e");
    cluster.start(five);
    assertNothingIsLost();
  }

  /** To the node that the drill left out, the drill's metadata is merely old. */
  @Test
  void aNodeThatTookNoPartInADrillDoesNotLetItsManifestsStand() throws Exception {
    String[] four = {"a", "b", "c", "d"};
    cluster.add(four);
    cluster.start(ALL);
    write(1);
    cluster.start("d");
    cluster.stop(four);
    metadata.putBack(runBeside(List.of(ALL), List.of(four)));
    launch(four);
    awaitObjection("different copies", ALL);
    awaitObjection("older than its disk", "d");

    cluster.stop(four);
    signalRestore(four);
    launchAndAwaitVerdict("d");
    cluster.start(ALL);
    assertTheTrueSegmentsAreListed();
    assertNothingIsLost();
  }

  /** The machine of c was lost just after the backup, and its disk from the drill is at hand. */
  @Test
  void oneDiskOfADrillReplacesNoManifest() throws Exception {
    cluster.add("a", "b", "c", "d");
    cluster.start(ALL);
    write(1);
    cluster.start("d");
    cluster.stop("a", "b", "c", "d");
    runBeside(List.of(ALL), List.of("a", "b", "d"));
    cluster.node("c").disk = drillDiskOf("c");

    signalRestore("c");
    cluster.start("a", "b", "d");
    launchAndAwaitVerdict("c");
    assertTheTrueSegmentsAreListed();
    assertNothingIsLost();
  }

  /** A history lists only so many runs, and a bookie on a failing disk starts again and again. */
  @Test
  void aDiskFromADrillThatIsTooOldToTellGivesNoWrongBytes() throws Exception {
    runADrillBesideTheCluster();
    Document document = metadata.read("storage/history-c").join();
    History history = historyOf("c");
    for (int run = 0; run < 70; run++) {
      history = history.with(history.nextRun(run));
    }
    metadata.write("storage/history-c", Json.toBytes(history), document.version()).join();
    cluster.node("c").disk = drillDiskOf("c");
    cluster.start(ALL);

    assertNothingIsLost();
    write(10);
    cluster.node("c").awaitRepair();
    checkHeldBy("c", written);
  }

  @Test
  void theMetadataOfADrillIsNoticedAfterMoreRunsThanAHistoryLists() throws Exception {
    assertCObjectsToADrillThatIsAheadBy(200);
  }

  @Test
  void theMetadataOfADrillWhichRestartedForHalfADayIsNoticed() throws Exception {
    assertCObjectsToADrillThatIsAheadBy(16_500);
  }

  /** A history is never cut, so a bookie that keeps failing must not add to it. */
  @Test
  void aBookieThatStartsAgainInItsProcessAddsNoRun() throws Exception {
    cluster.start("c");
    LedgerIds ids = cluster.node("c").store().own().ids();
    long superseding = ids.beginRun("c", 0).join();
    await(() -> ids.runOf("c") > superseding);

    assertThat(historyOf("c").runs()).hasSize(1);
  }

  @Test
  void anOldDiskIsTakenAfterMoreRunsThanAHistoryLists() throws Exception {
    cluster.start(ALL);
    write(1);
    cluster.stop("c");
    addRunsOfC(200);
    cluster.start("c");
    assertNothingIsLost();
  }

  /** The nodes read a copy's manifest, and stop before they have found out whose it is. */
  @Test
  void aManifestIsNotCopiedToDiskUnchecked() throws Exception {
    cluster.start(ALL);
    write(1);
    cluster.stop(ALL);
    Map<String, Document> drill = new HashMap<>(runBeside(List.of(ALL), List.of(ALL)));
    drill.computeIfPresent("logs/" + LOG, (name, old) -> new Document(old.bytes(), 1000));
    cluster.start(ALL);
    for (String node : ALL) {
      CompletableFuture<Void> held = new CompletableFuture<>();
      cluster.node(node).documents().readDelays =
          name ->
              name.startsWith("storage/history-")
                      && Thread.currentThread().getName().startsWith("storage-marks")
                  ? held.completeAsync(() -> null).thenCompose(now -> new CompletableFuture<>())
                  : CompletableFuture.completedFuture(null);
      held.join();
    }
    metadata.putBack(drill);
    for (String node : ALL) {
      cluster.node(node).store().manifests().readLatest(LOG).join();
    }
    cluster.stop(ALL);

    launch(ALL);
    awaitObjection("different copies", ALL);
    cluster.stop(ALL);
    signalRestore(ALL);
    cluster.start(ALL);
    assertNothingIsLost();
  }

  /** Since the copy, the drill's c has had so many runs, and the real one has had one. */
  private void assertCObjectsToADrillThatIsAheadBy(int runs) throws Exception {
    cluster.start("c");
    cluster.stop("c");
    Map<String, Document> copy = metadata.backUp();
    cluster.start("c");
    cluster.stop("c");
    metadata.putBack(copy);
    addRunsOfC(runs);

    launchAndAwaitVerdict("c");
    assertThat(cluster.node("c").storage().waitingFor().toString()).contains("different copies");
  }

  private void addRunsOfC(int runs) {
    Histories histories = new Histories(metadata);
    for (int token = 0; token < runs; token++) {
      Histories.Versioned read = histories.read("c", true).join();
      histories.replace("c", read, read.history().with(read.history().nextRun(token))).join();
    }
  }

  private void launchAndAwaitVerdict(String node) throws Exception {
    launch(node);
    await(() -> !cluster.node(node).storage().waitingFor().toString().contains("is starting"));
  }

  private void assertTheTrueSegmentsAreListed() throws IOException {
    try (Client client = cluster.client()) {
      assertThat(client.manifest(LOG).segments().stream().map(Segment::ledger))
          .isEqualTo(trueSegments.stream().map(Segment::ledger).toList());
    }
  }

  /**
   * Runs a copy of some stopped nodes, and then the cluster itself, in which the first three hold
   * the log. Gives the copy's metadata, whose ledger ids are the higher ones.
   */
  private Map<String, Document> runBeside(List<String> copied, List<String> real) throws Exception {
    Map<String, Document> backup = metadata.backUp();
    for (String node : copied) {
      LiveFolders.copy(cluster.node(node).disk, drillDiskOf(node));
      cluster.node(node).disk = drillDiskOf(node);
    }
    cluster.start(copied.toArray(String[]::new));
    try (Client client = cluster.client()) {
      client.store.own().ids().restore(List.of(), 1L << 53).join();
      new Written(LOG, 100).append(writeToThree(client, 2), 1);
    }
    awaitMarks(copied.toArray(String[]::new));
    cluster.stop(copied.toArray(String[]::new));
    Map<String, Document> drill = metadata.putBack(backup);

    copied.forEach(node -> cluster.node(node).disk = folder.resolve(node));
    cluster.start(real.subList(0, 3).toArray(String[]::new));
    if (!real.contains("c")) {
      cluster.node("a").store().declareLost("c").join();
    }
    write(2);
    cluster.start(real.subList(3, real.size()).toArray(String[]::new));
    awaitMarks(real.toArray(String[]::new));
    trueSegments = cluster.node("a").store().manifests().known(LOG).segments();
    cluster.stop(real.toArray(String[]::new));
    return drill;
  }
}
