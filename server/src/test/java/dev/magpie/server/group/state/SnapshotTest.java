package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.summary.wire.DamagedBytesException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A snapshot and the entries after it must give what a replay of the whole log gives. */
@Tag("slow")
class SnapshotTest {
  private static final long WINDOW_MS = 10_000;
  private static final int SOURCES = 6;

  private final Random random = new Random(0);
  private final List<byte[]> log = new ArrayList<>();
  private final Map<String, Long> sequences = new HashMap<>();
  private long nowMs;
  private long listId;
  private GroupState owner = newState();

  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void fromAnyIndexItGivesWhatAWholeReplayGives(long seed) {
    random.setSeed(seed);
    seal(0);
    Replayer replay = new Replayer(newState(), 0);
    Map<Integer, Snapshot> snapshots = new TreeMap<>();
    while (owner.oldestOpen() < 4) {
      step();
      assertThat(factsOf(continued(snapshot().loadInto(newState(), -1)))).isEqualTo(factsOf(owner));
      // Not the owner's, which counts a sender's late events where a replay estimates them.
      snapshots.put(log.size(), snapshotOf(continued(replay)));
      if (random.nextInt(12) == 0) {
        int end = log.size();
        List<Object> expected = takenOver(continued(new Replayer(newState(), 0)));
        snapshots.forEach(
            (index, snapshot) ->
                assertThat(takenOver(continued(snapshot.loadInto(newState(), -1))))
                    .as("from entry %d to %d", index, end)
                    .isEqualTo(expected));
        snapshots.clear();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ownersThatEachBeginWithASnapshotMakeThePartsThatTheLogImplies(long seed) {
    random.setSeed(seed);
    seal(0);
    Snapshot snapshot = snapshot();
    for (long window = 0; window < 4; ) {
      step();
      if (owner.oldestOpen() > window) {
        GroupState heir = continued(snapshot.loadInto(newState(), -1));
        byte[] part = continued(new Replayer(newState(), 0)).release(window).seal().toBytes();
        assertThat(heir.release(window).seal().toBytes()).isEqualTo(part);
        assertThat(owner.release(window).seal().toBytes()).isEqualTo(part);
        snapshot = snapshot();
        window++;
      } else if (random.nextInt(3) == 0) {
        snapshot = snapshot();
      } else if (random.nextInt(3) == 0) {
        owner = continued(snapshot.loadInto(newState(), -1));
      }
    }
  }

  @Test
  void itLacksASealedWindowAndSaysSo() {
    seal(0);
    save();
    nowMs = WINDOW_MS;
    seal(1);

    assertThat(owner.recordedFrom()).isZero();
    assertThat(snapshot().loadInto(newState(), -1).state().recordedFrom()).isEqualTo(1);
  }

  @Test
  void aChangedBitIsNoticed() {
    seal(0);
    save();
    Snapshot snapshot = snapshot();
    snapshot.bytes()[snapshot.bytes().length / 2] ^= 4;

    assertThatThrownBy(() -> snapshot.loadInto(newState(), -1))
        .isInstanceOf(DamagedBytesException.class);
  }

  @Test
  void thereIsNoneWithoutRoomOrOfALogInFormat10() {
    append(Entries.firstSealOfFormat10(owner.saved().checkpoint()));
    Replayer replayer = new Replayer(newState(), 0);
    replayer.apply(GroupEntry.parse(log.get(0)), -1);
    owner = replayer.finish();
    assertThat(Snapshot.write(owner, log.size(), size -> true)).isEmpty();

    seal(1);
    int bytes = snapshot().bytes().length;
    assertThat(Snapshot.write(owner, log.size(), size -> size <= bytes)).isPresent();
    assertThat(Snapshot.write(owner, log.size(), size -> size < bytes)).isEmpty();
  }

  /** What a new owner would go by. */
  private List<Object> factsOf(GroupState state) {
    List<Object> facts = new ArrayList<>();
    long oldest = state.oldestOpen();
    facts.addAll(List.of(oldest, state.reached(), state.checkpoint(), state.lostBelow()));
    facts.addAll(List.of(state.lastEntryMs(), state.caughtUpMs(), state.lastSeal(), state.lists()));
    facts.addAll(List.of(state.stamp(), state.checkpointServedMs()));
    facts.add(state.senders().unaffirmed(oldest));
    facts.add(state.senders().awaited(oldest));
    facts.add(hex(state.senders().sinceSeal()));
    state.saved().checkpoint().forEach(part -> facts.add(hex(part)));
    return facts;
  }

  /** That, and what it would make of the windows by sealing them. */
  private List<Object> takenOver(GroupState state) {
    List<Object> facts = factsOf(state);
    long oldest = state.oldestOpen();
    state
        .sealBelow(oldest + 2, log.size(), true, Long.MAX_VALUE, below -> SourcesBehind.NONE)
        .forEach(entry -> facts.add(hex(entry.toBytes())));
    facts.add(hex(state.release(oldest).seal().toBytes()));
    facts.add(hex(state.release(oldest + 1).seal().toBytes()));
    return facts;
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  private void step() {
    nowMs += random.nextInt(600);
    owner.advanceStamp(nowMs, 0);
    if (nowMs >= (owner.oldestOpen() + 1) * WINDOW_MS + 300) {
      seal(owner.oldestOpen() + 1);
    } else if (random.nextInt(8) == 0) {
      List<LiveList> next = new ArrayList<>(owner.lists().all());
      next.removeIf(live -> random.nextInt(3) == 0);
      List<String> merchants =
          random.ints(0, 500).distinct().limit(200).mapToObj(i -> "m" + i).toList();
      next.add(new LiveList("", NameList.of(++listId, List.of("r0"), merchants, List.of())));
      append(owner.changeLists(new LiveLists(next)));
    } else {
      save();
    }
  }

  /** Half of the sources send watermarks. Some events are late, and some early. */
  private void save() {
    int number = random.nextInt(SOURCES);
    String source = "api-" + number;
    BatchBuilder builder = new BatchBuilder();
    int strayOneIn = 1 + random.nextInt(40);
    for (int i = 0; i < 100; i++) {
      long strayMs = random.nextInt(strayOneIn) == 0 ? random.nextLong(-30_000, 30_000) : 0;
      builder.add(
          new Event(
              Math.max(0, nowMs + strayMs),
              "m" + random.nextInt(500),
              "r" + random.nextInt(3),
              i,
              random.nextInt(20) == 0));
    }
    List<LiveList> live = owner.lists().all();
    int picked = random.nextInt(live.size() + 1);
    NameList list = picked < live.size() ? live.get(picked).list() : NameList.NONE;
    // A number that is left out is a batch on its way.
    long sequence = sequences.merge(source, random.nextInt(10) == 0 ? 2L : 1L, Long::sum) - 1;
    BatchId id = new BatchId(source, BatchId.RAW, sequence);
    long watermarkMs = number % 2 == 0 ? nowMs : Batch.NO_WATERMARK;
    Batch batch =
        Batch.parse(builder.toCoded(id, 0, nowMs, watermarkMs, list, null)).withList(list);

    OpenWindows open = owner.openWindows();
    owner.keepListsFor(batch, open, this::append);
    owner.saved().add(batch, open, log.size());
    owner.append(List.of(batch), open, SlowLimits.NONE.orElse(region -> 90L), this::append);
  }

  private void seal(long below) {
    owner
        .sealBelow(below, log.size(), true, Long.MAX_VALUE, unused -> SourcesBehind.NONE)
        .forEach(this::append);
  }

  private void append(GroupEntry entry) {
    log.add(entry.toBytes());
  }

  private Snapshot snapshot() {
    return snapshotOf(owner);
  }

  private Snapshot snapshotOf(GroupState state) {
    byte[] bytes = Snapshot.write(state, log.size(), size -> true).orElseThrow();
    return new Snapshot(new DurableMark(0, log.size(), 0), bytes);
  }

  private GroupState continued(Replayer replayer) {
    log.subList((int) replayer.next(), log.size())
        .forEach(entry -> replayer.apply(GroupEntry.parse(entry), -1));
    return replayer.finish();
  }

  @SuppressWarnings("NullAway")
  private GroupState newState() {
    Context context =
        new Context(
            "n",
            new ClusterSettings(
                new Layout(WINDOW_MS, 4, 1, 1), "auto", "auto", 500, 8000, 3_600_000),
            0,
            Directories.empty(),
            null,
            Reflection.newProxy(Peers.class, (proxy, method, arguments) -> Version.FORMAT),
            () -> nowMs,
            Runnable::run,
            new HeapShares(2L << 30));
    return new GroupState(context, 0, 0);
  }
}
