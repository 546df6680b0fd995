package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Four machines in three zones, with the default copies. Machines a and d share a zone. */
@Tag("slow")
class UnevenZonesTest extends TenEntriesFixture {
  @BeforeEach
  void writeTenToThree() throws Exception {
    cluster.zones.putAll(Map.of("a", "x", "b", "y", "c", "z", "d", "x"));
    cluster.add("a", "b", "c", "d");
    Copies.Choice choice = Copies.among(cluster.client().view().members().values(), Copies.AUTO);
    cluster.copies(choice::copies, choice::allThree);
    cluster.start("a", "b", "c");
    writeTenTo(1, "a", "b", "c");
    cluster.start("d");
  }

  @Test
  void aResumedWriterAcknowledgesNothingBesideAMemberThatMissedAll() throws Exception {
    put(FORGOTTEN, 5, "b");
    cluster.stop("b");

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("waiting for");
  }

  @Test
  void twoLostMachinesOfDifferentZonesDoNotLowerTheQuorum() throws Exception {
    cluster.stop("d", "b");
    await(() -> !own.store.health().of("d").isUp());
    own.documents.out = false;

    assertThatThrownBy(written.append(writer)::join).hasMessageContaining("waiting for");
  }

  /** A fifth machine joins the large zone, and all five vote. */
  @Test
  void twoCopiesGiveNoReceiptWithoutAZoneThatHasMostVoters() throws Exception {
    cluster.zones.put("e", "x");
    cluster.start("e");
    for (String node : List.of("a", "b", "c", "d", "e")) {
      cluster.changes.put(node, UnevenZonesTest::withAVote);
    }
    StorageCluster.Client client = cluster.client("b");
    LogWriter next = client.takeOver(LOG, 2);
    written.append(next, 10);

    cluster.stop("e", "d", "a");

    assertThatThrownBy(written.append(next)::join).hasMessageContaining("waiting for");
    assertThat(client.store.alwaysOutvotesAResume()).isTrue();
  }

  @Test
  void theyDoIfEachZoneHasOneVoter() throws Exception {
    for (String node : List.of("a", "b", "c")) {
      cluster.changes.put(node, UnevenZonesTest::withAVote);
    }
    own.documents.out = false;
    cluster.stop("d", "a");

    written.append(writer, 10);
    written.check(own.store, 0);
    assertThat(own.store.alwaysOutvotesAResume()).isFalse();
  }

  private static Member withAVote(Member node) {
    return new Member(
        node.id(),
        node.machine(),
        node.zone(),
        Set.of(Role.STORAGE, Role.VOTER),
        node.url(),
        node.peerAddress(),
        node.storageAddress(),
        node.availability());
  }

  /** Both answer their probes, and one of them is in no segment that has entries. */
  @Test
  void receiptsGoOnWhileTheDisksOfTheLargeZoneHang() throws Exception {
    AtomicBoolean hanging = new AtomicBoolean();
    StorageCluster.Client client = cluster.client("b");
    try (ThreadLoop loop = new ThreadLoop("hanging", ThreadLoop.HALT)) {
      LogWriter next =
          writerWhoseRequestsGive(
              new CompletableFuture<>(),
              client,
              loop,
              (method, arguments) ->
                  hanging.get()
                      && method.equals("append")
                      && Set.of("a", "d").contains((String) arguments[0]));
      written.append(next, 10);

      hanging.set(true);
      written.append(next, 10);
      written.check(client.store, 0);
    }
  }

  @Test
  void twoCopiesGiveAReceiptOnlyWhileTheLargeZoneIsAway() throws Exception {
    own.documents.out = false;
    cluster.stop("d", "a");
    written.append(writer, 10);
    long withoutTheZone = ledger();

    cluster.start("d");
    await(() -> ledger() != withoutTheZone && writer.copies() == 3);
    written.append(writer, 10);
    written.check(own.store, 0);

    own.documents.out = true;
    cluster.stop("b");
    assertThatThrownBy(written.append(writer)::join).hasMessageContaining("waiting for");
  }
}
