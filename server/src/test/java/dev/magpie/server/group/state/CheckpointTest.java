package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.SlowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sender decides how large the table of sessions is, so it must not be written at every seal. */
class CheckpointTest {
  private static final long WINDOW_MS = 10_000;
  private static final int RETAINED_WINDOWS = 360;
  private static final int SESSIONS = 6000;
  private static final long TABLE_BYTES = SESSIONS * 280L;

  private final List<GroupEntry> log = new ArrayList<>();
  private long window;
  private GroupState owner = newState();

  @BeforeEach
  void saveAFloodOfSessions() {
    seal(true);
    save(IntStream.range(0, SESSIONS).mapToObj(i -> batchOf("%0128d".formatted(i))).toList());
    seal(true);
  }

  @Test
  void anIdleGroupWritesLittleHoweverManySessionsItHas() {
    long before = bytesLogged();
    for (int i = 0; i < RETAINED_WINDOWS; i++) {
      seal(true);
    }

    assertThat(bytesLogged() - before).isBetween(TABLE_BYTES, RETAINED_WINDOWS * (32L << 10));
  }

  @Test
  void withoutRoomNoOwnerWritesTheTableUntilItHoldsUpTrimming() {
    long checkpoint = owner.checkpoint();
    for (int i = 0; i < RETAINED_WINDOWS; i++) {
      seal(false);
      if (i % 100 == 0) {
        owner = replay();
      }
    }
    assertThat(owner.checkpoint()).isEqualTo(checkpoint);

    seal(false);
    assertThat(owner.checkpoint()).isGreaterThan(checkpoint);
  }

  @Test
  void aCheckpointThatHoldsUpTrimmingWaitsUntilItFitsTheDisks() {
    long checkpoint = owner.checkpoint();
    for (int i = 0; i < RETAINED_WINDOWS + 10; i++) {
      window++;
      owner.advanceStamp(window * WINDOW_MS, window);
      log.addAll(
          owner.sealBelow(
              window, log.size(), false, TABLE_BYTES / 10, below -> SourcesBehind.NONE));
    }
    assertThat(owner.checkpoint()).isEqualTo(checkpoint);

    log.addAll(
        owner.sealBelow(++window, log.size(), false, 2 * TABLE_BYTES, below -> SourcesBehind.NONE));
    assertThat(owner.checkpoint()).isGreaterThan(checkpoint);
  }

  @Test
  void withoutRoomASmallTableAddsLittleToEachSealEither() {
    log.clear();
    owner = newState();
    seal(false);
    assertThat(log).map(GroupEntry::kind).containsExactly(GroupEntry.Kind.CHECKPOINT_END);
    save(IntStream.range(0, 100).mapToObj(i -> batchOf("%0128d".formatted(i))).toList());
    seal(true);
    long before = bytesLogged();
    for (int i = 0; i < RETAINED_WINDOWS; i++) {
      seal(false);
    }

    assertThat(bytesLogged() - before).isBetween(1L, RETAINED_WINDOWS * 300L);
  }

  @Test
  void aReplayThroughBareSealsHasTheOwnersSessions() {
    for (int i = 0; i < 500; i++) {
      if (i % 7 == 0) {
        save(List.of(batchOf("api-" + i)));
      }
      seal(false);
      if (i % 50 == 0) {
        assertThat(replay().saved().usage())
            .usingRecursiveComparison()
            .ignoringFields("largestSource")
            .isEqualTo(owner.saved().usage());
      }
    }
    assertThat(owner.saved().usage().all()).as("the flood has expired").isLessThan(100);
  }

  @Test
  void aTornCheckpointIsIgnoredWhateverFollowsIt() {
    long checkpoint = owner.checkpoint();
    while (owner.checkpoint() == checkpoint) {
      seal(true);
    }
    log.remove(log.size() - 1);
    assertThat(log.get(log.size() - 1).kind()).isEqualTo(GroupEntry.Kind.CHECKPOINT_PART);

    for (boolean hasRoom : List.of(false, true)) {
      owner = replay();
      save(List.of(batchOf("room " + hasRoom)));
      seal(hasRoom);
      assertThat(owner.checkpoint() > checkpoint).isEqualTo(hasRoom);
    }
    assertThat(replay().saved().usage().all()).isEqualTo(SESSIONS + 2);
  }

