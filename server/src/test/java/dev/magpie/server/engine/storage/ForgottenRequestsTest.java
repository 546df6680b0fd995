package dev.magpie.server.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A connection to a bookie outlives the resume of the asking machine from a snapshot. */
@Tag("slow")
class ForgottenRequestsTest extends StorageFixture {
  @Test
  void theAnswersToForgottenRequestsCountForNoNewOnes() throws Exception {
    cluster.start("a");
    Client client = cluster.client();
    StorageCluster.await(() -> client.store.health().of("a").isUp());
    Bookies bookies = client.store.own().bookies();
    long ledger = client.store.own().create(LOG, false).join();
    long tail = ManifestTail.keyOf(LOG);

    client.to("a").takeSnapshot();
    assertThat(bookies.append("a", version(ledger, 1)).join()).isEqualTo(Added.SYNCED);
    assertThat(bookies.read("a", ledger, 1, 2).join()).hasSize(1);
    assertThat(bookies.fenceAndRead("a", ledger, 2).join().knows()).isEqualTo(Knows.NEVER_HAD_IT);
    assertThat(bookies.fenceAndRead("a", 0, tail).join().knows()).isEqualTo(Knows.HAS_IT);
    client.to("a").resumeFromSnapshot();

    List<CompletableFuture<?>> outcomes =
        List.of(
            bookies.append("a", version(ledger, 2)),
            bookies.read("a", ledger, 1, 2),
            bookies.fenceAndRead("a", ledger, 2).thenApply(Answer::knows),
            bookies.fenceAndRead("a", 0, tail).thenApply(Answer::knows));

    assertThat(outcomes.stream().<Object>map(CompletableFuture::join))
        .containsExactly(Added.FAILED, List.of(), Knows.NO_ANSWER, Knows.NO_ANSWER);
  }

  private static LedgerEntry version(long ledger, int number) {
    return LedgerEntry.of(ledger, 1, 0, 1, new byte[] {(byte) number});
  }
}
