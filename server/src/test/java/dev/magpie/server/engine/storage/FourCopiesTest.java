package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.Histories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Four members, of which three acknowledge and three end a log. */
@Tag("slow")
class FourCopiesTest extends FourCopiesFixture {
  @Test
  void receiptsAndTakeoversGoOnWithoutOneMember() throws Exception {
    cluster.stop("b");
    written.append(writer, 10);

    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void twoMembersGiveNoReceipt() throws Exception {
    cluster.stop("b", "c");

    assertThatThrownBy(written.append(writer)::join).hasMessageContaining("storage node b or c");
  }

  @Test
  void afterACrashOfAllALogGoesOnWithoutOneMemberAndWithAnOldDisk() throws Exception {
    acknowledgeTenWithoutCAndStopAll();
    cluster.node("a").rollBack();
    cluster.start("a", "b", "c");

    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void afterACrashOfAllALogGoesOnWithoutOneMemberAndWithADamagedDisk() throws Exception {
    acknowledgeTenWithoutCAndStopAll();
    setAsideTheStoreOf("a");
    cluster.start("a", "b", "c");

    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void theFourthIsAwaitedBeyondItsTimeBesideTwoDamagedDisks() throws Exception {
    acknowledgeTenWithoutCAndStopAll();
    setAsideTheStoreOf("a");
    setAsideTheStoreOf("b");
    cluster.start("a", "b", "c");
    Client next = cluster.client();

    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
          .hasMessageContaining("waiting for storage node");
    }
  }

  @Test
  void aRestartWhileAnotherMemberIsLostMakesNobodyWait() throws Exception {
    cluster.stop("a", "b");
    cluster.start("b");
    Client next = cluster.client();

    assertThat(next.store.takeOver(LOG, 2).join().start()).isEqualTo(10);
  }

  @Test
  void twoOldDisksLoseNothingThoughTheLastCopyStartsLate() throws Exception {
    acknowledgeTenWithoutCAndStopAll();
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c");

    assertThatThrownBy(cluster.client().store.takeOver(LOG, 2)::join)
        .hasMessageContaining("waiting for storage node d,");
    cluster.start("d");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void aFifthMachineHasTheFourthAwaitedBeyondItsTimeBesideTwoOldDisks() throws Exception {
    acknowledgeMoreWithoutCBesideEAndStopAll();
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c", "e");
    Client next = cluster.client();

    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
          .hasMessageContaining("waiting for storage node");
    }
    cluster.start("d");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  /** The objection is what d leaves when the two old disks held voters too. */
  @Test
  void aFourthWhoseDiskIsAheadOfTheMetadataIsAwaitedBeyondItsTime() throws Exception {
    acknowledgeTenWithoutCAndStopAll();
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c");
    Client next = cluster.client();
    new Histories(next.documents)
        .amendObjections(all -> all.put("d", Histories.Objection.METADATA_IS_OLDER))
        .join();

    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
          .hasMessageContaining("waiting for storage node");
    }
    cluster.start("d");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void aFifthMachineMakesNobodyWaitBesideOneOldDisk() throws Exception {
    acknowledgeMoreWithoutCBesideEAndStopAll();
    cluster.node("a").rollBack();
    cluster.start("a", "b", "c", "e");

    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  /** On a crowded machine e may be too slow for an entry, and is then done without for a while. */
  private void acknowledgeMoreWithoutCBesideEAndStopAll() throws Exception {
    own.documents.out = false;
    cluster.start("e");
    await(() -> own.store.health().of("e").isFit());
    Bookies bookies = own.store.own().bookies();
    await(() -> bookies.fenceAndRead("e", OwnFleet.TAILS_LEDGER, 0).join().entry() != null);
    own.documents.out = true;
    acknowledgeTenWithoutC();
    for (int tries = 0;
        tries < 2000 && bookies.extent("e", LOG, ledger()).join().entries() <= written.end();
        tries++) {
      written.append(writer, 1);
    }
    cluster.stop("a", "b", "d", "e");
  }

  @Test
  void aFourthThatComesTooLateKeepsAndReportsWhatTwoOldDisksHaveLost() throws Exception {
    acknowledgeTenWithoutC();
    written.append(writer, 1);
    cluster.stop("a", "b", "d");
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c");
    Client next = cluster.client();
    next.takeOver(LOG, 2);
    next.takeOver(LOG, 3);

    cluster.start("d");
    cluster.node("d").awaitRepair();

    assertThat(cluster.node("d").storage().waitingFor().toString()).contains("gone on without");
    assertThat(cluster.node("d").files("lost-segments/" + ledger() + ".entries")).hasSize(1);
  }

  @Test
  void aFourthThatComesLateWithEntriesThatHadNoReceiptReportsNothing() throws Exception {
    put(AFTER_THE_RESUME, 5, "d");
    cluster.stop(FOUR);
    cluster.start("a", "b", "c");
    cluster.client().takeOver(LOG, 2);

    cluster.start("d");
    cluster.node("d").awaitRepair();

    assertThat(cluster.node("d").storage().waitingFor()).isEmpty();
  }

  @Test
  void aFourthThatWasAwaitedInAnEarlierTakeoverGetsItsTimeAgain() throws Exception {
    Client next = cluster.client();
    cluster.stop("a", "b");
    cluster.start("a", "b");
    next.to("d").reset(1);
    next.takeOver(LOG, 2).close();
    next.to("d").reset(cluster.node("d").port);
    writeTenTo(3, FOUR);

    acknowledgeTenWithoutC();
    cluster.stop("a", "b");
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c");
    next.to("d").reset(1);

    assertThatThrownBy(next.store.takeOver(LOG, 4)::join)
        .hasMessageContaining("waiting for storage node d,");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void theNodeThatGaveTheReceiptsAwaitsTheFourthBeyondItsTime() throws Exception {
    acknowledgeTenWithoutCAndStopAll();
    writer.close();
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b", "c");
    own.documents.out = false;

    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(own.store.takeOver(LOG, 2)::join)
          .hasMessageContaining("waiting for storage node");
    }
    cluster.start("d");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void theFourthIsAwaitedBeyondItsTimeIfTwoDisksAreKnownToBeBad() throws Exception {
    Client next = cluster.client();
    Histories histories = new Histories(next.documents);
    for (String node : FOUR) {
      await(
          () ->
              histories.read(node, true).join().history().progress().values().stream()
                  .anyMatch(progress -> progress.entries() == 11));
    }
    acknowledgeTenWithoutCAndStopAll();
    cluster.node("a").wipe();
    cluster.node("b").wipe();
    cluster.start("a", "b", "c");

    // Each try lasts a second and a half, and the fourth's time is five seconds.
    for (int tries = 0; tries < 5; tries++) {
      assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
          .hasMessageContaining("waiting for storage node");
    }
    cluster.start("d");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void aLogThatHasLostTwoMembersGoesOnOnceOneIsGivenUp() throws Exception {
    cluster.stop("a", "b");
    cluster.start("e");
    Client next = cluster.client();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join)
        .hasMessageContaining("storage node a or b");

    next.store.declareLost("a").join();
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void theNumberOfCopiesChangesUnderAWriter() throws Exception {
    Client client = cluster.client();
    LogWriter next = client.takeOver(LOG, 2);
    for (int wanted : new int[] {3, 4}) {
      copies = wanted;
      await(
          () -> {
            written.append(next, 1);
            return next.copies() == wanted
                && client.manifest(LOG).segments().stream()
                    .anyMatch(
                        s -> s.ledger() == next.mark().segment() && s.members().size() == wanted);
          });
      written.append(next, 10);
    }
    client.close();

    // The closed segment of three members does not hold this up.
    cluster.stop(FOUR);
    cluster.start("a", "b", "c");
    assertTheLogGoesOnWithAllThatWasAcknowledged();
  }

  @Test
  void aFourthMemberNeedsNoHeirOnceTheClusterKeepsThreeCopies() throws Exception {
    copies = 3;
    Client client = cluster.client();
    cluster.guidance = cluster.guidance.withDrainOf("a");
    written.append(client.takeOver(LOG, 2), 10);

    await(() -> client.manifest(LOG).segmentsOn("a") == 0);
    assertThat(client.manifest(LOG).segments().get(0).members())
        .containsExactlyInAnyOrder("b", "c", "d");
    written.check(client.store, 0);
  }

  @Test
  void aFourthMemberStaysUntilTheOtherThreeAreWhole() throws Exception {
    cluster.stop("c");
    written.append(writer, 10);
    copies = 3;
    Client client = cluster.client();
    cluster.guidance = cluster.guidance.withDrainOf("a");
    client.takeOver(LOG, 2);

    awaitTheEndOrAStallOfTheDrainOfA(client, "c");
    assertThat(client.manifest(LOG).segments().get(0).members()).contains("a");

    cluster.start("c");
    await(() -> client.manifest(LOG).segmentsOn("a") == 0);
    cluster.stop("a", "b", "d");
    checkHeldBy("c", written);
  }

  @Test
  void aDrainNamesTheHeirThatItWaitsFor() throws Exception {
    Client client = cluster.client();
    cluster.guidance = cluster.guidance.withDrainOf("a");
    client.takeOver(LOG, 2);

    awaitTheEndOrAStallOfTheDrainOfA(client, "e");
    assertThat(client.manifest(LOG).segments().get(0).members()).contains("a");

    cluster.start("e");
    await(() -> client.manifest(LOG).segmentsOn("a") == 0);
    await(() -> cluster.node("b").storage().waitingFor().isEmpty());
  }

  @Test
  void twoLostMachinesOfFiveCanBeDrained() throws Exception {
    Client client = cluster.client();
    client.takeOver(LOG, 2);
    cluster.node("c").awaitRepair();
    cluster.stop("a", "b");
    cluster.start("e");
    client.store.declareLost("a").join();
    copies = 3;
    cluster.guidance = cluster.guidance.withDrainOf("a").withDrainOf("b");
    client.takeOver(LOG, 3);

    await(() -> client.manifest(LOG).segmentsOn("a") + client.manifest(LOG).segmentsOn("b") == 0);
    checkHeldBy("e", written);
  }

  private void awaitTheEndOrAStallOfTheDrainOfA(Client client, String awaited) throws Exception {
    String reason = "storage on b cannot end the drain of a: waiting for storage node " + awaited;
    await(
        () ->
            !client.manifest(LOG).segments().get(0).members().contains("a")
                || cluster.node("b").storage().waitingFor().contains(reason));
  }

  @Test
  void aClosedSegmentIsReadFromAnyOneMember() throws Exception {
    cluster.client().takeOver(LOG, 2);

    for (String node : FOUR) {
      checkHeldBy(node, written);
    }
  }

  private void acknowledgeTenWithoutCAndStopAll() throws Exception {
    acknowledgeTenWithoutC();
    cluster.stop("a", "b", "d");
  }

  /** No mark records those ten, and the disks of a and b have a snapshot from before them. */
  private void acknowledgeTenWithoutC() throws Exception {
    Stream.of(FOUR).forEach(node -> cluster.node(node).documents().out = true);
    cluster.stop("c");
    cluster.node("a").snapshot();
    cluster.node("b").snapshot();
    written.append(writer, 10);
  }

  private void setAsideTheStoreOf(String node) throws Exception {
    Path folder = cluster.node(node).disk.resolve("cluster-test");
    Files.move(
        folder.resolve("store"), Files.createDirectory(folder.resolve("damaged")).resolve("old"));
  }

  private void assertTheLogGoesOnWithAllThatWasAcknowledged() throws Exception {
    Client next = cluster.client();
    LogWriter successor = next.takeOver(LOG, 9);
    assertThat(successor.start()).isEqualTo(written.end());
    written.append(successor, 10);
    written.check(next.store, 0);
  }
}
