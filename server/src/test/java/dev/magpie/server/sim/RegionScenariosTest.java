package dev.magpie.server.sim;

import static com.google.common.base.Preconditions.checkState;
import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.BatchSplitter;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Withdrawal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.group.owner.GroupRequests;
import dev.magpie.server.node.Core;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Batches with regions that the cluster refuses, where a source's shards lie in two groups. */
@Tag("slow")
class RegionScenariosTest {
  private static final int SAVED = 200;
  private static final String SOURCE = "api";
  private static final Layout LAYOUT = new Layout(10_000, 8, 2, 8);

  private final Simulation world =
      Scenario.settled(
          1,
          new Plan(3, 3, new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000), 600_000));

  @Test
  void aNumberThatOneGroupHasSavedLetsNoUnlistedRegionIntoAnother() {
    Batch batch = savedInOneGroup("eu", Regions.NEVER_LISTED);

    assertThat(answerTo(batch)).isEqualTo(Refusal.TOO_OLD);
    assertSecondGroupLacks(batch);
  }

  private void assertSecondGroupLacks(Batch batch) {
    int second = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE) + 1);
    GroupRequests.SavedQuery query =
        new GroupRequests.SavedQuery(second, batch.id(), batch.retryInfo(), batch.spans().bytes());
    var answer = core().context().askOwner(Context.groupLog(second), query, FRESH_MS);
    world.scheduler.runFor(FRESH_MS);
    assertThat(requireNonNull(answer.getNow(null)).saved()).isFalse();
  }

  @Test
  void aBatchThatIsSavedInPartIsSavedWholeAfterItsRegionIsRetired() {
    Batch batch = savedInOneGroup(Regions.RETIRING, Regions.RETIRING);
    world.regions.retired.lastFor(60_000);

    assertThat(answerTo(batch)).isEqualTo(SAVED);
  }

  @Test
  void aBatchThatMayDifferAndDoesNotIsSavedWholeAfterItsRegionIsRetired() {
    Batch batch = savedInOneGroup(Regions.RETIRING, Regions.RETIRING);
    world.regions.retired.lastFor(60_000);

    assertThat(answerTo(batch.allowedToDiffer())).isEqualTo(SAVED);
  }

  @Test
  void aTryThatDiffersLetsNoEventIntoARetiredRegion() {
    world.regions.retired.lastFor(60_000);
    BatchId id = savedInOneGroup("eu", "eu").id();
    Batch madeUp = Batch.of(id, List.of(eventIn(0, "eu"), eventIn(1, Regions.RETIRING)));

    assertThat(answerTo(madeUp.allowedToDiffer())).isEqualTo(Refusal.TOO_OLD);
    assertSecondGroupLacks(madeUp);
  }

  /** The first group takes the second try's digest, though its region was never let in. */
  @Test
  void aTryThatDiffersLetsNoEventIntoARetiredRegionWhoseGroupHasForgottenTheSession() {
    world.regions.retired.lastFor(Scenario.HOUR_MS);
    BatchId id = new BatchId(SOURCE, "session", 0);
    int second = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE) + 1);
    saveIn(second, Batch.of(id, world.model.send(id, List.of(eventIn(1, "eu"))).events()));
    world.scheduler.runFor(20_000);
    // Their tombstones will push out that of the first session.
    for (int i = 0; i < 4096; i++) {
      BatchId other = new BatchId(SOURCE, "other-" + i, 0);
      saveIn(second, Batch.of(other, world.model.send(other, List.of()).events()));
      world.scheduler.runFor(1);
    }
    world.scheduler.runFor(10 * 60_000);
    List<Event> events = List.of(eventIn(0, "eu"), eventIn(1, Regions.RETIRING));
    Batch madeUp = Batch.of(id, world.model.send(id, events).events());
    assertThat(answerTo(madeUp.allowedToDiffer())).isEqualTo(SAVED);
    world.scheduler.runFor(7 * 60_000);
    assertSecondGroupLacks(madeUp);

    assertThat(answerTo(madeUp.allowedToDiffer())).isEqualTo(Refusal.TOO_OLD);
    assertSecondGroupLacks(madeUp);
  }

  private void saveIn(int group, Batch piece) {
    Core owner = requireNonNull(world.ownerOf(Context.groupLog(group)).core());
    var unused = owner.groups().save(group, piece);
  }

  @Test
  void aBatchThatWasChosenForItsDigestLetsNoEventIntoARetiredRegion() {
    world.regions.retired.lastFor(60_000);
    BatchId id = new BatchId(SOURCE, "session", 0);
    Event first = eventIn(0, "eu");
    Event second = eventIn(1, "eu");
    BiFunction<String, Integer, List<Event>> eventsOf =
        (region, latency) ->
            List.of(first, new Event(second.timeMs(), second.merchant(), region, latency));
    Map<Integer, Integer> latencyByDigest = new HashMap<>();
    for (int latency = 0; latency < 100_000; latency++) {
      latencyByDigest.put(
          Batch.of(id, eventsOf.apply("eu", latency)).retryInfo().digest(), latency);
    }
    Batch madeUp =
        IntStream.range(0, 10_000_000)
            .mapToObj(latency -> Batch.of(id, eventsOf.apply(Regions.RETIRING, latency)))
            .filter(batch -> latencyByDigest.containsKey(batch.retryInfo().digest()))
            .findFirst()
            .orElseThrow();
    savedInOneGroup(
        eventsOf.apply("eu", requireNonNull(latencyByDigest.get(madeUp.retryInfo().digest()))));

    assertThat(answerTo(madeUp)).isEqualTo(Refusal.TOO_OLD);
    assertSecondGroupLacks(madeUp);
  }

  @Test
  void aStampedBatchIsWithdrawnBeforeItsRegionIsRefused() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(eventIn(0, "eu"));
    builder.add(eventIn(1, Regions.NEVER_LISTED));
    BatchId id = new BatchId(SOURCE, "stamped:session", 0);
    world.model.withdrawn.add(id);
    Batch batch = Batch.parse(builder.toBytes(id, 0, world.scheduler.timeOfDayMs()));
    var field =
        core().ingest().save(batch).handle((receipt, failure) -> ((Refusal) failure).field());
    world.scheduler.runFor(FRESH_MS);
    assertThat(field).isCompletedWithValue(Batch.WITHDRAWN_REGIONS);

    // A piece of an earlier try arrives late.
    int group = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE));
    Core owner = requireNonNull(world.ownerOf(Context.groupLog(group)).core());
    var late = owner.groups().save(group, firstPieceOf(batch));
    world.scheduler.runFor(FRESH_MS);
    assertThat(late).isCompletedWithValue(OpenWindows.WITHDRAWN);
  }

  /** Only a final answer lets a client send the other events again. */
  @Test
  @ExpectedToFail(
      value = "The batch stays unsettled until the voters answer",
      withExceptions = AssertionError.class)
  void aRegionThatWaitsForTheVotersDoesNotHoldUpTheRestOfItsBatch() {
    world.regions.registrationMs = 60_000;
    BatchBuilder builder = new BatchBuilder();
    builder.add(eventIn(0, "eu"));
    builder.add(eventIn(1, Regions.NEW));
    BatchId id = new BatchId(SOURCE, "stamped:session", 0);
    world.model.withdrawn.add(id);

    assertThat(answerTo(Batch.parse(builder.toBytes(id, 0, world.scheduler.timeOfDayMs()))))
        .isIn(Refusal.INVALID, Refusal.TOO_OLD);
  }

  @Test
  void aTryThatWasLetInBeforeItsRegionWasRetiredIsNotSavedAfterARefusal() {
    BatchId id = new BatchId(SOURCE, "session", 0);
    world.model.withdrawn.add(id);
    List<Event> events = List.of(eventIn(0, "eu"), eventIn(1, Regions.RETIRING));
    Batch batch = Batch.of(id, world.model.send(id, events).events());
    world.regions.retired.lastFor(60_000);
    assertThat(answerTo(batch)).isEqualTo(Refusal.INVALID);

    int group = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE));
    Core owner = requireNonNull(world.ownerOf(Context.groupLog(group)).core());
    var late = owner.groups().save(group, firstPieceOf(batch));
    world.scheduler.runFor(FRESH_MS);

    assertThat(late).isCompletedWithValue(OpenWindows.WITHDRAWN);
    assertThat(answerTo(batch)).isEqualTo(Refusal.INVALID);
  }

  /** The delayed try goes to the owner, as from a node whose list has got the region since. */
  @Test
  void aTryThatIsDelayedUntilItsRegionIsAllowedIsNotSavedAfterARefusal() {
    BatchId id = new BatchId(SOURCE, "session", 0);
    world.model.withdrawn.add(id);
    List<Event> events = List.of(eventIn(0, "eu"), eventIn(1, Regions.NEVER_LISTED));
    Batch batch = Batch.of(id, world.model.send(id, events).events());
    checkState(answerTo(batch) == Refusal.INVALID);

    int group = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE));
    Core owner = requireNonNull(world.ownerOf(Context.groupLog(group)).core());
    var late = owner.groups().save(group, firstPieceOf(batch));
    world.scheduler.runFor(FRESH_MS);
    checkState(late.isDone());

    assertThat(late.join()).isEqualTo(OpenWindows.WITHDRAWN);
  }

  @Test
  void aBatchWithAnUnlistedRegionCanBeMendedUnderItsNumber() {
    BatchId id = new BatchId(SOURCE, "session", 0);
    world.model.withdrawn.add(id);
    Event good = eventIn(0, "eu");
    Batch refused = Batch.of(id, List.of(good, eventIn(1, Regions.NEVER_LISTED)));
    assertThat(answerTo(refused)).isEqualTo(Refusal.INVALID);
    assertThat(answerTo(refused)).isEqualTo(Refusal.INVALID);

    assertThat(answerTo(Batch.of(id, world.model.send(id, List.of(good)).events())))
        .isEqualTo(SAVED);
  }

  @Test
  void aBatchThatMayDifferIsWithdrawnBeforeItsUnlistedRegionIsRefused() {
    BatchId id = new BatchId(SOURCE, "session", 0);
    world.model.withdrawn.add(id);
    List<Event> events = List.of(eventIn(0, "eu"), eventIn(1, Regions.NEVER_LISTED));
    assertThat(answerTo(Batch.of(id, events).allowedToDiffer())).isEqualTo(Refusal.INVALID);

    assertThat(answerTo(Batch.of(id, events.subList(0, 1)).allowedToDiffer()))
        .isEqualTo(Refusal.TOO_OLD);
  }

  @Test
  void aBatchWithARetiredRegionCanBeMendedUnderItsNumber() {
    BatchId id = new BatchId(SOURCE, "session", 0);
    world.model.withdrawn.add(id);
    world.regions.retired.lastFor(60_000);
    Event good = eventIn(0, "eu");
    assertThat(answerTo(Batch.of(id, List.of(good, eventIn(1, Regions.RETIRING)))))
        .isEqualTo(Refusal.INVALID);

    assertThat(answerTo(Batch.of(id, world.model.send(id, List.of(good)).events())))
        .isEqualTo(SAVED);
  }

  @Test
  void anUnreadBatchIsCalledTooLargeOnlyIfNoTryOfItIsEverSaved() {
    assertThat(answerToUnread(savedInOneGroup("eu", "eu"))).isEqualTo(Refusal.TOO_OLD);

    Batch delayed = Batch.of(new BatchId(SOURCE, "session", 1), List.of(eventIn(1, "eu")));
    assertThat(answerToUnread(delayed)).isEqualTo(Refusal.TOO_LARGE);
    assertThat(answerTo(delayed)).isEqualTo(Refusal.TOO_OLD);
    assertThat(answerToUnread(delayed)).isEqualTo(Refusal.TOO_LARGE);
  }

  private int answerToUnread(Batch batch) {
    world.model.withdrawn.add(batch.id());
    var answer =
        statusOf(core().ingest().refuseUnread(Batch.headOf(batch.bytes()).standIn(), "large"));
    world.scheduler.runFor(FRESH_MS);
    return answer.getNow(0);
  }

  /** Its region was refused, that answer was lost, and the region is allowed now. */
  @Test
  void theRetryOfAStampedBatchIsToldThatItIsWhollyWithdrawn() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(eventIn(0, "eu"));
    builder.add(eventIn(1, "eu"));
    BatchId id = new BatchId(SOURCE, "stamped:session", 0);
    world.model.withdrawn.add(id);
    Batch batch = Batch.parse(builder.toBytes(id, 0, world.scheduler.timeOfDayMs()));
    var withdrawal = core().ingest().withdraw(batch);
    world.scheduler.runFor(FRESH_MS);
    assertThat(withdrawal).isCompleted();

    var field =
        core().ingest().save(batch).handle((receipt, failure) -> ((Refusal) failure).field());
    world.scheduler.runFor(FRESH_MS);
    assertThat(field).isCompletedWithValue(Batch.WITHDRAWN);
  }

  /** One try reached the first group while another node was withdrawing the batch. */
  @Test
  void theRetryOfAStampedBatchThatIsSavedInPartIsToldWhichEventsAreWithdrawn() {
    BatchId id = new BatchId(SOURCE, "stamped:session", 0);
    BatchBuilder builder = new BatchBuilder();
    world
        .model
        .send(id, List.of(eventIn(0, "eu"), eventIn(1, "eu")))
        .events()
        .forEach(builder::add);
    world.model.withdrawn.add(id);
    Batch batch = Batch.parse(builder.toBytes(id, 0, world.scheduler.timeOfDayMs()));
    saveIn(LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE)), firstPieceOf(batch));
    world.scheduler.runFor(FRESH_MS);
    var withdrawal = core().ingest().withdraw(batch);
    world.scheduler.runFor(FRESH_MS);
    assertThat(withdrawal).isCompletedWithValue(new Withdrawal(List.of(0)));

    var partial =
        core()
            .ingest()
            .save(batch)
            .handle((receipt, failure) -> ((Refusal) failure).partialReceipt());
    world.scheduler.runFor(FRESH_MS);
    assertThat(partial)
        .isCompletedWithValue(new PartialReceipt(List.of(1), new Receipt(1, List.of())));
  }

  @Test
  void manyRefusedBatchesShareAFewVotes() {
    int before = world.metadata.proofs;
    List<CompletableFuture<Integer>> answers = new ArrayList<>();
    for (int sequence = 0; sequence < 1000; sequence++) {
      BatchId id = new BatchId(SOURCE, "session", sequence);
      answers.add(send(Batch.of(id, List.of(eventIn(0, Regions.NEVER_LISTED)))));
      world.scheduler.runFor(1);
    }
    world.scheduler.runFor(FRESH_MS);

    assertThat(answers).allMatch(answer -> answer.getNow(0) == Refusal.INVALID);
    assertThat(world.metadata.proofs - before).isLessThan(20);
  }

  /** Such a question lives on at the owner after its asker has given up, and is charged no more. */
  @Test
  void anOwnerThatCannotWriteKeepsOnlySoManyQuestionsAndCallsNothingSaved() {
    int group = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE));
    String log = Context.groupLog(group);
    BatchId id = new BatchId(SOURCE, "session", 0);
    Batch batch = Batch.of(id, world.model.send(id, List.of(eventIn(0, "eu"))).events());
    world.hosts.forEach(host -> host.noLogs.lastFor(60_000));
    var unused = requireNonNull(world.ownerOf(log).core()).groups().save(group, batch);
    world.scheduler.runFor(100);

    GroupRequests.SavedQuery query =
        new GroupRequests.SavedQuery(group, id, batch.retryInfo(), new byte[0]);
    List<CompletableFuture<GroupRequests.Saved>> answers = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 500; i++) {
        answers.add(core().context().askOwner(log, query, 100));
      }
      world.scheduler.runFor(150);
    }

    assertThat(answers).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(answers)
        .filteredOn(
            answer ->
                answer.handle((saved, failure) -> Loop.cause(failure)).join()
                        instanceof Refusal refusal
                    && refusal.status() == Refusal.OVERLOADED)
        .hasSize(1500 - 1024);
  }

  /** A batch with one event for each of the two groups, of which the first has taken its piece. */
  private Batch savedInOneGroup(String firstRegion, String secondRegion) {
    return savedInOneGroup(List.of(eventIn(0, firstRegion), eventIn(1, secondRegion)));
  }

  /** As after a try whose node let it in, and failed between its two pieces. */
  private Batch savedInOneGroup(List<Event> events) {
    BatchId id = new BatchId(SOURCE, "session", 0);
    Batch batch = Batch.of(id, world.model.send(id, events).events());
    int group = LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE));
    Core owner = requireNonNull(world.ownerOf(Context.groupLog(group)).core());
    var saved = owner.groups().save(group, firstPieceOf(batch));
    world.scheduler.runFor(FRESH_MS);
    assertThat(saved).isCompleted();
    return batch;
  }

  private Batch firstPieceOf(Batch sent) {
    Batch batch = sent.digestedWith(world.regions::secretHashOf);
    return new BatchSplitter(batch, 2, Batch.Cursor::index).piece(0);
  }

  private Event eventIn(int column, String region) {
    String merchant =
        IntStream.range(0, 100)
            .mapToObj(i -> "m" + i)
            .filter(name -> LAYOUT.shardOf(SOURCE, name) == LAYOUT.rowStartOf(SOURCE) + column)
            .findFirst()
            .orElseThrow();
    return new Event(world.scheduler.timeOfDayMs(), merchant, region, 1);
  }

  private int answerTo(Batch batch) {
    CompletableFuture<Integer> answer = send(batch);
    world.scheduler.runFor(FRESH_MS);
    return answer.getNow(0);
  }

  private CompletableFuture<Integer> send(Batch batch) {
    return statusOf(core().ingest().save(batch));
  }

  private static CompletableFuture<Integer> statusOf(CompletableFuture<Receipt> answer) {
    return answer.handle(
        (receipt, failure) -> failure == null ? SAVED : ((Refusal) Loop.cause(failure)).status());
  }

  private Core core() {
    return requireNonNull(world.hosts.get(0).core());
  }
}
