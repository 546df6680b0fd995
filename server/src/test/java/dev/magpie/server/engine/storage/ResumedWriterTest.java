package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.History;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Progress;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A log's writer runs on a machine that is resumed from a snapshot of its memory. It remembers ten
 * entries. The five that it had acknowledged after the snapshot are put on its members by hand.
 */
@Tag("slow")
class ResumedWriterTest extends OldMetadataFixture {
  private static final byte[] FORGOTTEN = {1};
  private static final byte[] AFTER_THE_RESUME = {2};

  @BeforeEach
  void startCluster() throws Exception {
    cluster.start(ALL);
  }

  @Test
  void oneOfThreeMembersKeepsItFromConfirmingItsOldEnd() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    client.documents.out = false;
    cluster.node("b").documents().out = true;
    cluster.stop("c");
    assertThat(writer.confirmEnd().join()).isEqualTo(10);

    send(client, FORGOTTEN, 5, "b");

    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("put back");
  }

  @Test
  void theMarksOfASilentMemberKeepItFromConfirmingItsOldEnd() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    send(client, FORGOTTEN, 5, "b");
    await(() -> recordedBy("b") == 16);
    cluster.stop("b");
    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("out of reach");

    client.documents.out = false;
    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("put back");
  }

  @Test
  void itConfirmsNoEndInASegmentThatOnlyASilentMemberKnowsToBeClosed() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    rollOverAtTen(cluster.client().store, "b");
    cluster.stop("b");
    client.documents.out = false;

    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("put back");
  }

  /** Member c reaches the voters and the other nodes all the time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itAcknowledgesNothingThroughAMemberWhoseLinkWasCut(boolean fromTheStart) throws Exception {
    Client client = cluster.client();
    if (fromTheStart) {
      client.to("c").reset(1);
    }
    LogWriter writer = fromTheStart ? client.takeOver(LOG, 1) : writeTen(client);
    client.documents.out = true;
    client.to("c").reset(1);
    // The length of the cut is the fault.
    Thread.sleep(6000);
    cluster.stop("b");
    client.to("c").reset(cluster.node("c").port);

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("waiting for");
  }

  /** The resumed writer's append is sent by hand. Member c hears the writer's probes throughout. */
  @Test
  void aFullMemberThatWasLeftOutRefusesOnlyAWriterThatHasForgottenThat() throws Exception {
    cluster.stop("c");
    cluster.node("c").maxStoredBytes = 1 << 20;
    cluster.start("c");
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    while (!client.store.health().of("c").isFull()) {
      written.append(writer, 16);
    }
    written.append(writer, 10);

    await(() -> sendMarker(client.store, writer.mark().segment(), "c") == Added.FENCED);
    cluster.stop("b");
    written.append(writer, 10);
  }

  /** Member c syncs nothing, so it is sent only so many entries. It hears the probes throughout. */
  @Test
  void aMemberThatLagsRefusesAWriterThatHasForgottenWhatItWasNotSent() throws Exception {
    Client client = cluster.client();
    try (ThreadLoop loop = new ThreadLoop("lagging", ThreadLoop.HALT)) {
      LogWriter writer =
          writerWhoseRequestsHang(client, loop, ResumedWriterTest::isForgottenEntryForC);
      Futures.all(Stream.generate(() -> writer.append(FORGOTTEN)).limit(1100).toList()).join();

      await(() -> sendMarker(client.store, writer.mark().segment(), "c") == Added.FENCED);
    }
  }

  /** Member c is sent every entry, and turns each away, as a disk does that is too far behind. */
  @Test
  void aMemberThatFailsItsAppendsRefusesAWriterThatHasForgottenThem() throws Exception {
    Client client = cluster.client();
    try (ThreadLoop loop = new ThreadLoop("failing", ThreadLoop.HALT)) {
      LogWriter writer =
          writerWhoseRequestsGive(
              completedFuture(Added.FAILED), client, loop, ResumedWriterTest::isForgottenEntryForC);
      writer.append(FORGOTTEN).join();

      await(() -> sendMarker(client.store, writer.mark().segment(), "c") == Added.FENCED);
    }
  }

  private static boolean isForgottenEntryForC(String method, Object[] arguments) {
    return method.equals("append")
        && arguments[0].equals("c")
        && Arrays.equals(((LedgerEntry) arguments[1]).payload(), FORGOTTEN);
  }

  /** Its senders' retries go out to b before it sees that b is silent. */
  @Test
  void itsNewEntriesDoNotPassForThoseThatASilentMemberHasRecorded() throws Exception {
    Client client = cluster.client("a");
    LogWriter writer = writeTen(client);
    send(client, FORGOTTEN, 5, "b");
    await(() -> recordedBy("b") == 16);
    cluster.stop("c");
    client.to("b").pause();
    List<CompletableFuture<Void>> retries =
        Stream.generate(() -> writer.append(AFTER_THE_RESUME)).limit(5).toList();
    cluster.start("c");
    client.documents.out = false;

    assertThatThrownBy(retries.get(0)::join).hasMessageContaining("put back");
  }

  /** The writer's machine holds no copy, and no mark shows the entries. */
  @Test
  void itClosesNoSegmentBeforeTwoMembersHaveSaidWhereItEnds() throws Exception {
    cluster.segmentBytes(1);
    Client client = cluster.client();
    AtomicLong asked = new AtomicLong();
    try (ThreadLoop loop = new ThreadLoop("unanswered", ThreadLoop.HALT)) {
      LogWriter writer =
          writerWhoseRequestsHang(
              client,
              loop,
              (method, arguments) -> method.equals("extent") && asked.incrementAndGet() <= 3);
      Stream.of(ALL).forEach(node -> cluster.node(node).documents().out = true);
      client.manifest(LOG);
      client.documents.out = true;
      written.append(writer, 10);
      send(client, FORGOTTEN, 5, "b", "c");
      client.documents.out = false;

      await(() -> writer.hasFailed() || writer.mark().segment() != writer.mark().writer());
      assertTheForgottenEntriesAreKept(cluster.client());
    }
  }

  /** A writer that is resumed to this moment cannot know how long c has been left out. */
  @Test
  void aMemberThatMissedTheStartOfASegmentGetsNoneOfIt() throws Exception {
    Client client = cluster.client();
    client.to("c").reset(1);
    await(() -> !client.store.health().of("c").isUp());
    LogWriter writer = client.takeOver(LOG, 1);
    client.documents.out = true;
    written.append(writer, 10);
    send(client, FORGOTTEN, 5, "b");
    client.to("b").reset(1);
    client.to("c").reset(cluster.node("c").port);

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("waiting for");
  }

  /**
   * The others have taken the log from its writer on c. Member a stands for one that is then
   * resumed, and so knows neither of that nor of the silence: it is kept in touch by hand.
   */
  @Test
  void aWriterThatWasCutOffAcknowledgesNothingThroughAResumedMember() throws Exception {
    Client own = cluster.node("c").client();
    LogWriter writer = writeToThree(own, 1);
    written.append(writer, 10);
    awaitTenOnAll();
    own.documents.out = true;
    own.to("a").reset(1);
    own.to("b").reset(1);
    assertThat(sendMarker(cluster.client().store, writer.mark().segment(), "a"))
        .isEqualTo(Added.SYNCED);
    // The length of the cut is the fault.
    Thread.sleep(6000);
    own.to("a").reset(cluster.node("a").port);

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("waiting for");
  }

  @Test
  void aWriterThatHasForgottenNothingGoesOnThroughSuchAMemberInANewSegment() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    client.documents.out = false;
    client.to("c").reset(1);
    written.append(writer, 10);
    Thread.sleep(6000);
    cluster.stop("b");
    client.to("c").reset(cluster.node("c").port);

    written.append(writer, 10);
    written.check(client.store, 0);
  }

  @Test
  void itWritesOverNoEntry() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    send(client, FORGOTTEN, 5, ALL);

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("taken over");
    assertTheForgottenEntriesAreKept(cluster.client());
  }

  /** It rolled over before its next entry, so the old ledger has none that it could contradict. */
  @Test
  void itAddsNothingToASegmentThatItHasClosedSinceTheSnapshot() throws Exception {
    LogWriter writer = writeTen(cluster.client());
    LedgerLogStore forgotten = cluster.client().store;
    long ledger = forgotten.own().create(LOG, true).join();
    Segment next = new Segment(ledger, 10, List.of(ALL));
    Manifest rolled = forgotten.manifests().update(LOG, old -> old.continuedBy(next, 1)).join();
    forgotten.own().deliverTail(LOG, rolled).join();

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("taken over");
  }

  /** Its machine went down once the manifest had the new segment, and before it sent the tail. */
  @Test
  void aResumedWriterAddsNothingToASegmentThatItClosedJustBeforeItWentDown() throws Exception {
    LogWriter writer = writeTen(cluster.client());
    announceARollOver(writer);
    rollOverAtTen(cluster.client().store, ALL);

    assertTheNextEntryIsRefusedOrKept(writer);
  }

  /** It would count that roll-over as the one that it has forgotten, and get past the members. */
  @Test
  void itAnnouncesNoRollOverOfASegmentThatIsClosed() throws Exception {
    cluster.segmentBytes(1000);
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    rollOverAtTen(cluster.client().store, ALL);
    client.documents.out = false;
    await(writer::hasFailed);

    // The members would refuse these after an announcement.
    for (String node : ALL) {
      assertThat(sendMarker(client.store, writer.mark().segment(), node)).isEqualTo(Added.SYNCED);
    }
  }

  /** The same with a real roll-over. Here it is the resumed writer's entry that is sent by hand. */
  @Test
  void theMembersKnowOfARollOverBeforeTheManifestDoes() throws Exception {
    cluster.segmentBytes(5000);
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    long ledger = writer.mark().segment();
    client.documents.answerDelays =
        name -> name.equals("logs/" + LOG) ? new CompletableFuture<>() : completedFuture(null);
    client.documents.out = true;
    written.append(writer, 20);
    client.documents.out = false;
    Client resumed = cluster.client();
    await(() -> resumed.manifest(LOG).openLedger() != ledger);

    LedgerEntry next = LedgerEntry.of(ledger, 21, 20, 0, AFTER_THE_RESUME);
    for (String node : ALL) {
      assertThat(resumed.store.own().bookies().append(node, next).join()).isEqualTo(Added.FENCED);
    }
    // The writer that remembers goes on, though it never hears what became of the manifest.
    written.append(writer, 10);
    assertNothingIsLost();
  }

  /**
   * The old members may have such an entry already, so the announcement would not keep a resumed
   * writer from acknowledging it. Here no ledger gets it, and the writer waits for as long as it
   * may.
   */
  @Test
  void aRollOverWaitsForItsPendingEntriesToReachTheNewLedger() throws Exception {
    cluster.segmentBytes(1);
    Client client = cluster.client();
    CompletableFuture<Long> announcedNanos = new CompletableFuture<>();
    try (ThreadLoop loop = new ThreadLoop("lossy", ThreadLoop.HALT)) {
      LogWriter writer =
          writerWhoseRequestsHang(
              client,
              loop,
              (method, arguments) -> {
                if (method.equals("append") && arguments[1] instanceof LedgerEntry entry) {
                  if (Arrays.equals(entry.payload(), FORGOTTEN)) {
                    return true;
                  }
                  if (entry.id() > 0) {
                    announcedNanos.complete(System.nanoTime());
                  }
                }
                return false;
              });
      CompletableFuture<Long> recordedNanos = new CompletableFuture<>();
      client.documents.delays =
          name ->
              completedFuture(
                  name.equals("logs/" + LOG) && recordedNanos.complete(System.nanoTime()));
      CompletableFuture<Void> pending = writer.append(FORGOTTEN);

      assertThat(Duration.ofNanos(recordedNanos.join() - announcedNanos.join()))
          .isGreaterThan(Duration.ofMillis(150));
      assertThat(pending).isNotDone();
    }
  }

  /**
   * Member c had none of the old ledger. The tail skips a, which stands for the resumed machine.
   */
  @Test
  void aResumedWriterAddsNothingThroughAMemberThatHasTheTailButNothingOfTheOldLedger()
      throws Exception {
    // Or its repair might fetch the old ledger before the tail comes.
    cluster.node("c").documents().out = true;
    Client client = cluster.client();
    client.to("c").reset(1);
    LogWriter writer = client.takeOver(LOG, 1);
    client.documents.out = true;
    written.append(writer, 10);
    Client forgotten = cluster.client();
    forgotten.to("a").reset(1);
    Manifest rolled = rollOverAtTen(forgotten.store, "b", "c");
    forgotten.store.own().deliverTail(LOG, rolled).join();
    cluster.node("c").documents().out = false;
    client.to("b").reset(1);
    client.to("c").reset(cluster.node("c").port);

    assertTheNextEntryIsRefusedOrKept(writer);
  }

  @Test
  void anEntryThatIsSentAgainIsTaken() throws Exception {
    Client client = cluster.client();
    writeTen(client);
    send(client, FORGOTTEN, 5, "a", "a");
  }

  /** The member that has them has restarted, so it refuses appends without looking at them. */
  @Test
  void itDoesNotCloseItsSegmentBelowWhatAMemberHasRecorded() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    send(client, FORGOTTEN, 5, "a", "b");
    await(() -> recordedBy("b") == 16);
    cluster.stop("b");
    cluster.start("b");

    client.documents.out = false;
    await(() -> writer.hasFailed() || writer.mark().segment() != writer.mark().writer());
    assertTheForgottenEntriesAreKept(cluster.client());
  }

  /** The bookie on its own machine went back with it, and would take other bytes for those ids. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsOwnBookieIsLeftWithNoWrongBytes(boolean restartedBeforeItNotices) throws Exception {
    Client own = cluster.node("a").client();
    LogWriter writer = writeToThree(own, 1);
    written.append(writer, 10);
    awaitTenOnAll();
    LogWriter other = own.takeOver("other", 1);
    own.documents.out = true;
    addMarksThatAHasForgotten();
    send(own, FORGOTTEN, 5, "b", "c");
    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("taken over");

    Client next = cluster.client();
    next.to("c").pause();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("waiting for");
    next.to("c").resume();
    next.to("a").pause();
    assertTheForgottenEntriesAreKept(next);
    next.to("a").reset(cluster.node("a").port);

    if (restartedBeforeItNotices) {
      cluster.stop("a");
      cluster.start("a");
    } else {
      cluster.node("a").documents().out = false;
      await(() -> historyOf("a").runs().size() > 1);
      assertThatThrownBy(other.append(AFTER_THE_RESUME)::join)
          .hasMessageContaining("writer of log");
    }
    next.takeOver("other", 2);
    cluster.node("a").awaitRepair();
    Client reader = cluster.client();
    reader.to("b").reset(1);
    reader.to("c").reset(1);
    assertThat(reader.store.read(LOG, 10, 11).join()).containsExactly(FORGOTTEN);
  }

  /** The snapshot has five entries that no mark had recorded, and their other copy is gone. */
  @Test
  void aResumedBookieKeepsWhatItHadBeforeTheSnapshot() throws Exception {
    Client client = cluster.client();
    writeTen(client);
    cluster.node("a").documents().out = true;
    addMarksThatAHasForgotten();
    send(client, FORGOTTEN, 5, "a", "b");
    cluster.stop("b");
    cluster.node("b").wipe();
    cluster.start("b");

    cluster.node("a").documents().out = false;
    await(() -> historyOf("a").runs().size() > 1);
    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(15);
    assertThat(next.store.read(LOG, 10, 11).join()).containsExactly(FORGOTTEN);
  }

  /** The writer's next entry is sent by hand, since a writer waits ten seconds to give up. */
  @Test
  void aMemberThatWasAwayForLongTakesNoMoreOfItsLedger() throws Exception {
    Client client = cluster.client();
    long ledger = writeTen(client).mark().segment();
    send(client, FORGOTTEN, 5, "b");
    cluster.node("c").skipped = Duration.ofMinutes(1);

    LedgerEntry next = LedgerEntry.of(ledger, 11, 10, 0, AFTER_THE_RESUME);
    assertThat(client.store.own().bookies().append("c", next).join()).isEqualTo(Added.REFUSED);
    await(() -> client.store.health().of("c").refuses(ledger));
    assertThat(client.store.own().bookies().append("c", next).join()).isEqualTo(Added.REFUSED);
  }

  @Test
  void aMemberThatWasCutOffForLongTakesNoMoreOfItsLedger() throws Exception {
    Client client = cluster.client();
    long ledger = writeTen(client).mark().segment();
    List.of("a", "b").forEach(node -> cluster.node("c").client().to(node).reset(1));
    await(() -> !cluster.node("c").store().health().reachesHalfOfTheMachines().join());
    keepFromTheMetadataForLong("c");

    LedgerEntry next = LedgerEntry.of(ledger, 11, 10, 0, AFTER_THE_RESUME);
    assertThat(client.store.own().bookies().append("c", next).join()).isEqualTo(Added.REFUSED);
  }

  /** Without the voters, the sessions of the other side seem to last for ever. */
  @Test
  void aMemberOnTheSmallerSideOfASplitInACrowdTakesNoMoreOfItsLedger() throws Exception {
    assertThatCIsOutOfTouchBesideDAlone(Crowd.SMALL, "e", "f", "g", "h", "i", "j");
  }

  @Test
  void norDoesItTakeALedgerThatItHasNeverHeardOf() throws Exception {
    assertThat(sendFirstEntryToTheSmallerSide()).isEqualTo(Added.REFUSED);
  }

  @Test
  @ExpectedToFail(
      value = "A resumed writer that has gone on without this member sends the same",
      withExceptions = AssertionError.class)
  void anIdleLogGoesOnWithoutTheVotersAndMostMachines() throws Exception {
    assertThat(sendFirstEntryToTheSmallerSide()).isEqualTo(Added.SYNCED);
  }

  private Added sendFirstEntryToTheSmallerSide() throws Exception {
    String[] more = {"e", "f", "g", "h", "i", "j"};
    startFourAnd(Crowd.SMALL, more);
    Client client = cluster.client();
    long ledger = client.store.own().create(LOG, false).join();
    cutCOffFromABAnd(more);
    keepFromTheMetadataForLong("c");
    return sendMarker(client.store, ledger, "c");
  }

  @Test
  void itSaysThatItWaitsForTheVoters() throws Exception {
    startFourAnd(0, "e");
    cutCOffFromABAnd("e");
    keepFromTheMetadataForLong("c");

    await(() -> cluster.node("c").storage().waitingFor().toString().contains("reaches the voters"));
  }

  @Test
  void withFourCopiesItNeedsNeitherTheVotersNorHalfOfTheMachines() throws Exception {
    cluster.copies(() -> 4, () -> false);
    startFourAnd(0, "e");
    Client client = cluster.client();
    long ledger = client.store.own().create(LOG, false).join();
    cutCOffFromABAnd("e");
    keepFromTheMetadataForLong("c");

    assertThat(sendMarker(client.store, ledger, "c")).isEqualTo(Added.SYNCED);
  }

  @Test
  void aMemberOnEitherSideOfAnEvenSplitTakesNoMoreOfItsLedger() throws Exception {
    assertThatCIsOutOfTouchBesideDAlone(0);
  }

  @Test
  void anIdleMemberOfACrowdThatLacksOnlyTheVotersWasNotAway() throws Exception {
    cluster.stop(ALL);
    cluster.bystanders = Crowd.SMALL;
    cluster.start("a", "b", "c", "d", "e", "f", "g", "h", "i");
    long ledger = cluster.client().store.own().create(LOG, false).join();
    keepFromTheMetadataForLong("c");

    assertThat(sendMarker(cluster.client().store, ledger, "c")).isEqualTo(Added.SYNCED);
  }

  /** With long windows a log can be idle for minutes, and results must go on without the voters. */
  @Test
  void anIdleMemberThatLacksOnlyTheVotersWasNotAway() throws Exception {
    LogWriter writer = writeTen(cluster.client());
    cluster.stop("a");
    keepFromTheMetadataForLong("c");

    written.append(writer, 1);
  }

  @Test
  void anIdleMemberThatLacksTheVotersAndHalfOfTheMachinesWasNotAway() throws Exception {
    cluster.stop(ALL);
    cluster.start("a", "b", "c", "d");
    Client client = cluster.client();
    long ledger = client.store.own().create(LOG, false).join();
    cluster.stop("a", "d");
    keepFromTheMetadataForLong("c");

    assertThat(sendMarker(client.store, ledger, "c")).isEqualTo(Added.SYNCED);
  }

  /** It still knows what it never had, so one other member is enough for a takeover. */
  @Test
  void aMemberThatWasAwayStillVouchesAndTakesNewLedgers() throws Exception {
    cluster.stop("b");
    Client client = cluster.client();
    written.append(client.takeOver(LOG, 1), 10);
    client.documents.out = true;
    cluster.node("c").skipped = Duration.ofMinutes(1);

    assertNothingIsLost();
  }

  /** A term of the guarantees: with receipts at two copies, the forgotten entries may be lost. */
  @Test
  void besideAMemberThatMissedAllSinceTheSnapshotItLosesNothingFromBeforeThat() throws Exception {
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    send(client, FORGOTTEN, 5, "b");
    cluster.stop("b");
    writer.append(AFTER_THE_RESUME).exceptionally(refused -> null).join();
    client.close();

    cluster.start("b");
    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isGreaterThanOrEqualTo(10);
    written.check(next.store, 0, 10);
  }

  /** The remedy for that term. */
  @Test
  void ifAReceiptTakesAllThreeItAcknowledgesNothingBesideAMemberThatMissedAll() throws Exception {
    cluster.copies(() -> 3, () -> true);
    Client client = cluster.client();
    LogWriter writer = writeTen(client);
    send(client, FORGOTTEN, 5, "b");
    cluster.stop("b");

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("waiting for");
  }

  /** All three members have them when this returns, and the writer is cut off from the metadata. */
  private LogWriter writeTen(Client client) throws Exception {
    LogWriter writer = writeToThree(client, 1);
    client.documents.out = true;
    written.append(writer, 10);
    awaitTenOnAll();
    return writer;
  }

  /**
   * Its clock gains only when the thread that keeps contact reads it, so none of that is a pause.
   */
  private void keepFromTheMetadataForLong(String node) throws Exception {
    AtomicLong gainedMs = new AtomicLong();
    cluster.node(node).documents().out = true;
    cluster.node(node).nanoTime =
        () -> {
          boolean keeper = Thread.currentThread().getName().startsWith("storage-marks");
          return System.nanoTime() + MILLISECONDS.toNanos(gainedMs.addAndGet(keeper ? 400 : 0));
        };
    await(() -> gainedMs.get() > 31_000);
  }

  /**
   * @param more further storage nodes, which are on the other side with a and b
   */
  private void assertThatCIsOutOfTouchBesideDAlone(int bystanders, String... more)
      throws Exception {
    startFourAnd(bystanders, more);
    Client client = cluster.client("a");
    long ledger = client.store.own().create(LOG, false).join();
    assertThat(sendMarker(client.store, ledger, "c")).isEqualTo(Added.SYNCED);
    client.to("c").reset(1);
    cutCOffFromABAnd(more);
    cluster.node("c").documents().out = true;
    // The length of the split is the fault.
    Thread.sleep(6000);

    assertThat(sendMarker(cluster.client("a").store, ledger, "c")).isEqualTo(Added.REFUSED);
  }

  private void startFourAnd(int bystanders, String... more) throws Exception {
    cluster.stop(ALL);
    cluster.bystanders = bystanders;
    cluster.add(more);
    cluster.start("a", "b", "c", "d");
    cluster.start(more);
  }

  private void cutCOffFromABAnd(String... more) {
    Stream.concat(Stream.of("a", "b"), Stream.of(more))
        .forEach(node -> cluster.node("c").client().to(node).reset(1));
  }

  private LogWriter writerWhoseRequestsHang(
      Client client, ThreadLoop loop, BiPredicate<String, Object[]> hangs) throws Exception {
    return writerWhoseRequestsGive(new CompletableFuture<>(), client, loop, hangs);
  }

  private static Added sendMarker(LedgerLogStore store, long ledger, String node) {
    LedgerEntry marker = LedgerEntry.of(ledger, 0, -1, LOG.length(), LOG.getBytes(UTF_8));
    return store.own().bookies().append(node, marker).join();
  }

  private void announceARollOver(LogWriter writer) throws Exception {
    Bookies bookies = cluster.client().store.own().bookies();
    LedgerEntry announcement = LedgerEntry.announcement(writer.mark().segment());
    for (String node : ALL) {
      assertThat(bookies.append(node, announcement, 1).join()).isEqualTo(Added.SYNCED);
    }
  }

  /**
   * A roll-over without its announcement and its tail. These nodes are sent the new ledger's
   * marker.
   */
  private static Manifest rollOverAtTen(LedgerLogStore store, String... reached) {
    long ledger = store.own().create(LOG, true).join();
    for (String node : reached) {
      assertThat(sendMarker(store, ledger, node)).isEqualTo(Added.SYNCED);
    }
    Segment next = new Segment(ledger, 10, List.of(ALL));
    return store.manifests().update(LOG, old -> old.continuedBy(next, 1)).join();
  }

  private void assertTheNextEntryIsRefusedOrKept(LogWriter writer) throws Exception {
    if (writer.append(AFTER_THE_RESUME).handle((done, failure) -> failure == null).join()) {
      assertThat(cluster.client().takeOver(LOG, 2).start())
          .as("the log's end, after 11 entries were acknowledged")
          .isEqualTo(11);
    }
  }

  private void awaitTenOnAll() throws Exception {
    for (String node : ALL) {
      await(() -> recordedBy(node) == 11);
    }
  }

  private long recordedBy(String node) {
    return historyOf(node).progress().values().stream()
        .mapToLong(Progress::entries)
        .max()
        .orElse(0);
  }

  private void send(Client client, byte[] payload, int count, String... nodes) {
    long ledger = client.store.manifests().known(LOG).openLedger();
    for (String node : nodes) {
      for (long id = 11; id < 11 + count; id++) {
        LedgerEntry entry = LedgerEntry.of(ledger, id, id - 1, 0, payload);
        assertThat(client.store.own().bookies().append(node, entry).join()).isEqualTo(Added.SYNCED);
      }
    }
  }

  private void addMarksThatAHasForgotten() {
    Document document;
    History ahead;
    do {
      document = metadata.read("storage/history-a").join();
      History history = document.parse(History.class, History.NONE);
      ahead = history.with(history.runs().get(0).next().next().next());
    } while (!metadata.write("storage/history-a", Json.toBytes(ahead), document.version()).join());
  }

  private void assertTheForgottenEntriesAreKept(Client next) throws Exception {
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(15);
    long ledger = next.manifest(LOG).segments().get(0).ledger();
    assertThat(next.store.own().bookies().read("b", ledger, 11, 12).join())
        .extracting(LedgerEntry::payload)
        .containsExactly(FORGOTTEN);
  }
}
