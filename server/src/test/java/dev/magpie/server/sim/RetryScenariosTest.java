package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.owner.GroupRequests;
import dev.magpie.server.node.Core;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Limits that the short random runs never meet. The model objects if a batch is saved twice. */
@Tag("slow")
class RetryScenariosTest {
  private static final int SAVED = 200;
  private static final String SHOP = "s".repeat(128);
  private static final long MINUTE_MS = 60_000;

  private final Simulation world = settled(1, Plan.of(3, 10_000, 8000));
  private final Layout layout = world.plan.layout();
  private final Host owner =
      world.ownerOf(Context.groupLog(layout.groupOf(layout.shardOf("api", SHOP))));
  private final Host other = world.hosts.get((owner.index + 1) % 3);

  @Test
  void aReceiptRepeatsForFifteenMinutesAndThenTheRetryIsRefused() {
    Batch batch = batch(0, 1);
    // A retry ends its session's silence, so each side of the limit needs a session of its own.
    Batch twin = batch("twin", 0, 1);
    CompletableFuture<Integer> twinsAnswer = send(other, twin);
    assertThat(answerTo(batch)).isEqualTo(SAVED);
    assertThat(twinsAnswer).isCompletedWithValue(SAVED);
    world.scheduler.runFor(15 * MINUTE_MS - 2 * FRESH_MS);
    assertThat(answerTo(twin)).isEqualTo(SAVED);
    world.scheduler.runFor(MINUTE_MS / 2);
    owner.crash();
    assertThat(answerTo(batch)).isEqualTo(Refusal.TOO_OLD);
    assertThat(answerTo(batch(1, 1))).isEqualTo(SAVED);
  }

  @Test
  void aSessionThatKeepsRetryingIsNotSilent() {
    Batch batch = batch(0, 1);
    for (int minute = 0; minute < 17; minute++) {
      assertThat(answerTo(batch)).as("after %d minutes", minute).isEqualTo(SAVED);
      world.scheduler.runFor(MINUTE_MS - FRESH_MS);
    }
    owner.crash();
    assertThat(answerTo(batch)).as("from the next owner").isEqualTo(SAVED);
  }

  @Test
  void theNextOwnerKnowsOfARetryThatNoSealHasFollowed() {
    Batch batch = batch(0, 1);
    assertThat(answerTo(batch)).isEqualTo(SAVED);
    world.scheduler.runFor(14 * MINUTE_MS + 5000 - world.scheduler.timeOfDayMs() % 10_000);
    CompletableFuture<Integer> retry = send(other, batch);
    world.scheduler.runFor(1000);
    assertThat(retry).isCompletedWithValue(SAVED);

    owner.crash();
    world.scheduler.runFor(2 * MINUTE_MS);

    assertThat(answerTo(batch)).isEqualTo(SAVED);
  }

  @Test
  void anOutageDoesNotAgeASession() {
    Batch batch = batch(0, 1);
    assertThat(answerTo(batch)).isEqualTo(SAVED);
    world.hosts.forEach(Host::crash);
    world.scheduler.leap(60 * MINUTE_MS);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    assertThat(answerTo(batch)).isEqualTo(SAVED);
  }

  @Test
  void aGroupWhoseLogIsAwayLeavesWhatItCannotHoldWithTheSenderAndTakesItLater() {
    world.logs.down.lastFor(300);
    List<Batch> batches = new ArrayList<>();
    for (int sequence = 0; sequence < 12; sequence++) {
      batches.add(batch(sequence, 15_000));
    }
    List<CompletableFuture<Integer>> answers =
        batches.stream().map(batch -> send(owner, batch)).toList();
    assertThat(requireNonNull(owner.core()).credits().waiting()).isPositive();
    world.scheduler.runFor(FRESH_MS);
    assertThat(answers).allMatch(answer -> answer.getNow(0) == SAVED);
    assertThat(batches).allMatch(batch -> answerTo(batch) == SAVED);
    assertCompleteFor(world, 20_000, FRESH_MS);
  }

  /** An ingest node asks this when a retry names a region that has been retired. */
  @Test
  void aDeposedOwnerDoesNotRefuseARetryForOtherEventsThatItCannotSave() {
    int group = layout.groupOf(layout.shardOf("api", SHOP));
    Batch batch = batch(0, 1);
    owner.paused.lastFor(FRESH_MS);
    owner.noDirectory.lastFor(2 * FRESH_MS);
    owner.logDelayMs = FRESH_MS;
    owner.slowLogs.lastFor(2 * FRESH_MS);
    world.cutFromPeers(owner, 2 * FRESH_MS);
    assertThat(answerTo(batch)).isEqualTo(SAVED);

    Core deposed = requireNonNull(owner.core());
    deposed.groups().save(group, Batch.of(batch.id(), List.of(new Event(0, SHOP, "eu", 2))));
    world.scheduler.runFor(40);
    GroupRequests.SavedQuery query =
        new GroupRequests.SavedQuery(group, batch.id(), batch.retryInfo(), batch.spans().bytes());
    CompletableFuture<Throwable> failure =
        deposed
            .context()
            .askOwner(Context.groupLog(group), query, FRESH_MS)
            .handle((saved, thrown) -> thrown);
    world.scheduler.runFor(2 * FRESH_MS);
    assertThat(Retry.asRefusal(requireNonNull(failure.getNow(null))).retryable()).isTrue();
  }

  private Batch batch(long sequence, int size) {
    return batch("session", sequence, size);
  }

  private Batch batch(String session, long sequence, int size) {
    BatchId id = new BatchId("api", session, sequence);
    Event event = new Event(world.scheduler.timeOfDayMs(), SHOP, "eu", 1);
    return Batch.of(id, world.model.send(id, Collections.nCopies(size, event)).events());
  }

  private int answerTo(Batch batch) {
    CompletableFuture<Integer> answer = send(other, batch);
    world.scheduler.runFor(FRESH_MS);
    return answer.getNow(0);
  }

  private static CompletableFuture<Integer> send(Host host, Batch batch) {
    return Port.save(host, requireNonNull(host.core()), batch, Port.PATIENCE_MS)
        .handle(
            (receipt, failure) ->
                failure == null ? SAVED : ((Refusal) Loop.cause(failure)).status());
  }
}
