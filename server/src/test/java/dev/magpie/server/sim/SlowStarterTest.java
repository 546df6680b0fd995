package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.HOUR_MS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.clock.ClusterClock.Voter;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One of three voters starts alone, with a slow clock. */
class SlowStarterTest {
  private static final long MINUTE_MS = 60_000;

  private final Scheduler scheduler = new Scheduler(1, line -> {});
  private final Map<String, Node> present = new TreeMap<>();

  @Test
  void aNodeThatStartsWithASlowClockWhileTheOthersAreCutOffDoesNotSetTheirTimeBack() {
    Node b = new Node("b", 0);
    Node c = new Node("c", 0);
    scheduler.runFor(10 * MINUTE_MS);
    present.clear();
    Node slow = new Node("a", -5 * MINUTE_MS);
    scheduler.runFor(MINUTE_MS);
    present.putAll(Map.of("b", b, "c", c));
    scheduler.runFor(2000);

    Stream.of(b, c, slow).forEach(this::assertKnowsTheTime);
  }

  @Test
  void aSlowClockThatStartsALittleBeforeTheOthersIsOutvoted() {
    Node slow = new Node("a", -HOUR_MS);
    scheduler.runFor(20_000);
    new Node("b", 0);
    new Node("c", 0);
    scheduler.runFor(MINUTE_MS);

    assertKnowsTheTime(slow);
  }

  private void assertKnowsTheTime(Node node) {
    assertThat(node.clock.whenAgreed()).isDone();
    assertThat(node.clock.timeMs() - scheduler.timeOfDayMs()).isBetween(-100L, 100L);
  }

  private final class Node extends BareNode {
    private final ClusterClock clock;

    Node(String id, long clockErrorMs) {
      super(scheduler);
      clock =
          new ClusterClock(
              this,
              this,
              () -> Instant.ofEpochMilli(scheduler.timeOfDayMs() + clockErrorMs),
              new Member(id, id, null, Set.of(), "", id, "", Availability.READY),
              1000,
              null,
              () -> Stream.of("a", "b", "c").map(one -> new Voter(one, one)).toList(),
              () -> 1);
      present.put(id, this);
    }

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      Node asked = present.get(address);
      return asked != null
          ? requireNonNull(asked.handlers.get(request.getClass()))
              .apply(request)
              .thenApply(request.replyType()::cast)
          : failedFuture(new IllegalStateException("it is down"));
    }
  }
}
