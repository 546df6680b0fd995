package dev.magpie.server.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BookiesTest extends StorageFixture {
  /** The refusal comes at once, and so overtakes the answer that waits for the disk. */
  @Test
  void aFencedAppendIsNotGivenTheAnswerToTheRestoringOfItsEntry() throws Exception {
    cluster.start("a");
    Client client = cluster.client();
    StorageCluster.await(() -> client.store.health().of("a").isUp());
    Bookies bookies = client.store.own().bookies();
    long ledger = client.store.own().create(LOG, false).join();
    assertThat(bookies.fenceAndRead("a", ledger, 0).join().knows())
        .isEqualTo(Bookies.Knows.NEVER_HAD_IT);

    for (long id = 0; id < 100; id++) {
      LedgerEntry entry = LedgerEntry.of(ledger, id, -1, 100, new byte[100]);
      CompletableFuture<Added> restored = bookies.restore("a", entry);
      CompletableFuture<Added> appended = bookies.append("a", entry);
      assertThat(appended.join()).isEqualTo(Added.FENCED);
      assertThat(restored.join()).isEqualTo(Added.SYNCED);
    }
  }

  @Test
  void aRestoreSurvivesAConnectionThatDiedUnnoticed() throws Exception {
    cluster.start("a");
    Client client = cluster.client();
    StorageCluster.await(() -> client.store.health().of("a").isUp());
    Bookies bookies = client.store.own().bookies();
    long ledger = client.store.own().create(LOG, false).join();

    for (long id = 0; id < 5; id++) {
      LedgerEntry entry = LedgerEntry.of(ledger, id, -1, 100, new byte[100]);
      assertThat(bookies.restore("a", entry).join()).as("entry %d", id).isEqualTo(Added.SYNCED);
      client.to("a").breakOnNextUse();
    }
  }

  /** To the second store, the node at the address of "a" is one of another cluster. */
  @Test
  void aPlainReadIsNotAnsweredFromAnotherClustersLedger() throws Exception {
    cluster.start("a");
    Client client = cluster.client();
    StorageCluster.await(() -> client.store.health().of("a").isUp());
    Bookies bookies = client.store.own().bookies();
    long ledger = client.store.own().create(LOG, false).join();
    LedgerEntry entry = LedgerEntry.of(ledger, 0, -1, 100, new byte[100]);
    assertThat(bookies.append("a", entry).join()).isEqualTo(Added.SYNCED);
    assertThat(bookies.read("a", ledger, 0, 1).join()).hasSize(1);

    try (LedgerLogStore other =
        LedgerLogStore.embedded(
            "reader",
            "other",
            client,
            client.documents,
            cluster.settings,
            node -> CompletableFuture.completedFuture(null))) {
      assertThat(other.own().bookies().read("a", ledger, 0, 1).join()).isEmpty();
    }
  }
}
