package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** A cluster whose metadata can be backed up and put back. */
abstract class OldMetadataFixture extends StorageFixture {
  static final String[] ALL = {"a", "b", "c"};

  final MemoryDocuments metadata = new MemoryDocuments();
  final Written written = Written.mixed(LOG, 1000);

  @BeforeEach
  void useMetadataThatCanBePutBack() {
    cluster.copyOfMetadata = metadata;
  }

  void putManifestBack(Document manifest) {
    metadata.putBack("logs/" + LOG, manifest);
  }

  /** Copies the stopped cluster, and runs first the copy and then the cluster itself. */
  Map<String, Document> runADrillBesideTheCluster() throws Exception {
    cluster.start(ALL);
    write(1);
    cluster.stop(ALL);
    Map<String, Document> backup = metadata.backUp();
    for (String node : ALL) {
      LiveFolders.copy(cluster.node(node).disk, drillDiskOf(node));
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

  Path drillDiskOf(String node) {
    return folder.resolve("drill-" + node);
  }

  void write(long epoch) throws Exception {
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, epoch), 10);
    }
  }

  /** Starts nodes that are not expected to listen. */
  void launch(String... nodes) throws IOException {
    for (String node : nodes) {
      cluster.node(node).start();
    }
  }

  void signalRestore(String... nodes) throws IOException {
    for (String node : nodes) {
      Files.createFile(cluster.node(node).disk.resolve("restore-metadata"));
    }
  }

  /** Waits until each has the latest manifest, and a later mark, on its disk. */
  void awaitMarks(String... nodes) throws Exception {
    Map<String, Integer> versions = new HashMap<>();
    for (String node : nodes) {
      cluster.node(node).store().manifests().readLatest(LOG).join();
      cluster.node(node).store().own().create(LOG, false).join();
      versions.put(node, versionOfHistory(node));
    }
    for (String node : nodes) {
      await(() -> versionOfHistory(node) >= versions.getOrDefault(node, 0) + 3);
    }
  }

  int versionOfHistory(String node) {
    return metadata.read("storage/history-" + node).join().version();
  }

  History historyOf(String node) {
    return metadata.read("storage/history-" + node).join().parse(History.class, History.NONE);
  }

  void awaitObjection(String reason, String... nodes) throws Exception {
    for (String node : nodes) {
      await(() -> cluster.node(node).storage().waitingFor().toString().contains(reason));
    }
  }

  void assertNoTakeover() throws IOException {
    try (Client client = cluster.client()) {
      CompletableFuture<LogWriter> takeover = client.store.takeOver(LOG, 8);
      assertThatThrownBy(takeover::join).hasMessageContaining("log " + LOG);
    }
  }

  void assertNothingIsLost() throws Exception {
    try (Client client = cluster.client()) {
      LogWriter writer = client.takeOver(LOG, 9);
      assertThat(writer.start()).isEqualTo(written.end());
      written.append(writer, 1);
      written.check(client.store, 0);
    }
  }
}
