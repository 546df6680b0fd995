package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.bookie.Disk;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A manifest loses its last segments, and no mark shows it. */
@Tag("slow")
class ManifestTailTest extends OldMetadataFixture {
  @Test
  void segmentsOnOtherMachinesAreListedAgainToo() throws Exception {
    loseASegmentThatOnlyDAndEHold();
    cluster.start("a", "b", "c", "d", "e");
    assertNothingIsLost();
  }

  @Test
  void aSegmentIsKeptThoughAllThatKnowOfItAreDown() throws Exception {
    loseASegmentThatOnlyDAndEHold();
    assertThatTheLogWaitsForDAndEAndLosesNothing();
  }

  @Test
  void aSegmentIsKeptInACrowdThoughAllThatKnowOfItAreDown() throws Exception {
    loseASegmentThatOnlyDAndEHold();
    cluster.bystanders = Crowd.SMALL;
    cluster.start("a", "b", "c", "d", "e");
    assertNothingIsLost();
  }

  @Test
  void aSegmentIsKeptOnNodesThatTheMetadataHasForgottenToo() throws Exception {
    loseASegmentThatOnlyDAndEHold();
    cluster.forgotten.addAll(List.of("d", "e"));
    cluster.start(ALL);
    awaitTheWaitForDAndE();

    cluster.forgotten.clear();
    cluster.start("d", "e");
    assertNothingIsLost();
  }

  @Test
  void theFirstSegmentOfALogIsKeptThoughAllThatKnowOfItAreDown() throws Exception {
    loseTheFirstSegment();
    assertThatTheLogWaitsForDAndEAndLosesNothing();
  }

  @Test
  void aFirstSegmentIsKeptOnNodesThatTheMetadataHasForgottenToo() throws Exception {
    loseTheFirstSegment();
    cluster.forgotten.addAll(List.of("d", "e"));
    cluster.start(ALL);
    awaitTheWaitForDAndE();

    cluster.forgotten.clear();
    cluster.start("d", "e");
    assertNothingIsLost();
  }

  @Test
  void aFirstSegmentIsKeptInACrowdThoughAllThatKnowOfItAreDown() throws Exception {
    loseTheFirstSegment();
    cluster.bystanders = Crowd.SMALL;
    cluster.start("a", "b", "c", "d", "e");
    assertNothingIsLost();
  }

