package dev.magpie.lab.torture.check;

import static dev.magpie.lab.torture.check.SmallRun.FIRST;
import static dev.magpie.lab.torture.check.SmallRun.LAST;
import static dev.magpie.lab.torture.check.SmallRun.LAYOUT;
import static dev.magpie.lab.torture.check.SmallRun.batch;
import static dev.magpie.lab.torture.check.SmallRun.idOf;
import static dev.magpie.lab.torture.check.SmallRun.piecesOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.torture.check.Findings.Grade;
import dev.magpie.lab.torture.history.Cell;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Fact.Demand;
import dev.magpie.lab.torture.history.Fact.Way;
import dev.magpie.lab.torture.history.FaultList;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.torture.history.RecordReader;
import dev.magpie.lab.torture.history.RecordWriter;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test spoils an honest run in one way, and that alone must be found. */
final class CheckerTest {
  private static final long LATE_MS = 103_900;

  private final SmallRun run = new SmallRun();

  @Test
  void passesAnHonestRun() {
    assertThat(run.check().ok()).isTrue();
    assertThat(run.check().freshnessMs().max()).isEqualTo(600);
  }

  @Test
  void passesUnansweredBatchesThatAreSavedWhollyPartlyOrNotAtAll() {
    run.unanswered.addAll(List.of(batch(6, LAST), batch(7, 5), batch(8, LAST)));
    run.saved.addAll(piecesOf(batch(6, LAST), OpenWindows.ALL));
    run.saved.add(piecesOf(batch(7, 5), new OpenWindows(LAST, LAST + 1)).get(0));
    assertThat(run.check().ok()).isTrue();
  }

  @Test
  void passesRedatingThatTheReceiptAdmits() {
    Batch late = batch(6, 5);
    List<Receipt.Redated> moved =
        IntStream.range(0, late.size()).mapToObj(i -> new Receipt.Redated(i, LAST)).toList();
    run.acknowledged.put(late, new Receipt(late.size(), moved));
    run.saved.addAll(piecesOf(late, new OpenWindows(LAST, LAST + 1)));
    assertThat(run.check().ok()).isTrue();
  }

  @Test
  void passesAPartialResultThatAdmitsItsGaps() {
    run.folded[2] = 0;
    run.admittedMissing = List.of(2);
    assertThat(run.check().ok()).isTrue();
    assertThat(run.check().partialWindows()).isEqualTo(1);
  }

  @Test
  void findsALostPiece() {
    run.remove(2);
    expect(Promise.NONE_LOST, "is lost");
  }

  @Test
  void findsOneLostEvent() {
    rewrite(2, events -> events.remove(0));
    expect(Promise.NONE_LOST, "other events (-1)");
  }

  @Test
  void findsOneChangedEvent() {
    rewrite(
        2,
        events ->
            events.set(0, new Event(events.get(0).timeMs(), events.get(0).merchant(), "eu", 1)));
    expect(Promise.NONE_LOST, "other events (+0)");
  }

  @Test
  void findsALossThatADoubleMakesUpFor() {
    rewrite(2, events -> events.set(0, events.get(1)));
    expect(Promise.NONE_LOST, "other events (+0)");
  }

  @Test
  void findsALossBesideAnUnansweredBatch() {
    run.unanswered.add(batch(6, FIRST + 1));
    run.saved.addAll(piecesOf(batch(6, FIRST + 1), OpenWindows.ALL));
    run.remove(2);
    expect(Promise.NONE_LOST, "is lost");
  }

  @Test
  void findsAWrongWindow() {
    run.saved.add(new SavedBatch(new OpenWindows(LAST, LAST), run.remove(2).batch()));
    expect(Promise.NONE_LOST, "is in the wrong window, 102");
  }

  @Test
  void findsReplaysThatDiffer() {
    run.more.add(new Fact.Replayed(LATE_MS, LAST, 0, List.of()));
    expect(Promise.NONE_LOST, "two replays");
  }

  @Test
  void passesAWindowThatExpiredAfterItsAuditAndItsRetention() {
    run.more.add(new Fact.Expired(SmallRun.LAYOUT.endOf(FIRST) + SmallRun.RETENTION_MS, FIRST, 0));
    assertThat(run.check().ok()).isTrue();
    assertThat(run.check().expiredWindows()).isEqualTo(1);
  }

