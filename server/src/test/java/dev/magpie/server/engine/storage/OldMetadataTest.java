package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.StorageCluster.Node;
import dev.magpie.server.engine.storage.manifest.History;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The metadata goes back in time or is replaced by a copy's, whatever the voters did about it. */
@Tag("slow")
class OldMetadataTest extends OldMetadataFixture {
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
  void aNodeThatHadSeenTheLostSegmentListsItAgainToo() throws Exception {
    cluster.start(ALL);
    write(1);
    Document before = metadata.read("logs/" + LOG).join();
    Client client = cluster.client();
    written.append(writeToThree(client, 2), 10);
    putManifestBack(before);

    assertThat(client.takeOver(LOG, 3).start()).isEqualTo(written.end());
  }

  /** Another manifest has come to have the version that it remembers. */
  @Test
  void aNodeThatRanThroughARestoreWritesNoOldManifestBack() throws Exception {
    cluster.start(ALL);
    write(1);
    Client forgotten = cluster.client();
    int remembered = forgotten.store.manifests().readLatest(LOG).join().version();
    write(2);
    putManifestBack(new Document(metadata.read("logs/" + LOG).join().bytes(), remembered));

    forgotten.store.release("d", 1, List.of()).join();
    written.check(cluster.client().store, 0);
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
}
