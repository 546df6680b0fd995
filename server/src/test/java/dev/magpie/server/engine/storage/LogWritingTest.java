package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.FaultyDocuments.Fate;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class LogWritingTest extends StorageFixture {
  private final Written written = new Written(LOG, 20_000);

  @Test
  void aNewWriterContinuesAndFencesTheOld() throws Exception {
    cluster.start("a", "b", "c");
    Client one = cluster.client();
    Client two = cluster.client();
    LogWriter old = one.takeOver(LOG, 1);
    assertThat(old.start()).isZero();
    written.append(old, 300);

    LogWriter next = two.takeOver(LOG, 3);
    assertThat(next.start()).isEqualTo(300);
    assertThatThrownBy(written.append(old)::join).hasMessageContaining("was taken over");
    assertThatThrownBy(written.append(old)::join).hasMessageContaining("was taken over");
    assertThatThrownBy(one.store.takeOver(LOG, 2)::join).hasMessageContaining("epoch 3");

    written.append(next, 300);
    written.check(one.store, 0);
    written.check(two.store, 299);
    assertThat(two.takeOver(LOG, 3).start()).isEqualTo(600);
  }

  @Test
  void trialWritesChangeNothingInTheLog() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = client.takeOver(LOG, 1);
    written.append(writer, 300);
    for (int round = 0; round < 50; round++) {
      writer.tryDisks();
      Thread.sleep(50);
    }
    await(writer::tryDisks);

    assertThat(cluster.client().takeOver(LOG, 2).start()).isEqualTo(300);
    written.check(client.store, 0);
  }

  @Test
  void aWriterFollowsOnlyTheLastBeforeIt() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    DurableMark first = client.takeOver(LOG, 1).mark();
    DurableMark second = client.takeOver(LOG, 1).mark();

    LogWriter third = client.takeOver(LOG, 2);
    assertThat(third.follows(second)).isTrue();
    assertThat(third.follows(first)).isFalse();
  }

  @Test
  void takesEntriesOfEverySize() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = client.takeOver(LOG, 1);
    byte[] largest = new byte[LogStore.MAX_ENTRY_BYTES];
    new Random(1).nextBytes(largest);
    writer.append(new byte[0]);
    // A burst that is larger than any buffer on the way.
    Futures.all(IntStream.range(0, 20).mapToObj(i -> writer.append(largest)).toList()).join();

    assertThat(client.takeOver(LOG, 2).start()).isEqualTo(21);
    assertThat(client.store.read(LOG, 0, 1).join()).containsExactly(new byte[0]);
    assertThat(Arrays.equals(client.store.read(LOG, 20, 21).join().get(0), largest)).isTrue();
  }

  @Test
  void rollsOverBySizeAndByAge() throws Exception {
    cluster.settings =
        new LogSettings(3, 1 << 20, log -> Duration.ofSeconds(log.equals(LOG) ? 3600 : 1));
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    client.takeOver("aging", 1).append(new byte[1]).join();
    LogWriter writer = client.takeOver(LOG, 1);
    while (client.manifest(LOG).segments().size() < 6) {
      written.append(writer, 16);
    }
    await(() -> client.manifest("aging").segments().size() == 2);

    written.check(cluster.client().store, 0);
    assertThat(cluster.client().takeOver(LOG, 2).start()).isEqualTo(written.end());
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST", "ANSWER_LOST"})
  void goesOnWhenTheMetadataStoreFailsInMidRollOver(Fate fate) throws Exception {
    cluster.segmentBytes(1 << 20);
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    client.documents.writes =
        name -> {
          client.documents.out = name.startsWith("logs/");
          return client.documents.out ? fate : Fate.ANSWERED;
        };
    while (!client.documents.out) {
      written.append(writer, 16);
    }
    written.append(writer, 200);

    Client other = cluster.client();
    LogWriter next = other.takeOver(LOG, 2);
    assertThat(next.start()).isEqualTo(written.end());
    client.documents.writes = name -> Fate.ANSWERED;
    client.documents.out = false;
    assertThatThrownBy(written.append(writer)::join).hasMessageContaining("was taken over");
    written.append(next, 10);
    written.check(other.store, 0);
  }

  @Test
  void aDeposedWriterCannotReturnThroughForgottenFencesOrARollOver() throws Exception {
    cluster.start("a", "b", "c");
    Client one = cluster.client();
    LogWriter old = writeToThree(one, 1);
    written.append(old, 10);
    Client two = cluster.client();
    LogWriter next = two.takeOver(LOG, 2);
    written.append(next, 10);
    one.documents.out = true;
    cluster.stop("a", "b", "c");
    cluster.start("a", "b", "c");

    Segment first = two.manifest(LOG).segments().get(0);
    LedgerEntry late = LedgerEntry.of(first.ledger(), 11, 10, 0, new byte[1]);
    for (String node : first.members()) {
      assertThat(one.store.own().bookies().append(node, late).join())
          .isEqualTo(Bookies.Added.REFUSED);
    }
    CompletableFuture<Void> append = written.append(old);
    one.documents.out = false;
    assertThatThrownBy(append::join).hasMessageContaining("was taken over");
    written.append(next, 10);
    written.check(one.store, 0);
  }

  @Test
  void aStaleReaderDoesNotSeeAnEntryThatWasCutOff() throws Exception {
    cluster.start("a", "b", "c");
    Client one = cluster.client();
    LogWriter old = writeToThree(one, 1);
    written.append(old, 10);
    Client reader = cluster.client();
    written.check(reader.store, 0);
    one.to("b").pause();
    one.to("c").pause();
    written.append(old);
    long ledger = one.manifest(LOG).openLedger();
    await(() -> !reader.store.own().bookies().read("a", ledger, 11, 12).join().isEmpty());

    Client two = cluster.client();
    two.to("a").reset(1);
    LogWriter next = two.takeOver(LOG, 2);
    assertThat(next.start()).isEqualTo(10);
    written.append(next, 1);
    reader.to("b").pause();
    reader.to("c").pause();
    Futures.after(500).thenRun(reader.to("b")::resume);
    written.check(reader.store, 10);
  }

  @Test
  void aPausedNodeHoldsUpNeitherWritesNorTakeoverNorReads() throws Exception {
    cluster.start("a", "b", "c");
    Client one = cluster.client();
    Client two = cluster.client();
    LogWriter old = writeToThree(one, 1);
    one.to("a").pause();
    two.to("a").pause();
    written.append(old, 2500);
    await(() -> old.copies() == 2);

    long began = System.nanoTime();
    LogWriter next = two.store.takeOver(LOG, 2).join();
    long takeoverMs = Futures.millisSince(began);
    written.check(two.store, 0);
    System.out.printf(
        "takeover %d ms, then 50 MB read in %d ms%n",
        takeoverMs, Futures.millisSince(began) - takeoverMs);
    assertThat(next.start()).isEqualTo(2500);
    assertThat(takeoverMs).as("less than any timeout").isLessThan(2000);
  }

  @Test
  void goesOnWithTwoCopiesAndReturnsToThree() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    written.append(writeToThree(client, 1), 100);
    cluster.stop("c");
    LogWriter writer = client.takeOver(LOG, 2);
    written.append(writer, 100);
    await(() -> writer.copies() == 2);

    cluster.start("c");
    await(() -> writer.copies() == 3);
    cluster.node("c").awaitRepair();
    checkHeldBy("c", written);
  }

  @Test
  void leavesAConnectionThatStaysOpenButBringsNoAnswers() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    client.to("c").stall();
    await(() -> writer.copies() == 2);
    written.append(writer, 100);

    await(() -> writer.copies() == 3);
    written.check(client.store, 0);
  }

  @Test
  void survivesARollingRestartAndThenAFailure() throws Exception {
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    for (String node : List.of("a", "b", "c")) {
      long before = client.manifest(LOG).openLedger();
      cluster.stop(node);
      written.append(writer, 50);
      cluster.start(node);
      await(() -> client.manifest(LOG).openLedger() > before && writer.copies() == 3);
    }
    written.append(writer, 50);
    client.close();
    cluster.stop("a");

    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(200);
    written.check(next.store, 0);
  }

  @Test
  void putsCopiesOnDifferentMachines() throws Exception {
    cluster.add("a1", "a2", "b");
    Client early = cluster.client();
    assertThatThrownBy(early.store.takeOver(LOG, 1)::join)
        .hasMessageContaining("on 3 different machines; so far they are on 2");
    assertThat(early.store.waitingFor()).hasSize(1);

    cluster.add("c");
    cluster.start("a1", "a2", "b");
    Client client = cluster.client();
    written.append(client.takeOver(LOG, 1), 1);
    assertThat(client.manifest(LOG).segments().get(0).members()).hasSize(3).contains("b", "c");
  }

  @Test
  void doesNotCountANodeTwiceWhenItHasAnothersAddress() throws Exception {
    cluster.add("a", "b", "c");
    cluster.start("a");
    Client client = cluster.client();
    client.to("b").reset(cluster.node("a").port);
    await(() -> client.store.health().of("a").isUp());

    assertThatThrownBy(client.store.takeOver(LOG, 1)::join).hasMessageContaining("waiting for");
  }

  @Test
  void worksOnOneNodeIfToldTo() throws Exception {
    cluster.settings = new LogSettings(1, 1 << 20, log -> Duration.ofHours(1));
    cluster.start("a");
    Client client = cluster.client();
    written.append(client.takeOver(LOG, 1), 100);
    cluster.stop("a");
    cluster.start("a");

    assertThat(client.takeOver(LOG, 2).start()).isEqualTo(100);
    written.check(client.store, 0);
  }
}
