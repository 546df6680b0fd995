package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.SlowLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader that begins where a window does must know the lists that the owner knew. */
class LoggedListsTest {
  private static final long WINDOW_MS = 10_000;

  private final Random random = new Random(1);
  private final List<byte[]> log = new ArrayList<>();
  private long window;
  private long sequence;
  private GroupState owner = newState(0);

  @Test
  void whereverALogEndsItsReplayHasTheOwnersListsAndMakesTheSamePart() {
    seal(0, true);
    for (long id = 1; window < 12; ) {
      if (random.nextInt(8) == 0) {
        List<LiveList> next = new ArrayList<>(owner.lists().all());
        next.removeIf(live -> random.nextInt(3) == 0);
        next.add(listOf(id++));
        append(owner.changeLists(new LiveLists(next)));
      }
      List<LiveList> live = owner.lists().all();
      int picked = random.nextInt(live.size() + 1);
      save(picked < live.size() ? live.get(picked).list() : NameList.NONE, random.nextInt(9) == 0);
      assertThat(replayFrom(window).lists()).isEqualTo(owner.lists());
      if (random.nextInt(10) == 0) {
        LiveLists before = owner.lists();
        int written = log.size();
        seal(window + 1, true);
        assertThat(replayFrom(window - 1).release(window - 1).seal().toBytes())
            .isEqualTo(owner.release(window - 1).seal().toBytes());
        for (int end = written; end <= log.size(); end++) {
          long oldest = GroupEntry.parseHead(log.get(end - 1)).open().oldest();
          assertThat(replay(oldest, end).lists()).as("up to entry %d", end).isEqualTo(before);
        }
      }
    }
  }

  @Test
  void withoutRoomTheyLapseAtTheSealForEveryone() {
    seal(0, true);
    append(owner.changeLists(new LiveLists(List.of(listOf(1)))));
    int written = log.size();
    seal(1, false);

    assertThat(log).hasSize(written + 1);
    assertThat(List.of(owner, replayFrom(0), replayFrom(1)))
        .allMatch(state -> state.lists().equals(LiveLists.NONE));
  }

  @Test
  void theyAreChargedToTheOwnerAndToAReplay() {
    seal(0, true);
    long ownerBytes = owner.heapBytes();
    long replayBytes = replayFrom(0).heapBytes();
    LiveList live = listOf(1);
    append(owner.changeLists(new LiveLists(List.of(live))));

    assertThat(owner.heapBytes() - ownerBytes).isEqualTo(live.list().heapBytes());
    assertThat(replayFrom(0).heapBytes() - replayBytes).isEqualTo(live.list().heapBytes());
  }

  @Test
  void aLogOfFormat10TakesForm6AndListsAtOnceAndTheNewestFormatAtItsNextSeal() {
    takeOverALogOfFormat10();
    save(NameList.NONE, true);
    LiveLists lists = new LiveLists(List.of(listOf(1)));
    assertThat(owner.canLog(lists)).isTrue();
    append(owner.changeLists(lists));
    save(lists.newestOf(""), false);
    assertThat(log)
        .map(entry -> GroupEntry.parseHead(entry).format())
        .containsExactly(10, 10, 11, 11, 11);

    seal(1, true);

    assertThat(GroupEntry.parseHead(log.get(log.size() - 1)).format()).isEqualTo(Version.FORMAT);
    assertThat(replayFrom(0).release(0).seal().toBytes())
        .isEqualTo(owner.release(0).seal().toBytes());

    // The first save has put events into the next window, so that has entries of both formats.
    save(lists.newestOf(""), false);
    seal(2, true);
    assertThat(replayFrom(1).release(1).seal().toBytes())
        .isEqualTo(owner.release(1).seal().toBytes());
  }

  private void takeOverALogOfFormat10() {
    append(Entries.firstSealOfFormat10(owner.saved().checkpoint()));
    Batch old = Batch.of(new BatchId("api", "old", 0), List.of(new Event(1, "m1", "r1", 2)));
    append(Entries.of(10, new OpenWindows(0, 1), List.of(old), LiveLists.NONE));
    owner = replayFrom(0);
  }