  @Test
  void retriesReachTheNextOwnerHoweverLargeTheTableIs() {
    Batch retried = batchOf("api");
    save(List.of(retried));
    // So many that their size alone would keep two checkpoints over 15 minutes apart.
    for (int flood = 0; flood < 3; flood++) {
      String name = flood + "%0127d";
      save(IntStream.range(0, SESSIONS).mapToObj(i -> batchOf(name.formatted(i))).toList());
    }
    for (int i = 0; i < 100; i++) {
      owner.noteRetry(retried);
      seal(true);
    }

    assertThat(replay().sessions().hasSaved(retried.id(), retried.retryInfo())).isTrue();
  }

  @Test
  void aRetryJustBeforeATakeoverCountsToo() {
    Batch retried = batchOf("api");
    save(List.of(retried));
    IntStream.range(0, 80).forEach(i -> seal(true));
    assertThat(owner.noteRetry(retried)).isTrue();
    owner.logRetries(List.of(retried.id()), log::add);
    owner = replay();
    IntStream.range(0, 20).forEach(i -> seal(true));

    assertThat(owner.sessions().hasSaved(retried.id(), retried.retryInfo())).isTrue();
  }

  /** After a stop of all nodes, a group may take events before any publisher works. */
  @Test
  void anOwnerThatHasHeardOfNoResultGoesOnWithTheLoggedLimitForSlowEvents() {
    int from = (int) owner.checkpoint();
    save(List.of(batchOf("before")), SlowLimits.NONE.orElse(region -> 300L));
    seal(true);
    Replayer replayer = new Replayer(newState(), from);
    log.subList(from, log.size())
        .forEach(entry -> replayer.apply(GroupEntry.parse(entry.toBytes()), -1));
    owner = replayer.finish();

    save(List.of(batchOf("after")));

    assertThat(log.get(log.size() - 1).limits().limits())
        .containsExactly(new NewLimits.Limit(window, 0, 300));
  }

  private void save(List<Batch> batches) {
    save(batches, SlowLimits.NONE);
  }

  private void save(List<Batch> batches, SlowLimits heard) {
    OpenWindows open = owner.openWindows();
    batches.forEach(batch -> owner.sessions().add(batch, open));
    owner.append(batches, open, heard, log::add);
  }

  private void seal(boolean hasRoom) {
    window++;
    owner.advanceStamp(window * WINDOW_MS, window);
    log.addAll(
        owner.sealBelow(window, log.size(), hasRoom, Long.MAX_VALUE, below -> SourcesBehind.NONE));
  }

  private GroupState replay() {
    int from = (int) log.get(log.size() - 1).checkpoint();
    Replayer replayer = new Replayer(newState(), from);
    log.subList(from, log.size())
        .forEach(entry -> replayer.apply(GroupEntry.parse(entry.toBytes()), window));
    return replayer.state();
  }

  private long bytesLogged() {
    return log.stream().mapToLong(GroupEntry::itemBytes).sum();
  }

  private Batch batchOf(String name) {
    return Batch.of(
        new BatchId(name, name, 0), List.of(new Event(window * WINDOW_MS, "m", "r", 1)));
  }

  @SuppressWarnings("NullAway")
  private GroupState newState() {
    Layout layout = Layout.of(WINDOW_MS, 1, 1);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 0, 8000, RETAINED_WINDOWS * WINDOW_MS);
    Context context =
        new Context(
            "n",
            settings,
            0,
            Directories.empty(),
            null,
            NoPeers.OF_NEWEST_FORMAT,
            () -> window * WINDOW_MS,
            Runnable::run,
            new HeapShares(2L << 30));
    return new GroupState(context, 0, window);
  }
}
