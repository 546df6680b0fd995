package dev.magpie.server.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.api.FairBudget.Caller;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final int MOST_WAITING = 100;
  private static final long PATIENCE_MS = 5000;
  private static final int ROOM_BYTES = 64 << 20;
  private static final int LARGE_BYTES = 2 << 20;

  private record Timer(long dueMs, FutureTask<?> task) {}

  private final List<Timer> timers = new ArrayList<>();
  private final Queue<Pacer.Turn> running = new ArrayDeque<>();
  private long nowMs;
  private int refused;
  private final Pacer pacer =
      new Pacer(
          new Pacer.Timers() {
            @Override
            public long nowMs() {
              return nowMs;
            }

            @Override
            public Future<?> schedule(long delayMs, Runnable task) {
              FutureTask<?> timer = new FutureTask<>(task, null);
              timers.add(new Timer(nowMs + delayMs, timer));
              return timer;
            }
          },
          MOST_WAITING,
          PATIENCE_MS,
          ROOM_BYTES);

  @Test
  void theWindowDoublesWhileAnswersArePromptAndShrinksWhenTheyAreSlow() {
    offer(100);
    for (int window : List.of(1, 2, 4, 8)) {
      assertThat(running).hasSize(window);
      answerAllAfter(10);
    }

    answerAllAfter(800);
    pass(799);
    assertThat(running).as("during the pause").isEmpty();
    pass(1);
    assertThat(running).hasSize(1);
  }

  @Test
  void backpressureIsFollowedByAPauseHoweverPromptItWas() {
    offer(2);
    running.remove().end(true);
    pass(499);
    assertThat(running).isEmpty();
    pass(1);
    assertThat(running).hasSize(1);
  }

  @Test
  void aSenderThatWaitsForEachAnswerIsNeverHeldUp() {
    offer(50);
    for (int i = 0; i < 5; i++) {
      CompletableFuture<Pacer.Turn> turn = await("light", Pacer.FULL_BYTES);
      assertThat(turn).isCompleted();
      pass(1000);
      turn.join().end(i % 2 == 0);
    }
  }

  @Test
  void bodiesThatAreNeverAnsweredHoldNoneBackForGood() {
    offer(MOST_WAITING + 11);
    assertThat(refused).isEqualTo(10);
    pass(PATIENCE_MS - 1);
    assertThat(running).hasSize(2);
    pass(1);
    assertThat(running.size() + refused).isEqualTo(MOST_WAITING + 11);

    pass(PATIENCE_MS);
    running.forEach(turn -> turn.end(false));
    running.clear();
    offer(2);
    assertThat(running).as("a late answer frees no second place").hasSize(1);
  }

  @Test
  void aCompressedBodyMakesRoomOnceItsSizeIsKnown() {
    offer(20);
    List<Pacer.Turn> weighed = new ArrayList<>();
    for (Pacer.Turn turn; (turn = running.poll()) != null; ) {
      turn.weigh(Pacer.FULL_BYTES / 8);
      weighed.add(turn);
    }
    assertThat(weighed).hasSize(8);

    weighed.forEach(Pacer.Turn::cancel);
    assertThat(running).as("bodies of full weight").hasSize(1);
  }

  @Test
  void anAnsweredBodyLeavesNoTimerBehind() {
    offer(2);
    running.remove().cancel();
    running.remove().end(false);

    assertThat(timers).allMatch(timer -> timer.task().isCancelled());
  }

  @Test
  void aWaitingBodyLeavesRoomForOtherSourcesAndGivesItsOwnBack() {
    int large = ROOM_BYTES * 3 / 4;
    CompletableFuture<Pacer.Turn> first = await("heavy", ROOM_BYTES);
    CompletableFuture<Pacer.Turn> second = await("heavy", large);
    assertThat(await("heavy", ROOM_BYTES / 8 + 1000)).isCompletedExceptionally();
    assertThat(await("light", ROOM_BYTES)).as("one that need not wait").isCompleted();
    assertThat(await("light", ROOM_BYTES / 8 + 1000)).isNotDone();

    first.join().cancel();
    assertThat(second).isCompleted();
    assertThat(await("heavy", ROOM_BYTES / 2)).isNotDone();
    assertThat(await("heavy", 1000)).isNotDone();
    pass(PATIENCE_MS);

    await("other", 1 << 20);
    assertThat(await("other", ROOM_BYTES)).as("once all have left").isNotDone();
  }

  @Test
  void floodsThatFillTheWaitingRoomGiveWayToALighterSource() {
    List<CompletableFuture<Pacer.Turn>> floods = new ArrayList<>();
    for (String flood : List.of("first", "second", "third")) {
      floods.addAll(fillRoom("", flood));
    }
    floods.removeIf(CompletableFuture::isDone);
    await("light", LARGE_BYTES);

    assertThat(await("light", LARGE_BYTES)).isNotDone();
    assertThat(await("light", LARGE_BYTES)).isNotDone();
    assertThat(floods).filteredOn(CompletableFuture::isDone).hasSizeBetween(1, 2);
    assertThat(floods.get(0)).as("the oldest keeps its place").isNotDone();
    floods.removeIf(CompletableFuture::isDone);
    assertThat(fillRoom("", "first")).as("a flood takes nothing back").isEmpty();
    assertThat(floods).noneMatch(CompletableFuture::isDone);

    pass(3 * PATIENCE_MS);
    await("other", 1 << 20);
    assertThat(await("other", ROOM_BYTES)).as("once all have left").isNotDone();
  }

  @Test
  void aTokenThatFloodsUnderManyNamesGivesWayToALighterOneAndTakesNothingFromIt() {
    for (int i = 0; i < 100; i++) {
      for (String token : List.of("fleet", "second fleet")) {
        await(token, "name-" + i, Pacer.FULL_BYTES);
        await(token, "name-" + i, Pacer.FULL_BYTES);
      }
    }
    await("small", "light", LARGE_BYTES);
    List<CompletableFuture<Pacer.Turn>> light =
        List.of(await("small", "light", LARGE_BYTES), await("small", "light", LARGE_BYTES));

    fillRoom("fleet", "one more");
    assertThat(light).noneMatch(CompletableFuture::isDone);
  }

  /** Sends large bodies until one is refused, and returns those that wait. */
  private List<CompletableFuture<Pacer.Turn>> fillRoom(String token, String source) {
    List<CompletableFuture<Pacer.Turn>> sent = new ArrayList<>();
    do {
      sent.add(await(token, source, LARGE_BYTES));
    } while (!sent.get(sent.size() - 1).isCompletedExceptionally());
    return sent.stream().filter(turn -> !turn.isDone()).toList();
  }

  private CompletableFuture<Pacer.Turn> await(String source, int bytes) {
    return await("", source, bytes);
  }

  private CompletableFuture<Pacer.Turn> await(String token, String source, int bytes) {
    return pacer.await(new Caller(token, "host"), source, bytes, bytes);
  }

  private void offer(int bodies) {
    for (int i = 0; i < bodies; i++) {
      await("heavy", Pacer.FULL_BYTES)
          .thenAccept(running::add)
          .whenComplete((begun, failure) -> refused += failure == null ? 0 : 1);
    }
  }

  private void answerAllAfter(long ms) {
    pass(ms);
    for (int left = running.size(); left > 0; left--) {
      running.remove().end(false);
    }
  }

  private void pass(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; ) {
      nowMs++;
      List.copyOf(timers).stream()
          .filter(timer -> timer.dueMs() == nowMs)
          .forEach(timer -> timer.task().run());
    }
  }
}
