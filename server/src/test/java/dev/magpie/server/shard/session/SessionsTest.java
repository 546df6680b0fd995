package dev.magpie.server.shard.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.shard.entry.Columns;
import dev.magpie.server.shard.entry.GroupEntry;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsTest {
  private static final long WINDOW_MS = 60_000;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(WINDOW_MS, 16, 16), "auto", "auto", 500, 8000, 60 * WINDOW_MS);
  private static final OpenWindows OPEN = new OpenWindows(10, 11);
  private static final Event ON_TIME = new Event(10 * WINDOW_MS, "m", "r", 1);

  private Sessions sessions = new Sessions(SETTINGS);
  private long oldestOpen = OPEN.oldest();

  @Test
  void aLaterBatchSaysNothingOfAnEarlierOne() {
    sessions.add(batch("s", 6, 0, 10), OPEN);

    assertThat(sessions.datingOf(id("s", 5))).isNull();
    assertThat(sessions.datingOf(id("s", 6))).isEqualTo(OpenWindows.ALL);
    assertThat(sessions.datingOf(id("other", 6))).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void answersLikeATableThatForgetsNothing(long seed) {
    Random random = new Random(seed);
    Map<Long, OpenWindows> saved = new HashMap<>();
    long highest = -1;
    long settled = 0;
    for (int step = 0; step < 20_000; step++) {
      long jump = random.nextInt(200) == 0 ? random.nextInt(2200) - 1100 : random.nextInt(8) - 5;
      long sequence = Math.max(0, highest + jump);
      BatchId id = id("s", sequence);
      if (sequence < Math.max(settled, highest - 1023)) {
        assertRefused(() -> sessions.datingOf(id), Refusal.TOO_OLD);
        continue;
      }
      assertThat(sessions.datingOf(id)).as("sequence %d", sequence).isEqualTo(saved.get(sequence));
      if (!saved.containsKey(sequence)) {
        OpenWindows open = new OpenWindows(10 + step / 50, 11 + step / 50);
        boolean late = random.nextInt(3) > 0;
        long settledBelow = seed % 2 == 0 ? 0 : Math.max(0, sequence - random.nextInt(2000));
        sessions.add(batch("s", sequence, settledBelow, late ? 3 : open.oldest()), open);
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
  void anIdleSessionShrinksAndIsOnlyForgottenAfterTheRetention() {
    sessions.add(batch("s", 6, 0, 10), OPEN);
    age(15);
    assertThat(sessions.datingOf(id("s", 6))).isNotNull();
    age(60);
    assertRefused(() -> sessions.datingOf(id("s", 6)), Refusal.TOO_OLD);
    assertRefused(() -> sessions.datingOf(id("s", 5)), Refusal.TOO_OLD);
    assertThat(sessions.datingOf(id("s", 7))).isNull();
    age(4);
    assertThat(sessions.datingOf(id("s", 6))).isNull();
  }

  /** The sender's clock may be behind or hours ahead, and the session may be begun again. */
  @ParameterizedTest
  @ValueSource(longs = {-9, 0, 63, 300})
  void aTimedSessionsBatchIsNeverTakenTwice(long skewMinutes) {
    Batch first = batch("timed:s", (10 + skewMinutes) * WINDOW_MS, 0, 10);
    sessions.checkRoom(first, OPEN);
    sessions.add(first, OPEN);
    age(20);
    for (int minute = 0; minute < 400; minute++) {
      assertRefused(() -> offer(first), Refusal.TOO_OLD);
      age(1);
    }
    assertThat(sessions.datingOf(first.id())).as("the session is forgotten").isNull();

    offer(batch("timed:s", oldestOpen * WINDOW_MS, 0, oldestOpen));
    assertRefused(() -> offer(first), Refusal.TOO_OLD);
  }

  @Test
  void aTimedSessionCannotStayForEverByNamingAFarFuture() {
    assertRefused(() -> offer(batch("timed:s", 1500 * WINDOW_MS, 0, 10)), Refusal.TOO_OLD);
  }

  @Test
  void aWithdrawalTakesItsNameAndNoOtherThroughTheLogAndACheckpoint() {
    List<Batch> entry =
        List.of(batch("s", 5, 0, 3), Batch.of(id("s", 6), List.of()), batch("s", 7, 0, 10));
    new Columns(Columns.encode(entry)).heads().forEach(head -> sessions.add(head, OPEN));
    age(1);

    assertThat(entry.stream().map(batch -> sessions.datingOf(batch.id())))
        .containsExactly(OPEN, OpenWindows.WITHDRAWN, OpenWindows.ALL);
    assertThat(entry.stream().map(batch -> sessions.hasSaved(batch.id())))
        .containsExactly(true, false, true);
  }

  /** If this fails, raise {@code Version.FORMAT}. */
  @Test
  void batchesAndCheckpointsAreStoredAsEver() {
    List<Batch> entry =
        List.of(batch("s", 5, 2, 3), Batch.of(id("s", 6), List.of()), batch("s", 7, 2, 10));
    entry.forEach(batch -> sessions.add(batch, OPEN));

    assertThat(hexOf(Columns.encode(entry)))
        .isEqualTo(
            "056170692d310173050301c0fc1500056170692d310173060600be83eaffffffffffff0101056170692d310173070501fde0b6ffffffffffff0100 0172 01016d 0001 0000 0000 0101");
    assertThat(hexOf(sessions.checkpoint()))
        .isEqualTo(
            "056170692d31017302060010c00300000000000000000000000000000002050014160600ffffffffffffffffff01ffffffffffffffffff01");
  }

  @Test
  void aShrunkSessionCarriesOn() {
    sessions.add(batch("s", 6, 0, 10), OPEN);
    age(20);
    sessions.add(batch("s", 9, 0, 10), OPEN);

    assertRefused(() -> sessions.datingOf(id("s", 6)), Refusal.TOO_OLD);
    assertThat(sessions.datingOf(id("s", 8))).isNull();
    assertThat(sessions.datingOf(id("s", 9))).isNotNull();
  }

  @Test
  void aFullTableRefusesNewSessionsAndKeepsTheOld() {
    for (int i = 0; i < Sessions.MAX_SESSIONS; i++) {
      offer(firstBatchOf("source-" + i, "s"));
    }
    assertThat(sessions.checkpoint()).hasSizeGreaterThan(1);
    reload();

    assertRefused(() -> sessions.checkRoom(batch("new", 0, 0, 10), OPEN), Refusal.OVERLOADED);
    offer(Batch.of(new BatchId("source-7", "s", 1), List.of(ON_TIME)));
    assertThat(sessions.datingOf(new BatchId("source-0", "s", 0))).isNotNull();
  }

  @Test
  void aSourceThatWastesSessionsShutsOutOnlyItselfAndOnlyUntilTheyExpire() {
    for (int i = 0; i < 9091; i++) {
      offer(firstBatchOf("looping", "s" + i));
    }
    assertRefused(() -> offer(firstBatchOf("looping", "new")), Refusal.OVERLOADED);
    reload();

    assertRefused(() -> offer(firstBatchOf("looping", "new")), Refusal.OVERLOADED);
    offer(firstBatchOf("healthy", "s"));
    offer(Batch.of(new BatchId("looping", "s0", 1), List.of(ON_TIME)));
    assertThat(sessions.usage()).isEqualTo(new SessionUsage(9092, "looping", 9091));
    for (int seal = 0; seal < 80; seal++) {
      sessions.age(++oldestOpen);
    }
    assertThat(sessions.usage()).isEqualTo(SessionUsage.NONE);
    offer(firstBatchOf("looping", "new"));
  }

  @Test
  void aSourceWithScatteredLateBatchesLeavesRoomForTheLateBatchesOfOthers() {
    for (int i = 0; i < 9091; i++) {
      offer(batch("s" + i / 500, i % 500 * 2L, 0, 3));
    }
    reload();

    assertRefused(() -> offer(batch("late", 0, 0, 3)), Refusal.OVERLOADED);
    offer(batch("timely", 0, 0, 10));
    offer(Batch.of(new BatchId("other", "s", 0), List.of(new Event(0, "m", "r", 1))));
    for (int seal = 0; seal < 20; seal++) {
      sessions.age(++oldestOpen);
    }
    offer(batch("late", 0, 0, 3));
  }

  @Test
  void aFingerprintIsRememberedForSixMinutesAndTakesNoSession() {
    Random random = new Random(11);
    List<Batch> early = Stream.generate(() -> export(random)).limit(3000).toList();
    early.forEach(batch -> sessions.add(batch, OPEN));
    sessions.add(batch("s", 6, 0, 10), OPEN);
    reload();
    age(3);
    Batch late = export(random);
    sessions.add(late, OPEN);
    age(4);

    assertThat(early).allMatch(batch -> sessions.datingOf(batch.id()) != null);
    assertThat(Stream.generate(() -> export(random)).limit(3000))
        .allMatch(batch -> sessions.datingOf(batch.id()) == null);
    age(1);
    assertThat(early).allMatch(batch -> sessions.datingOf(batch.id()) == null);
    assertThat(sessions.datingOf(late.id())).isNotNull();
    assertThat(sessions.datingOf(id("s", 6))).isNotNull();
  }

  @Test
  void aFullTableOfFingerprintsRefusesExportsAloneUntilItAges() {
    Random random = new Random(12);
    Batch first = export(random);
    sessions.add(first, OPEN);
    for (int i = 1; i < Fingerprints.MAX; i++) {
      sessions.add(export(random), OPEN);
    }
    assertThat(sessions.checkpoint()).allMatch(part -> part.length < 2 * GroupEntry.FULL_BYTES);
    reload();

    assertRefused(() -> sessions.checkRoom(export(random), OPEN), Refusal.OVERLOADED);
    assertThat(sessions.datingOf(first.id())).isNotNull();
    sessions.checkRoom(batch("new", 0, 0, 10), OPEN);
    age(8);
    sessions.checkRoom(export(random), OPEN);
  }

  private static String hexOf(List<byte[]> parts) {
    return String.join(" ", parts.stream().map(HexFormat.of()::formatHex).toList());
  }

  private static Batch firstBatchOf(String source, String session) {
    return Batch.of(new BatchId(source, session, 0), List.of(ON_TIME));
  }

  private static Batch export(Random random) {
    byte[] digest = new byte[Fingerprint.BYTES];
    random.nextBytes(digest);
    return Batch.of(Fingerprint.toId("api-1", digest), List.of(new Event(0, "m", "r", 1)));
  }

  private void offer(Batch batch) {
    OpenWindows open = new OpenWindows(oldestOpen, oldestOpen + 1);
    assertThat(sessions.datingOf(batch.id())).isNull();
    sessions.checkRoom(batch, open);
    sessions.add(batch, open);
  }

  private void age(int seals) {
    for (int i = 0; i < seals; i++) {
      sessions.age(++oldestOpen);
      reload();
    }
  }

  private void reload() {
    Sessions loaded = new Sessions(SETTINGS);
    sessions.checkpoint().forEach(loaded::load);
    sessions = loaded;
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
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(window * WINDOW_MS, "m", "r", 1));
    return Batch.parse(builder.toBytes(id(session, sequence), settledBelow));
  }
}
