package dev.magpie.server.group.retry;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.SpanLog;
import dev.magpie.server.Spans;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.senders.Laggard;
import dev.magpie.server.group.spans.SpanFingerprints;
import dev.magpie.server.group.spans.SpanJudge.NewSpans;
import dev.magpie.server.group.spans.SpanSearch;
import dev.magpie.server.group.state.SavedBatches;
import dev.magpie.server.group.state.SessionUsage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SessionsTest {
  private static final long WINDOW_MS = 60_000;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(WINDOW_MS, 16, 16), "auto", "auto", 500, 8000, 60 * WINDOW_MS);
  private static final long BUDGET_BYTES = 20 << 20;
  private static final OpenWindows OPEN = new OpenWindows(10, 11);
  private static final Event ON_TIME = new Event(10 * WINDOW_MS, "m", "r", 1);

  private final SpanLog log = new SpanLog();
  private ClusterSettings settings = SETTINGS;
  private long budgetBytes = BUDGET_BYTES;
  private SavedBatches memory = new SavedBatches(SETTINGS, budgetBytes);
  private long oldestOpen = OPEN.oldest();

  @Test
  void aLaterBatchSaysNothingOfAnEarlierOne() {
    memory.sessions().add(batch("s", 6, 0, 10), OPEN);

    assertThat(assignmentOf(id("s", 5))).isNull();
    assertThat(assignmentOf(id("s", 6))).isEqualTo(OpenWindows.ALL);
    assertThat(assignmentOf(id("other", 6))).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void answersLikeATableThatForgetsNothing(long seed) {
    Random random = new Random(seed);
    Map<Long, OpenWindows> saved = new HashMap<>();
    Map<Long, Batch> sent = new HashMap<>();
    long highest = -1;
    long settled = 0;
    for (int step = 0; step < 20_000; step++) {
      long jump = random.nextInt(200) == 0 ? random.nextInt(2200) - 1100 : random.nextInt(8) - 5;
      long sequence = Math.max(0, highest + jump);
      Batch retry = sent.getOrDefault(sequence, batch("s", sequence, 0, 10));
      if (sequence < Math.max(settled, highest - 1023)) {
        assertRefused(() -> assignmentOf(retry), Refusal.TOO_OLD);
        continue;
      }
      assertThat(assignmentOf(retry)).as("sequence %d", sequence).isEqualTo(saved.get(sequence));
      if (saved.containsKey(sequence)) {
        assertRefused(() -> assignmentOf(batch("s", sequence, 0, 4)), Reason.SEQUENCE_REUSED);
      } else {
        OpenWindows open = new OpenWindows(10 + step / 50, 11 + step / 50);
        boolean late = random.nextInt(3) > 0;
        long settledBelow = seed % 2 == 0 ? 0 : Math.max(0, sequence - random.nextInt(2000));
        sent.put(sequence, batch("s", sequence, settledBelow, late ? 3 : open.oldest()));
        memory.sessions().add(sent.get(sequence), open);
        saved.put(sequence, late ? open : OpenWindows.ALL);
        highest = Math.max(highest, sequence);
        settled = Math.max(settled, settledBelow);
      }
      if (random.nextInt(100) == 0) {
        reload();
      }
    }
  }

  @Test
  void barsKeepTheirEventsOutAndLeaveTheNumberToAMendedBatch() {
    List<Batch> refused = List.of(batch("s", 5, 0, 1), batch("s", 5, 0, 2));
    Batch redated = batch("s", 6, 0, 3);
    offer(redated);
    for (Batch batch : refused) {
      byte[] none = new BatchBuilder().toBytes(batch.id(), 0);
      offer(Batch.parsePiece(none, batch.retryInfo().asWithdrawal(true), TokenLimits.NONE));
    }
    age(2);
    refused.forEach(batch -> assertThat(assignmentOf(batch)).isEqualTo(OpenWindows.WITHDRAWN));

    Batch mended = batch("s", 5, 0, oldestOpen);
    offer(mended);
    reload();

    assertThat(assignmentOf(mended)).isEqualTo(OpenWindows.ALL);
    assertThat(assignmentOf(redated)).isEqualTo(OPEN);
    refused.forEach(batch -> assertRefused(() -> assignmentOf(batch), Reason.SEQUENCE_REUSED));
  }

  @Test
  void anIdleSessionShrinksAndLeavesATombstoneAfterTheRetention() {
    memory.sessions().add(batch("s", 6, 0, 10), OPEN);
    age(15);
    assertThat(assignmentOf(id("s", 6))).isNotNull();
    age(60);
    assertRefused(() -> assignmentOf(id("s", 6)), Refusal.TOO_OLD);
    assertRefused(() -> assignmentOf(id("s", 5)), Refusal.TOO_OLD);
    assertThat(assignmentOf(id("s", 7))).isNull();
    age(4);
    assertThat(memory.usage().all()).isZero();
    assertRefused(() -> assignmentOf(id("s", 6)), Refusal.TOO_OLD);

    offer(batch("s", 7, 0, 10));
    assertRefused(() -> assignmentOf(id("s", 6)), Refusal.TOO_OLD);
  }

  @Test
  void workersThatHaveLeftDoNotLockOutTheirSource() {
    memory = new SavedBatches(SETTINGS, 100_000);
    for (int worker = 0; worker < 2000; worker++) {
      long nowMs = oldestOpen * WINDOW_MS;
      BatchBuilder last = new BatchBuilder();
      last.add(new Event(nowMs, "m", "r", 1));
      offer(Batch.parse(last.toBytes(id("stamped:" + worker, 0), 0, nowMs, Long.MAX_VALUE)));
      if (worker % 40 == 39) {
        memory.age(++oldestOpen, false);
      }
    }
  }

  @Test
  void aRetiredSessionsBatchIsNeverTakenAgainAndNoOtherSenderPaysForIt() {
    budgetBytes = 100_000;
    reload();
    long beganMs = oldestOpen * WINDOW_MS;
    Batch staying = ofWorker(id("stamped:stays", 0), beganMs, beganMs);
    offer(staying);
    offer(ofWorker(id("stamped:overtaken", 1), beganMs, Long.MAX_VALUE));
    List<Batch> saved = new ArrayList<>();
    for (int worker = 0; worker < 200; worker++) {
      saved.add(
          ofWorker(id("stamped:" + worker, 0), oldestOpen * WINDOW_MS + worker, Long.MAX_VALUE));
      offer(saved.get(worker));
      age(worker % 20 == 19 ? 1 : 0);
    }

    assertThat(assignmentOf(staying)).isNotNull();
    assertThat(assignmentOf(saved.get(170))).isNotNull();
    assertThat(assignmentOf(ofWorker(id("stamped:overtaken", 0), beganMs, beganMs))).isNull();
    assertThat(assignmentOf(ofWorker(new BatchId("other", "stamped:0", 0), beganMs, beganMs)))
        .isNull();
    assertThat(assignmentOf(batch("plain", 0, 0, 1))).isNull();
    for (int round = 0; round < 2; round++) {
      saved
          .subList(0, 100)
          .forEach(batch -> assertRefused(() -> assignmentOf(batch), Reason.TOO_OLD));
      age(100);
    }
    assertThat(memory.usage().all()).isZero();
  }

  @Test
  void workersThatWaitForRoomGetItOnceOthersHaveLeft() {
    memory = new SavedBatches(SETTINGS, 100_000);
    long beganMs = oldestOpen * WINDOW_MS;
    IntFunction<Batch> workers = i -> ofWorker(id("stamped:" + i, 0), beganMs, Long.MAX_VALUE);
    int taken = fill(workers, Reason.SOURCE_LIMIT);
    pass(1);

    IntStream.range(taken, taken + 30).mapToObj(workers).forEach(this::offer);
  }

  @Test
  void workersThatWereKilledMakeRoomAfterFifteenMinutes() {
    memory = new SavedBatches(SETTINGS, 100_000);
    fill(i -> ofWorker(id("stamped:" + i, 0), oldestOpen * WINDOW_MS, 0), Reason.SOURCE_LIMIT);
    pass(15);
    Batch next = ofWorker(id("stamped:next", 0), oldestOpen * WINDOW_MS, 0);
    assertRefused(() -> offer(next), Reason.SOURCE_LIMIT);
    pass(2);

    offer(next);
  }

  private static Batch ofWorker(BatchId id, long stampMs, long watermarkMs) {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(stampMs, "m", "r", 1));
    return Batch.parse(builder.toBytes(id, 0, stampMs, watermarkMs));
  }

  @Test
  void aFullTableHasRoomAgainAfterADayThoughEventsAreKeptForEver() {
    ClusterSettings keepingAll =
        new ClusterSettings(SETTINGS.layout(), "auto", "auto", 500, 8000, Durations.FOREVER_MS);
    memory = new SavedBatches(keepingAll, 100_000);
    fill(i -> firstBatchOf("api-" + i, "s"), Reason.SESSIONS_FULL);

    for (int seal = 0; seal < 25 * 60; seal++) {
      memory.age(++oldestOpen, false);
    }

    offer(batch("restarted", 0, 0, oldestOpen));
    assertRefused(() -> assignmentOf(firstBatchOf("api-0", "s")), Reason.TOO_OLD);
  }

  /** The stamp may be right or not, and the events' times say nothing. */
  @ParameterizedTest
  @ValueSource(longs = {-9, 0, 63, 300})
  void aStampedBatchIsNeverTakenTwice(long skewMinutes) {
    Batch first = stamped(0, (10 + skewMinutes) * WINDOW_MS);
    offer(first);
    age(20);
    for (int hour = 0; hour < 8; hour++) {
      assertRefused(() -> offer(first), Reason.TOO_OLD);
      pushOutTombstones();
    }
    assertThatThrownBy(() -> offer(first))
        .as("its tombstone is gone")
        .hasFieldOrPropertyWithValue("field", Batch.STAMP);

    offer(stamped(1, oldestOpen * WINDOW_MS));
    reload();
    assertRefused(() -> offer(first), Reason.TOO_OLD);
    assertRefused(() -> offer(withdrawalOf(first)), Reason.TOO_OLD);
  }

  @Test
  void aBatchWithNoStampIsKnownByItsEventsTimesOnceItsTombstoneIsGone() {
    Batch first = batch("s", 0, 0, 10);
    offer(first);
    pushOutTombstones();
    pushOutTombstones();

    assertRefused(() -> offer(first), Reason.TOO_OLD);
    offer(batch("s", 1, 0, oldestOpen));
    assertRefused(() -> offer(first), Reason.TOO_OLD);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 2000, 100_000_000})
  @Tag("slow")
  void aBatchWithNoStampIsNeverTakenTwiceWhateverItsTimes(long window) {
    Batch first = batch("s", 0, 0, window);
    offer(first);
    for (int round = 0; round < 30; round++) {
      pushOutTombstones();
      assertRefused(() -> offer(first), Reason.TOO_OLD);
    }
  }

  /**
   * The events are dated before the stamp or after it, and either try may be the one that has it.
   */
  @ParameterizedTest
  @CsvSource({
    "s,-1,false",
    "s,1,true",
    "s,-1,true",
    "s,1,false",
    "stamped:s,1,true",
    "stamped:s,200000000,true"
  })
  void aRetryWithOrWithoutAStampIsNeverTakenTwice(
      String session, long eventAheadMs, boolean stampFirst) {
    long stampMs = 10 * WINDOW_MS + 5;
    BatchBuilder events = new BatchBuilder();
    events.add(new Event(stampMs + eventAheadMs, "m", "r", 1));
    Batch with = Batch.parse(events.toBytes(id(session, 0), 0, stampMs));
    Batch without = Batch.parse(events.toBytes(id(session, 0), 0));
    Batch retry = stampFirst ? without : with;
    offer(stampFirst ? with : without);
    assertThat(assignmentOf(retry)).as("while the batch is remembered").isNotNull();

    pushOutTombstones();
    pushOutTombstones();

    assertRefused(() -> offer(retry), Reason.TOO_OLD);
    assertRefused(() -> offer(withdrawalOf(retry)), Reason.TOO_OLD);
  }

  @Test
  void aTryThatMayDifferIsNotTakenAgainBecauseItHasGainedALaterEvent() {
    offer(Batch.of(id("s", 0), List.of(ON_TIME)).allowedToDiffer());
    pushOutTombstones();
    pushOutTombstones();
    Event later = new Event(oldestOpen * WINDOW_MS, "m", "r", 1);

    Batch retry = Batch.of(id("s", 0), List.of(ON_TIME, later)).allowedToDiffer();

    assertRefused(() -> offer(retry), Reason.TOO_OLD);
    BatchHead logged = Entries.of(OPEN, List.of(retry)).heads().get(0);
    assertThat(logged.retryInfo()).isEqualTo(retry.retryInfo());
    offer(Batch.of(id("s", 1), List.of(later)).allowedToDiffer());
  }

  @Test
  void aBatchWithoutEventsIsTakenThoughEarlierSessionsAreForgotten() {
    Batch first = batch("s", 0, 0, 10);
    offer(first);
    pushOutTombstones();
    pushOutTombstones();

    offer(Batch.of(id("new", 0), List.of()).withWatermark(oldestOpen * WINDOW_MS));
    offer(batch("new", 1, 0, oldestOpen));
    offer(Batch.of(id("new", 2), List.of()).withWatermark(Long.MAX_VALUE));

    byte[] none = new BatchBuilder().toBytes(first.id(), 0);
    Batch emptyPiece = Batch.parsePiece(none, first.retryInfo(), TokenLimits.NONE);
    assertRefused(() -> offer(emptyPiece), Reason.TOO_OLD);
    assertRefused(() -> offer(withdrawalOf(Batch.parse(none))), Reason.TOO_OLD);
  }

  @Test
  void aTokenCannotUseUpTheRoomForWhatIsDatedAhead() {
    Random random = new Random(15);
    List<IntFunction<Batch>> kinds =
        List.of(
            i -> batch(new BatchId("api-" + i, "s", 0), 0, 100_000_000),
            i -> export(random, "api-" + i, 1000));
    for (IntFunction<Batch> ahead : kinds) {
      assertRefused(
          () -> {
            for (int i = 100; ; i++) {
              offer(ahead.apply(i).sentWith("greedy", TokenLimits.NONE));
            }
          },
          Refusal.TOO_OLD);
      age(1);

      for (int i = 0; i < 100; i++) {
        offer(ahead.apply(i).sentWith("fleet", TokenLimits.NONE));
      }
      assertRefused(
          () -> offer(ahead.apply(-1).sentWith("greedy", TokenLimits.NONE)), Refusal.TOO_OLD);
    }
  }

  @Test
  void allOtherTokensTogetherCannotUseUpTheRoomForWhatIsDatedAhead() {
    TokenLimits limits = TokenLimits.NONE.among(31);
    for (Function<String, Batch> ahead : whatIsDatedAhead()) {
      for (int greedy = 0; greedy < 30; greedy++) {
        String token = "greedy-" + greedy;
        offerUntilRejected(i -> ahead.apply(token + "-" + i).sentWith(token, limits));
      }
      age(1);

      for (int i = 0; i < 5; i++) {
        offer(ahead.apply("api-" + i).sentWith("fleet", limits));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "fleet"})
  void aSourceCannotUseUpTheRoomForWhatIsDatedAhead(String token) {
    for (Function<String, Batch> ahead : whatIsDatedAhead()) {
      offerUntilRejected(i -> ahead.apply("greedy").sentWith(token, TokenLimits.NONE));
      age(1);

      for (int i = 0; i < 100; i++) {
        offer(ahead.apply("api-" + i).sentWith(token, TokenLimits.NONE));
      }
    }
  }

  /** Each makes something new for a source: a session that must be kept for good, or spans. */
  private static List<Function<String, Batch>> whatIsDatedAhead() {
    Random random = new Random(16);
    return List.of(
        source -> batch(new BatchId(source, "s" + random.nextLong(), 0), 0, 100_000_000),
        source -> export(random, source, 100 + random.nextInt(1000)));
  }

  private void offerUntilRejected(IntFunction<Batch> batches) {
    assertRefused(
        () -> {
          for (int i = 0; ; i++) {
            offer(batches.apply(i));
          }
        },
        Refusal.TOO_OLD);
  }

  @Test
  void aSourceWithASlowClockIsHeldOnlyToItsOwnTimes() {
    offer(batch("s", 0, 0, 1));
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < Tombstones.MAX; i++) {
        offer(batch(new BatchId("other-" + i % 375, oldestOpen + "-" + i, 0), 0, oldestOpen));
      }
      age(80);
    }

    assertRefused(() -> offer(batch("s", 0, 0, 1)), Reason.TOO_OLD);
    offer(batch("restarted", 0, 0, 2));
  }

  @Test
  void aNewBatchThatCannotBeToldFromAForgottenRetryIsRefused() {
    Batch slow = batch(new BatchId("slow", "s", 0), 0, 1);
    offer(slow);
    List<String> afterSaving = checkpointAfterManySources();
    assertRefused(() -> offer(slow), Refusal.TOO_OLD);

    memory = new SavedBatches(SETTINGS, budgetBytes);
    oldestOpen = OPEN.oldest();
    offer(batch(new BatchId("another", "s", 0), 0, 1));

    // The group holds the same bytes as when that batch was a retry.
    assertThat(checkpointAfterManySources()).isEqualTo(afterSaving);
    assertRefused(() -> offer(slow), Refusal.TOO_OLD);
    assertRefused(() -> offer(slow), Reason.TOO_OLD);
  }

  @Test
  void forgottenSourcesCostNoRecentBatchNorOneThatHasTheClustersTime() {
    checkpointAfterManySources();
    long nowMs = oldestOpen * WINDOW_MS;

    offer(batch(new BatchId("slow", "s", 0), 0, oldestOpen - 15));
    offer(batch(new BatchId("slow", "timed:s", nowMs), 0, 1));
    BatchBuilder old = new BatchBuilder();
    old.add(new Event(WINDOW_MS, "m", "r", 1));
    offer(Batch.parse(old.toBytes(new BatchId("slow", "stamped:s", 0), 0, nowMs)));
  }

  /** So many come and go that a group forgets their names. */
  private List<String> checkpointAfterManySources() {
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < Tombstones.MAX; i++) {
        offer(batch(new BatchId(round + "-" + i, "s", 0), 0, oldestOpen));
      }
      pass(80);
    }
    return memory.checkpoint().stream().map(HexFormat.of()::formatHex).toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {-10, 0, 3, 300})
  void anExportIsNeverTakenTwiceAndItsSourceGoesOn(long skewMinutes) {
    Random random = new Random(13);
    Batch first = export(random, "api-1", oldestOpen + skewMinutes);
    offer(first);
    for (int minute = 0; minute < 400; minute++) {
      age(1);
      offer(export(random, "api-1", oldestOpen + skewMinutes));
      offer(export(random, "api-2", oldestOpen));
      try {
        assertThat(assignmentOf(first)).as("after %d minutes", minute).isNotNull();
      } catch (Refusal refusal) {
        assertThat(refusal.reason()).isEqualTo(Reason.TOO_OLD);
        assertThat(minute).isGreaterThanOrEqualTo(6);
      }
    }

    assertRefused(() -> offer(first), Reason.TOO_OLD);
    offer(export(random, "api-1", oldestOpen));
    offer(export(random, "with a backlog", 0));
  }

  @Test
  void exportsFromTheFutureAreRefusedBeforeTheyCrowdOutOthers() {
    Random random = new Random(14);
    assertRefused(() -> offer(export(random, "liar", 2000)), Refusal.TOO_OLD);
    assertRefused(
        () -> {
          for (int i = 0; ; i++) {
            offer(export(random, "liar-" + i, 1000));
          }
        },
        Refusal.TOO_OLD);

    assertThat(memory.usage().fullness()).isLessThan(0.1);
    for (int minute = 0; minute < 1100; minute++) {
      pass(1);
      offer(export(random, "honest", oldestOpen - 1));
    }
    offer(export(random, "liar", oldestOpen + 1000));
  }

  @Test
  void oldEventsInANewSessionAreTakenWhileEveryExpiredSessionHasItsTombstone() {
    offer(batch("s", 0, 0, 10));
    age(80);

    offer(batch("backlog", 0, 0, 9));
  }

  @Test
  void sessionsWithTimesFromTheFutureCannotHaveRecentBatchesRefused() {
    for (int i = 0; i < 2 * Tombstones.MAX; i++) {
      Batch lie = batch(new BatchId("liar-" + i, "s", 0), 0, 10 + i * 7L % 5000);
      try {
        offer(lie);
      } catch (Refusal refusal) {
        assertThat(lie.retryInfo().madeMs())
            .as("only what is a day ahead")
            .isGreaterThan(1440 * WINDOW_MS);
        assertThat(i).as("and only once many are").isGreaterThan(1000);
      }
    }
    for (int hour = 0; hour < 30; hour++) {
      pass(60);
      offer(batch("recent-" + hour, 0, 0, oldestOpen - 15));
    }
  }

  /** So many that their tombstones, and then their sources' own bounds, have to make room. */
  @Test
  void manySourcesThatAreHoursAheadCannotHaveRecentBatchesRefused() {
    for (int i = 0; i < 3 * Tombstones.MAX; i++) {
      offer(batch(new BatchId("liar-" + i, "s", 0), 0, 10 + i * 7L % 1400));
    }
    for (int hour = 0; hour < 30; hour++) {
      pass(60);
      offer(batch("recent-" + hour, 0, 0, oldestOpen - 15));
    }
  }

  /** The sender's clock may be behind or hours ahead, and the session may be begun again. */
  @ParameterizedTest
  @ValueSource(longs = {-9, 0, 63, 300})
  void aTimedSessionsBatchIsNeverTakenTwice(long skewMinutes) {
    Batch first = batch("timed:s", (10 + skewMinutes) * WINDOW_MS, 0, 10);
    memory.checkRoom(first, OPEN);
    memory.sessions().add(first, OPEN);
    age(20);
    for (int minute = 0; minute < 400; minute++) {
      if (memory.usage().all() > 0) {
        assertThat(assignmentOf(first)).isEqualTo(OpenWindows.ALL);
      } else {
        assertRefused(() -> offer(first), Refusal.TOO_OLD);
      }
      age(1);
    }
    assertThat(memory.usage().all()).as("the session has expired").isZero();
    pushOutTombstones();
    assertRefused(() -> offer(first), Refusal.TOO_OLD);

    offer(batch("timed:s", oldestOpen * WINDOW_MS, 0, oldestOpen));
    assertRefused(() -> offer(first), Refusal.TOO_OLD);
  }

  @Test
  void theOutcomeOfATimedSessionsLastBatchIsKnownAtAnyAge() {
    Batch earlier = batch("timed:saved", 10 * WINDOW_MS - 1, 0, 10);
    Batch saved = batch("timed:saved", 10 * WINDOW_MS, 0, 10);
    Batch redated = batch("timed:redated", 10 * WINDOW_MS, 0, 3);
    Batch withdrawn = withdrawalOf(batch("timed:withdrawn", 10 * WINDOW_MS, 0, 10));
    List.of(earlier, saved, redated, withdrawn).forEach(this::offer);
    Function<Batch, @Nullable OpenWindows> retry =
        batch -> memory.sessions().assignmentOf(batch.id(), batch.allowedToDiffer().retryInfo());

    for (int minute = 0; minute < 200; minute++) {
      age(1);
      assertThat(retry.apply(saved)).isEqualTo(OpenWindows.ALL);
      assertThat(retry.apply(redated)).isEqualTo(OPEN);
      assertThat(retry.apply(withdrawn)).isEqualTo(OpenWindows.WITHDRAWN);
    }
    assertThat(memory.usage().all()).as("the sessions have expired").isZero();
    assertRefused(() -> retry.apply(earlier), Refusal.TOO_OLD);
  }

  @ParameterizedTest
  @ValueSource(longs = {-20, 1500})
  void anUntimelyBatchIsRefusedButCanBeWithdrawn(long skewMinutes) {
    age(100);
    Batch untimely = batch("timed:s", (oldestOpen + skewMinutes) * WINDOW_MS, 0, oldestOpen);
    assertRefused(() -> offer(untimely), Refusal.TOO_OLD);

    offer(withdrawalOf(untimely));
    age(200);
    assertThat(
            memory.sessions().assignmentOf(untimely.id(), untimely.allowedToDiffer().retryInfo()))
        .isEqualTo(OpenWindows.WITHDRAWN);
  }

  /** The second batch is withdrawn by a node, and the third leaves before the client hears that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWindowAwaitsTheEventsThatAClientSendsAgainAfterAWithdrawal(boolean withdrawnFirst) {
    long endMs = 11 * WINDOW_MS;
    Batch withdrawal = withdrawalOf(marked(1, 1, endMs - 1));
    Batch overtaking = marked(2, 1, endMs);
    offer(marked(0, 0, endMs - 1));
    offer(withdrawnFirst ? withdrawal : overtaking);
    offer(withdrawnFirst ? overtaking : withdrawal);
    assertThat(memory.senders().laggardsAt(10)).extracting(Laggard::source).containsOnly("api-1");

    offer(marked(3, 2, endMs));
    assertThat(memory.senders().laggardsAt(10)).isEmpty();
  }

  private static Batch marked(long sequence, long settledBelow, long watermarkMs) {
    BatchBuilder builder = new BatchBuilder();
    builder.add(ON_TIME);
    BatchId id = id("stamped:s", sequence);
    return Batch.parse(builder.toBytes(id, settledBelow, ON_TIME.timeMs(), watermarkMs));
  }

  @Test
  void aTimedSessionCannotStayForEverByNamingAFarFuture() {
    assertRefused(() -> offer(batch("timed:s", 1500 * WINDOW_MS, 0, 10)), Refusal.TOO_OLD);
  }

  @Test
  void aWithdrawalTakesItsNameAndNoOtherThroughTheLogAndACheckpoint() {
    List<Batch> entry =
        List.of(batch("s", 5, 0, 3), withdrawalOf(batch("s", 6, 0, 10)), batch("s", 7, 0, 10));
    Entries.of(OPEN, entry).heads().forEach(head -> memory.sessions().add(head, OPEN));
    age(1);

    assertThat(entry.stream().map(batch -> assignmentOf(batch)))
        .containsExactly(OPEN, OpenWindows.WITHDRAWN, OpenWindows.ALL);
    assertThat(
            entry.stream().map(batch -> memory.sessions().hasSaved(batch.id(), batch.retryInfo())))
        .containsExactly(true, false, true);
  }

  /** If this fails, the change needs a new format. */
  @Test
  void batchesAndCheckpointsAreStoredAsEver() {
    List<Batch> entry =
        List.of(batch("s", 5, 2, 3), withdrawalOf(batch("s", 6, 0, 10)), batch("s", 7, 2, 10));
    entry.forEach(batch -> memory.sessions().add(batch, OPEN));

    assertThat(hexOf(Entries.of(10, OPEN, entry, LiveLists.NONE).items()))
        .isEqualTo(
            "18056170692d310173056170692d310173056170692d310173 28050301c0fc150000a88415be0000060600021f70d9b2c0a23300070501c0a23300001f70d9b20000 020172 03010001 016d  010102030000000000000000 0100c0fc150001000000010100809f490001000000010000000000000000");
    assertThat(hexOf(memory.checkpoint()))
        .isEqualTo(
            "001416050000060000010080080200056170692d310173020006c0cf24000303a88415be02011f70d9b201011f70d9b20003140201010a10000000010204000600");
  }

  @Test
  void aShrunkSessionCarriesOn() {
    memory.sessions().add(batch("s", 6, 0, 10), OPEN);
    age(20);
    memory.sessions().add(batch("s", 9, 0, 10), OPEN);

    assertRefused(() -> assignmentOf(id("s", 6)), Refusal.TOO_OLD);
    assertThat(assignmentOf(id("s", 8))).isNull();
    assertThat(assignmentOf(id("s", 9))).isNotNull();
  }

  @Test
  void aFullTableRefusesNewSessionsAndKeepsTheOld() {
    fill(i -> firstBatchOf("source-" + i, i == 7 ? "s" : "s".repeat(100)), Reason.SESSIONS_FULL);
    assertThat(memory.checkpoint()).hasSizeGreaterThan(1);
    reload();

    assertRefused(() -> memory.checkRoom(batch("new", 0, 0, 10), OPEN), Reason.SESSIONS_FULL);
    assertThat(memory.usage().fullness()).isEqualTo(1);
    for (int sequence = 1; sequence < 1024; sequence++) {
      offer(batch(new BatchId("source-7", "s", sequence), 0, sequence % 2 == 0 ? 10 : 3));
    }
    assertThat(assignmentOf(firstBatchOf("source-7", "s"))).isNotNull();
    offer(export(new Random(1)));
  }

  @Test
  void sendersGoOnWhenASmallerNodeTakesOverAFullTable() {
    fill(i -> firstBatchOf("source-" + i, "s"), Reason.SESSIONS_FULL);
    budgetBytes /= 4;
    reload();

    for (int sequence = 100; sequence > 0; sequence--) {
      offer(batch(new BatchId("source-7", "s", sequence), 0, 10));
    }
    assertRefused(() -> offer(batch("new", 0, 0, 10)), Reason.SESSIONS_FULL);
  }

  @Test
  void aSessionIsDoneOnlyOnceNoBatchIsMissingBeforeItsWatermark() {
    offer(marked(0, 10));
    offer(marked(2, 11));
    reload();
    assertThat(memory.senders().awaited(10).late()).isTrue();
    assertThat(memory.senders().laggardsAt(10)).hasSize(1);

    offer(marked(1, 10));
    reload();
    assertThat(memory.senders().awaited(10).late()).isFalse();
    assertThat(memory.senders().awaited(11).late()).isTrue();
  }

  @Test
  void aMissingBatchIsAwaitedUntilItComes() {
    offer(marked(1, 11));
    assertThat(memory.senders().awaited(10).late()).isTrue();
    age(1);
    offer(marked(2, 12));
    assertThat(memory.senders().awaited(11).late()).isTrue();
    offer(marked(0, 10));
    assertThat(memory.senders().awaited(11).late()).isFalse();
  }

  @Test
  void aRetryMayHaveAnotherWatermark() {
    offer(marked(0, 10));
    assertThat(assignmentOf(marked(0, 11))).isEqualTo(OpenWindows.ALL);
  }

  @Test
  void aSessionIsLiveInTheWindowOfItsLastBatchAndTheNext() {
    offer(batch("s", 0, 0, 10));
    age(1);
    assertThat(memory.senders().awaited(11).unmarked()).isTrue();
    age(1);
    assertThat(memory.senders().awaited(12).unmarked()).isFalse();
  }

  @Test
  void sessionsForWhoseProgressThereIsNoRoomAreAwaitedForTheGrace() {
    fill(i -> firstBatchOf("source-" + i, "s").withWatermark(Long.MAX_VALUE), Reason.SESSIONS_FULL);
    reload();
    assertThat(memory.senders().awaited(10).unmarked()).isTrue();
    assertThat(memory.heapBytes()).isLessThanOrEqualTo(budgetBytes);
  }

  @Test
  void sessionsForWhoseProgressThereIsNoRoomAreBehindForAsLongAsTheyAreLive() {
    int sources = fill(i -> firstBatchOf("source-" + i, "s"), Reason.SESSIONS_FULL);
    reload();
    assertThat(memory.senders().laggardsAt(10)).hasSize(sources);
    age(1);
    assertThat(memory.senders().laggardsAt(11)).hasSize(sources);
    age(1);
    assertThat(memory.senders().laggardsAt(12)).isEmpty();
  }

  private static Batch marked(long sequence, long markWindow) {
    return batch("s", sequence, 0, 10).withWatermark(markWindow * WINDOW_MS);
  }

  @Test
  void aCheckpointOfTheReferenceLoadIsSmall() {
    for (int sequence = 0; sequence < 2000; sequence++) {
      for (int source = 0; source < 6000 / 16; source++) {
        BatchId id = new BatchId("api-" + source, HexFormat.of().toHexDigits(1L), sequence);
        memory.sessions().add(batch(id, Math.max(0, sequence - 1), 10), OPEN);
      }
    }

    assertThat(memory.checkpoint()).singleElement().matches(part -> part.length < 375 * 65);
  }

  @Test
  void aSourceThatWastesSessionsShutsOutOnlyItselfAndOnlyUntilTheyExpire() {
    int taken = fill(i -> firstBatchOf("looping", "s" + i), Reason.SOURCE_LIMIT);
    reload();

    assertRefused(() -> offer(firstBatchOf("looping", "new")), Refusal.OVERLOADED);
    offer(firstBatchOf("healthy", "s"));
    offer(Batch.of(new BatchId("looping", "s0", 1), List.of(ON_TIME)));
    assertThat(memory.usage())
        .returns(taken + 1, SessionUsage::all)
        .returns("looping", SessionUsage::largestSource)
        .returns(taken, SessionUsage::ofLargestSource)
        .matches(usage -> usage.fullness() < 0.26);
    pass(80);
    assertThat(memory.usage()).returns(0, SessionUsage::all).returns(0.0, SessionUsage::fullness);
    offer(batch(new BatchId("looping", "new", 0), 0, oldestOpen));
  }

  @Test
  void aSourceWithScatteredLateBatchesLeavesRoomForTheLateBatchesOfOthers() {
    for (int i = 0; i < 9091; i++) {
      offer(batch("s" + i / 500, i % 500 * 2L, 0, 3));
    }
    reload();

    offer(batch("late", 0, 0, 3));
    offer(batch("timely", 0, 0, 10));
    offer(Batch.of(new BatchId("other", "s", 0), List.of(new Event(0, "m", "r", 1))));
  }

  @Test
  void aTokensLimitsOutliveACheckpointAndEndWithItsSessions() {
    TokenLimits limits = new TokenLimits(3, 5, 0);
    assertThat(fill(i -> firstBatchOf("a-" + i, "s").sentWith("a", limits), Reason.TOKEN_LIMIT))
        .isEqualTo(3);
    reload();
    assertThat(fill(i -> firstBatchOf("a-0", "s" + i).sentWith("a", limits), Reason.TOKEN_LIMIT))
        .isEqualTo(2);

    offer(batch(new BatchId("a-0", "s", 1), 0, 10).sentWith("a", limits));
    offer(firstBatchOf("b-0", "s").sentWith("b", limits));
    age(80);
    offer(firstBatchOf("a-9", "s").sentWith("a", limits));
  }

  @Test
  void aRetryIsKnownUnderAnotherToken() {
    offer(firstBatchOf("api", "s").sentWith("old", TokenLimits.DEFAULT));

    assertThat(assignmentOf(firstBatchOf("api", "s").sentWith("new", TokenLimits.DEFAULT)))
        .isNotNull();
  }

  @Test
  void aTokenThatTakesAllThatItCanLeavesAnotherItsSessionsExportsAndReceipts() {
    budgetBytes = 2 << 20;
    reload();
    Random random = new Random(3);
    fill(
        i -> export(random, "g" + i, 0).sentWith("greedy", TokenLimits.DEFAULT),
        Reason.TOKEN_LIMIT);
    int greedy =
        fill(
            i -> firstBatchOf("g" + i, "s").sentWith("greedy", TokenLimits.DEFAULT),
            Reason.TOKEN_LIMIT);
    for (int sequence = 0; sequence < 1024; sequence++) {
      offer(batch("s", sequence, 0, 10).sentWith("fleet", TokenLimits.DEFAULT));
      for (int i = 0; i < greedy; i++) {
        offer(batch(new BatchId("g" + i, "s", sequence + 1), 0, 10));
      }
    }
    assertThat(memory.heapBytes()).isLessThanOrEqualTo(budgetBytes);
    reload();

    assertRefused(() -> assignmentOf(firstBatchOf("g0", "s")), Reason.TOO_OLD);
    assertThat(assignmentOf(id("s", 0))).isNotNull();
    for (int i = 0; i < 300; i++) {
      offer(firstBatchOf("api-" + i, "new").sentWith("fleet", TokenLimits.DEFAULT));
      offer(export(random).sentWith("fleet", TokenLimits.DEFAULT));
    }
  }

  /** A node that replays the log of a larger one forgets more, and must never save twice. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 100_000})
  void aTableThatIsShortOfMemoryAnswersRightOrNotAtAll(int bytes) {
    budgetBytes = bytes;
    reload();
    Random random = new Random(bytes);
    Map<Batch, OpenWindows> saved = new LinkedHashMap<>();
    Set<BatchId> used = new HashSet<>();
    for (int step = 0; step < 20_000; step++) {
      BatchId id = id("s" + random.nextInt(20), step / 10 + random.nextInt(50));
      if (used.add(id)) {
        Batch batch = batch(id, 0, random.nextBoolean() ? 3 : oldestOpen);
        saved.put(batch, memory.sessions().add(batch, new OpenWindows(oldestOpen, oldestOpen + 1)));
        assertThat(memory.heapBytes()).isLessThanOrEqualTo(budgetBytes);
      }
      if (step % 1000 == 0) {
        age(1);
      }
    }

    int answered = 0;
    for (Map.Entry<Batch, OpenWindows> batch : saved.entrySet()) {
      try {
        assertThat(assignmentOf(batch.getKey())).isEqualTo(batch.getValue());
        answered++;
      } catch (Refusal refusal) {
        assertThat(refusal.reason()).isEqualTo(Reason.TOO_OLD);
      }
    }
    assertThat(answered).isBetween(20 * 8, saved.size() / 2);
  }

  @Test
  void aFingerprintIsRememberedForSixMinutesAndTakesNoSession() {
    keepEventsForSixMinutes();
    Random random = new Random(11);
    List<Batch> early = Stream.generate(() -> export(random)).limit(3000).toList();
    early.forEach(batch -> log.add(memory, batch, OPEN));
    memory.sessions().add(batch("s", 6, 0, 10), OPEN);
    reload();
    age(3);
    Batch late = export(random);
    log.add(memory, late, OPEN);
    age(4);

    assertThat(early).allMatch(batch -> assignmentOf(batch) != null);
    assertThat(Stream.generate(() -> export(random)).limit(3000))
        .allMatch(batch -> assignmentOf(batch) == null);
    age(1);
    early.forEach(batch -> assertRefused(() -> assignmentOf(batch), Reason.TOO_OLD));
    assertThat(assignmentOf(late)).isNotNull();
    assertThat(assignmentOf(id("s", 6))).isNotNull();
  }

  @Test
  @Tag("slow")
  void aFullTableOfFingerprintsRefusesExportsAloneUntilItAges() {
    Random random = new Random(12);
    Batch first = export(random);
    log.add(memory, first, OPEN);
    // Each source has a share, so it takes ever more of them to fill the table.
    IntFunction<Batch> spans = i -> export(random, "api-" + (i < 600_000 ? i / 200 : i), 0);
    assertThat(fill(spans, Reason.EXPORTS_FULL)).isGreaterThan(600_000);
    assertThat(memory.checkpoint()).allMatch(part -> part.length < 2 * GroupEntry.FULL_BYTES);
    reload();

    assertRefused(() -> memory.checkRoom(export(random), OPEN), Refusal.OVERLOADED);
    assertThat(assignmentOf(first)).isNotNull();
    memory.checkRoom(batch("new", 0, 0, 10), OPEN);
    age(8);
    memory.checkRoom(export(random), OPEN);
  }

  /** Several short windows make one generation. Those of over an hour reuse every tag. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 3000, 7000})
  void withShortWindowsEverySpanIsKnownForSixMinutesAndLittleLonger(long windowMs) {
    ClusterSettings settings =
        new ClusterSettings(
            Layout.of(windowMs, 16, 16), "auto", "auto", 500, 8000, SpanFingerprints.REMEMBERED_MS);
    SavedBatches table = new SavedBatches(settings, budgetBytes);
    List<Batch> sent = new ArrayList<>();
    for (int window = 0; window * windowMs < 3_700_000; window++) {
      sent.add(Spans.batchOf("api", 0, List.of(new Event(window * windowMs, "m", "r", 1))));
      log.add(table, sent.get(window), new OpenWindows(window, window + 1));
      table.age(window + 1, false);
      if (window % 7 == 0) {
        List<byte[]> parts = table.checkpoint();
        table = new SavedBatches(settings, budgetBytes);
        parts.forEach(table::load);
      }
      int known = window - (int) (SpanFingerprints.REMEMBERED_MS / windowMs);
      int forgotten = known - (int) (25_000 / windowMs);
      assertThat(known < 0 || log.hasSaved(table, sent.get(known))).isTrue();
      assertThat(forgotten >= 0 && log.hasSaved(table, sent.get(forgotten))).isFalse();
    }
  }

  @Test
  void aSourcesNextSpansNeedNoEntryWhateverOtherClocksSay() {
    offer(spans("api-1", 0, 7, 8));
    offer(spans("fast", 0, 9, 10));
    SpanSearch search = new SpanSearch("api-1", spans("api-1", 2, 9, 10).spans());

    memory.spans().direct(search);

    assertThat(search.missing()).isEmpty();
  }

  @Test
  void aLateSpanBesideANewOneNeedsOnlyTheEntryOfItsOwnTime() {
    for (int minute = 0; minute < 40; minute++) {
      offer(spans("api-1", minute, oldestOpen));
      pass(1);
    }
    SpanSearch search = new SpanSearch("api-1", spans("api-1", 50, 12, oldestOpen).spans());

    memory.spans().direct(search);

    assertThat(search.missing()).containsExactly(2L);
  }

  @Test
  void oldSpansTakeAnEighthOfTheMemoryAtMostAndTheOldestAreForgottenFirst() {
    budgetBytes = 1 << 20;
    reload();
    long afterSixMinutes = 0;
    for (int minute = 0; minute < 50; minute++) {
      for (int source = 0; source < 100; source++) {
        offer(spans("api-" + source, minute, oldestOpen));
      }
      pass(1);
      afterSixMinutes = minute == 7 ? memory.heapBytes() : afterSixMinutes;
    }

    assertThat(memory.heapBytes()).isLessThan(afterSixMinutes + budgetBytes / 8);
    assertThat(assignmentOf(spans("api-0", 40, 50))).isNotNull();
    assertRefused(() -> assignmentOf(spans("api-0", 20, 30)), Reason.TOO_OLD);
  }

  @Test
  void aSpanThatMayLieInALostEntryIsRejectedAndALaterOneIsSaved() {
    offer(spans("api-1", 0, 9));
    Batch retry = spans("api-1", 0, 9, 10);
    SpanSearch search = new SpanSearch("api-1", retry.spans());
    memory.spans().direct(search);

    search.skipLost(search.missing().first());

    NewSpans judged = memory.spans().judge(retry, search, OPEN);
    assertThat(requireNonNull(judged.batch()).earliestMs()).isEqualTo(10 * WINDOW_MS);
    assertThat(requireNonNull(judged.rejection()).reason()).isEqualTo(Reason.TOO_OLD);
  }

  @Test
  void spansAreKnownAgainWhileTwoTokensTakeTurns() {
    keepEventsForSixMinutes();
    for (int i = 0; i < 300; i++) {
      offer(spans("api-1", i, 10).sentWith(i % 2 == 0 ? "old" : "new", TokenLimits.NONE));
      reload();
    }

    for (int i = 0; i < 300; i++) {
      assertThat(assignmentOf(spans("api-1", i, 10))).isNotNull();
    }
    age(8);
    assertThat(memory.usage().fullness()).isZero();
  }

  @Test
  void eachSpanOfABatchIsJudgedByItself() {
    keepEventsForSixMinutes();
    offer(spans("api-1", 0, 9));
    age(8);
    offer(spans("api-1", 1, 18, 30));
    reload();

    // Forgotten; saved; saved and dated ahead; new; new and dated ahead; over a day ahead.
    NewSpans judged = newSpansOf(spans("api-1", 0, 9, 18, 30, 17, 31, 2000));

    Batch added = requireNonNull(judged.batch());
    assertThat(added.events()).map(event -> event.timeMs() / WINDOW_MS).containsExactly(17L, 31L);
    assertThat(added.spans().bytes()).isEqualTo(spans("api-1", 3, 17, 31).spans().bytes());
    assertThat(requireNonNull(judged.rejection()).savedEvents()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "fleet"})
  @Tag("slow")
  void aSourceThatSendsTooManySpansLeavesRoomForTheOthers(String token) {
    IntFunction<Batch> flood =
        i -> thousandSpans("otlp-255", i, 10).sentWith(token, TokenLimits.NONE);
    int taken = fill(flood, Reason.SOURCE_LIMIT);
    assertThat(taken).isGreaterThan(300);
    reload();

    for (int i = 0; i < 100; i++) {
      offer(thousandSpans("otlp-" + i, 0, 10).sentWith(token, TokenLimits.NONE));
    }
    assertRefused(() -> offer(flood.apply(taken)), Reason.SOURCE_LIMIT);
    assertThat(assignmentOf(flood.apply(0))).isNotNull();
    age(8);
    offer(thousandSpans("otlp-255", 0, oldestOpen).sentWith(token, TokenLimits.NONE));
  }

  @Test
  void aServerWhoseClockIsMinutesFastHasAllItsSpansTakenOnce() {
    List<Batch> sent = new ArrayList<>();
    for (int minute = 0; minute < 7; minute++) {
      for (int i = 0; i < 25; i++) {
        sent.add(thousandSpans("fast", i, oldestOpen + 5));
        offer(sent.get(sent.size() - 1));
      }
      age(1);
    }

    assertThat(sent).allMatch(batch -> assignmentOf(batch) != null);
  }

  /** The bytes that a thread allocates measure its work, and a busy machine adds none. */
  @Test
  void spansThatAreDatedAheadCostNoSealMuchWorkAndAreForgottenInTheirTurn() {
    keepEventsForSixMinutes();
    for (int i = 0; i < 100; i++) {
      offer(thousandSpans("api-" + i % 10, i, oldestOpen + 5));
    }
    Batch first = thousandSpans("api-0", 0, oldestOpen + 5);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    for (int minute = 0; minute < 5 + 8; minute++) {
      assertThat(assignmentOf(first)).isNotNull();
      long before = threads.getCurrentThreadAllocatedBytes();
      pass(1);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(budgetBytes);
      reload();
    }

    assertRefused(() -> offer(first), Reason.TOO_OLD);
    assertThat(memory.usage().fullness()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "fleet"})
  void heavySourcesThatComeInTurnLeaveRoomForLightOnes(String token) {
    floodInTurn(30, token);

    for (int i = 0; i < 1000; i++) {
      offer(spans("otlp-" + (200 + i % 20), i, 10).sentWith(token, TokenLimits.NONE));
    }
  }

  /** It wants about a fiftieth of the room, which is a quarter of an equal share. */
  @Test
  @ExpectedToFail(
      value = "Spans without a source cannot be forgotten early to make room for others",
      withExceptions = AssertionError.class)
  void heavyExportersWithoutASourceLeaveALighterOneAllThatItNeeds() {
    floodInTurn(10, "");

    for (int i = 0; i < 3; i++) {
      Batch batch = thousandSpans("otlp-200", i, 10);
      assertThatCode(() -> offer(batch)).doesNotThrowAnyException();
    }
  }

  @Test
  void heavyExportersWithoutASourceLeaveANamedSourceAllThatItNeeds() {
    floodInTurn(30, "");

    for (int i = 0; i <= 330; i++) {
      offer(thousandSpans("named", i, 10));
    }
  }

  /** Each sends more spans than the whole table would hold. */
  @Test
  void heavySourcesThatComeInTurnLeaveALighterOneAllThatItNeeds() {
    budgetBytes = 1 << 20;
    reload();
    for (int i = 0; i < 500; i++) {
      offer(thousandSpans("heavy-" + i / 50, i, 10));
    }

    for (int i = 0; i < 3; i++) {
      Batch batch = thousandSpans("lighter", i, 10);
      assertThatCode(() -> offer(batch)).doesNotThrowAnyException();
    }
  }

  /** Each takes all of its share, where a large batch would leave some over. */
  @Test
  void fortySourcesThatSendSingleSpansLeaveRoomForOneMore() {
    budgetBytes = 1 << 20;
    reload();
    for (int heavy = 0; heavy < 40; heavy++) {
      String source = "otlp-" + heavy;
      assertRefused(
          () -> {
            for (int i = 0; ; i++) {
              offer(spans(source, i, 10));
            }
          },
          Refusal.OVERLOADED);
    }

    Batch light = spans("otlp-200", 0, 10);
    assertThatCode(() -> offer(light)).doesNotThrowAnyException();
  }

  /** With the room of a default heap. Each source ends with ever smaller batches, to take all. */
  @ParameterizedTest
  @ValueSource(strings = {"", "fleet"})
  @Tag("slow")
  void aHundredHeavySourcesInTurnLeaveOneMoreRoomForHundredsOfSpans(String token) {
    budgetBytes = 21 << 20;
    reload();
    Event event = new Event(10 * WINDOW_MS, "m", "r", 1);
    for (int heavy = 0; heavy < 100; heavy++) {
      String source = "otlp-" + heavy;
      for (int size : List.of(1000, 30, 1)) {
        fill(
            i ->
                Spans.batchOf(
                        source, 1000L * i + (1L << 32) * size, Collections.nCopies(size, event))
                    .sentWith(token, TokenLimits.NONE),
            Reason.SOURCE_LIMIT);
      }
    }

    Batch light = Spans.batchOf("otlp-200", 0, Collections.nCopies(300, event));
    assertThatCode(() -> offer(light.sentWith(token, TokenLimits.NONE))).doesNotThrowAnyException();
  }

  /** In a small table, each sends until it is refused. Their names keep their spans on the heap. */
  private void floodInTurn(int sources, String token) {
    budgetBytes = 4 << 20;
    reload();
    for (int heavy = 0; heavy < sources; heavy++) {
      String source = "otlp-" + heavy;
      assertRefused(
          () -> {
            for (int i = 0; ; i++) {
              offer(thousandSpans(source, i, 10).sentWith(token, TokenLimits.NONE));
            }
          },
          Refusal.OVERLOADED);
    }
  }

  /** The alert is raised at 0.7. */
  @ParameterizedTest
  @CsvSource({"'', 1", "fleet, 1", "fleet, 2", "fleet, 10"})
  void theFullnessWarnsBeforeAnySpanIsRefused(String token, int sources) {
    budgetBytes = 4 << 20;
    reload();
    List<Double> fullness = new ArrayList<>();

    int taken =
        fill(
            i -> {
              fullness.add(memory.usage().fullness());
              return thousandSpans("otlp-" + i % sources, i, 10).sentWith(token, TokenLimits.NONE);
            },
            Reason.SOURCE_LIMIT);

    assertThat(fullness.get(taken / 2)).isLessThan(0.7);
    assertThat(fullness.get(taken * 9 / 10)).isGreaterThan(0.7);
  }

  private static String hexOf(List<byte[]> parts) {
    return String.join(" ", parts.stream().map(HexFormat.of()::formatHex).toList());
  }

  private static Batch firstBatchOf(String source, String session) {
    return Batch.of(new BatchId(source, session, 0), List.of(ON_TIME));
  }

  private static Batch export(Random random) {
    return export(random, "api-1", 0);
  }

  private static Batch export(Random random, String source, long window) {
    return Spans.batchOf(
        source, random.nextLong(), List.of(new Event(window * WINDOW_MS, "m", "r", 1)));
  }

  /** One span in each of these windows. */
  private static Batch spans(String source, long firstId, long... windows) {
    return Spans.batchOf(
        source,
        firstId,
        LongStream.of(windows)
            .mapToObj(window -> new Event(window * WINDOW_MS, "m", "r", 1))
            .toList());
  }

  private Batch thousandSpans(String source, int number, long window) {
    Event event = new Event(window * WINDOW_MS, "m", "r", 1);
    return Spans.batchOf(source, 1000L * number, Collections.nCopies(1000, event));
  }

  /** With a longer retention, spans are remembered for longer if there is room. */
  private void keepEventsForSixMinutes() {
    settings =
        new ClusterSettings(
            SETTINGS.layout(), "auto", "auto", 500, 8000, SpanFingerprints.REMEMBERED_MS);
    reload();
  }

  private NewSpans newSpansOf(Batch batch) {
    return log.newSpansOf(memory, batch, new OpenWindows(oldestOpen, oldestOpen + 1));
  }

  private void offer(Batch batch) {
    OpenWindows open = new OpenWindows(oldestOpen, oldestOpen + 1);
    assertThat(assignmentOf(batch)).isNull();
    memory.checkRoom(batch, open);
    log.add(memory, batch, open);
  }

  /** Offers batches until one is refused, and returns how many were taken. */
  private int fill(IntFunction<Batch> batches, Reason expected) {
    for (int taken = 0; ; taken++) {
      try {
        offer(batches.apply(taken));
      } catch (Refusal refusal) {
        assertThat(refusal.reason()).isEqualTo(expected);
        assertThat(refusal.status()).isEqualTo(Refusal.OVERLOADED);
        return taken;
      }
    }
  }

  /** Lets so many other sessions expire that no earlier one keeps its tombstone. */
  private void pushOutTombstones() {
    for (int i = 0; i < Tombstones.MAX; i++) {
      offer(batch(new BatchId("other-" + i, "s" + oldestOpen, 0), 0, oldestOpen));
    }
    pass(80);
    reload();
  }

  private void pass(int seals) {
    for (int i = 0; i < seals; i++) {
      memory.age(++oldestOpen, false);
    }
  }

  private @Nullable OpenWindows assignmentOf(Batch batch) {
    if (Fingerprint.namesSpans(batch.id())) {
      NewSpans spans = newSpansOf(batch);
      if (spans.rejection() != null) {
        throw spans.rejection();
      }
      return spans.batch() == null ? OpenWindows.ALL : null;
    }
    return memory.sessions().assignmentOf(batch.id(), batch.retryInfo());
  }

  /** Of the batch that has one event in the first open window. */
  private @Nullable OpenWindows assignmentOf(BatchId id) {
    return assignmentOf(batch(id, 0, 10));
  }

  private static Batch withdrawalOf(Batch batch) {
    byte[] none = new BatchBuilder().toBytes(batch.id(), 0);
    return Batch.parsePiece(none, batch.retryInfo().asWithdrawal(), TokenLimits.NONE);
  }

  private static Batch stamped(long sequence, long stampMs) {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(Event.TIME_LIMIT_MS - 1, "m", "r", 1));
    return Batch.parse(builder.toBytes(id("stamped:s", sequence), 0, stampMs));
  }

  private static void assertRefused(ThrowingCallable call, Reason reason) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(reason));
  }

  private void age(int seals) {
    for (int i = 0; i < seals; i++) {
      memory.age(++oldestOpen, false);
      reload();
    }
  }

  private void reload() {
    SavedBatches loaded = new SavedBatches(settings, budgetBytes);
    memory.checkpoint().forEach(loaded::load);
    memory = loaded;
  }

  private static void assertRefused(ThrowingCallable call, int status) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(status));
  }

  private static BatchId id(String session, long sequence) {
    return new BatchId("api-1", session, sequence);
  }

  private static Batch batch(String session, long sequence, long settledBelow, long window) {
    return batch(id(session, sequence), settledBelow, window);
  }

  private static Batch batch(BatchId id, long settledBelow, long window) {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(window * WINDOW_MS, "m", "r", 1));
    return Batch.parse(builder.toBytes(id, settledBelow));
  }
}