  @Test
  void labelsAreKeptBeforeTheFirstSealInALogOfFormat10() {
    takeOverALogOfFormat10();
    Labels labels = Labels.of(Map.of("v", "42"));
    Event event = new Event(1, "m", "eu", 2).describedBy(labels, new Amount(129, "USD"));
    Batch batch = Batch.of(new BatchId("api", "json", 0), List.of(event));
    owner.sessions().add(batch, owner.openWindows());
    owner.append(List.of(batch), owner.openWindows(), SlowLimits.NONE, this::append);
    LoggedBatch logged = new EntryReader().read(GroupEntry.parse(log.get(log.size() - 1))).get(0);
    DecodedEvents decoded = logged.loadInto(new DecodedEvents());
    save(NameList.NONE, false);
    seal(1, true);

    assertThat(decoded.labelsOf(0, logged.list())).isEqualTo(labels);
    assertThat(decoded.amountOf(0)).isEqualTo(new Amount(129, "USD"));
    assertThat(replayFrom(0).release(0).seal().toBytes())
        .isEqualTo(owner.release(0).seal().toBytes());
  }

  @Test
  void aReplayCountsTheEventsThatBreakAWatermarkAsTheOwnerDid() {
    seal(0, true);
    for (long markMs = 5000; markMs <= WINDOW_MS; markMs += 1000) {
      List<Event> events = new ArrayList<>(Collections.nCopies(25, new Event(1, "m", "eu", 1)));
      events.addAll(Collections.nCopies(975, new Event(markMs - 1, "m", "eu", 1)));
      Batch batch =
          Batch.of(new BatchId("api", "marks", markMs / 1000 - 5), events).withWatermark(markMs);
      owner.sessions().add(batch, owner.openWindows());
      owner.append(List.of(batch), owner.openWindows(), SlowLimits.NONE, this::append);
    }

    assertThat(replayFrom(0).senders().unaffirmed(0))
        .isEqualTo(owner.senders().unaffirmed(0))
        .isEqualTo(Map.of("api", 5 * 25L));
  }

  private LiveList listOf(long id) {
    List<String> merchants =
        IntStream.generate(() -> random.nextInt(500))
            .distinct()
            .limit(200)
            .mapToObj(i -> "m" + i)
            .toList();
    return new LiveList("", NameList.of(id, List.of("r" + id % 3), merchants, List.of()));
  }

  /** One batch of form 6, and one that the owner must convert. */
  private void save(NameList list, boolean reachesNextWindow) {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < 100; i++) {
      long timeMs = window * WINDOW_MS + random.nextLong((reachesNextWindow ? 2 : 1) * WINDOW_MS);
      builder.add(new Event(timeMs, "m" + random.nextInt(500), "r" + random.nextInt(3), i));
    }
    long nowMs = window * WINDOW_MS;
    BatchId id = new BatchId("api", BatchId.RAW, sequence++);
    List<Batch> batches =
        List.of(
            Batch.parse(builder.toCoded(id, 0, nowMs, Batch.NO_WATERMARK, list, null))
                .withList(list),
            Batch.parse(builder.toBytes(new BatchId("api", "rows", sequence), 0)));
    OpenWindows open = owner.openWindows();
    batches.forEach(batch -> owner.keepListsFor(batch, open, this::append));
    batches.forEach(batch -> owner.sessions().add(batch, open));
    owner.append(batches, open, SlowLimits.NONE.orElse(region -> 90L), this::append);
  }

  private void seal(long below, boolean hasRoom) {
    window = below;
    owner
        .sealBelow(below, log.size(), hasRoom, Long.MAX_VALUE, unused -> SourcesBehind.NONE)
        .forEach(this::append);
  }

  private void append(GroupEntry entry) {
    log.add(entry.toBytes());
  }

  private GroupState replayFrom(long first) {
    return replay(first, log.size());
  }

  /** Begins where a {@link Follower} would. */
  private GroupState replay(long first, int end) {
    int from = 0;
    while (GroupEntry.parseHead(log.get(from)).reached() < first) {
      from++;
    }
    from = (int) Math.min(from, GroupEntry.parseHead(log.get(end - 1)).checkpoint());
    Replayer replayer = new Replayer(newState(first), from);
    log.subList(from, end).forEach(entry -> replayer.apply(GroupEntry.parse(entry), first - 1));
    assertThat(replayer.state().sessions().nextSequenceOf("api", BatchId.RAW)).isEqualTo(sequence);
    return replayer.finish();
  }

  @SuppressWarnings("NullAway")
  private GroupState newState(long first) {
    ClusterSettings settings =
        new ClusterSettings(Layout.of(WINDOW_MS, 1, 1), "auto", "auto", 0, 8000, 3_600_000);
    Context context =
        new Context(
            "n",
            settings,
            0,
            Directories.empty(),
            null,
            Reflection.newProxy(Peers.class, (proxy, method, arguments) -> Version.FORMAT),
            () -> window * WINDOW_MS,
            Runnable::run,
            new HeapShares(2L << 30));
    return new GroupState(context, 0, first);
  }
}