  @Test
  void findsAWindowThatExpiredEarlyThoughItWasAudited() {
    run.more.add(
        new Fact.Expired(SmallRun.LAYOUT.endOf(FIRST) + SmallRun.RETENTION_MS - 1, FIRST, 0));
    expect(Promise.NONE_LOST, "expired early");
  }

  @Test
  void findsAWindowThatWasPublishedLateAndExpiredByItsDate() {
    long endMs = SmallRun.LAYOUT.endOf(LAST);
    run.more.add(run.read(endMs + 500, Way.LATEST, null, LAST - 1));
    run.more.add(new Fact.Expired(endMs + SmallRun.RETENTION_MS, LAST, 0));
    expect(Promise.NONE_LOST, "expired early");
  }

  @Test
  void doesNotPassAWindowThatExpiredInTimeButUnchecked() {
    long expiryMs = SmallRun.LAYOUT.endOf(FIRST) + SmallRun.RETENTION_MS;
    run.edit =
        facts ->
            facts.map(
                fact ->
                    fact instanceof Fact.Replayed replay && replay.window() == FIRST
                        ? new Fact.Expired(expiryMs, FIRST, replay.group())
                        : fact);
    assertThat(run.check().ok()).isFalse();
    assertThat(run.check().promises().toString()).contains("not replayed before it expired");
  }

  @Test
  void findsANodeThatExitedByItselfThoughAllWentOn() {
    run.more.add(new Fact.Exited(LATE_MS, "n2", 3));
    expect(Promise.RESUMES, "n2 exited by itself");
  }

  @Test
  void findsAReceiptForOtherEventsUnderAUsedNumber() {
    run.more.add(new Fact.Reused(LATE_MS, idOf(0), 409));
    run.more.add(new Fact.Reused(LATE_MS, idOf(0), 503));
    assertThat(run.check().ok()).isTrue();
    run.more.add(new Fact.Reused(LATE_MS, idOf(0), 200));
    expect(Promise.SAME_RECEIPT, "other events under");
  }

  @Test
  void findsOneLostBatchInACrowdOfSessions() {
    for (int i = 0; i < 3; i++) {
      Event event = batch(0, LAST).events().get(0);
      Batch member = Batch.of(new BatchId(Cell.CROWD + i, "s" + i, i), List.of(event));
      run.acknowledged.put(member, new Receipt(1, List.of()));
      run.saved.add(new SavedBatch(OpenWindows.ALL, member));
    }
    assertThat(run.check().ok()).isTrue();
    run.saved.remove(run.saved.size() - 2);
    expect(Promise.NONE_LOST, "batch 1 of " + Cell.CROWD);
  }

  @Test
  void findsADouble() {
    run.saved.add(run.saved.get(4));
    expect(Promise.NOTHING_ELSE, "is doubled");
  }

  @Test
  void findsOneDoubledEvent() {
    rewrite(2, events -> events.add(events.get(0)));
    expect(Promise.NOTHING_ELSE, "other events (+1)");
  }

  @Test
  void findsADoubleInALaterWindow() {
    run.saved.add(new SavedBatch(new OpenWindows(LAST, LAST), run.saved.get(0).batch()));
    expect(Promise.NOTHING_ELSE, "is doubled in 102");
  }

  @Test
  void findsAnUnansweredBatchInTwoWindows() {
    run.unanswered.add(batch(6, FIRST));
    run.saved.addAll(piecesOf(batch(6, FIRST), OpenWindows.ALL));
    run.saved.addAll(piecesOf(batch(6, FIRST), new OpenWindows(LAST, LAST)));
    expect(Promise.NOTHING_ELSE, "is doubled in 102");
  }

  @Test
  void findsAPhantom() {
    run.saved.addAll(piecesOf(batch(9, LAST), OpenWindows.ALL));
    expect(Promise.NOTHING_ELSE, "was never sent");
  }

