package dev.magpie.server.pipeline.shard.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Most senders are like exporters, whose batches have no numbers, with 100 events a second. */
class RosterTest {
  private static final Layout LAYOUT = new Layout(10_000, 1, 1, 1);
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000);

  private Sessions sessions = new Sessions(SETTINGS, 1 << 20);
  private long window = 1000;
  private long nowMs;

  @Test
  void aSenderThatStopsOwesOnlyInDoubt() {
    warmUp("api");
    send("api", 0, 4000);
    assertThat(owed()).isZero();
    doubt();
    assertThat(owed()).isCloseTo(600, withinPercentage(5));
  }

  @Test
  void aFreshBatchDoesNotHideOneThatIsStillBeingRetried() {
    warmUp("api");
    doubt();
    send("api", 0, 4000);
    send("api", 4500, 10_000);
    assertThat(owed()).isCloseTo(50, withinPercentage(5));
    send("api", 4000, 4500);
    assertThat(owed()).isZero();
  }

  @Test
  void oneWhoseNextBatchIsNotDueOwesNothing() {
    for (int i = 0; i < 5; i++) {
      send("api", -2000, 3000);
      send("api", 3000, 8000);
      doubt();
      assertThat(owed()).isZero();
      seal();
    }
  }

  @Test
  void sendersThatShareANameOweWhatTheirSumLacks() {
    String[] twenty = "otlp-1 ".repeat(20).trim().split(" ", -1);
    warmUp(twenty);
    doubt();
    for (int i = 0; i < 20; i++) {
      send("otlp-1", 0, i == 0 ? 7000 : 10_000);
    }
    assertThat(owed()).isCloseTo(300, withinPercentage(5));
  }

  @Test
  void soDoThoseForWhichThereIsNoRoom() {
    sessions.setBudget(1);
    warmUp("a", "b", "c");
    doubt();
    send("a", 0, 10_000);
    assertThat(owed()).isCloseTo(2000, withinPercentage(5));
  }

  @Test
  void aSenderThatEndedInClearTimeIsForgotten() {
    warmUp("api");
    seal();
    seal();
    doubt();
    assertThat(owed()).isZero();
  }

  @Test
  void noSilenceCountsForOverElevenMinutes() {
    warmUp("api");
    int owing = 0;
    for (int i = 0; i < 100; i++) {
      doubt();
      owing += owed() > 0 ? 1 : 0;
      seal();
    }
    assertThat(owing).isEqualTo(1 + 66);
  }

  @Test
  void theNextOwnerKnowsTheSameButNoCheckpointOfFormat9HoldsIt() {
    warmUp("api");
    doubt();
    send("api", 0, 2000);
    send("api", 2500, 9500);
    double owed = owed();
    Sessions old = new Sessions(SETTINGS, 1 << 20);
    sessions.checkpoint(9).forEach(old::load);
    List<byte[]> checkpoint = sessions.checkpoint();
    sessions = new Sessions(SETTINGS, 1 << 20);
    checkpoint.forEach(sessions::load);

    assertThat(owed()).isPositive().isEqualTo(owed);
    assertThat(old.senders().roster().isEmpty()).isTrue();
  }

  @Test
  void oneThatHasJustSurgedOwesItsNewRate() {
    warmUp("api");
    doubt();
    send("api", 0, 9000);
    saveInSession(new BatchId("api", "s", 0), eventsAt(3000, i -> 9000 + i / 6), 9500);
    assertThat(owed()).isBetween(1500.0, 3000.0);
  }

  @Test
  void soDoesOneWithWatermarks() {
    for (int i = -30; i <= 9; i++) {
      long fromMs = Math.floorMod(i, 10) * 1000L;
      long endMs = fromMs + (i < 9 ? 1000 : 500);
      List<Event> events =
          i < 9 ? eventsAt(100, n -> fromMs + 10 * n) : eventsAt(3000, n -> fromMs + n / 6);
      Batch batch = Batch.of(new BatchId("api", "s", i + 30), events);
      saveInSession(batch.withWatermark(LAYOUT.startOf(window) + endMs), endMs);
      if (endMs == 10_000) {
        seal();
      }
    }
    assertThat(owed()).isBetween(1500.0, 3000.0);
  }

  @Test
  void aClientThatWasIdleForSomeWindowsOwesWhatItSentBefore() {
    for (int i = 0; i < 4; i++) {
      Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(i == 0 ? 1000 : 0, n -> 10 * n));
      saveInSession(batch.withWatermark(LAYOUT.endOf(window)), 10_000);
      seal();
    }
    assertThat(owed()).isBetween(500.0, 1000.0);
  }

  @Test
  void aClientWithAnEventBetweenItsBurstsOwesWhatItSentBefore() {
    for (int i = 0; i < 4; i++) {
      Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(i == 0 ? 1000 : 1, n -> 10 * n));
      saveInSession(batch.withWatermark(LAYOUT.endOf(window)), 10_000);
      seal();
    }
    assertThat(owed()).isBetween(500.0, 1000.0);
  }

  @Test
  void aTimedSessionOwesABatchThatLaterOnesHaveOvertaken() {
    for (int i = 0; i < 50; i++) {
      long fromMs = i % 10 * 1000L;
      BatchId id = new BatchId("api", "timed:s", LAYOUT.startOf(window) + fromMs + 1000);
      if (i != 44) {
        saveInSession(id, eventsAt(20, n -> fromMs + 50 * n), fromMs + 1000);
      }
      if (i % 10 == 9 && i < 49) {
        seal();
      }
    }
    doubt();
    assertThat(owed()).isCloseTo(20, withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatSendsOnceAMinuteOwesItsBurstWhenThatIsDue(boolean watermarks) {
    for (int i = 0; i < 16; i++) {
      if (i % 6 == 0) {
        Batch batch = Batch.of(new BatchId("job", "s", i / 6), eventsAt(500, n -> 2 * n));
        saveInSession(
            watermarks ? batch.withWatermark(LAYOUT.startOf(window) + 1000) : batch, 1000);
      }
      seal();
    }
    doubt();
    assertThat(owed()).isZero();
    seal();
    seal();
    assertThat(owed()).isGreaterThan(400);
  }

  /** The group gets half of its events, and so now and then an empty batch. */
  @Test
  void oneWhoseEventsComeAtRandomAndInTimeOwesNothingHoweverLongItIsInDoubt() {
    Random random = new Random(1);
    long sequence = 0;
    for (int i = 0; i < 1000; i++) {
      for (long ms = 0; ms < 10_000; ms += 250) {
        long[] times =
            LongStream.range(ms + 250, ms + 500).filter(t -> random.nextInt(40) == 0).toArray();
        BatchId id = new BatchId("api", "s", sequence++);
        saveInSession(
            id, eventsAt(times.length, n -> times[(int) n]), ms + 500 + random.nextInt(100));
      }
      if (i % 10 > 2) {
        doubt();
      }
      assertThat(owed()).as("window %s", i).isZero();
      seal();
    }
  }

  @Test
  void oneThatWasKeptAwayForThreeMinutesMayBackOffForAsLong() {
    warmUp("api");
    int owing = 0;
    for (int i = 0; i < 60; i++) {
      if (i < 18) {
        doubt();
      }
      owing += owed() > 0 ? 1 : 0;
      seal();
    }
    assertThat(owing).isBetween(2 * 18, 2 * 18 + 1);
  }

  @Test
  void aBatchThatIsMissingCountsThoughTheWatermarkHasNotReachedTheEnd() {
    for (int i = 0; i < 40; i++) {
      long fromMs = i % 10 * 1000L;
      long endMs = fromMs + (i < 39 ? 1000 : 950);
      Batch batch =
          Batch.of(new BatchId("api", "s", i), eventsAt(i == 30 ? 200 : 100, n -> fromMs + 4 * n));
      if (i != 35) {
        saveInSession(batch.withWatermark(LAYOUT.startOf(window) + endMs), endMs);
      }
      if (endMs == 10_000) {
        seal();
      }
    }
    assertThat(owed()).isGreaterThanOrEqualTo(100);
  }

  @Test
  void oneThatPostsEachEventAtOnceMayPauseByChanceUntilOneComesLate() {
    for (int i = 0; i < 40; i++) {
      long atMs = i % 10 * 500L;
      saveInSession(new BatchId("api", "s", i), eventsAt(1, n -> atMs), atMs + 10);
      if (i == 29) {
        doubt();
        assertThat(owed()).as("it has not been heard since the fault").isPositive();
      }
      if (i % 10 == 9 && i < 39) {
        seal();
      }
    }
    doubt();
    assertThat(owed()).isZero();
    saveInSession(new BatchId("api", "s", 40), eventsAt(1, n -> 5000), 7000);
    assertThat(owed()).isPositive();
  }

  @Test
  void oneIsPunctualUntilItMissesAWindowAndAgainOnlyInClearTime() {
    warmUp("api");
    doubt();
    seal();
    assertThat(sessions.senders().roster().wasPunctual("api")).isTrue();
    send("api", -5000, 1000);
    seal();
    assertThat(sessions.senders().roster().wasPunctual("api")).isFalse();
    warmUp("api");
    assertThat(sessions.senders().roster().wasPunctual("api")).isTrue();
  }

  @Test
  void spansThatAreDealtUnevenlyToSharedSourcesOweNothing() {
    warmUp("otlp-1", "otlp-1", "otlp-2", "otlp-2");
    doubt();
    List.of("otlp-1", "otlp-2", "otlp-2", "otlp-2").forEach(source -> send(source, 0, 10_000));
    assertThat(owed()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A missing batch is taken for a whole window's events",
      withExceptions = AssertionError.class)
  void aMissingBatchOfAFewMillisecondsOwesUnderOnePercent() {
    for (int i = 0; i < 30; i++) {
      long fromMs = i % 10 * 1000L;
      Batch batch =
          Batch.of(
              new BatchId("api", "s", i < 25 ? i : i + 1), eventsAt(100, n -> fromMs + 10 * n));
      saveInSession(batch.withWatermark(LAYOUT.startOf(window) + fromMs + 1000), fromMs + 1000);
      if (i == 9 || i == 19) {
        seal();
      }
    }
    assertThat(owed()).isLessThan(10);
  }

  @Test
  @ExpectedToFail(
      value = "Only the last window that a missing batch may belong to is kept",
      withExceptions = AssertionError.class)
  void aWindowBetweenTwoMissingBatchesOwesNothing() {
    for (int i = 0; i < 30; i++) {
      long fromMs = i * 1000L - 10_000;
      if (i != 5 && i != 25) {
        Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(100, n -> fromMs + 10 * n));
        OpenWindows open = new OpenWindows(window - 1, window + 3);
        sessions.add(batch.withWatermark(LAYOUT.startOf(window) + fromMs + 1000), open);
      }
    }
    assertThat(owed()).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "Events are counted from seal to seal, so a late seal takes some from the next window",
      withExceptions = AssertionError.class)
  void aSenderThatLacksOnlyItsLastMillisecondsOwesUnderOnePercentAfterALateSeal() {
    for (int i = 0; i < 50; i++) {
      sendMarked(i, i == 40 ? 10_000 : i % 10 * 1000L, i == 49 ? 990 : 1000);
      if (i == 9 || i == 19 || i == 29 || i == 40) {
        seal();
      }
    }
    assertThat(owed()).isLessThan(10);
  }

  @Test
  @ExpectedToFail(
      value = "A pause that is rare by chance cannot be told from a missing export",
      withExceptions = AssertionError.class)
  void anExportersRarePauseOwesNothingWhileANodeStaysDown() {
    warmUp("api");
    doubt();
    send("api", 0, 4000);
    send("api", 4110, 10_000);
    assertThat(owed()).isZero();
  }

  @Test
  void aSendersLastMillisecondsOweAsLittleAfterACheckpointAsBefore() {
    for (int i = 0; i < 40; i++) {
      sendMarked(i, i % 10 * 1000L, i == 39 ? 990 : 1000);
      if (i % 10 == 9 && i < 39) {
        seal();
      }
    }
    assertThat(owed()).isBetween(1.0, 2.0);
    Sessions loaded = new Sessions(SETTINGS, 1 << 20);
    sessions.checkpoint().forEach(loaded::load);
    sessions = loaded;
    assertThat(owed()).isBetween(1.0, 2.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSessionThatIdlesAndThenLeavesWithAFarWatermarkOwesNothingInDoubt(int lastEvents) {
    for (int i = 0; i < 32; i++) {
      sendMarked(i, i % 10 * 1000L, 1000);
      if (i % 10 == 9) {
        seal();
      }
    }
    Batch last = Batch.of(new BatchId("api", "s", 32), eventsAt(lastEvents, n -> 7000));
    saveInSession(last.withWatermark(Long.MAX_VALUE), 7000);
    for (int i = 0; i < 6; i++) {
      doubt();
      // Events after a silence may be all that a full buffer has kept.
      assertThat(owed() > 0).isEqualTo(i < lastEvents);
      seal();
    }
  }

  @Test
  void aSessionThatIsCutOffAgainJustAfterItsBacklogOwesEveryShortWindow() {
    Layout brief = new Layout(2000, 1, 1, 1);
    sessions = new Sessions(new ClusterSettings(brief, "auto", "auto", 500, 8000, 60_000), 1 << 20);
    Roster roster = sessions.senders().roster();
    long sequence = 0;
    long sentMs = brief.startOf(window);
    for (int i = 0; i < 20; i++, window++) {
      long endMs = brief.endOf(window);
      if (i < 4 || i == 11) {
        List<Event> events =
            LongStream.range(sentMs / 10, endMs / 10)
                .mapToObj(n -> new Event(10 * n, "m", "eu", 1))
                .toList();
        Batch batch = Batch.of(new BatchId("api", "s", sequence++), events).withWatermark(endMs);
        OpenWindows open = new OpenWindows(window, window + 2);
        sessions.add(batch, open);
        sessions.senders().noteSaved(batch, open, endMs);
        sentMs = endMs;
      }
      List<Laggard> laggards = sessions.senders().laggardsAt(window);
      roster.enter(laggards, window);
      roster.doubtAfter(source -> endMs, Roster.BACK_OFF_MS);
      assertThat(roster.owedTo(window, laggards, window, endMs + 500).containsKey("api"))
          .as("window %s", i)
          .isEqualTo(sentMs < endMs);
      roster.noteSeal(window, window + 1, endMs + 500);
      sessions.age(window + 1);
    }
  }

  @Test
  void aWindowOwesNothingForALaterOnesBatchIfItsOwnCameWithinAWindow() {
    sendWithALateBatchAndAMissingOneOfTheNextWindow(17);
    assertThat(owed()).isZero();
    assertThat(sessions.senders().laggardsAt(window)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only the latest window's watermark is kept",
      withExceptions = AssertionError.class)
  void aWindowOwesNothingForALaterOnesBatchHoweverLateItsOwnCame() {
    sendWithALateBatchAndAMissingOneOfTheNextWindow(22);
    assertThat(owed()).isZero();
    assertThat(sessions.senders().laggardsAt(window)).isEmpty();
  }

  /** Each batch spans a second. Batch 5 comes after the one given, and batch 15 is still away. */
  private void sendWithALateBatchAndAMissingOneOfTheNextWindow(int lateAfter) {
    for (int i = 0; i < 30; i++) {
      sendMarked(i, i % 10 * 1000L, 1000);
      if (i % 10 == 9) {
        seal();
      }
    }
    for (int i = 0; i < 25; i++) {
      if (i != 5 && i != 15) {
        sendMarked(30 + i, i * 1000L, 1000);
      }
      if (i == lateAfter) {
        sendMarked(35, 5000, 1000);
      }
    }
  }

  private void sendMarked(long sequence, long fromMs, int lengthMs) {
    Batch batch =
        Batch.of(new BatchId("api", "s", sequence), eventsAt(lengthMs / 10, n -> fromMs + 10 * n));
    saveInSession(
        batch.withWatermark(LAYOUT.startOf(window) + fromMs + lengthMs), fromMs + lengthMs);
  }

  @Test
  void aJobOwesNothingForANodesClockThatIsALittleBehindItsOwn() {
    for (int i = 0; i <= 16; i++) {
      for (int batch = 0; i % 4 == 0 && batch < 5; batch++) {
        long fromMs = 200L * batch;
        long behindMs = i == 12 ? 60 : 0;
        Batch export =
            Batch.of(Fingerprint.toId("job", new byte[32]), eventsAt(100, n -> fromMs + 2 * n));
        long atMs = LAYOUT.startOf(window) + fromMs + 200 - behindMs;
        sessions.senders().roster().noteSaved(export, false, Coverage.Order.UNKNOWN, window, atMs);
      }
      if (i < 16) {
        seal();
      }
    }
    doubt();
    assertThat(owed()).isZero();
  }

  @Test
  void aJobThatMissesNoTurnOwesNothingInDoubt() {
    for (int i = 0; i < 16; i++) {
      for (int batch = 0; i % 4 == 0 && batch < 5; batch++) {
        long fromMs = 200L * batch;
        saveInSession(
            new BatchId("job", "s", i / 4 * 5L + batch),
            eventsAt(100, n -> fromMs + n),
            fromMs + 200);
      }
      if (i >= 12) {
        doubt();
        assertThat(owed()).isZero();
      }
      seal();
    }
  }

  @Test
  void aSparseSenderThatASecondFaultSilencesOwes() {
    for (int i = 0; i < 60; i++) {
      long atMs = i % 5 * 2000L;
      if (i < 50) {
        saveInSession(new BatchId("api", "s", i), eventsAt(1, n -> atMs), atMs + 10);
      }
      if (i % 5 == 4) {
        seal();
      }
      if (i >= 20) {
        doubt();
      }
    }
    assertThat(owed()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void aStrandedWorkerOwesForAsLongAsAnotherOfItsNameGoesOn(int size) {
    long sequence = 0;
    for (int i = 0; i < 12; i++) {
      for (long ms = 0; ms < 10_000; ms += 10L * size, sequence++) {
        long fromMs = ms;
        for (String session : i < 4 ? List.of("a", "b") : List.of("a")) {
          List<Event> events = eventsAt(size, n -> fromMs + 10 * n);
          saveInSession(new BatchId("api", session, sequence), events, ms + 10L * size);
        }
      }
      if (i >= 4) {
        doubt();
        assertThat(owed()).isCloseTo(1000, withinPercentage(5));
      }
      seal();
    }
  }

  @Test
  void theBatchesBeforeASessionsFirstWatermarkAreNoSenderOfTheirOwn() {
    sendWithOneWatermarkInEachWindow(2);
    doubt();
    assertThat(owed()).isZero();
  }

  @Test
  void rareWatermarksMakeNoSurge() {
    sendWithOneWatermarkInEachWindow(4);
    seal();
    for (int i = 0; i < 5; i++) {
      long fromMs = 1000L * i;
      saveInSession(
          new BatchId("api", "s", 40 + i), eventsAt(100, n -> fromMs + 10 * n), fromMs + 1000);
    }
    assertThat(owed()).isBetween(500.0, 1000.0);
  }

  @Test
  void aJobThatOnceSkippedATurnIsStillExpectedAtTheNext() {
    long sequence = 0;
    for (int i = 0; i < 20; i++) {
      if (i % 4 == 0 && i != 12) {
        saveInSession(new BatchId("job", "s", sequence++), eventsAt(1000, n -> n), 1000);
      }
      seal();
    }
    doubt();
    assertThat(owed()).isGreaterThan(800);
  }

  /** Its watermarks follow its clock, while it records its events two seconds late. */
  @Test
  void oneThatFallsBehindItsOwnWatermarksInDoubtOwesWhatItsCountLacks() {
    for (int i = 0; i < 50; i++) {
      long endMs = i % 10 * 1000L + 1000;
      long fromMs = endMs - (i < 40 ? 1000 : 3000);
      Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(500, n -> fromMs + 2 * n));
      saveInSession(batch.withWatermark(LAYOUT.startOf(window) + endMs), endMs);
      if (endMs == 10_000 && i < 49) {
        seal();
      }
    }
    assertThat(owed()).isZero();
    doubt();
    assertThat(owed()).isCloseTo(1000, withinPercentage(5));
  }

  @Test
  void aBacklogDoesNotBecomeTheUsualCountForTheNextOutage() {
    for (int i = 0; i < 60; i++) {
      long fromMs = i % 10 * 1000L;
      Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(100, n -> fromMs + 10 * n));
      long endMs = fromMs + 1000;
      saveInSession(batch.withWatermark(LAYOUT.startOf(window) + endMs), i < 30 ? endMs : 15_000);
      if (i == 39) {
        // An overdue window's seal ages no session.
        sessions.senders().roster().noteSeal(window, window + 1, LAYOUT.endOf(window) + 5000);
        window++;
      } else if (endMs == 10_000 && i < 59) {
        seal();
      }
      if (i == 49) {
        List<byte[]> checkpoint = sessions.checkpoint(9);
        sessions = new Sessions(SETTINGS, 1 << 20);
        checkpoint.forEach(sessions::load);
      }
    }
    doubt();
    assertThat(owed()).isZero();
  }

  @Test
  void aJobWhoseRunsSpanSeveralWindowsIsExpectedAgain() {
    long sequence = 0;
    for (int i = 0; i < 180; i++) {
      long fromMs = i % 10 * 1000L;
      if (i % 60 < 25) {
        BatchId id = new BatchId("job", "s", sequence++);
        saveInSession(id, eventsAt(100, n -> fromMs + 10 * n), fromMs + 1000);
      }
      if (i % 10 == 9) {
        seal();
      }
    }
    doubt();
    assertThat(owed()).isGreaterThan(500);
  }

  @Test
  void aQuietSenderThatIsStillHeardOwesAnOldBurstOnlyInDoubt() {
    for (int i = 0; i < 6; i++) {
      seal();
      Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(i == 2 ? 5000 : 2, n -> n));
      saveInSession(batch.withWatermark(LAYOUT.startOf(window) + 6000), 6000);
    }
    assertThat(owed()).isLessThan(2);
    doubt();
    sessions.senders().roster().enter(sessions.senders().laggardsAt(window), window);
    seal();
    assertThat(owed()).isGreaterThan(1000);
  }

  @Test
  void oneWithManyStragglersOwesWhatItHasGrownTo() {
    for (int i = 0; i < 6; i++) {
      int size = i < 3 ? 10 : 200;
      saveInSession(new BatchId("api", "s", 2L * i), eventsAt(size / 4, n -> -20_000), 9000);
      Batch batch = Batch.of(new BatchId("api", "s", 2L * i + 1), eventsAt(size, n -> 50 * n));
      saveInSession(batch.withWatermark(LAYOUT.endOf(window)), 10_000);
      seal();
    }
    assertThat(owed()).isGreaterThanOrEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStrandedWorkerOwesAfterASpikeAndThoughNoWindowWasClear(boolean alwaysInDoubt) {
    for (int i = 0; i < 80; i++) {
      long fromMs = i % 10 * 1000L;
      for (int worker = i < 40 ? 0 : 1; worker < 5; worker++) {
        List<Event> events =
            eventsAt(i == 55 && !alwaysInDoubt ? 40 : 8, n -> fromMs + n % 8 * 125);
        saveInSession(new BatchId("api", "w" + worker, i), events, fromMs + 1000);
      }
      if (alwaysInDoubt || i >= 40) {
        doubt();
      }
      if (i % 10 == 9 && i < 79) {
        seal();
      }
    }
    assertThat(owed()).isCloseTo(80, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 4000})
  void aStrandedExporterOwesThoughAllOfItsNameLag(long lagMs) {
    exportWithOneOfFiveStranded("api", lagMs, 8);
    assertThat(owed()).isCloseTo(80, withinPercentage(5));
  }

  @Test
  void aStrandedExporterOwesAfterASpike() {
    exportWithOneOfFiveStranded("api", 1000, 40);
    assertThat(owed()).isCloseTo(80, withinPercentage(5));
  }

  @Test
  @ExpectedToFail(
      value = "After one window with the usual count, a lack of spans passes for chance",
      withExceptions = AssertionError.class)
  void aStrandedExporterWithoutASourceOwesAfterASpike() {
    exportWithOneOfFiveStranded("otlp-1", 1000, 40);
    assertThat(owed()).isCloseTo(80, withinPercentage(5));
  }

  @Test
  void aJobWhoseRunsLastOver80SecondsIsExpectedAgain() {
    long sequence = 0;
    for (int i = 0; i < 3 * 160; i++) {
      long fromMs = i % 10 * 1000L;
      if (i % 160 < 120) {
        BatchId id = new BatchId("job", "s", sequence++);
        saveInSession(id, eventsAt(100, n -> fromMs + 10 * n), fromMs + 1000);
      }
      if (i % 10 == 9) {
        seal();
      }
    }
    doubt();
    assertThat(owed()).isGreaterThan(500);
  }

  @Test
  void aJobOwesTheFirstExportsOfItsRunThoughTheLastHaveBeenRetried() {
    for (int i = 0; i < 16; i++) {
      for (long ms = 0; i % 4 == 0 && ms < 1000; ms += 200) {
        send("job", ms, ms + 200);
      }
      seal();
    }
    sessions
        .senders()
        .roster()
        .doubtAfter(source -> LAYOUT.startOf(window) + 5000, Roster.BACK_OFF_MS);
    nowMs = LAYOUT.endOf(window);
    send("job", 100, 1000);
    assertThat(owed()).isCloseTo(10, withinPercentage(20));
  }

  @Test
  void anExporterWhoseRetriesComeInAnyOrderIsNotTakenForSeveral() {
    warmUp("api");
    doubt();
    nowMs = LAYOUT.endOf(window);
    for (long firstMs : List.of(200L, 0L)) {
      for (long ms = firstMs; ms < 10_000; ms += 400) {
        send("api", ms, ms + 200);
      }
    }
    seal();
    assertThat(sessions.senders().roster().showsHoles("api")).isTrue();
  }

  /**
   * They share a name, and their exports of eight spans overlap. The last window stays open.
   *
   * @param spike the size of their exports in one second after the fault
   */
  private void exportWithOneOfFiveStranded(String source, long lagMs, int spike) {
    for (int i = 0; i < 80; i++) {
      long fromMs = i % 10 * 1000L;
      long atMs = LAYOUT.startOf(window) + fromMs + 1000 + lagMs;
      for (int exporter = i < 40 ? 0 : 1; exporter < 5; exporter++) {
        List<Event> spans = eventsAt(i == 55 ? spike : 8, n -> fromMs + n % 8 * 125);
        Batch batch = Batch.of(Fingerprint.toId(source, new byte[32]), spans);
        sessions.senders().roster().noteSaved(batch, false, Coverage.Order.UNKNOWN, window, atMs);
      }
      if (i >= 40) {
        doubt();
      }
      if (i % 10 == 9 && i < 79) {
        seal();
      }
    }
  }

  /** The last of them stays open. */
  private void sendWithOneWatermarkInEachWindow(int windows) {
    for (int i = 0; i < 10 * windows; i++) {
      if (i > 0 && i % 10 == 0) {
        seal();
      }
      long fromMs = i % 10 * 1000L;
      Batch batch = Batch.of(new BatchId("api", "s", i), eventsAt(100, n -> fromMs + 10 * n));
      saveInSession(i % 10 == 9 ? batch.withWatermark(LAYOUT.endOf(window)) : batch, fromMs + 1000);
    }
  }

  private List<Event> eventsAt(int count, LongUnaryOperator sinceStartMs) {
    return LongStream.range(0, count)
        .mapToObj(
            i -> new Event(LAYOUT.startOf(window) + sinceStartMs.applyAsLong(i), "m", "eu", 1))
        .toList();
  }

  private void saveInSession(BatchId id, List<Event> events, long atMs) {
    saveInSession(Batch.of(id, events), atMs);
  }

  private void saveInSession(Batch batch, long atMs) {
    OpenWindows open = new OpenWindows(window, window + 1);
    sessions.add(batch, open);
    sessions.senders().noteSaved(batch, open, LAYOUT.startOf(window) + atMs);
  }

  private void warmUp(String... sources) {
    for (int i = 0; i < 4; i++) {
      for (long ms = 0; ms < 10_000; ms += 1000) {
        for (String source : sources) {
          send(source, ms, ms + 1000);
        }
      }
      seal();
    }
  }

  /** The times count from the open window's start. */
  private void send(String source, long fromMs, long endMs) {
    long startMs = LAYOUT.startOf(window);
    List<Event> events =
        LongStream.range(fromMs / 10, endMs / 10)
            .mapToObj(i -> new Event(startMs + 10 * i, "m", "eu", 1))
            .toList();
    Batch batch = Batch.of(new BatchId(source, "s", 0), events);
    nowMs = Math.max(nowMs, startMs + endMs);
    sessions.senders().roster().noteSaved(batch, false, Coverage.Order.UNKNOWN, window, nowMs);
  }

  private void doubt() {
    sessions.senders().roster().doubtAfter(source -> LAYOUT.endOf(window), Roster.BACK_OFF_MS);
  }

  private double owed() {
    return sessions
        .senders()
        .roster()
        .owedTo(window, sessions.senders().laggardsAt(window), window, LAYOUT.endOf(window) + 500)
        .values()
        .stream()
        .mapToDouble(events -> events)
        .sum();
  }

  private void seal() {
    sessions.senders().roster().enter(sessions.senders().laggardsAt(window), window);
    sessions.senders().roster().noteSeal(window, window + 1, LAYOUT.endOf(window) + 500);
    sessions.age(++window);
  }
}
