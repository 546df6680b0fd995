package dev.magpie.server.clock;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.magpie.server.clock.ClusterClock.Times;
import dev.magpie.server.clock.ClusterClock.Voter;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.storage.MemoryDocuments;
import dev.magpie.server.result.publish.SteppedLoop;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voter a is suspended while its polls wait for the silent c. Meanwhile b keeps the floor. */
class SuspendedPollTest {
  private static final long BEGAN_MS = 1_000_000_000;

  private final SteppedLoop loop = new SteppedLoop();
  private final MemoryDocuments documents = MemoryDocuments.withoutThreads();
  private long suspendedMs;
  private long errorMs;

  private final class Network implements Peers {
    private final Map<Class<?>, Function<Object, CompletableFuture<?>>> own = new HashMap<>();

    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      CompletableFuture<?> answer =
          switch (address) {
            case "a" -> Objects.requireNonNull(own.get(request.getClass())).apply(request);
            case "b" ->
                completedFuture(
                    new Times(
                        "b",
                        trueMs() + errorMs,
                        trueMs(),
                        new Timeline(BEGAN_MS, false, 0, BEGAN_MS),
                        0,
                        null,
                        0));
            default ->
                Futures.after(loop, timeoutMs)
                    .thenCompose(late -> failedFuture(new NoAnswer(address, "silent")));
          };
      return answer.thenApply(request.replyType()::cast);
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      own.put(type, request -> handler.apply(type.cast(request)));
    }
  }

  /** It looks at the floor with every fourth or fifth poll. */
  @ParameterizedTest
  @ValueSource(longs = {5100, 5350, 5600, 5850, 6100})
  void aPollFromBeforeASuspensionDoesNotSetTheTimeBackToTheFloor(long suspendedAtMs) {
    ClusterClock clock = start();
    loop.runUntil(suspendedAtMs);

    suspendedMs = 60_000;
    new TimeFloor(documents, loop)
        .refresh(new TimeFloor.Level(trueMs() - 1500, BEGAN_MS, BEGAN_MS));
    loop.runUntil(10_000);

    assertThat(clock.timeMs()).isCloseTo(trueMs(), within(50L));
  }

  /** Voter c has made up for lost time from the floor, and fell silent before anybody followed. */
  @Test
  void aMissedTimelineThatBeganAtTheFloorGivesWrongClocksNoSay() {
    ClusterClock clock = start();
    loop.runUntil(5000);
    errorMs = 3_600_000;

    long floorMs = trueMs() + 20_000;
    new TimeFloor(documents, loop).refresh(new TimeFloor.Level(floorMs, floorMs, BEGAN_MS));
    loop.runUntil(10_000);

    assertThat(clock.timeMs()).isBetween(floorMs, floorMs + 5000);
  }

  private ClusterClock start() {
    ClusterClock clock =
        new ClusterClock(
            loop,
            new Network(),
            () -> Instant.ofEpochMilli(trueMs() + errorMs),
            new Member("a", "a", null, Set.of(Role.VOTER), "", "a", "", Availability.READY),
            10_000,
            null,
            () -> Stream.of("a", "b", "c").map(id -> new Voter(id, id)).toList(),
            () -> 1);
    loop.runUntil(2000);
    var unused = clock.keepFloorIn(documents);
    return clock;
  }

  private long trueMs() {
    return BEGAN_MS + loop.nowMs() + suspendedMs;
  }
}
