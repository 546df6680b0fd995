package dev.magpie.server.group.retry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.group.state.SavedBatches;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a group keeps for senders with a spool. A window is a minute, and the retention an hour. */
class SpooledSessionsTest {
  private static final long WINDOW_MS = 60_000;
  private static final int DAY = 24 * 60;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(WINDOW_MS, 16, 16), "auto", "auto", 500, 8000, 60 * WINDOW_MS);
  private static final String SPOOLING = BatchId.SPOOLING + "0123456789abcdef";

  private final long budgetBytes = 1 << 20;
  private SavedBatches memory = new SavedBatches(SETTINGS, budgetBytes);
  private long window = 1000;
  private boolean finalized = true;
  private boolean keepsNames = true;

  @Test
  void theBatchesInFlightAtTheCutAreToldApartADayLater() {
    Batch lost = batch("api", SPOOLING, 0);
    Batch saved = save(batch("api", SPOOLING, 1));
    Batch withoutSpool = save(batch("api", BatchId.RAW + "other", 0));

    for (int hour = 0; hour < 24; hour++) {
      pass(60);
      reload();
    }

    assertThat(assignmentOf(saved)).isEqualTo(OpenWindows.ALL);
    assertThat(assignmentOf(lost)).isNull();
    assertTooOld(withoutSpool);
    pass(62);
    assertTooOld(saved);
    assertThat(memory.sessions().size()).isZero();
  }

  @Test
  void aFirstBatchThatNeverArrivedHasItsDayWhateverOtherSessionsDo() {
    pass(1);
    Batch lost = batch("api", SPOOLING, 0);
    pass(1);
    Batch forgotten = forgetASessionThatHasLeft();

    for (int hour = 0; hour < 22; hour++) {
      pass(60);
      reload();
      assertTooOld(forgotten);
    }

    assertThat(assignmentOf(lost)).isNull();
    pass(DAY);
    assertTooOld(forgotten);
    assertTooOld(lost);
  }

  @Test
  void aSessionThatWasForgottenBeforeNamesWereKeptStaysRefused() {
    keepsNames = false;
    Batch forgotten = forgetASessionThatHasLeft();

    keepsNames = true;
    pass(1);
    reload();

    assertTooOld(forgotten);
  }

  @Test
  void aSourceWithMoreNamesThanFitHasNoRetryCountedAndHarmsNoOther() {
    pass(1);
    Batch lost = batch("api", SPOOLING, 0);
    List<Batch> saved = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      saved.add(save(batch("busy", BatchId.SPOOLING + i, 0).withWatermark(Long.MAX_VALUE)));
      pass(i % 200 == 0 ? 20 : 0);
      assertThat(memory.heapBytes()).isLessThanOrEqualTo(budgetBytes);
    }

    pass(80);

    saved.forEach(this::assertTooOld);
    assertThat(assignmentOf(lost)).isNull();
  }

  /** More sessions expire after it than leave a tombstone. */
  private Batch forgetASessionThatHasLeft() {
    Batch left = save(batch("api", BatchId.SPOOLING + "left", 0).withWatermark(Long.MAX_VALUE));
    pass(2);
    for (int i = 0; i < 500; i++) {
      save(batch("web-" + i % 50, BatchId.SPOOLING + i, 0).withWatermark(Long.MAX_VALUE));
    }
    pass(80);
    assertThat(memory.sessions().size()).isZero();
    return left;
  }

  @Test
  void notBeforeTheUpgradeIsFinalized() {
    finalized = false;
    Batch saved = save(batch("api", SPOOLING, 0));

    pass(20);

    assertTooOld(saved);
  }

  @Test
  void aSessionThatHasLeftExpiresAsAnyOther() {
    save(batch("api", SPOOLING, 0).withWatermark(Long.MAX_VALUE));

    pass(80);

    assertThat(memory.sessions().size()).isZero();
  }

  @Test
  void aHundredThousandSilentSessionsStayInTheBudgetAndKeepNoNewSenderOut() {
    Batch first = save(batch("api-0", SPOOLING, 0));
    Batch recent = first;
    for (int i = 1; i < 100_000; i++) {
      recent = save(batch("api-" + i, SPOOLING, 0));
      pass(i % 500 == 0 ? 20 : 0);
      assertThat(memory.heapBytes()).isLessThanOrEqualTo(budgetBytes);
    }

    pass(DAY);

    assertThat(assignmentOf(recent)).isEqualTo(OpenWindows.ALL);
    assertTooOld(first);
  }

  @Test
  void sessionsWithoutASpoolGiveWayFirst() {
    Batch saved = save(batch("api", SPOOLING, 0));

    for (int i = 0; i < 5000; i++) {
      save(batch("other-" + i, BatchId.RAW + "s", 0));
      pass(i % 500 == 0 ? 20 : 0);
    }

    assertThat(assignmentOf(saved)).isEqualTo(OpenWindows.ALL);
  }

  @Test
  void aBacklogNeitherHoldsNorMarksAWindow() {
    List<Batch> backlog = List.of(batch("api", SPOOLING, 3), batch("api", SPOOLING, 4));
    pass(60);

    Batch withdrawn = backlog.get(1).withWatermark(Batch.FROM_SPOOL);
    save(backlog.get(0).withWatermark(Batch.FROM_SPOOL));
    save(withdrawn.withoutEvents(withdrawn.retryInfo().asWithdrawal(), 0));

    assertThat(memory.senders().laggardsAt(window)).isEmpty();
    assertThat(memory.senders().unaffirmed(window)).isEmpty();
  }

  private Batch batch(String source, String session, long sequence) {
    BatchBuilder events = new BatchBuilder();
    events.add(new Event(window * WINDOW_MS, "m", "r", 1));
    BatchId id = new BatchId(source, session, sequence);
    return Batch.parse(events.toBytes(id, 0, window * WINDOW_MS));
  }

  private Batch save(Batch batch) {
    OpenWindows open = new OpenWindows(window, window + 1);
    assertThat(assignmentOf(batch)).isNull();
    memory.checkRoom(batch, open);
    memory.sessions().add(batch, open);
    memory.senders().noteSaved(batch, open, window * WINDOW_MS);
    return batch;
  }

  private void pass(int seals) {
    for (int i = 0; i < seals; i++) {
      if (finalized) {
        memory.sessions().awaitSpools();
      }
      if (finalized && keepsNames) {
        memory.sessions().keepSpoolsNames();
      }
      memory.senders().noteSeal(window, window + 1, true);
      memory.age(++window, false);
    }
  }

  private void reload() {
    SavedBatches loaded = new SavedBatches(SETTINGS, budgetBytes);
    memory.checkpoint().forEach(loaded::load);
    memory = loaded;
  }

  private @Nullable OpenWindows assignmentOf(Batch batch) {
    return memory.sessions().assignmentOf(batch.id(), batch.retryInfo());
  }

  private void assertTooOld(Batch batch) {
    assertThatThrownBy(() -> assignmentOf(batch))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(Refusal.TOO_OLD));
  }
}
