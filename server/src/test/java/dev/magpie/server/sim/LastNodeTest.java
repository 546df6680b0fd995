package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.cluster.Availability;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.retention.ServedTime;
import dev.magpie.server.retention.Stamp;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.time.ClusterClock;
import dev.magpie.server.time.ClusterClock.Voter;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With an external ZooKeeper, one node of three is left, and its data must age truly. */
class LastNodeTest {
  private static final long MINUTE_MS = 60_000;

  private final Scheduler scheduler = new Scheduler(1, line -> {});
  private long storeErrorMs;

  @Test
  void aFastClockSourceAgesNothingEarly() {
    assertThat(servedWithinAMinute(2)).isBetween(MINUTE_MS - 2000, MINUTE_MS);
  }

  @Test
  void norDoesAStoreWhoseClockIsSetAhead() {
    scheduler.after(MINUTE_MS / 2, () -> storeErrorMs = Scenario.HOUR_MS);

    assertThat(servedWithinAMinute(1)).isBetween(MINUTE_MS - 2000, MINUTE_MS);
  }

  private long servedWithinAMinute(int speed) {
    Node node = new Node(speed);
    ClusterClock clock =
        new ClusterClock(
            node,
            node,
            () -> Instant.ofEpochMilli(node.nowMs()),
            new Member("a", "a", null, Set.of(), "", "a", "", Availability.READY),
            1000,
            null,
            () -> Stream.of("a", "b", "c").map(id -> new Voter(id, id)).toList(),
            () -> List.of(new Voter("a", "a")),
            () -> completedFuture(scheduler.timeOfDayMs() + storeErrorMs),
            () -> 1);
    ServedTime served = new ServedTime(node, clock, new Stamp(0, 0));
    scheduler.every(50, served::ms);
    scheduler.runFor(MINUTE_MS);
    return served.ms();
  }

  private final class Node implements Peers, Loop {
    private final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
    private final int speed;

    Node(int speed) {
      this.speed = speed;
    }

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      return address.equals("a")
          ? requireNonNull(handlers.get(request.getClass()))
              .apply(request)
              .thenApply(request.replyType()::cast)
          : failedFuture(new IllegalStateException("it is down"));
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(type, request -> handler.apply(type.cast(request)));
    }

    @Override
    public long nowMs() {
      return speed * scheduler.nowMs();
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      scheduler.after(delayMs / speed, task);
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }
  }
}