  @Test
  void findsAPhantomSession() {
    Batch stranger = Batch.of(new BatchId("api-1", "other", 0), batch(0, LAST).events());
    run.saved.addAll(piecesOf(stranger, OpenWindows.ALL));
    expect(Promise.NOTHING_ELSE, "was never sent");
  }

  @Test
  void findsARefusedBatchThatWasSaved() {
    run.more.add(new Fact.Refused(LATE_MS, idOf(6)));
    run.saved.add(piecesOf(batch(6, LAST), OpenWindows.ALL).get(0));
    expect(Promise.NOTHING_ELSE, "was refused, yet is saved");
  }

  @Test
  void findsAChangedReceipt() {
    run.more.add(new Fact.Posted(LATE_MS, idOf(0), "c", 200, 8));
    expect(Promise.SAME_RECEIPT, "another receipt from c");
  }

  @Test
  void findsARefusalAfterAReceipt() {
    run.more.add(new Fact.Posted(LATE_MS, idOf(0), "c", 400, 0));
    expect(Promise.SAME_RECEIPT, "400 from c");
  }

  @Test
  void findsAReceiptThatDoesNotFit() {
    run.acknowledged.replaceAll((batch, receipt) -> new Receipt(1, List.of()));
    expect(Promise.SAME_RECEIPT, "does not fit");
  }

  @Test
  void findsACountBoundThatIsTooNarrow() {
    forge("/top_merchants/0", "count", "lower", "upper");
    expect(Promise.RESULTS_HOLD, "the true count");
  }

  @Test
  void findsALatencyBoundThatIsTooNarrow() {
    forge("/regions/0/percentiles/1", "value_us", "lower_us", "upper_us");
    expect(Promise.RESULTS_HOLD, "the true latency");
  }

  @Test
  void findsAShardThatWasFoldedTwice() {
    run.folded[1] = 2;
    expect(Promise.RESULTS_HOLD, "events is");
  }

  @Test
  void findsASkippedShardInAResultThatClaimsToBeComplete() {
    run.folded[1] = 0;
    expect(Promise.RESULTS_HOLD, "events is");
  }

  @Test
  void findsAPartialResultThatAdmitsTooLittle() {
    run.folded[1] = 0;
    run.folded[2] = 0;
    run.admittedMissing = List.of(2);
    expect(Promise.RESULTS_HOLD, "events is");
  }