  @Test
  void aWriterAcknowledgesNothingElsewhereWhileItsFormerMembersAreCutOff() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    Document before;
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      before = metadata.read("logs/" + LOG).join();
      List.of(ALL).forEach(node -> client.to(node).reset(1));
      cluster.start("d", "e");
      client.documents.out = false;
      assertThatThrownBy(written.append(writer)::join)
          .hasMessageContaining("waiting for storage node");
    }
    cluster.stop("d", "e");
    putManifestBack(before);

    assertNothingIsLost();
  }

  /** Its writer recorded a segment on d and e, and crashed before it sent any tail. */
  @Test
  void aTakeoverFirstTellsThoseWhomAnEmptySegmentsWriterHasNotTold() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    write(1);
    Document before = metadata.read("logs/" + LOG).join();
    cluster.stop(ALL);
    cluster.start("d", "e");
    Client client = cluster.client();
    List<String> members = List.of("c", "d", "e");
    long ledger = client.store.own().create(LOG, true).join();
    for (String node : List.of("d", "e")) {
      LedgerEntry marker = LedgerEntry.of(ledger, 0, -1, 0, new byte[0]);
      await(() -> client.store.own().bookies().append(node, marker).join() == Added.SYNCED);
    }
    client
        .store
        .manifests()
        .update(LOG, old -> old.continuedBy(new Segment(ledger, 10, members), 1))
        .join();

    await(
        () ->
            String.valueOf(catchThrowable(client.store.takeOver(LOG, 2)::join))
                .contains("a or b or c, which must hear"));
    cluster.start("a", "b");
    client.to("a").reset(cluster.node("a").port);
    written.append(client.takeOver(LOG, 2), 10);
    client.close();
    putManifestBack(before);
    cluster.start("c");

    assertNothingIsLost();
  }

  @Test
  void aLogWhoseMembersAreAllBackDoesNotWaitForTwoOtherMachines() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    write(1);
    cluster.stop("a", "b");
    cluster.start("a", "b");

    assertThatCode(cluster.client().store.takeOver(LOG, 2)::join).doesNotThrowAnyException();
  }

  @Test
  void aNewLogDoesNotWaitForTwoOtherMachines() throws Exception {
    cluster.start("a", "b", "c", "d", "e");
    cluster.stop("d", "e");

    assertThatCode(cluster.client().store.takeOver(LOG, 1)::join).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "a and b are as they would be had c and d begun the log in metadata that was lost",
      withExceptions = AssertionError.class)
  void aNewLogDoesNotWaitForTwoOfFourMachines() throws Exception {
    cluster.start("a", "b", "c", "d");
    cluster.stop("c", "d");

    assertThatCode(cluster.client().store.takeOver(LOG, 1)::join).doesNotThrowAnyException();
  }

  /** Of those that were told of it, only c answers. */
  @Test
  void aFirstSegmentThatBeganWithoutTwoMachinesIsKeptWithoutTwoOthers() throws Exception {
    cluster.start("a", "b", "c", "d", "e");
    cluster.stop("a", "b");
    write(1);
    stopAllAndPutBack(Document.NONE);

    cluster.start(ALL);
    assertNoTakeover();
    cluster.start("d", "e");
    assertNothingIsLost();
  }

  /** A writer leaves its segment as each member returns, so two have always run since it began. */
  @Test
  void itDoesNotAfterARollingRestart() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      for (String node : ALL) {
        written.append(writer, 10);
        cluster.stop(node);
        cluster.start(node);
        long run = cluster.node(node).store().own().ids().runOf(node);
        await(() -> writer.mark().segment() > run);
      }
    }
    assertNothingIsLost();
  }

  @Test
  void nodesThatKnowOfALostSegmentReportItWhenTheyReturn() throws Exception {
    loseASegmentThatOnlyDAndEHold();
    // More than one bad disk: all former members have lost the tail.
    for (String node : ALL) {
      cluster.node(node).rollBack();
    }
    cluster.start(ALL);

    cluster.client().takeOver(LOG, 2);

    cluster.start("d", "e");
    cluster.node("d").awaitRepair();
    assertThat(cluster.node("d").storage().waitingFor().toString()).contains("segment");

    Path kept = cluster.node("d").files("lost-segments/.*entries").get(0);
    await(() -> cluster.node("d").files("ledgers/" + kept.getFileName()).isEmpty());
    assertThat(Files.size(kept)).isGreaterThan(5000);
    Disk.delete(cluster.node("d").files("lost-segments").get(0));
    await(() -> cluster.node("d").storage().waitingFor().isEmpty());
  }

  /** The entry on c was never acknowledged, so the takeovers rightly drop its segment. */
  @Test
  void aSegmentThatWasDroppedAsEmptyIsNotReported() throws Exception {
    cluster.start(ALL);
    Client client = cluster.client();
    long ledger = writeToThree(client, 1).mark().segment();
    await(() -> !cluster.node("c").files("entries.tail").isEmpty());
    client.documents.out = true;
    client.store.own().bookies().append("c", LedgerEntry.of(ledger, 1, 0, 7, new byte[7])).join();
    cluster.stop("c");
    Client next = cluster.client();
    next.takeOver(LOG, 2);
    written.append(next.takeOver(LOG, 3), 1);

    cluster.start("c");
    await(() -> cluster.node("c").files("ledgers/" + ledger + ".entries").isEmpty());
    assertThat(cluster.node("c").files("lost-segments")).isEmpty();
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
    // A member that has not answered yet would be left out, and this writer cannot roll over.
    await(() -> Stream.of(ALL).allMatch(node -> client.store.health().of(node).isUp()));
    Fleet fleet = client.store.own();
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

  private void assertThatTheLogWaitsForDAndEAndLosesNothing() throws Exception {
    cluster.start(ALL);
    awaitTheWaitForDAndE();

    cluster.start("d", "e");
    assertNothingIsLost();
  }

  private void awaitTheWaitForDAndE() throws Exception {
    LedgerLogStore store = cluster.client().store;
    // On a busy machine, a try may fail for a slow member first.
    await(
        () -> {
          assertThat(catchThrowable(store.takeOver(LOG, 2)::join)).isNotNull();
          return store
              .waitingFor()
              .toString()
              .matches(".*waiting for storage node (d or e|e or d).*");
        });
  }

  private void loseTheFirstSegment() throws Exception {
    cluster.start("a", "b", "c", "d", "e");
    fill(ALL);
    try (Client client = cluster.client()) {
      await(() -> Stream.of("d", "e").allMatch(node -> client.store.health().of(node).isFit()));
      written.append(client.takeOver(LOG, 1), 10);
    }
    stopAllAndPutBack(Document.NONE);
  }

  /** The members of the last listed segment had no room, so the log moved to other machines. */
  private void loseASegmentThatOnlyDAndEHold() throws Exception {
    cluster.add("a", "b", "c", "d", "e");
    cluster.start(ALL);
    Document before;
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      before = metadata.read("logs/" + LOG).join();
      long first = writer.mark().segment();
      fill(ALL);
      cluster.start("d", "e");
      await(() -> Stream.of("d", "e").allMatch(node -> client.store.health().of(node).isFit()));
      Stream.of("a", "b", "c", "d", "e").forEach(node -> cluster.node(node).documents().out = true);
      client.documents.out = false;
      await(() -> writer.mark().segment() != first);
      written.append(writer, 10);
    }
    stopAllAndPutBack(before);
  }

  /** They then take tails, but no entries that two others have room for. */
  private void fill(String... nodes) throws Exception {
    cluster.stop(nodes);
    for (String node : nodes) {
      cluster.node(node).snapshot();
    }
    Stream.of(nodes).forEach(node -> cluster.node(node).maxStoredBytes = 1);
    cluster.start(nodes);
  }

  private void stopAllAndPutBack(Document manifest) throws Exception {
    cluster.stop("a", "b", "c", "d", "e");
    Stream.of(ALL).forEach(node -> cluster.node(node).maxStoredBytes = Long.MAX_VALUE);
    putManifestBack(manifest);
  }
}
