package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.FRESH_MS;
import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender knows only one node, which cannot reach the owner of one of the sender's two groups. */
@Tag("slow")
class BadLinkScenariosTest {
  private static final int SAVED = 200;
  private static final String SOURCE = "api";
  private static final Layout LAYOUT = new Layout(10_000, 8, 2, 8);
  private static final String LOG = Context.groupLog(LAYOUT.groupOf(LAYOUT.rowStartOf(SOURCE)));

  private final Simulation world =
      Scenario.settled(
          1,
          new Plan(5, 5, new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000), 600_000));
  private final Host owner = world.ownerOf(LOG);
  private final Host node = world.hosts.get((owner.index + 1) % 5);
  private int sequence;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyBatchAfterTheFirstIsSavedAtOnceWhicheverWayIsCut(boolean outward) {
    (outward ? world.network.link(node, owner) : world.network.link(owner, node))
        .cut.lastFor(HOUR_MS);
    assertThat(answerToSecondTry(batchOf(10, "eu"))).isEqualTo(SAVED);

    for (int i = 0; i < 60; i++) {
      CompletableFuture<Integer> answer = send(batchOf(10, "eu"));
      world.scheduler.runFor(500);
      assertThat(answer).isCompletedWithValue(SAVED);
    }
    assertThat(world.ownerOf(LOG)).isEqualTo(owner);
    Scenario.assertCompleteFor(world, 30_000, 11_000);
  }

  @Test
  void aBatchWhoseSizeTheOwnerMustBeAskedAboutIsSavedAtOnceAcrossACut() {
    cut(node, owner, HOUR_MS);
    assertThat(answerToSecondTry(batchOf(10_000, "eu"))).isEqualTo(SAVED);
  }

  @Test
  void aBatchWithARefusedRegionGetsItsFinalAnswer() {
    cut(node, owner, HOUR_MS);
    Batch batch = batchOf(10, Regions.NEVER_LISTED);
    world.model.withdrawn.add(batch.id());
    assertThat(answerToSecondTry(batch)).isEqualTo(Refusal.INVALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void anotherRelayTakesOverWhicheverFails(int place) {
    cut(node, owner, HOUR_MS);
    assertThat(answerToSecondTry(batchOf(10, "eu"))).isEqualTo(SAVED);

    world.hosts.get((owner.index + place) % 5).crash();
    world.scheduler.runFor(10_000);

    assertThat(answerTo(batchOf(10, "eu"))).isEqualTo(SAVED);
  }

  @Test
  void batchesGoDirectlyAgainAndTheProbesEndOnceTheLinkIsMended() {
    cut(node, owner, 20_000);
    assertThat(answerToSecondTry(batchOf(10, "eu"))).isEqualTo(SAVED);
    world.scheduler.runFor(20_000);

    List<String> requests = requestsOf(node);
    assertThat(answerTo(batchOf(10, "eu"))).isEqualTo(SAVED);
    assertThat(requests).contains("Forward").doesNotContain("RelayForward", "RelayProbe");
  }

  /** Or every takeover would send all that waits for it to a third node, again and again. */
  @Test
  void noPiecesAreRelayedToAnOwnerThatIsDown() {
    List<String> requests = requestsOf(node);
    owner.crash();
    for (int i = 0; i < 20; i++) {
      var unused = send(batchOf(10, "eu"));
      world.scheduler.runFor(10);
    }
    world.scheduler.runFor(10_000);

    assertThat(requests).contains("RelayProbe").doesNotContain("RelayForward");
    requests.clear();
    world.scheduler.runFor(10_000);
    assertThat(requests).doesNotContain("RelayProbe");
  }

  /** The names of those that it makes from now on. */
  private static List<String> requestsOf(Host host) {
    List<String> names = new ArrayList<>();
    host.dropsRequests =
        request -> {
          names.add(request.getClass().getSimpleName());
          return false;
        };
    return names;
  }

  private void cut(Host one, Host other, long ms) {
    world.network.link(one, other).cut.lastFor(ms);
    world.network.link(other, one).cut.lastFor(ms);
  }

  private Batch batchOf(int size, String region) {
    BatchId id = new BatchId(SOURCE, "session", sequence++);
    List<Event> events =
        IntStream.range(0, size)
            .mapToObj(i -> new Event(world.scheduler.timeOfDayMs(), "merchant-" + i, region, 1))
            .toList();
    return Batch.of(id, world.model.send(id, events).events());
  }

  private int answerToSecondTry(Batch batch) {
    answerTo(batch);
    return answerTo(batch);
  }

  private int answerTo(Batch batch) {
    CompletableFuture<Integer> answer = send(batch);
    world.scheduler.runFor(2 * FRESH_MS);
    return answer.getNow(0);
  }

  private CompletableFuture<Integer> send(Batch batch) {
    return requireNonNull(node.core())
        .ingest()
        .save(batch)
        .handle((receipt, failure) -> failure == null ? SAVED : ((Refusal) failure).status());
  }
}