  @Test
  void findsAShardThatIsCountedThoughListedAsMissing() {
    run.admittedMissing = List.of(2);
    expect(Promise.RESULTS_HOLD, "events is");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void findsAResultThatChangesOrDiffersBetweenNodes(String node) {
    run.more.add(
        new Fact.Read(
            LATE_MS, LATE_MS, node, Way.NUMBER, FIRST, new Fact.Shown(FIRST, 1, 0, 0, false)));
    expect(Promise.NEVER_CHANGES, "differs");
  }

  @Test
  void findsAWindowThatLacksEventsUnlessItIsCutShort() {
    Batch late = batch(6, FIRST + 1);
    List<Receipt.Redated> moved =
        IntStream.range(0, late.size()).mapToObj(i -> new Receipt.Redated(i, LAST)).toList();
    run.acknowledged.put(late, new Receipt(late.size(), moved));
    run.saved.addAll(piecesOf(late, new OpenWindows(LAST, LAST + 1)));
    expect(Promise.MARKED, "lacks 40");
    run.cutShort = true;
    assertThat(run.check().ok()).isTrue();
  }

  @Test
  void findsAWholeWindowThatIsCutShortWithoutAFault() {
    run.cutShort = true;
    expect(Promise.MARKED, "lacks 0");
  }

  @Test
  void aSenderWithoutWatermarksThatWasHeldUpExcusesAMinuteOfMarks() {
    run.cutShort = true;
    run.more.add(new Fact.HeldUp(LAYOUT.startOf(FIRST) - 1000));
    assertThat(run.check().ok()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-61_000, 600_000})
  void aSenderThatWasHeldUpLongBeforeOrAfterAWindowExcusesNoMark(long afterStartMs) {
    run.cutShort = true;
    run.more.add(new Fact.HeldUp(LAYOUT.startOf(FIRST) + afterStartMs));
    expect(Promise.MARKED, "lacks 0");
  }

  /** The second of three batches is refused, saved after the results, or saved in time. */
  @ParameterizedTest
  @CsvSource({"false, 1, true", "true, 60000, true", "true, 1, false"})
  void aSenderWithoutWatermarksExcusesAMarkOnlyWhileANumberIsMissing(
      boolean saved, long tookMs, boolean excused) {
    run.cutShort = true;
    for (long window = FIRST; window <= LAST; window++) {
      long madeMs = LAYOUT.startOf(window) + 100;
      sendPlain(3 * window, madeMs, 10, true, 1);
      sendPlain(3 * window + 1, madeMs + 100, 10, saved, tookMs);
      sendPlain(3 * window + 2, madeMs + 200, 10, true, 1);
    }
    if (excused) {
      assertThat(run.check().ok()).isTrue();
    } else {
      expect(Promise.MARKED, "lacks 0");
    }
  }

  @ParameterizedTest
  @CsvSource({"-3, 10", "3, 10", "0, 0"})
  void aMissingNumberExcusesNoMarkOfOtherWindowsOrForTooFewEvents(long shift, long events) {
    run.cutShort = true;
    for (long window = FIRST; window <= LAST; window++) {
      long madeMs = LAYOUT.startOf(window + shift) + 100;
      sendPlain(3 * window, madeMs, events, true, 1);
      sendPlain(3 * window + 1, madeMs + 100, events, false, 1);
      sendPlain(3 * window + 2, madeMs + 200, events, true, 1);
    }
    expect(Promise.MARKED, "lacks 0");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "-3, false"})
  void lateEventsWithoutWatermarksExcuseAMarkOfTheWindowInWhichTheyCount(
      long shift, boolean excused) {
    run.cutShort = true;
    for (long window = FIRST; window <= LAST; window++) {
      long madeMs = LAYOUT.startOf(window + shift) + 700;
      BatchId id = new BatchId("plain", "session", window);
      run.more.add(
          new Fact.Numbered(madeMs + 1, id, madeMs, 0, 10, true, Map.of(window + shift, 10L)));
    }
    if (excused) {
      assertThat(run.check().ok()).isTrue();
    } else {
      expect(Promise.MARKED, "lacks 0");
    }
  }

  private void sendPlain(long number, long madeMs, long events, boolean saved, long tookMs) {
    BatchId id = new BatchId("plain", "session", number);
    run.more.add(new Fact.Numbered(madeMs + tookMs, id, madeMs, madeMs, events, saved, Map.of()));
  }

  @Test
  void sendersWithSlowClocksAndManyEventsExcuseMarks() {
    run.cutShort = true;
    run.more.add(new Fact.SlowClock(LAYOUT.startOf(FIRST), 1000, 100));
    assertThat(run.check().ok()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "600000, 100"})
  void sendersWithSlowClocksExcuseNoMarkWithoutEventsOrBeforeTheyBegin(long afterMs, long events) {
    run.cutShort = true;
    run.more.add(new Fact.SlowClock(LAYOUT.startOf(FIRST) + afterMs, 1000, events));
    expect(Promise.MARKED, "lacks 0");
  }

  @Test
  void aSlowClockThatTheGraceCoversExcusesAMarkOnlyIfItsEventsCameLate() {
    run.cutShort = true;
    run.graceMs = 1500;
    run.more.add(new Fact.SlowClock(LAYOUT.startOf(FIRST), 1000, 100));
    expect(Promise.MARKED, "lacks 0");

    run.more.add(new Fact.SlowEvents(LATE_MS, 1000, FIRST, LAST + 1, 1));
    assertThat(run.check().ok()).isTrue();
  }

  @Test
  void findsAnUnmarkedWindowWithManyEventsOfASenderThatWasBehind() {
    run.more.add(new Fact.SlowClock(LAYOUT.startOf(FIRST), 1000, 100));
    run.more.add(new Fact.SlowEvents(LATE_MS, 1000, FIRST + 1, FIRST + 1, 30));
    assertThat(run.check().ok()).isTrue();

    run.more.add(new Fact.SlowEvents(LATE_MS, 1000, FIRST + 1, LAST + 1, 1));
    expect(Promise.MARKED, "30 of them from senders that were behind");
    run.cutShort = true;
    assertThat(run.check().ok()).isTrue();
  }

