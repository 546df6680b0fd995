package dev.magpie.server.engine.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The last entry of a log rots, so that no later entry tells that it was acknowledged. */
@Tag("slow")
class DamagedCopiesTest extends StorageFixture {
  private static final String LAST = "the last entry of the log";

  private final Written written = Written.mixed(LOG, 1000);

  @Test
  void damageOnEveryCopyHoldsRecoveryUntilAnOperatorGivesThemUp() throws Exception {
    writeAndStop("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      rot(node);
    }
    cluster.start("a", "b", "c");

    Client next = cluster.client();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("entry 10");
    assertThat(next.store.waitingFor()).singleElement().asString().contains("damaged on a, b, c");
    next.store.declareLost("a").join();
    next.store.declareLost("b").join();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("damaged on c");
    assertThat(cluster.node("c").files(".entries")).as("left by failed tries").hasSizeLessThan(5);
    next.store.declareLost("c").join();
    assertThat(next.takeOver(LOG, 2).start()).as("no other entry takes its place").isEqualTo(11);
    written.check(next.store, 0);
    awaitLoss(next, 10);
  }

  @Test
  void anEntryThatIsLostInTheMiddleCanBeGivenUpAndHidesNoOther() throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      writer.append(LAST.getBytes(ISO_8859_1)).join();
      writer.append(new byte[] {1}).join();
      client.takeOver(LOG, 2);
    }
    cluster.stop("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      rot(node);
    }
    cluster.start("a", "b", "c");
    Client next = cluster.client();
    next.takeOver(LOG, 3);
    assertThatThrownBy(next.store.read(LOG, 10, 11)::join).hasMessageContaining("every copy");

    for (String node : List.of("a", "b", "c")) {
      next.store.declareLost(node).join();
    }
    awaitLoss(next, 10);
    for (String node : List.of("a", "b", "c")) {
      cluster.node(node).awaitRepair();
    }
    written.check(next.store, 0);
    assertThat(next.store.read(LOG, 9, 12).join()).hasSize(1);
    assertThat(next.store.read(LOG, 11, 12).join()).containsExactly(new byte[] {1});
  }

  @Test
  void whatANodeBringsBackAfterItWasGivenUpIsNeitherHiddenNorOverwritten() throws Exception {
    returnWithEntriesThatWereGivenUp();

    LedgerLogStore besideTombstones = cluster.node("c").store();
    StorageCluster.await(() -> catchThrowable(() -> written.check(besideTombstones, 0)) == null);
    cluster.stop("c");
    assertThat(cluster.client().store.read(LOG, 11, 12).join()).containsExactly(new byte[] {1});
  }

  @Test
  void aTombstoneIsReplacedOnceItsEntryHasReturned() throws Exception {
    returnWithEntriesThatWereGivenUp();

    Client reader = cluster.client();
    awaitReturnedEntriesOn("c", reader);
    cluster.stop("a");
    checkHeldBy("c", written);
    awaitLoss(reader, 10);
    assertThat(reader.store.read(LOG, 11, 12).join()).containsExactly(new byte[] {1});
  }

  @Test
  void aTombstoneIsReplacedThoughItsNodeHasBeenReplacedAsAMember() throws Exception {
    cluster.add("d");
    giveUpAllEntries();
    Client client = cluster.client();
    cluster.start("d");
    StorageCluster.await(() -> client.manifest(LOG).segments().get(0).members().contains("d"));
    // Whichever place d has taken, a is left out.
    client
        .store
        .manifests()
        .update(LOG, now -> now.withMembers(now.segments().get(0), List.of("b", "c", "d")))
        .join();

    // Without room, it does not become a member again.
    cluster.node("a").maxStoredBytes = 1;
    cluster.start("a");

    awaitReturnedEntriesOn("c", client);
    awaitReturnedEntriesOn("d", client);
    cluster.stop("a");
    written.check(client.store, 0);
  }

  /** Repair would soon make the copies equal, so it is kept from reading the manifests. */
  @Test
  void aRowOfTombstonesEndsWhereAMemberHasAnEntry() throws Exception {
    giveUpAllEntries();
    cluster.node("c").documents().out = true;
    cluster.node("a").maxStoredBytes = 1;
    cluster.start("a");
    Client reader = cluster.client();
    StorageCluster.await(
        () -> Stream.of("a", "c").allMatch(n -> reader.store.health().of(n).isUp()));

    LostEntries lost = LostEntries.in(catchThrowable(reader.store.read(LOG, 10, 12)::join));

    assertThat(requireNonNull(lost).end()).isEqualTo(11);
  }

  @Test
  void damageOnTheOnlyTwoCopiesFailsATakeover() throws Exception {
    writeAndStop("a", "b");
    rot("a");
    rot("b");
    cluster.start("a", "b", "c");
    assertThatThrownBy(cluster.client().store.takeOver(LOG, 2)::join)
        .hasMessageContaining("damaged on a, b");
  }

  /** An operator may give up only a node that does not call itself healthy. */
  @Test
  void nodesThatMeetDamageWhileTheyRunCountTheOpenSegmentAsShort() throws Exception {
    writeAndRotWhileRunning().close();
    assertThatThrownBy(cluster.client().store.takeOver(LOG, 2)::join)
        .hasMessageContaining("damaged on a, b, c");
    StorageCluster.await(() -> cluster.node("a").storage().shortSegments() > 0);
  }

  /** It knows what it has acknowledged, so it can close the segment behind the damaged entry. */
  @Test
  void aWriterThatIsStillAliveMovesOnFromADamagedSegment() throws Exception {
    writeAndRotWhileRunning();
    assertThat(cluster.client().takeOver(LOG, 2).start()).isEqualTo(1);
    StorageCluster.await(() -> cluster.node("a").storage().shortSegments() > 0);
  }

  /** Nobody reads the entry, and its segment would stay open for an hour. */
  @Test
  void damageInAnOpenSegmentIsFoundAndRepaired() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    StorageCluster.await(
        () -> Stream.of("a", "b", "c").allMatch(n -> client.store.health().of(n).isFit()));
    LogWriter writer = writeToThree(client, 1);
    writer.append(LAST.getBytes(ISO_8859_1)).join();
    cluster.node("a").awaitRepair();
    StorageCluster.await(() -> filesWithLastEntry("a").size() == 2);

    rot("a");

    StorageCluster.await(() -> !filesWithLastEntry("a").isEmpty(), () -> "the repair");
  }

  @Test
  void oneIntactCopyIsEnough() throws Exception {
    writeAndStop("a", "b", "c");
    rot("a");
    rot("b");
    cluster.start("a", "b", "c");
    assertThat(cluster.client().takeOver(LOG, 2).start()).isEqualTo(11);
  }

  @Test
  void oneDamagedCopyOfWhatWasNeverAcknowledgedHoldsNothingUp() throws Exception {
    writeAndStop("a");
    rot("a");
    cluster.start("a", "b", "c");
    assertThat(cluster.client().takeOver(LOG, 2).start()).isEqualTo(10);
  }

  @Test
  void aStoreThatWasSetAsideCountsAsDamagedAcrossRestarts() throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      client.to("c").pause();
      written.append(writer, 1);
      cluster.stop("a", "b", "c");
    }
    for (String node : List.of("a", "b")) {
      Path folder = cluster.node(node).disk.resolve("cluster-test");
      Files.move(
          folder.resolve("store"), Files.createDirectory(folder.resolve("damaged")).resolve("old"));
    }
    for (int start = 0; start < 2; start++) {
      cluster.start("a", "b", "c");
      assertThatThrownBy(cluster.client().store.takeOver(LOG, 2)::join)
          .hasMessageContaining("damaged on a, b");
      cluster.stop("a", "b", "c");
    }
  }

  @Test
  void aFormerMemberChecksItsOldCopyBeforeItJoinsAgain() throws Exception {
    cluster.add("d");
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 10);
    writer.append(LAST.getBytes(ISO_8859_1)).join();
    writeToThree(client, 2);
    Segment old = client.manifest(LOG).segments().get(client.manifest(LOG).placeOf(10));
    awaitRoundOfRepair("a");
    cluster.node("a").awaitRepair();
    cluster.start("d");
    cluster.guidance = cluster.guidance.withDrainOf("a");
    StorageCluster.await(() -> !isMember("a", 10, client));
    cluster.guidance = cluster.guidance.withoutDrainOf("a");
    awaitRoundOfRepair("a");
    StorageCluster.await(() -> filesWithLastEntry("a").size() >= 2);
    rot("a");

    cluster.guidance = cluster.guidance.withDrainOf("b");
    StorageCluster.await(() -> isMember("a", 10, client));

    long entry = old.entryOf(10);
    assertThat(client.store.own().bookies().read("a", old.ledger(), entry, entry + 1).join())
        .hasSize(1);
  }

  /** Each range that includes lost windows reads their entries again, and fails if that does. */
  @Test
  @ExpectedToFail(
      value = "A loss is reported only once the voters have confirmed the manifest",
      withExceptions = AssertionError.class)
  void aKnownLossIsReportedWithoutAQuorumOfVoters() throws Exception {
    giveUpAllEntries();
    Client client = cluster.client();
    awaitLoss(client, 11);

    client.documents.out = true;

    assertThatThrownBy(client.store.read(LOG, 11, 12)::join).hasCauseInstanceOf(LostEntries.class);
  }

  private static boolean isMember(String node, long index, Client client) {
    Manifest manifest = client.manifest(LOG);
    return manifest.segments().get(manifest.placeOf(index)).members().contains(node);
  }

  /** Each round ends by scrubbing all of so small a store, and the first may have begun earlier. */
  private void awaitRoundOfRepair(String node) throws Exception {
    for (int round = 0; round < 2; round++) {
      long began = System.nanoTime();
      StorageCluster.await(
          () -> Futures.millisSince(began) > cluster.node(node).storage().uncheckedMs() + 1);
    }
  }

  /** Node c gets a tombstone for each entry. Then a returns with all of them but entry 10. */
  private void returnWithEntriesThatWereGivenUp() throws Exception {
    giveUpAllEntries();
    try (Client client = cluster.client()) {
      cluster.start("a");
      client.takeOver(LOG, 3);
      // A node that ends its write-off only now distrusts the new segment, so the writer stays.
      cluster.node("a").awaitRepair();
      cluster.node("c").awaitRepair();
    }
  }

  private void giveUpAllEntries() throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      writer.append(LAST.getBytes(ISO_8859_1)).join();
      writer.append(new byte[] {1}).join();
      writeToThree(client, 2);
      awaitAllEntriesOn("a", client);
    }
    cluster.stop("a", "b", "c");
    rot("a");
    cluster.node("c").wipe();
    cluster.start("c");
    try (Client client = cluster.client()) {
      client.store.declareLost("a").join();
      client.store.declareLost("b").join();
      awaitLoss(client, 11);
    }
  }

  private void awaitReturnedEntriesOn(String node, Client client) throws Exception {
    Manifest manifest = client.manifest(LOG);
    Bookies bookies = client.store.own().bookies();
    for (long index : LongStream.range(0, 12).filter(each -> each != 10).toArray()) {
      Segment segment = manifest.segments().get(manifest.placeOf(index));
      long entry = segment.entryOf(index);
      StorageCluster.await(
          () ->
              bookies.read(node, segment.ledger(), entry, entry + 1).join().stream()
                  .anyMatch(read -> !read.isTombstone()),
          () -> "entry " + index + " on " + node);
    }
  }

  /** A receipt says only that two of the three members have an entry. */
  private void awaitAllEntriesOn(String node, Client client) throws Exception {
    Manifest manifest = client.manifest(LOG);
    Bookies bookies = client.store.own().bookies();
    for (Segment segment : manifest.segments()) {
      long end = Math.min(12, manifest.endOf(manifest.segments().indexOf(segment)));
      long entries = segment.entryOf(end);
      StorageCluster.await(
          () -> bookies.read(node, segment.ledger(), 0, entries).join().size() == entries);
    }
  }

  /** Ten entries go to all, and one more to these nodes. */
  private void writeAndStop(String... holders) throws Exception {
    cluster.start("a", "b", "c");
    try (Client client = cluster.client()) {
      LogWriter writer = writeToThree(client, 1);
      written.append(writer, 10);
      client.documents.out = true;
      client.links.keySet().stream()
          .filter(node -> !List.of(holders).contains(node))
          .forEach(node -> client.to(node).pause());
      writer.append(LAST.getBytes(ISO_8859_1));
      for (String node : holders) {
        StorageCluster.await(() -> !filesWithLastEntry(node).isEmpty());
      }
      cluster.stop("a", "b", "c");
    }
  }

  private LogWriter writeAndRotWhileRunning() throws Exception {
    cluster.start("a", "b", "c");
    LogWriter writer = writeToThree(cluster.client(), 1);
    writer.append(LAST.getBytes(ISO_8859_1)).join();
    for (String node : List.of("a", "b", "c")) {
      cluster.node(node).awaitRepair();
      StorageCluster.await(() -> filesWithLastEntry(node).size() == 2);
      rot(node);
    }
    return writer;
  }

  private void rot(String node) throws IOException {
    for (Path file : filesWithLastEntry(node)) {
      String rotten = Files.readString(file, ISO_8859_1).replace(LAST, LAST.replace('y', 'x'));
      Files.writeString(file, rotten, ISO_8859_1, StandardOpenOption.WRITE);
    }
  }

  private List<Path> filesWithLastEntry(String node) {
    return cluster.node(node).files("").stream()
        .filter(file -> !file.endsWith("ballast") && holdsLastEntry(file))
        .toList();
  }

  private static boolean holdsLastEntry(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).contains(LAST);
    } catch (IOException aFolderOrGone) {
      return false;
    }
  }
}
