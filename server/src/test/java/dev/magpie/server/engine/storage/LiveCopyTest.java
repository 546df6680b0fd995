package dev.magpie.server.engine.storage;

import static dev.magpie.server.FreePorts.freePort;
import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.bookie.StorageFolder;
import dev.magpie.server.engine.storage.bookie.StorageNode;
import dev.magpie.server.engine.storage.bookie.StorageSettings;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A copy of the cluster runs at the same time as the cluster, and can reach it. */
@Tag("slow")
class LiveCopyTest extends StorageFixture {
  private static final String[] ALL = {"a", "b", "c"};

  private final MemoryDocuments metadata = new MemoryDocuments();
  private final MemoryDocuments copied = new MemoryDocuments();
  private final Written written = Written.mixed(LOG, 1000);

  @BeforeEach
  void copyTheStoppedCluster() throws Exception {
    cluster.copyOfMetadata = metadata;
    cluster.start(ALL);
    try (Client client = cluster.client()) {
      written.append(writeToThree(client, 1), 10);
    }
    cluster.stop(ALL);
    copied.putBack(metadata.backUp());
    Files.createDirectories(folder.resolve("drill"));
    for (String node : ALL) {
      LiveFolders.copy(cluster.node(node).disk, folder.resolve("drill").resolve(node));
    }
  }

  /** The drill leaves c out, so its metadata still has the address of the real c. */
  @Test
  void aDrillWritesNothingToANodeThatItLeftOut() throws Exception {
    cluster.start(ALL);
    try (Client client = cluster.client();
        StorageCluster drill = new StorageCluster(folder.resolve("drill"))) {
      LogWriter writer = writeToThree(client, 2);
      written.append(writer, 5);

      drill.copyOfMetadata = copied;
      drill.add(ALL);
      drill.node("c").port = cluster.node("c").port;
      drill.start("a", "b");
      Client rehearser = drill.client();
      rehearser.store.declareLost("c").join();
      // The real c would refuse a ledger from before its start.
      rehearser.store.own().ids().restore(List.of(), 1L << 53).join();
      new Written(LOG, 100).append(rehearser.takeOver(LOG, 2), 20);
      // A later entry of the real log shows that c has had time to take the drill's.
      written.append(writer, 5);
      long real = client.manifest(LOG).openLedger();
      Bookies bookies = client.store.own().bookies();
      await(() -> !bookies.read("c", real, 10, 11).join().isEmpty());

      assertThat(bookies.read("c", rehearser.manifest(LOG).openLedger(), 0, 1).join()).isEmpty();
      Answer tail =
          bookies.fenceAndRead("c", OwnFleet.TAILS_LEDGER, ManifestTail.keyOf(LOG)).join();
      assertThat(ManifestTail.parse(requireNonNull(tail.entry()).payload()).open().ledger())
          .isEqualTo(real);
    }
  }

  /** The real b and c both know a segment that the drill's metadata lacks. */
  @Test
  void aDrillNeitherListsNorFencesTheSegmentsOfNodesThatItLeftOut() throws Exception {
    cluster.start(ALL);
    try (Client client = cluster.client();
        StorageCluster drill = new StorageCluster(folder.resolve("drill"))) {
      LogWriter writer = writeToThree(client, 2);
      written.append(writer, 5);

      Client rehearser = rehearseWithoutBAndC(drill);

      written.append(writer, 5);
      assertThat(rehearser.manifest(LOG).openLedger()).isLessThan(writer.mark().writer());
    }
  }

  @Test
  void norDoesItFenceOneThatWasOpenWhenTheCopyWasMade() throws Exception {
    cluster.start(ALL);
    try (Client client = cluster.client();
        StorageCluster drill = new StorageCluster(folder.resolve("drill"))) {
      LogWriter writer = writeToThree(client, 2);
      written.append(writer, 5);
      copied.putBack(metadata.backUp());
      for (String node : ALL) {
        int marks = new Histories(copied).read(node, true).join().version();
        await(() -> new Histories(metadata).read(node, true).join().version() >= marks + 2);
      }

      rehearseWithoutBAndC(drill);

      written.append(writer, 5);
    }
  }

  private Client rehearseWithoutBAndC(StorageCluster drill) throws Exception {
    drill.copyOfMetadata = copied;
    drill.add(ALL);
    drill.node("b").port = cluster.node("b").port;
    drill.node("c").port = cluster.node("c").port;
    drill.start("a");
    Client rehearser = drill.client();
    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(rehearser.store.takeOver(LOG, 3)::join).hasMessageContaining(LOG);
    }
    return rehearser;
  }

  @Test
  void theObjectionOfATwinThatHasGoneDoesNotWriteTheRealNodeOff() throws Exception {
    try (StorageCluster drill = new StorageCluster(folder.resolve("drill"))) {
      drill.copyOfMetadata = copied;
      drill.start(ALL);
    }
    cluster.start(ALL);
    try (Client client = cluster.client();
        LedgerLogStore store =
            LedgerLogStore.embedded(
                "c",
                StorageCluster.ID,
                client,
                metadata,
                cluster.settings,
                node -> CompletableFuture.completedFuture(null));
        StorageNode twin =
            StorageNode.start(
                store,
                new StorageFolder(
                    new StorageSettings(
                        folder.resolve("drill/c"),
                        "127.0.0.1",
                        freePort(),
                        Long.MAX_VALUE,
                        Duration.ofMinutes(5))))) {
      await(() -> twin.waitingFor().toString().contains("different copies"));
    }
    Histories histories = new Histories(metadata);
    int marks = histories.read("c", true).join().version();
    await(() -> histories.read("c", true).join().version() >= marks + 2);
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 2);
      client.to("b").reset(1);
      written.append(writer, 5);
    }
    cluster.stop("a");
    cluster.node("a").wipe();
    cluster.start("a");

    try (Client client = cluster.client()) {
      client.to("c").reset(1);
      long start =
          client
              .store
              .takeOver(LOG, 3)
              .handle((its, waits) -> its == null ? written.end() : its.start())
              .join();
      assertThat(start).isEqualTo(written.end());
    }
  }
}