  @Test
  void findsThatAnotherResultWasAuditedThanShown() {
    replace(Fact.Audited.class, audit -> new Fact.Audited(audit.atMs(), 1, audit.verdict()));
    expect(Promise.NEVER_CHANGES, "differs from the audited one");
  }

  @ParameterizedTest
  @ValueSource(longs = {FIRST, LAST})
  void findsAStreamThatRepeatsOrSkips(long shown) {
    run.more.add(run.read(LATE_MS, Way.STREAM, FIRST + 1, shown));
    expect(Promise.IN_ORDER, "for 101");
  }

  @Test
  void findsA404AfterTheResultWasShown() {
    run.more.add(run.read(LATE_MS, Way.NUMBER, FIRST, null));
    expect(Promise.IN_ORDER, "denied window 100");
  }

  @Test
  void findsAnOlderLatest() {
    run.more.add(run.read(LATE_MS, Way.LATEST, null, LAST - 1));
    expect(Promise.IN_ORDER, "went back to 101");
  }

  @Test
  void passesA404ThatWasAskedBeforeTheResultWasShown() {
    run.more.add(new Fact.Read(LATE_MS, 103_599, "b", Way.NUMBER, LAST, null));
    assertThat(run.check().ok()).isTrue();
  }

  @Test
  void findsThatPublishingDidNotResume() {
    replace(Fact.Ended.class, end -> new Fact.Ended(end.atMs(), LAST + 1, 0, end.ackMs()));
    expect(Promise.RESUMES, "publishing did not resume");
  }

  @Test
  void cannotTellWhetherItResumedIfTheRecordersClockStepped() {
    run.more.add(new Fact.ClockStepped(LATE_MS, 20_000));
    replace(Fact.Ended.class, end -> new Fact.Ended(end.atMs(), LAST + 1, 0, end.ackMs()));
    assertThat(run.check().verdict()).isEqualTo(Grade.UNKNOWN);
  }

  @Test
  void findsAnExitWhateverTheRecordersClockDid() {
    run.more.add(new Fact.Exited(LATE_MS, "n2", 1));
    run.more.add(new Fact.ClockStepped(LATE_MS, 20_000));
    expect(Promise.RESUMES, "n2 exited by itself");
  }

  @Test
  void findsThatSavingDidNotResume() {
    run.unanswered.add(batch(6, LAST));
    replace(Fact.Unanswered.class, batch -> new Fact.Unanswered(0, batch.batch(), true));
    expect(Promise.RESUMES, "saving did not resume");
  }

  @Test
  void findsAStalledCloseUnderAGreyFault() {
    run.more.add(new Fact.Fault(100_000, 104_000, "slow disk", Demand.CARRY_ON));
    assertThat(run.check().ok()).isTrue();
    makePartialAndDelayBy(20_000);
    expect(Promise.RESUMES, "the close stalled");
  }

  @Test
  void findsOwnersThatFight() {
    run.more.add(new Fact.Fault(100_000, 104_000, "lossy link", Demand.CARRY_ON));
    run.more.add(new Fact.Status(99_000, "a", true, 2, List.of()));
    run.more.add(new Fact.Status(103_000, "a", true, 7, List.of()));
    expect(Promise.RESUMES, "5 takeovers");
  }

  @Test
  void findsAPartialResultThatMissesItsDeadline() {
    makePartialAndDelayBy(20_000);
    run.more.add(new Fact.Fault(101_500, 113_500, "no quorum", Demand.ADMIT_GAPS));
    expect(Promise.RESUMES, "the deadline was missed");
  }

