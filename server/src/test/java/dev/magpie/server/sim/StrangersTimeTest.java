package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.engine.storage.MemoryDocuments;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Another node has the address of a voter that has gone. It is a member, or founds a new cluster
 * and has no cluster id yet, so neither side refuses the other.
 */
class StrangersTimeTest {
  private static final long HOUR_MS = 3_600_000;
  private static final String ELSEWHERE = "elsewhere";
  private static final List<String> OUR_VOTERS = List.of("a", "b", "c");

  private final Scheduler scheduler = new Scheduler(1, line -> {});
  private final Map<String, Node> nodes = new HashMap<>();
  private final MemoryDocuments metadata = MemoryDocuments.withoutThreads();
  private long commonErrorMs;

  @Test
  void theFounderOfAnotherClusterDoesNotMoveOurTime() {
    ClusterClock ours = startOurCluster(0);

    // It has begun its time before any of our polls reaches it.
    Node founder = new Node("c", false, HOUR_MS, List.of(ELSEWHERE));
    nodes.put(ELSEWHERE, founder);
    scheduler.runFor(1000);
    nodes.put("c", founder);
    scheduler.runFor(5000);

    assertThat(leadOf(founder.clock)).isBetween(HOUR_MS - 1000, HOUR_MS + 1000);
    assertThat(leadOf(ours)).isBetween(-1000L, 1000L);
  }

  @Test
  void aNewClusterDoesNotBeginWithTheTimeOfOneThatStillAsksItsAddress() {
    startOurCluster(HOUR_MS);

    Node founder = new Node("c", false, 0, List.of("c", "x", "y"));
    nodes.put("c", founder);
    scheduler.runFor(1000);
    for (String address : List.of("x", "y")) {
      nodes.put(address, new Node(address, false, 0, List.of()));
    }
    scheduler.runFor(5000);

    assertThat(leadOf(founder.clock)).isBetween(-1000L, 1000L);
  }

  @Test
  void aMemberAtAVotersAddressDoesNotMakeAQuorumForALeap() {
    ClusterClock ours = startOurCluster(0);
    nodes.put("c", new Node("member", true, 0, OUR_VOTERS));
    scheduler.runFor(5000);
    nodes.remove("b");

    commonErrorMs = HOUR_MS;
    scheduler.runFor(2 * ClusterClock.AGREEMENT_MS);

    assertThat(leadOf(ours)).isBetween(-1000L, 1000L);
  }

  /** Without its voter at "c". */
  private ClusterClock startOurCluster(long clockErrorMs) {
    Node first = new Node("a", true, clockErrorMs, OUR_VOTERS);
    nodes.put("a", first);
    nodes.put("b", new Node("b", true, clockErrorMs, OUR_VOTERS));
    scheduler.runFor(10_000);
    return first.clock;
  }

  private long leadOf(ClusterClock clock) {
    return clock.timeMs() - scheduler.timeOfDayMs();
  }

  private final class Node extends BareNode {
    private final boolean joined;
    private final ClusterClock clock;

    Node(String id, boolean joined, long clockErrorMs, List<String> voters) {
      super(scheduler);
      this.joined = joined;
      Member self = new Member(id, id, null, Set.of(Role.VOTER), "", id, "", Availability.READY);
      clock =
          new ClusterClock(
              this,
              this,
              () -> Instant.ofEpochMilli(scheduler.timeOfDayMs() + clockErrorMs + commonErrorMs),
              self,
              1000,
              null,
              () ->
                  voters.stream()
                      .map(
                          voter ->
                              new ClusterClock.Voter(voter.equals(ELSEWHERE) ? id : voter, voter))
                      .toList(),
              () -> 1);
      if (joined) {
        clock.whenAgreed().thenRun(() -> clock.keepFloorIn(metadata));
      }
    }

    @Override
    public boolean hasCluster() {
      return joined;
    }

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      Node asked = nodes.get(address);
      Function<Object, CompletableFuture<?>> handler =
          asked == null ? null : asked.handlers.get(request.getClass());
      return handler == null
          ? CompletableFuture.failedFuture(new IllegalStateException("nobody is there"))
          : handler.apply(request).thenApply(request.replyType()::cast);
    }
  }
}
