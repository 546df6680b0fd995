package dev.magpie.server.group.senders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is unaffirmed when no live watermark speaks for it. */
class SenderRosterTest {
  private final GroupOfSenders group = new GroupOfSenders();

  /** Steady, sparse and pausing senders, with stragglers or none. No habit changes the rule. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 16})
  void aSenderWithoutWatermarksIsUnaffirmedForAMinuteAfterAFaultAndOtherwiseOnlyForItsStragglers(
      int every) {
    for (int i = 0; i < 20; i++) {
      if (i % every == 0) {
        group.export("api", -15_000, -14_990);
        group.export("api", 0, 4000);
      }
      assertThat(group.unaffirmed()).isEqualTo(i % every <= 6 ? Map.of("api", 1L) : Map.of());
      group.seal();
    }
    group.faultAt(5000);

    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 401L));
    assertThat(windowsUnaffirmed(() -> group.export("api", 0, 10_000))).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"api", "otlp-1"})
  void aSpikeOfOtherSendersUnderOneNameDoesNotAffirmAStrandedOne(String name) {
    group.export(name, 0, 1000);
    group.seal();
    for (int i = 0; i < 20; i++) {
      group.export(name, 0, i == 3 ? 10_000 : 1000);
      group.faultAt(9000);
      assertThat(group.unaffirmed()).hasSize(1);
      group.seal();
    }
  }

  @Test
  void sendersForWhichThereIsNoRoomAreJudgedTogether() {
    group.memory.setBudget(1);
    group.export("a", 0, 1000);
    group.export("b", 0, 2000);
    group.faultAt(5000);

    assertThat(group.unaffirmed()).isEqualTo(Map.of(SenderRoster.OTHERS, 300L));
  }

  @Test
  void sourcesThatAreHeardOnceAreAffirmedWithoutAFaultAndStayWithinTheBudget() {
    for (int i = 0; i < 10_000; i++) {
      group.export("request-" + i, 0, 10);
      if (i % 500 == 499) {
        assertThat(group.unaffirmed()).isEmpty();
        group.seal();
      }
    }
    assertThat(group.roster().heapBytes()).isLessThan(GroupOfSenders.BUDGET_BYTES / 12);
  }

  @Test
  void aSenderThatBeganAfterAFaultIsUnaffirmedOnlyForItsLateEvents() {
    group.export("new", -3000, 6000);
    group.export("backlog", -3000, 500);
    group.faultAt(1000);

    assertThat(group.unaffirmed()).isEqualTo(Map.of("new", 300L, "backlog", 350L));
  }

  @Test
  void lateEventsFromBeforeTheFoundingDoNotMakeItAFault() {
    group.save(group.exportOf("api", -3000, -2990), 2000);
    group.export("api", 0, 2000);
    group.roster().noteFault(group.timeOf(1000));
    group.roster().doubtAfterFault(true);
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 1L));

    group.roster().noteFault(group.timeOf(3000));
    group.roster().doubtAfterFault(true);
    assertThat(group.unaffirmed()).isEqualTo(Map.of("api", 201L));
  }

  @Test
  void theMinuteBeginsOnlyOnceASendersBacklogHasCome() {
    group.export("api", 0, 1000);
    group.faultAt(5000);
    long first = group.window;
    Runnable catchUp =
        () -> {
          long lagMs = Math.max(0, 20_000 - 2000 * (group.window - first));
          group.save(group.exportOf("api", 9000 - lagMs, 10_000 - lagMs), 10_000);
          group.roster().doubtBacklogs(500);
        };
    group.seal();
    group.seal();

    assertThat(windowsUnaffirmed(catchUp)).isEqualTo(8 + 6);
  }

  @Test
  void aSilentSessionIsUnaffirmedForAMinute() {
    group.send(0, 0, 10_000);
    group.seal();

    assertThat(windowsUnaffirmed(() -> {})).isEqualTo(7);
  }

  @Test
  void laterFaultsPauseASilentSessionsMinuteAndDoNotRenewIt() {
    group.send(0, 0, 10_000);
    group.seal();

    assertThat(windowsUnaffirmed(() -> group.faultAt(group.window % 3 == 0 ? 1000 : -60_000)))
        .isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noSilenceCountsForOverElevenMinutes(boolean watermarks) {
    if (watermarks) {
      group.send(0, 0, 5000);
    } else {
      group.export("api", 0, 5000);
    }

    assertThat(windowsUnaffirmed(() -> group.faultAt(9000))).isEqualTo(1 + 66);
  }

  @Test
  void aSessionIsAffirmedAsSoonAsItsBacklogHasCome() {
    group.send(0, 0, 5000);
    for (int i = 0; i < 4; i++) {
      group.faultAt(9000);
      group.seal();
    }
    group.send(1, -35_000, 9000);
    assertThat(group.unaffirmed()).containsOnlyKeys("api");
    group.send(2, 9000, 10_000);
    assertThat(group.unaffirmed()).isEmpty();
    group.seal();
    assertThat(group.roster().isEmpty()).isTrue();
  }

  @Test
  void aSessionThatComesBackEmptyKeepsItsWeight() {
    group.send(0, 0, 10_000);
    for (int i = 0; i < 4; i++) {
      group.seal();
    }
    group.send(1, 100, 100);

    assertThat(group.unaffirmed().get("api")).isBetween(700L, 1000L);
  }

  @Test
  void aSessionThatLeavesWithAFarWatermarkIsAffirmedThroughAnyFault() {
    group.send(0, 0, 5000);
    group.save(group.batchOf(1, 5000, 6000).withWatermark(Long.MAX_VALUE), 6000);
    BatchId refused = new BatchId("api", "s", 1);

    assertThat(
            windowsUnaffirmed(
                () -> {
                  group.faultAt(9000);
                  group.memory.senders().noteRefused(refused, true, 100, group.timeOf(0));
                }))
        .isZero();
  }

  @Test
  void theBatchesBeforeASessionsFirstWatermarkAreNoSenderOfTheirOwn() {
    group.save(group.batchOf(0, 0, 5000), 5000);
    group.roster().noteRefused("api", 500, group.timeOf(6000));
    group.send(1, 5000, 10_000);
    group.faultAt(9000);

    assertThat(group.unaffirmed()).isEmpty();
  }

  @Test
  void aRefusalLeavesOnlyItsOwnSenderUnaffirmedForAMinuteEvenIfItIsNew() {
    group.export("other", 0, 5000);
    BatchId id = new BatchId("new", "s", 0);
    long atMs = group.timeOf(5000);
    Runnable report = () -> group.memory.senders().noteRefused(id, false, 80, atMs);
    report.run();

    assertThat(group.unaffirmed()).isEqualTo(Map.of("new", 80L));
    assertThat(windowsUnaffirmed(report)).isEqualTo(7);
  }

  @Test
  void aRepeatedBatchIsAFaultOfItsSenderUnlessNewOnesKeepComing() {
    Batch export = group.exportOf("api", 0, 5000);
    group.save(export, 5000);
    group.roster().noteRepeat(export.id(), group.timeOf(5500));
    assertThat(group.unaffirmed()).isEmpty();

    group.roster().noteRepeat(export.id(), group.timeOf(8000));
    assertThat(windowsUnaffirmed(() -> {})).isEqualTo(7);
  }

  @Test
  void anExporterIsPunctualUntilItMissesAWindowAndAgainOnlyAfterATimelyOneWithoutFaults() {
    group.export("api", 0, 10_000);
    group.seal();
    group.faultAt(1000);
    group.seal();
    assertThat(group.roster().wasPunctual("api")).isTrue();
    group.export("api", -5000, 1000);
    group.seal();
    group.faultAt(1000);
    group.seal();
    assertThat(group.roster().wasPunctual("api")).isFalse();
    group.seal(false);
    assertThat(group.roster().wasPunctual("api")).isFalse();
    group.seal();
    assertThat(group.roster().wasPunctual("api")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNextOwnerKnowsTheSame(boolean inFormat10) {
    group.export("exporter", 0, 10_000);
    group.save(Batch.of(new BatchId("http", "one", 0), group.eventsOf(0, 1000)), 1000);
    group.save(Batch.of(new BatchId("http", "two", 0), group.eventsOf(0, 2000)), 2000);
    group.send(0, 0, 5000);
    for (int i = 0; i < 3; i++) {
      group.faultAt(9000);
      group.seal();
    }
    Map<String, Long> before = group.unaffirmed();
    if (inFormat10) {
      group.loadFormat10(
"""
0500000600001a086578706f7274657200a8e4e704c88fe404c88fe404000300000000e807e807e8
0700a0f6c50914e807904e00e0d403a0f6c509a0f6c50900000100000000001a036170690173a0ba
e804c0e5e404c0e5e404000300000000f403f403f40300a0f6c50900f403904e00e0d403a0f6c509
a0f6c50900000100000000001a046874747000a8e4e704c88fe404c88fe404000300000000ac02ac
02ac0200a0f9c40914ac02904e00e0d403a0f9c409a0f9c409000001000000000001008008020003
6170690173000001fed3e204030100ab433d560000020004687474700374776f000001c6bce20403
0100a456b3cd000002000468747470036f6e65000001deb4e20403010045aa2af40000""");
    } else {
      group.reload();
    }

    assertThat(group.unaffirmed()).isEqualTo(before).containsOnlyKeys("exporter", "http", "api");
    assertThat(windowsUnaffirmed(() -> {})).isEqualTo(7);
  }

  /** Its numbers are times, so none of them can show that a batch is missing. */
  @Test
  void aTimedSessionIsUnaffirmedAfterAFaultThoughItsLaterBatchesHaveCome() {
    for (int i = 0; i < 50; i++) {
      long endMs = i % 10 * 1000L + 1000;
      BatchId id = new BatchId("api", "timed:s", group.timeOf(endMs));
      if (i != 44) {
        group.save(Batch.of(id, group.eventsOf(endMs - 1000, endMs)), endMs);
      }
      if (i % 10 == 9 && i < 49) {
        group.seal();
      }
    }

    group.faultAt(4500);

    assertThat(group.unaffirmed().get("api")).isGreaterThanOrEqualTo(100);
  }

  /** The fault comes just as its next run is due. */
  @ParameterizedTest
  @CsvSource({"1, 5, false", "1, 5, true", "3, 3, false", "12, 4, false"})
  void aJobThatHasPausedKeepsTheWeightOfItsRuns(int runs, int pauses, boolean watermarks) {
    long sequence = 0;
    for (int i = 0; i < 3 * (runs + pauses); i++) {
      if (i % (runs + pauses) < runs) {
        Batch batch = group.batchOf(sequence++, 0, 5000);
        group.save(watermarks ? batch.withWatermark(group.timeOf(5000)) : batch, 5000);
      }
      group.seal();
    }

    group.faultAt(0);

    assertThat(group.unaffirmed().get("api")).isGreaterThan(400);
  }

  /** Of the next hundred, each of which begins with this step. */
  private int windowsUnaffirmed(Runnable step) {
    int count = 0;
    for (int i = 0; i < 100; i++) {
      step.run();
      count += group.unaffirmed().isEmpty() ? 0 : 1;
      group.seal();
    }
    return count;
  }
}