  @Test
  void findsAPartialResultWhereThereIsNoDeadline() {
    makePartialAndDelayBy(0);
    run.partialAfterMs = Durations.FOREVER_MS;
    expect(Promise.RESUMES, "there is no deadline");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Fact.Replayed.class, Fact.Audited.class, Fact.Ended.class, Fact.Posted.class})
  void cannotTellWithout(Class<?> kind) {
    run.edit = facts -> facts.filter(fact -> !kind.isInstance(fact));
    assertThat(run.check().verdict()).isEqualTo(Grade.UNKNOWN);
    assertThat(run.check().ok()).isFalse();
  }

  @Test
  void cannotTellWhenOneGroupOfOneWindowWasNotReplayed() {
    run.edit =
        facts ->
            facts.filter(
                fact ->
                    !(fact instanceof Fact.Replayed replay
                        && replay.window() == LAST
                        && replay.group() == 1));
    assertThat(run.check().verdict()).isEqualTo(Grade.UNKNOWN);
  }

  @Test
  @Tag("slow")
  void checksTheRecordsOfTwoMachinesOnlyTogether(@TempDir Path dir) throws IOException {
    List<Path> files = List.of(dir.resolve("1.jsonl.gz"), dir.resolve("2.jsonl.gz"));
    for (int i = 0; i < files.size(); i++) {
      try (RecordWriter out = new RecordWriter(files.get(i))) {
        for (Fact fact : run.facts()) {
          if (fact instanceof Fact.Began began) {
            out.accept(new Fact.Began(began.atMs(), began.settings(), new Part(i + 1, 2), 1));
          } else if (fact instanceof Fact.Ended || (fact instanceof Fact.Replayed) == (i == 0)) {
            out.accept(fact);
          }
        }
      }
    }
    List<Fact.Fault> faults = FaultList.parse(List.of("# note", "1799000000 1799000002.5 <cut>"));
    Checker.Judgement both = Checker.check(RecordReader.find(List.of(dir)), faults);
    assertThat(both.figures().ok()).isTrue();
    assertThat(faults.get(0).endMs()).isEqualTo(1_799_000_002_500L);
    assertThat(ReportSvg.draw(both)).contains("PASS", "&lt;cut>");
    assertThat(Checker.check(files.subList(1, 2), faults).figures().verdict())
        .isEqualTo(Grade.UNKNOWN);
  }

  @Test
  void cannotTellFromAFileThatWasCutOff(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("record.jsonl.gz");
    try (RecordWriter out = new RecordWriter(file)) {
      run.facts().forEach(out);
    }
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length * 3 / 4));
    assertThat(Checker.check(List.of(file), List.of()).figures().verdict())
        .isEqualTo(Grade.UNKNOWN);
  }

  /** Makes the middle window partial, and every read so much later. */
  private void makePartialAndDelayBy(long delayMs) {
    run.folded[2] = 0;
    run.admittedMissing = List.of(2);
    replace(
        Fact.Read.class,
        read ->
            new Fact.Read(
                read.atMs() + delayMs,
                read.askedMs() + delayMs,
                read.node(),
                read.way(),
                read.wanted(),
                read.shown()));
  }

  private void rewrite(long sequence, Consumer<List<Event>> change) {
    SavedBatch piece = run.remove(sequence);
    List<Event> events = piece.batch().events();
    change.accept(events);
    run.saved.add(new SavedBatch(piece.open(), Batch.of(idOf(sequence), events)));
  }

  /** Raises these fields of the middle window's result by one. */
  private void forge(String path, String... fields) {
    run.forgery =
        result -> {
          ObjectNode json = Json.MAPPER.valueToTree(result);
          ObjectNode claim = (ObjectNode) json.at(path);
          Stream.of(fields).forEach(field -> claim.put(field, claim.get(field).asLong() + 1));
          return Json.MAPPER.convertValue(json, WindowResult.class);
        };
  }

  private <T extends Fact> void replace(Class<T> kind, UnaryOperator<T> change) {
    run.edit =
        facts -> facts.map(fact -> kind.isInstance(fact) ? change.apply(kind.cast(fact)) : fact);
  }

  private void expect(Promise broken, String words) {
    RunFigures figures = run.check();
    assertThat(figures.ok()).isFalse();
    figures
        .promises()
        .forEach(
            (promise, finding) -> {
              assertThat(finding.grade() == Grade.FAIL)
                  .as("%s: %s", promise, finding)
                  .isEqualTo(promise == broken);
              if (promise == broken) {
                assertThat(finding.examples()).anyMatch(example -> example.contains(words));
              }
            });
  }
}
