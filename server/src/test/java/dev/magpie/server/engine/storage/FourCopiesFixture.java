package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/**
 * Ten entries on four members, from a writer on a's machine. The writer and a are cut off from the
 * metadata, so that it never rolls over, and no mark shows what a test does to a.
 */
abstract class FourCopiesFixture extends StorageFixture {
  static final String[] FOUR = {"a", "b", "c", "d"};

  final Written written = new Written(LOG, 1000);
  volatile int copies = 4;

  @SuppressWarnings("NullAway.Init")
  LogWriter writer;

  @SuppressWarnings("NullAway.Init")
  Client own;

  @BeforeEach
  void startFour() throws Exception {
    cluster.copies(() -> copies);
    cluster.add("e");
    cluster.start(FOUR);
    writeTenToFour(1);
  }

  void writeTenToFour(long epoch) throws Exception {
    own = cluster.client("a");
    await(() -> Stream.of(FOUR).allMatch(node -> own.store.health().of(node).isFit()));
    writer = own.takeOver(LOG, epoch);
    written.append(writer, 10);
    await(() -> own.manifest(LOG).untold().isEmpty());
    own.documents.out = true;
    Bookies bookies = own.store.fleet().bookies();
    for (String node : FOUR) {
      await(() -> bookies.read(node, ledger(), 0, 11).join().size() == 11);
    }
  }

  long ledger() {
    return writer.mark().segment();
  }
}
