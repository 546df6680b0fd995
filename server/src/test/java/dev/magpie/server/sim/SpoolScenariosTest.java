package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.settled;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A spool's retries, long after their log was trimmed. The model objects if one is saved twice. */
@Tag("slow")
class SpoolScenariosTest {
  private static final int SAVED = 200;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(new Layout(30_000, 2, 1, 2), "auto", "auto", 500, 8000, 30_000);

  private final Simulation world = settled(1, new Plan(3, 3, SETTINGS, 600_000));

  @Test
  void theBatchesInFlightAtTheCutCountOnceWhenOthersHaveExpiredAndMarkNoWindow() {
    Batch lost = batch(BatchId.SPOOLING + "s", 0);
    Batch saved = batch(BatchId.SPOOLING + "s", 1);
    Batch withoutSpool = batch(BatchId.RAW + "s", 0);
    assertThat(answerTo(saved)).isEqualTo(SAVED);
    assertThat(answerTo(withoutSpool)).isEqualTo(SAVED);

    for (int takeover = 0; takeover < 2; takeover++) {
      world.scheduler.runFor(9 * 60_000);
      Host owner = world.ownerOf(Context.groupLog(0));
      owner.crash();
      world.scheduler.runFor(FRESH_MS);
      world.start(owner);
      world.demandRecovery();
    }

    // An idle group marks the window of a takeover.
    world.scheduler.runFor(90_000);

    assertThat(answerTo(withoutSpool)).isEqualTo(Refusal.TOO_OLD);
    assertThat(answerTo(saved.withWatermark(Batch.FROM_SPOOL))).isEqualTo(SAVED);
    assertThat(answerTo(lost.withWatermark(Batch.FROM_SPOOL))).isEqualTo(SAVED);
    assertThat(Scenario.resultsWithin(world, 90_000))
        .isNotEmpty()
        .noneMatch(published -> published.result().cutShort());
  }

  private Batch batch(String session, long sequence) {
    long nowMs = world.scheduler.timeOfDayMs();
    BatchId id = new BatchId("api", session, sequence);
    List<Event> events =
        IntStream.range(0, 8).mapToObj(i -> new Event(nowMs, "m" + i, "eu", i)).toList();
    BatchBuilder builder = new BatchBuilder();
    world.model.send(id, events).events().forEach(builder::add);
    return Batch.parse(builder.toBytes(id, 0, nowMs, nowMs));
  }

  private int answerTo(Batch batch) {
    CompletableFuture<Integer> answer =
        requireNonNull(world.hosts.get(0).core())
            .ingest()
            .save(batch)
            .handle((receipt, failure) -> failure == null ? SAVED : ((Refusal) failure).status());
    world.scheduler.runFor(FRESH_MS);
    return answer.getNow(0);
  }
}
