package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.sim.PatchedClasses.Edit;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Retries that come after their sessions have expired. The model objects if one is saved twice. */
@Tag("slow")
class ExpiryScenariosTest {
  private static final String SESSION = "src/main/java/dev/magpie/server/group/retry/";

  @Test
  void noRetryIsSavedTwiceAtAnyAge() {
    new LateRetries().run();
  }

  static Stream<Edit> bugs() {
    return Stream.of(
        new Edit(
            SESSION + "Sessions.java",
            "tombstones.add(key.source, key.session, session, assignment);",
            ""),
        new Edit(
            SESSION + "Tombstones.java",
            "oldest.source, oldest.newestMs",
            "oldest.source, oldest.highest"),
        new Edit(SESSION + "Sessions.java", "tombstones.writeTo(checkpoint);", ""),
        new Edit(SESSION + "Sessions.java", "session.knownFromMs());", "0);"));
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void aPlantedBugIsCaught(Edit bug, @TempDir Path folder) throws Exception {
    Class<?> patched =
        new PatchedClasses(List.of(bug), folder).loadClass(LateRetries.class.getName());
    Runnable scenario = (Runnable) patched.getConstructor().newInstance();

    assertThatThrownBy(scenario::run).hasMessageContaining(Promise.SAVED_ONCE.name());
  }

  /**
   * One sender stamps its batches and has a clock that is days ahead. The other is of version 0.2.
   */
  public static final class LateRetries implements Runnable {
    private static final int SAVED = 200;
    private static final long EXPIRY_MS = 20 * 60_000;

    /** With this heap a group keeps under 200 tombstones, and has room for 600 sessions. */
    private static final HeapShares SMALL = new HeapShares(24 << 20);

    private final Simulation world;

    public LateRetries() {
      Seeds.silenceNodes();
      Layout layout = new Layout(30_000, 2, 1, 2);
      ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 30_000);
      world = new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, 600_000));
    }

    @Override
    public void run() {
      world.hosts.forEach(host -> host.heap = SMALL);
      world.hosts.forEach(world::start);
      world.demandRecovery();
      List<Batch> first = batches(0);
      assertAnswers(first, SAVED);

      world.scheduler.runFor(EXPIRY_MS);
      restartAnOwner();
      assertAnswers(first, Refusal.TOO_OLD);

      assertAnswers(
          IntStream.range(0, 250).mapToObj(i -> batch("other-" + i, 0, 0, false)).toList(), SAVED);
      world.scheduler.runFor(EXPIRY_MS);
      restartAnOwner();
      assertAnswers(first, Refusal.TOO_OLD);

      // The senders carry on, and then a proxy lets the first tries go.
      assertAnswers(batches(1), SAVED);
      assertAnswers(first, Refusal.TOO_OLD);
    }

    private List<Batch> batches(long sequence) {
      return List.of(
          batch("stamping", sequence, 72 * Scenario.HOUR_MS, true),
          batch("plain", sequence, 0, false));
    }

    private Batch batch(String source, long sequence, long clockErrorMs, boolean stamped) {
      long nowMs = world.scheduler.timeOfDayMs();
      BatchId id = new BatchId(source, stamped ? "stamped:s" : "s", sequence);
      List<Event> events =
          IntStream.range(0, 8)
              .mapToObj(i -> new Event(nowMs + clockErrorMs, "m" + i, "eu", i))
              .toList();
      BatchBuilder builder = new BatchBuilder();
      world.model.send(id, events).events().forEach(builder::add);
      return Batch.parse(builder.toBytes(id, 0, stamped ? nowMs : Batch.NO_STAMP));
    }

    private void restartAnOwner() {
      Host owner = world.ownerOf(Context.groupLog(0));
      owner.crash();
      world.scheduler.runFor(FRESH_MS);
      world.start(owner);
      world.demandRecovery();
    }

    private void assertAnswers(List<Batch> batches, int status) {
      List<CompletableFuture<Integer>> answers = batches.stream().map(this::send).toList();
      world.scheduler.runFor(FRESH_MS);
      assertThat(answers).map(answer -> answer.getNow(0)).containsOnly(status);
    }

    private CompletableFuture<Integer> send(Batch batch) {
      return requireNonNull(world.scheduler.pick(world.hosts).core())
          .ingest()
          .save(batch)
          .handle((receipt, failure) -> failure == null ? SAVED : ((Refusal) failure).status());
    }
  }
}
