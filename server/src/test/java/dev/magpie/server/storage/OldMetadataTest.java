package dev.magpie.server.storage;

import static dev.magpie.server.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.server.Folders;
import dev.magpie.server.cluster.Documents.Document;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.log.LogWriter;
import dev.magpie.server.runtime.ThreadLoop;
import dev.magpie.server.storage.StorageCluster.Client;
import dev.magpie.server.storage.StorageCluster.Node;
import dev.magpie.server.storage.fleet.Fleet;
import dev.magpie.server.storage.manifest.History;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The metadata goes back in time or is replaced by a copy's, whatever the voters did about it. */
@Tag("slow")
class OldMetadataTest extends StorageFixture {
  private static final String[] ALL = {"a", "b", "c"};

  private final MemoryDocuments metadata = new MemoryDocuments();
  private final Written written = new Written(LOG, 1000);

  @BeforeEach
  void useMetadataThatCanBePutBack() {
    cluster.copyOfMetadata = metadata;
  }

  @Test
  void olderMetadataStopsStorageUntilItIsRestoredFromTheDisks() throws Exception {
    cluster.start(ALL);
    write(1);
    Map<String, Document> backup = metadata.backUp();
    write(2);
    awaitMarks(ALL);
    cluster.stop(ALL);
    metadata.putBack(backup);

    launch(ALL);
    assertNoTakeover();
    awaitObjection("older than its disk", ALL);
    assertNoTakeover();

    cluster.stop(ALL);
    signalRestore(ALL);
    cluster.start(ALL);
    assertNothingIsLost();
    assertThat(cluster.node("a").files("kept/.*.entries")).isNotEmpty();
  }

  /** Nodes hand their logs over as they stop, so a cluster's last second has new segments. */
  @Test
  void aSegmentFromJustBeforeACleanStopIsRestoredToo() throws Exception {
    cluster.start(ALL);
    write(1);
    Map<String, Document> backup = metadata.backUp();
    awaitMarks(ALL);
    written.append(StorageCluster.takeOver(cluster.node("a").store(), LOG, 2), 10);
    cluster.stop(ALL);
    metadata.putBack(backup);

    launch(ALL);
    awaitObjection("older than its disk", ALL);
    cluster.stop(ALL);
    signalRestore(ALL);
    cluster.start(ALL);
    assertNothingIsLost();
  }

  /** The takeover comes before any bookie has had a chance to look at the metadata again. */
  @Test
  void metadataThatGoesBackUnderRunningBookiesIsNotActedOn() throws Exception {
    cluster.start(ALL);
    write(1);
    Map<String, Document> backup = metadata.backUp();
    write(2);
    awaitMarks(ALL);
    List.of(ALL).forEach(node -> cluster.node(node).documents().out = true);
    Map<String, Document> truth = metadata.putBack(backup);
    assertNoTakeover();

    List.of(ALL).forEach(node -> cluster.node(node).documents().out = false);
    awaitObjection("older than its disk", ALL);
    metadata.putBack(truth);
    assertNothingIsLost();
  }

  /** One disk is as old as the metadata, and one node was away. Only the third knows more. */
  @Test
  void theOnlyNodeThatKnowsMoreIsWaitedFor() throws Exception {
    cluster.start(ALL);
    Map<String, Document> backup;
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      cluster.stop("a", "b");
      cluster.node("a").snapshot();
      backup = metadata.backUp();
      cluster.start("a");
      written.append(writer, 10);
    }
    awaitMarks("c");
    cluster.stop("a", "c");
    cluster.node("a").rollBack();
    metadata.putBack(backup);

    cluster.start("a", "b");
    launch("c");
    assertNoTakeover();
    awaitObjection("older than its disk", "c");
    assertNoTakeover();

