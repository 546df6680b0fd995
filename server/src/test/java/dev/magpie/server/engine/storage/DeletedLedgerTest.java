package dev.magpie.server.engine.storage;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segment is open, so nothing scrubs it, and nobody reads it. */
@Tag("slow")
class DeletedLedgerTest extends StorageFixture {
  @ParameterizedTest
  @ValueSource(strings = {".entries", ".index"})
  void aFileThatIsDeletedWhileItsNodeRunsIsFetchedAgain(String ending) throws Exception {
    Written written = Written.mixed(LOG, 1000);
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 10);
    long ledger = client.manifest(LOG).openLedger();
    StorageCluster.Node node = cluster.node("a");
    StorageCluster.await(() -> !node.files("/" + ledger + ".index").isEmpty());
    Path file = node.files("/" + ledger + ending).get(0);
    LedgerIds ids = node.store().own().ids();
    long run = ids.runOf("a");

    Files.delete(file);

    // An entry that was still to be written makes the file anew, so that alone shows nothing.
    StorageCluster.await(
        () -> ids.runOf("a") > run && client.store.health().of("a").refuses(ledger),
        () -> "a has started again");
    StorageCluster.await(() -> Files.exists(file), () -> file + " is back");
    node.awaitRepair();
    checkHeldBy("a", written);
  }
}
