package dev.magpie.server.ingest.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CreditsTest {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final int KB = 1 << 10;
  private static final int MB = 1 << 20;
  private static final int BATCH = 8 * KB;
  private static final int GROUP_BYTES = 4 * MB;
  private static final int BUFFER_BYTES = 64 * MB;
  private static final long PATIENCE_MS = 5000;
  private static final long OLDEST = 100;
  private static final long CURRENT = 103;

  private record Timer(long dueMs, Runnable task) {}

  private final List<Timer> timers = new ArrayList<>();
  private final List<Credit> running = new ArrayList<>();
  private final Set<BatchId> reportedHeld = new HashSet<>();
  private long nowMs;
  private int sources;
  private int refused;
  private Credits credits = creditsOf(80 * MB);

  @Test
  void aGroupGetsItsLimitAndEachAnswerLetsAnotherRequestIn() {
    assertThat(fill(0)).isEqualTo(GROUP_BYTES);
    Credit next = ask(newSource(0), BATCH);
    assertThat(next.granted()).isNotDone();

    running.remove(0).answered(null);

    assertThat(next.granted()).isCompleted();
    assertThat(credits.heldBytes()).isEqualTo(GROUP_BYTES);
  }

  @Test
  void theOldestWindowGoesFirstAndNoTimeBeyondTheOpenWindowsEarnsAnotherPlace() {
    fill(0);
    List<Credit> inOrder = new ArrayList<>();
    Credit farAhead = ask("", newSource(0), BATCH, CURRENT + 1000);
    Credit current = ask("", newSource(0), BATCH, CURRENT);
    Credit middle = ask("", newSource(0), BATCH, OLDEST + 1);
    Credit oldest = ask("", newSource(0), BATCH, OLDEST);
    Credit ancient = ask("", newSource(0), BATCH, 0);
    List<Credit> expected = List.of(oldest, ancient, middle, farAhead, current);
    expected.forEach(credit -> credit.granted().thenAccept(inOrder::add));

    answerAllAfter(10);

    assertThat(inOrder).isEqualTo(expected);
  }

  @Test
  void aBatchThatIsSentAgainTakesThePlaceOfItsEarlierTry() {
    fill(0);
    String source = newSource(0);
    List<Credit> tries =
        Stream.of(0, 1, 0)
            .map(sequence -> new BatchId(source, "s", sequence))
            .map(id -> new Claim("", source, id, true, BATCH, LAYOUT.startOf(OLDEST)))
            .map(claim -> credits.ask(claim, 0, Credits.NO_DEADLINE))
            .toList();
    assertThat(tries.get(0).granted()).isCompletedExceptionally();
    assertThat(credits.waiting()).isEqualTo(2);

    running.remove(0).answered(null);

    assertThat(tries.get(2).granted()).isCompleted();
    assertThat(tries.get(1).granted()).isNotDone();
  }

  @Test
  void theWatermarkThatEndsAWindowGoesWithThatWindow() {
    long endMs = LAYOUT.endOf(OLDEST);
    Batch.Head head = new Batch.Head(new BatchId("a", "s", 0), endMs + 20, 1, endMs + 5);

    assertThat(LAYOUT.windowOf(Claim.of("", head, 100).oldestMs())).isEqualTo(OLDEST);
  }

  @Test
  void theLimitHalvesWithEachSlowRoundAndDoublesWithEachPromptOne() {
    for (int limitKb : List.of(4096, 2048, 1024, 512, 512)) {
      assertThat(fill(0)).isEqualTo((long) limitKb * KB);
      answerAllAfter(800);
      pass(1);
    }
    for (int limitKb : List.of(512, 1024, 2048, 4096, 4096)) {
      assertThat(fill(0)).isEqualTo((long) limitKb * KB);
      answerAllAfter(10);
    }
  }

  @Test
  void aNodeThatSharesAGroupsCreditHasThatPartOfBothItsLimitsUntilItOwnsTheGroup() {
    credits.divide(group -> 16);
    for (int limitKb : List.of(256, 128, 64, 32, 32)) {
      assertThat(fill(0)).isEqualTo((long) limitKb * KB);
      answerAllAfter(800);
      pass(1);
    }
    fill(0);
    Credit next = ask(newSource(0), BATCH);

    credits.divide(group -> 1);

    assertThat(next.granted()).isCompleted();
    fill(0);
    assertThat(credits.heldBytes()).isEqualTo(512 * KB);
  }

  @Test
  void aFormerOwnerKeepsItsCreditUntilTheSendersHaveLeft() {
    fill(0);
    answerAllAfter(10);
    credits.divide(group -> 16);
    assertThat(fill(0)).isEqualTo(GROUP_BYTES);
    answerAllAfter(10);
    pass(4000);
    assertThat(fill(0)).isEqualTo(GROUP_BYTES / 16);
  }

  @Test
  void aNodeAtWhichAGroupsSendersGatherEarnsAllItsCreditByPromptAnswers() {
    credits.divide(group -> 16);
    for (int limitKb : List.of(256, 512, 1024, 2048, 4096, 4096)) {
      assertThat(fill(0)).isEqualTo((long) limitKb * KB);
      answerAllAfter(10);
    }
  }

  @Test
  void aTrickleThroughANodeEarnsItNoCredit() {
    credits.divide(group -> 16);
    for (int batch = 0; batch < 100; batch++) {
      ask(newSource(0), BATCH);
      answerAllAfter(10);
    }
    assertThat(fill(0)).isEqualTo(GROUP_BYTES / 16);
  }

  @Test
  void aGroupThatIsSlowWithLittleIsCutAtOnce() {
    ask(newSource(0), BATCH);
    answerAllAfter(800);

    assertThat(fill(0)).isEqualTo(512 * KB);
  }

  @Test
  void aReplayOfAnyLengthCostsOneRoundAtHalfTheLimit() {
    fill(0);
    answerAllAfter(5000);
    assertThat(fill(0)).isEqualTo(GROUP_BYTES / 2);
    answerAllAfter(10);
    assertThat(fill(0)).isEqualTo(GROUP_BYTES);
  }

  @Test
  void anOwnerWithoutRoomHalvesTheLimitHoweverPromptItWasButOneSendersRefusalDoesNot() {
    fill(0);
    answerAll(Refusal.overloaded("too many sessions").because(Reason.SOURCE_LIMIT));
    assertThat(fill(0)).isEqualTo(GROUP_BYTES);
    answerAll(Refusal.overloaded("no room"));
    assertThat(fill(0)).isEqualTo(GROUP_BYTES / 2);
  }

  @Test
  void refusedEventsKeepTheirCreditForAWhile() {
    Credit first = credits.ask(claim("", "flood", 2 * MB, CURRENT), 0, PATIENCE_MS);
    first.cover(2 * MB, 50_000);
    Credit second = ask("flood", BATCH);

    first.answered(Refusal.invalid("regions", "are unknown"));
    pass(1499);
    assertThat(second.granted()).isNotDone();
    pass(1);
    assertThat(second.granted()).isCompleted();
  }

  @Test
  void aFloodOfAnySizeAndAgeLeavesRoomForASenderThatWaitsForEachAnswer() {
    for (int bytes : List.of(BATCH, 512 * KB, 16 * MB)) {
      credits = creditsOf(80 * MB);
      running.clear();
      String flood = newSource(0);
      for (int i = 0; i < 2000; i++) {
        ask("", flood, bytes, OLDEST);
      }
      assertThat(credits.heldBytes()).isEqualTo(Math.max(bytes, GROUP_BYTES / 2));
      String light = newSource(0);
      for (int round = 0; round < 6; round++) {
        assertThat(ask(light, 512 * KB).granted()).as("beside %d bytes", bytes).isCompleted();
        pass(600);
        // The flood is answered first, so it has the first pick of the lowered limit.
        answerAll(null);
      }
    }
  }

  @Test
  void aLightSourceGoesAheadOfFloodsThatFillTheLimit() {
    for (String flood : List.of(newSource(0), newSource(0), newSource(0))) {
      IntStream.range(0, 1000).forEach(i -> ask(flood, BATCH));
    }
    answerAllAfter(10);
    Credit light = ask(newSource(0), BATCH);

    running.remove(0).answered(null);

    assertThat(light.granted()).isCompleted();
  }

  @Test
  void aLightTokenGoesAheadOfOneThatFloodsUnderManyNamesWithOlderEvents() {
    IntStream.range(0, 2000).forEach(i -> ask("fleet", newSource(0), BATCH, OLDEST));
    Credit light = ask("small", newSource(0), BATCH, CURRENT);

    running.remove(0).answered(null);

    assertThat(light.granted()).isCompleted();
  }

  @Test
  void groupsThatHaveStalledHoldUpNoOtherAndAllStayWithinTheNodesMemory() {
    credits = creditsOf(8 * MB);
    assertThat(fill(0) + fill(1) + fill(2)).isEqualTo(7 * MB);
    assertThat(ask(newSource(3), BATCH).granted()).isCompleted();
    IntStream.range(3, 16).forEach(group -> ask(newSource(group), 2 * MB));
    assertThat(credits.heldBytes()).isLessThanOrEqualTo(10 * MB);

    while (!running.isEmpty()) {
      answerAllAfter(10);
    }

    assertThat(credits.waiting()).isZero();
    assertThat(refused).isZero();
  }

  @Test
  void requestsThatSwellWhenParsedAreRefusedOnceTheNodesMemoryIsFull() {
    Credit first = credits.ask(claim("", "a", KB, CURRENT), 0, PATIENCE_MS);
    Credit second = credits.ask(claim("", "b", KB, CURRENT), 0, PATIENCE_MS);

    first.cover(80 * MB, 1);

    assertThatThrownBy(() -> second.cover(MB, 1)).hasMessageContaining("too much to save");
  }

  @Test
  void aCompressedBodyMakesRoomOnceItsSizeIsKnown() {
    Credit first = credits.ask(claim("", "a", 2 * MB, CURRENT), 0, PATIENCE_MS);
    Credit second = ask("a", 2 * MB);
    assertThat(second.granted()).isNotDone();

    first.resize(64 * KB);

    assertThat(second.granted()).isCompleted();
  }

  @Test
  void onlyARequestWithADeadlineIsRefusedForWaitingAndNoTimerIsLeftBehind() {
    fill(0);
    Credit body = buffer("", newSource(0), BATCH);
    Credit frame = ask(newSource(0), BATCH);

    pass(PATIENCE_MS - 1);
    assertThat(body.granted()).isNotDone();
    pass(100);
    assertThat(body.granted()).isCompletedExceptionally();
    pass(PATIENCE_MS);
    assertThat(frame.granted()).isNotDone();

    frame.cancel();
    pass(100);
    assertThat(timers).isEmpty();
  }

  @Test
  void floodsThatFillTheBufferGiveWayToALighterSourceAndTakeNothingBack() {
    fill(0);
    List<String> names = List.of(newSource(0), newSource(0), newSource(0));
    List<Credit> floods = new ArrayList<>();
    names.forEach(name -> floods.addAll(fillBuffer("", name)));
    floods.removeIf(credit -> credit.granted().isDone());
    String light = newSource(0);

    List<Credit> modest = List.of(buffer("", light, 2 * MB), buffer("", light, 2 * MB));
    names.forEach(name -> fillBuffer("", name));

    assertThat(modest).noneMatch(credit -> credit.granted().isDone());
    assertThat(floods).filteredOn(credit -> credit.granted().isDone()).hasSize(2);
    assertThat(floods.get(0).granted()).as("the oldest keeps its place").isNotDone();
    assertThat(credits.waiting()).isEqualTo(BUFFER_BYTES / (2 * MB));
    pass(2 * PATIENCE_MS);
    assertThat(buffer("", light, BUFFER_BYTES).granted()).as("once all have left").isNotDone();
  }

  @Test
  void aTokenThatFillsTheBufferUnderManyNamesGivesWayToALighterOne() {
    fill(0);
    for (int i = 0; i < 100; i++) {
      buffer("fleet", newSource(0), MB / 2);
      buffer("second fleet", newSource(0), MB / 2);
    }
    String light = newSource(0);

    List<Credit> modest = List.of(buffer("small", light, 2 * MB), buffer("small", light, 2 * MB));
    fillBuffer("fleet", newSource(0));

    assertThat(modest).noneMatch(credit -> credit.granted().isDone());
  }

  @Test
  void aRequestThatNeedNotWaitNeedsNoRoomInTheBuffer() {
    fill(0);
    fillBuffer("", newSource(0));

    assertThat(buffer("", newSource(1), BUFFER_BYTES).granted()).isCompleted();
    assertThat(refused).isEqualTo(1);
  }

  @Test
  void theGroupHearsOfTheSendersThatAreHeldButNotOfABurst() {
    fill(0);
    IntStream.range(0, 20).forEach(i -> ask(newSource(0), BATCH));

    pass(99);
    assertThat(reportedHeld).isEmpty();
    pass(200);
    assertThat(reportedHeld).hasSize(20);
  }

  @Test
  void itTellsHowLongAgoABatchWaitedForAGroupThatHadStalled() {
    Credit credit = ask(newSource(0), BATCH);
    pass(100);
    assertThat(credits.heldAgoMs()).isGreaterThan(60_000);
    assertThat(credit.group().hasStalled()).isFalse();

    pass(900);
    assertThat(credits.heldAgoMs()).isZero();
    credit.answered(Refusal.unavailable("the owner does not answer"));
    pass(2000);

    assertThat(credits.heldAgoMs()).isEqualTo(2000);
    assertThat(credit.group().hasStalled()).as("until the group itself answers").isTrue();
  }

  @Test
  void noCreditIsLostOrGivenBackTwiceWhateverEndsARequest() {
    SplittableRandom random = new SplittableRandom(1);
    credits = creditsOf(8 * MB);
    List<Credit> all = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      int bytes = 1 + random.nextInt(1 << random.nextInt(22));
      Claim claim = claim("t" + random.nextInt(3), "s" + random.nextInt(30), bytes, step % 200);
      all.add(credits.ask(claim, random.nextBoolean() ? bytes : 0, random.nextInt(2000)));
      Credit some = all.get(Math.max(0, all.size() - 1 - random.nextInt(300)));
      switch (random.nextInt(4)) {
        case 0 -> some.cancel();
        case 1 -> some.answered(null);
        case 2 -> some.resize(bytes / 1000);
        default -> pass(random.nextInt(5));
      }
    }
    all.forEach(Credit::cancel);

    assertThat(credits.waiting()).isZero();
    assertThat(credits.heldBytes()).isZero();
    assertThat(fill(0)).isEqualTo(GROUP_BYTES);
  }

  /** Asks under new names until one would have to wait, and returns how much was granted. */
  private long fill(int group) {
    for (long bytes = 0; ; bytes += BATCH) {
      Credit credit = ask(newSource(group), BATCH);
      if (!credit.granted().isDone()) {
        credit.cancel();
        return bytes;
      }
    }
  }

  /** Lets large bodies wait until one is refused. */
  private List<Credit> fillBuffer(String token, String source) {
    List<Credit> sent = new ArrayList<>();
    do {
      sent.add(buffer(token, source, 2 * MB));
    } while (!sent.get(sent.size() - 1).granted().isCompletedExceptionally());
    return sent;
  }

  private Credit ask(String source, int bytes) {
    return ask("", source, bytes, CURRENT);
  }

  private Credit ask(String token, String source, int bytes, long window) {
    return saveOnceGranted(
        credits.ask(claim(token, source, bytes, window), 0, Credits.NO_DEADLINE));
  }

  private Credit buffer(String token, String source, int bytes) {
    return saveOnceGranted(credits.ask(claim(token, source, bytes, CURRENT), bytes, PATIENCE_MS));
  }

  private Credit saveOnceGranted(Credit credit) {
    credit
        .granted()
        .whenComplete(
            (same, failure) -> {
              if (failure == null) {
                credit.cover(0, 1);
                running.add(credit);
              } else {
                refused++;
              }
            });
    return credit;
  }

  private static Claim claim(String token, String source, int bytes, long window) {
    return new Claim(token, source, new BatchId(source, "s", 0), bytes, LAYOUT.startOf(window));
  }

  private String newSource(int group) {
    String source;
    do {
      source = "api-" + sources++;
    } while (LAYOUT.groupOf(LAYOUT.rowStartOf(source)) != group);
    return source;
  }

  private void answerAllAfter(long ms) {
    pass(ms);
    answerAll(null);
  }

  private void answerAll(@Nullable Refusal refusal) {
    List<Credit> round = List.copyOf(running);
    running.clear();
    round.forEach(credit -> credit.answered(refusal));
  }

  private void pass(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; ) {
      nowMs++;
      List<Timer> due = timers.stream().filter(timer -> timer.dueMs() <= nowMs).toList();
      timers.removeAll(due);
      due.forEach(timer -> timer.task().run());
    }
  }

  private Credits creditsOf(long nodeBytes) {
    Loop loop =
        new Loop() {
          @Override
          public long nowMs() {
            return nowMs;
          }

          @Override
          public void schedule(long delayMs, Runnable task) {
            timers.add(new Timer(nowMs + delayMs, task));
          }

          @Override
          public void execute(Runnable task) {
            schedule(0, task);
          }
        };
    Credits.Windows windows =
        new Credits.Windows() {
          @Override
          public long oldest() {
            return OLDEST;
          }

          @Override
          public long current() {
            return CURRENT;
          }

          @Override
          public void noteRefused(Claim claim, long events) {}

          @Override
          public void noteHeld(int group, BatchId batch) {
            assertThat(group).isEqualTo(LAYOUT.groupOf(LAYOUT.rowStartOf(batch.source())));
            reportedHeld.add(batch);
          }
        };
    return new Credits(LAYOUT, loop, new Capacity(nodeBytes, GROUP_BYTES, BUFFER_BYTES), windows);
  }
}