    cluster.stop(ALL);
    signalRestore("c");
    cluster.start(ALL);
    assertNothingIsLost();
  }

  @Test
  void twoNodesThatObjectStopLogsOfWhichTheyHoldNothing() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    Map<String, Document> backup = metadata.backUp();
    cluster.start("d", "e");
    cluster.stop("d", "e");
    metadata.keepOnly(backup.keySet());

    launch("d", "e");
    awaitObjection("older than its disk", "d", "e");
    Client client = cluster.client();
    assertThatThrownBy(client.store.takeOver(LOG, 1)::join)
        .hasMessageContaining("does not fit the disk of d or e");
    client.store.declareLost("d").join();
    client.takeOver(LOG, 1);
  }

  /** All have restarted, so the logs would wait for any node that was merely away. */
  @Test
  void aDiskFromADrillStopsOnlyItsOwnNode() throws Exception {
    runADrillBesideTheCluster();
    Node c = cluster.node("c");
    c.disk = drillDiskOf("c");
    List<Path> files = c.files(".entries");
    signalRestore("c");
    cluster.start("a", "b");
    launch("c");

    assertNothingIsLost();
    awaitObjection("different copies", "c");
    assertThat(c.files(".entries")).containsAll(files);

    cluster.stop("c");
    c.wipe();
    cluster.start("c");
    write(10);
    c.awaitRepair();
    checkHeldBy("c", written);
  }

  @Test
  void theMetadataOfADrillIsRefusedAndCanBeReplacedFromTheDisks() throws Exception {
    metadata.putBack(runADrillBesideTheCluster());
    cluster.node("c").wipe();
    launch(ALL);
    assertNoTakeover();
    awaitObjection("different copies", "a", "b");

    cluster.stop(ALL);
    signalRestore("a", "b");
    cluster.start("b", "a", "c");
    assertNothingIsLost();
  }

  /** To a bookie whose memory was put back, the metadata has marks that it has not made. */
  @Test
  void aBookieThatIsBehindItsOwnMarksIsNotBelievedAndStartsAfresh() throws Exception {
    cluster.start(ALL);
    write(1);
    cluster.stop("c");
    cluster.node("a").documents().out = true;
    History.Mark mark;
    Document document;
    History ahead;
    do {
      document = metadata.read("storage/history-a").join();
      History history = document.parse(History.class, History.NONE);
      mark = history.runs().get(0);
      ahead = history.with(mark.next().next().next());
    } while (!metadata.write("storage/history-a", Json.toBytes(ahead), document.version()).join());

    assertThatThrownBy(cluster.client().store.takeOver(LOG, 2)::join)
        .hasMessageContaining("waiting for storage node a or c");
    cluster.node("a").documents().out = false;
    await(() -> historyOf("a").runs().size() > 1);
    cluster.start("c");
    assertNothingIsLost();
  }

  @Test
  void aStepBackThatIsShorterThanTheLastMarkIsNoticedToo() throws Exception {
    cluster.start(ALL);
    write(1);
    for (String node : ALL) {
      cluster.node(node).documents().out = true;
    }
    Map<String, Document> before = metadata.backUp();
    write(2);
    cluster.stop(ALL);
    Map<String, Document> backup = new HashMap<>(metadata.backUp());
    backup.put("logs/" + LOG, before.getOrDefault("logs/" + LOG, Document.NONE));
    metadata.putBack(backup);
    cluster.start(ALL);
    assertNothingIsLost();
  }

  @Test
  void aSegmentOfWhichNoStorageNodeHasHeardIsRestoredToo() throws Exception {
    cluster.start(ALL);
    write(1);
    Map<String, Document> backup = metadata.backUp();
    awaitMarks(ALL);
    for (String node : ALL) {
      cluster.node(node).documents().out = true;
    }
    write(2);
    cluster.stop(ALL);
    metadata.putBack(backup);

    signalRestore(ALL);
    cluster.start(ALL);
    assertNothingIsLost();
  }

  /** The members of the last listed segment were away when the log moved to other machines. */
  @Test
  void segmentsOnOtherMachinesAreListedAgainToo() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    Document before;
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      before = metadata.read("logs/" + LOG).join();
      cluster.stop(ALL);
      cluster.start("d", "e");
      List.of("d", "e").forEach(node -> cluster.node(node).documents().out = true);
      client.documents.out = false;
      written.append(writer, 10);
    }
    cluster.stop("d", "e");
    putManifestBack(before);

    cluster.start("a", "b", "c", "d", "e");
    assertNothingIsLost();
  }

  /** It might be from a copy of the cluster, so it takes an operator to believe it. */
  @Test
  void aSegmentThatOneDiskAloneKnowsStopsItsLogUntilItIsRestored() throws Exception {
    cluster.start(ALL);
    write(1);
    Document before = metadata.read("logs/" + LOG).join();
    try (Client client = cluster.client()) {
      cluster.stop("c");
      written.append(client.takeOver(LOG, 2), 10);
    }
    cluster.stop(ALL);
    cluster.node("b").wipe();
    putManifestBack(before);

    cluster.start(ALL);
    assertThatThrownBy(cluster.client().store.takeOver(LOG, 3)::join)
        .hasMessageContaining("lacks a segment that is known to a;");
    cluster.stop(ALL);
    signalRestore("a");
    cluster.start(ALL);
    assertNothingIsLost();
  }

  @Test
  void nothingIsAcknowledgedBeforeTheMembersKnowThatTheSegmentIsListed() throws Exception {
    cluster.start(ALL);
    Client client = cluster.client();
    Fleet fleet = client.store.fleet();
    CompletableFuture<Void> delivered = new CompletableFuture<>();
    InvocationHandler slowWithTails =
        (proxy, method, arguments) ->
            method.getName().equals("deliverTail") ? delivered : method.invoke(fleet, arguments);
    Fleet held =
        (Fleet)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Fleet.class}, slowWithTails);
    try (ThreadLoop loop = new ThreadLoop("held", ThreadLoop.HALT)) {
      LogStore store =
          new LedgerLogStore(
              held, client.store.health(), metadata, cluster.settings, loop, () -> {});
      LogWriter writer = StorageCluster.takeOver(store, LOG, 1);
      CompletableFuture<Void> first = written.append(writer);
      // An entry carries the writer's word that its ledger holds the one before it durably.
      long ledger = writer.mark().segment();
      await(
          () -> {
            written.append(writer);
            return fleet.bookies().read("a", ledger, 1, 10_000).join().stream()
                .anyMatch(entry -> entry.lastConfirmed() >= 1);
          });

      assertThat(first).isNotDone();
      delivered.complete(null);
      first.join();
    }
  }

  /** The nodes read a copy's manifest, and stop before they have found out whose it is. */
  @Test
  void aManifestIsNotCopiedToDiskUnchecked() throws Exception {
    Map<String, Document> drill = new HashMap<>(runADrillBesideTheCluster());
    drill.computeIfPresent("logs/" + LOG, (name, old) -> new Document(old.bytes(), 1000));
    cluster.start(ALL);
    awaitMarks(ALL);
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

  private void putManifestBack(Document manifest) {
    Map<String, Document> documents = new HashMap<>(metadata.backUp());
    documents.put("logs/" + LOG, manifest);
    metadata.putBack(documents);
  }

  /** Copies the stopped cluster, and runs first the copy and then the cluster itself. */
  private Map<String, Document> runADrillBesideTheCluster() throws Exception {
    cluster.start(ALL);
    write(1);
    cluster.stop(ALL);
    Map<String, Document> backup = metadata.backUp();
    for (String node : ALL) {
      Folders.copy(cluster.node(node).disk, drillDiskOf(node));
      cluster.node(node).disk = drillDiskOf(node);
    }
    cluster.start(ALL);
    try (Client client = cluster.client()) {
      new Written(LOG, 100).append(writeToThree(client, 2), 5);
    }
    cluster.stop(ALL);
    Map<String, Document> drill = metadata.backUp();

    metadata.putBack(backup);
    for (String node : ALL) {
      cluster.node(node).disk = folder.resolve(node);
    }
    cluster.start(ALL);
    write(2);
    awaitMarks(ALL);
    cluster.stop(ALL);
    return drill;
  }

  private Path drillDiskOf(String node) {
    return folder.resolve("drill-" + node);
  }

  private void write(long epoch) throws Exception {
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, epoch), 10);
    }
  }

  /** Starts nodes that are not expected to listen. */
  private void launch(String... nodes) throws IOException {
    for (String node : nodes) {
      cluster.node(node).start();
    }
  }

  private void signalRestore(String... nodes) throws IOException {
    for (String node : nodes) {
      Files.createFile(cluster.node(node).disk.resolve("restore-metadata"));
    }
  }

  /** Waits until each has the latest manifest, and a later mark, on its disk. */
  private void awaitMarks(String... nodes) throws Exception {
    Map<String, Integer> versions = new HashMap<>();
    for (String node : nodes) {
      cluster.node(node).store().manifests().readLatest(LOG).join();
      cluster.node(node).store().fleet().create(LOG, List.of(), false).join();
      versions.put(node, versionOfHistory(node));
    }
    for (String node : nodes) {
      await(() -> versionOfHistory(node) >= versions.getOrDefault(node, 0) + 3);
    }
  }

  private int versionOfHistory(String node) {
    return metadata.read("storage/history-" + node).join().version();
  }

  private History historyOf(String node) {
    return metadata.read("storage/history-" + node).join().parse(History.class, History.NONE);
  }

  private void awaitObjection(String reason, String... nodes) throws Exception {
    for (String node : nodes) {
      await(() -> cluster.node(node).storage().waitingFor().toString().contains(reason));
    }
  }

  private void assertNoTakeover() throws IOException {
    try (Client client = cluster.client()) {
      CompletableFuture<LogWriter> takeover = client.store.takeOver(LOG, 8);
      assertThatThrownBy(takeover::join).hasMessageContaining("log " + LOG);
    }
  }

  private void assertNothingIsLost() throws Exception {
    try (Client client = cluster.client()) {
      LogWriter writer = client.takeOver(LOG, 9);
      assertThat(writer.start()).isEqualTo(written.end());
      written.append(writer, 1);
      written.check(client.store, 0);
    }
  }
}
