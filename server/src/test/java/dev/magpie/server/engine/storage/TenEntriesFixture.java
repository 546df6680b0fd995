package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import java.util.stream.Stream;

/**
 * Ten entries from a writer on a's machine. The writer is then cut off from the metadata, so that
 * it never rolls over. What it would forget in a resume is put on the members by hand.
 */
abstract class TenEntriesFixture extends StorageFixture {
  static final byte[] FORGOTTEN = {1};
  static final byte[] AFTER_THE_RESUME = {2};

  final Written written = Written.mixed(LOG, 1000);

  @SuppressWarnings("NullAway.Init")
  LogWriter writer;

  @SuppressWarnings("NullAway.Init")
  Client own;

  void writeTenTo(long epoch, String... nodes) throws Exception {
    own = cluster.client("a");
    await(() -> Stream.of(nodes).allMatch(node -> own.store.health().of(node).isFit()));
    writer = own.takeOver(LOG, epoch);
    written.append(writer, 10);
    await(() -> own.manifest(LOG).untold().isEmpty());
    own.documents.out = true;
    Bookies bookies = own.store.own().bookies();
    for (String node : nodes) {
      await(() -> bookies.read(node, ledger(), 0, 11).join().size() == 11);
    }
  }

  long ledger() {
    return writer.mark().segment();
  }

  /** The writer must have a reason to roll over, and its members five entries that it lacks. */
  void assertARollOverCutsOffNoForgottenEntry() throws Exception {
    long first = ledger();
    own.documents.out = false;
    await(() -> writer.hasFailed() || ledger() != first);

    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(15);
    assertThat(next.store.read(LOG, 10, 11).join()).containsExactly(FORGOTTEN);
  }

  LedgerEntry entryOn(String node, long id) {
    return cluster
        .node(node)
        .store()
        .own()
        .bookies()
        .read(node, ledger(), id, id + 1)
        .join()
        .get(0);
  }

  /**
   * Only what the writer has forgotten was acknowledged, so only there an entry confirms another.
   */
  void put(byte[] payload, int count, String... nodes) {
    for (String node : nodes) {
      LedgerEntry entry = entryOn(node, 10);
      for (int i = 0; i < count; i++) {
        entry = entry.next(payload[0] == FORGOTTEN[0] ? entry.id() : 10, payload);
        assertThat(cluster.node(node).store().own().bookies().append(node, entry).join())
            .isEqualTo(Added.SYNCED);
      }
    }
  }
}
