package dev.magpie.server.group.state;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.DirectLoop;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.closing.AnnouncedBatches;
import dev.magpie.server.group.closing.ClosingRule;
import dev.magpie.server.group.closing.Interruptions;
import dev.magpie.server.group.closing.RollCall;
import dev.magpie.server.group.closing.Shortfalls;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.group.window.WindowPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated logs never lose a durable entry. Real ones can, if an operator gives up disks. */
class FollowerTest {
  private final ClusterSettings settings =
      new ClusterSettings(Layout.of(10_000, 1, 1), "auto", "auto", 0, 8000, 3_600_000);
  private final ListLog log = new ListLog();

  @SuppressWarnings("NullAway")
  private final Context context =
      new Context(
          "n",
          settings,
          0,
          Directories.empty(),
          log,
          NoPeers.OF_NEWEST_FORMAT,
          () -> 0,
          Runnable::run,
          new HeapShares(2L << 30));

  private final GroupState owner = new GroupState(context, 0, 0);
  private final Follower follower =
      new Follower(context, 0, new GroupMemory(1 << 30, () -> 0, 0), () -> -1);

  @BeforeEach
  void followTheFirstWriter() {
    owner
        .sealBelow(0, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE)
        .forEach(entry -> log.append(entry.toBytes()));
    save("first");
    follower.catchUp(log.mark()).join();
  }

  @Test
  void aTakeoverFromTheWriterThatWasFollowedReadsNothingAgain() {
    log.reads = 0;

    assertThat(assignmentOf(takeOver(), "first")).isNotNull();
    assertThat(log.reads).isZero();
  }

  @Test
  void aTakeoverSeesWhatAnUnheardWriterPutInPlaceOfALostEnd() {
    log.entries.remove(log.entries.size() - 1);
    log.writer++;
    save("second");

    SavedBatches memory = takeOver();
    assertThat(assignmentOf(memory, "first")).isNull();
    assertThat(assignmentOf(memory, "second")).isNotNull();
  }

  @Test
  void aTakeoverStepsOverALostEntryAndVouchesForNothingThatItMayHaveHeld() {
    log.writer++;
    save("lost");
    save("later");
    log.lost = log.entries.size() - 2;

    GroupState state = stateAfterTakeOver();
    assertThat(assignmentOf(state.saved(), "first")).isNotNull();
    assertThat(assignmentOf(state.saved(), "later")).isNotNull();
    assertThatThrownBy(() -> assignmentOf(state.saved(), "lost")).hasMessageContaining("too old");
    assertThat(state.lostBelow()).isEqualTo(1);
    assertThat(state.recordedFrom()).isEqualTo(1);

    SavedBatches reloaded = new SavedBatches(settings, 1 << 20);
    state.saved().checkpoint().forEach(reloaded::load);
    assertThatThrownBy(() -> assignmentOf(reloaded, "lost")).hasMessageContaining("too old");
  }

  @Test
  void aPartIsShownAsADraftWhileItsSealIsWrittenAndGivenOnlyOnceThatIsDurable() {
    save("a");
    GroupState state = stateAfterTakeOver();
    SealedParts parts = partsOf(state);
    List<WindowPart> drafts = new ArrayList<>();
    CompletableFuture<WindowPart> first = parts.partOf(0, drafts::add);

    state.sealBelow(1, log.start(), true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    parts.foldAhead(1);
    assertThat(drafts).hasSize(1);
    assertThat(first).isNotDone();

    parts.sealBelow(1, log.start());
    assertThat(first.join()).isSameAs(drafts.get(0));
    assertThat(parts.partOf(1, drafts::add)).isNotDone();
    assertThat(drafts).hasSize(1);
  }

  @Test
  void aWindowThatMayHaveLostEventsHasNoPartAndTheNextOneHas() {
    log.writer++;
    save("lost");
    save("later");
    log.lost = log.entries.size() - 2;
    GroupState state = stateAfterTakeOver();
    SealedParts parts = partsOf(state);
    CompletableFuture<WindowPart> askedEarly = parts.partOf(0);

    state
        .sealBelow(2, log.start(), true, Long.MAX_VALUE, below -> SourcesBehind.NONE)
        .forEach(entry -> log.append(entry.toBytes()));
    parts.sealBelow(2, log.start());
    assertThat(askedEarly).isCompletedExceptionally();
    assertThat(parts.partOf(0)).isCompletedExceptionally();
    assertThat(parts.partOf(1)).isCompleted();
  }

  @Test
  void aLostLastEntrySpoilsEveryWindowThatWasOpen() {
    log.writer++;
    save("lost");
    log.lost = log.entries.size() - 1;

    GroupState state = stateAfterTakeOver();
    assertThat(assignmentOf(state.saved(), "first")).isNotNull();
    assertThat(state.lostBelow()).isEqualTo(owner.openWindows().newest() + 1);
  }

  @Test
  void theBatchesAfterALostCheckpointAreStillKnown() {
    log.writer++;
    log.lost = 0;

    assertThat(assignmentOf(takeOver(), "first")).isNotNull();
  }

  @Test
  void aScanThatFailsToUnpackAnEntrySkipsNothingAtTheNextTry() {
    save("second");
    owner
        .sealBelow(1, log.start(), true, Long.MAX_VALUE, below -> SourcesBehind.NONE)
        .forEach(e -> log.append(e.toBytes()));
    int last = log.entries.size() - 1;
    byte[] whole = log.entries.get(last);
    // Its head is intact, but a further item is cut short.
    log.entries.set(last, Bytes.concat(whole, new byte[] {9}));
    GroupLog.Scan scan = new GroupLog(context, 0).scan(0, log.start());
    assertThat(scan.next(1 << 20)).isCompletedExceptionally();

    log.entries.set(last, whole);
    assertThat(scan.next(1 << 20).join()).hasSameSizeAs(log.entries);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowsThatAreSealedTogetherEachCountTheSourcesBehindThem(boolean byAnEarlierOwner) {
    // The source "api" sends no watermarks. This one is done with the windows 0 and 1.
    Batch marked =
        Batch.of(new BatchId("web", "s", 0), List.of(new Event(0, "m", "r", 1)))
            .withWatermark(20_000);
    owner.append(
        List.of(marked),
        owner.openWindows(),
        SlowLimits.NONE,
        entry -> log.append(entry.toBytes()));
    if (byAnEarlierOwner) {
      Replayer earlier = new Replayer(new GroupState(context, 0, 0), 0);
      log.entries.forEach(entry -> earlier.apply(GroupEntry.parse(entry), -1));
      earlier
          .finish()
          .sealBelow(99, log.start(), true, Long.MAX_VALUE, shortfallsOf(earlier.state())::below)
          .forEach(e -> log.append(e.toBytes()));
    }
    GroupState state = stateAfterTakeOver();
    OwnerTerm term = new OwnerTerm("group-0", 4, new DirectLoop());
    term.takeOver(log, () -> {});
    GroupMemory memory = new GroupMemory(1 << 30, () -> 0, 0);
    SealedParts parts =
        new SealedParts(context, term, new GroupLog(context, 0), state, memory, () -> {});
    state
        .sealBelow(99, log.start(), true, Long.MAX_VALUE, shortfallsOf(state)::below)
        .forEach(e -> log.append(e.toBytes()));
    parts.sealBelow(99, log.start());

    for (long window = 0; window < 99; window++) {
      WindowResult.Sources sources = parts.partOf(window).join().counts().sources();
      assertThat(sources.behind()).as("window %d", window).isEqualTo(window < 2 ? 1 : 2);
      assertThat(sources.behindNames())
          .isEqualTo(window < 2 ? List.of("api") : List.of("web", "api"));
    }
  }

  @Test
  void aTakeoverAfterASnapshotReadsOnlyTheLaterEntries() {
    Standby standby = new Standby();
    standby.answer.complete(snapshot());
    save("later");
    log.firstRead = Long.MAX_VALUE;

    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "before", "later");
    assertThat(log.firstRead).isEqualTo(log.entries.size() - 1);
  }

  @Test
  void aStandbyGoesOnFromItsSnapshotAsTheLogGrows() {
    Standby standby = new Standby();
    standby.answer.complete(snapshot());
    for (int heartbeat = 0; heartbeat < 3; heartbeat++) {
      save("between-" + heartbeat);
      save("between-again-" + heartbeat);
      standby.follower.follow(log.mark());
    }
    save("later");
    log.firstRead = Long.MAX_VALUE;

    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "before", "later");
    assertThat(log.firstRead).isEqualTo(log.entries.size() - 2);
  }

  @Test
  void aStandbyKeepsItsSnapshotInRoomThatItsNodesOwnersLeaveUnused() {
    Standby standby = new Standby();
    standby.newOwner().resize(1 << 20);
    standby.answer.complete(snapshot());
    save("later");
    log.firstRead = Long.MAX_VALUE;

    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "before", "later");
    assertThat(log.firstRead).isEqualTo(log.entries.size() - 1);
  }

  @Test
  void anOwnerThatNeedsThatRoomGetsItAndTheStandbyReplaysTheLog() {
    Standby standby = new Standby();
    GroupMemory.Lease neighbour = standby.newOwner();
    standby.answer.complete(snapshot());
    assertThat(standby.memory.usedBytes()).isPositive();

    assertThat(neighbour.tryResize(Standby.CAPACITY)).as("by a mere estimate").isFalse();
    assertThat(neighbour.tryResize(Standby.CAPACITY, true)).isTrue();
    assertThat(standby.memory.usedBytes()).isEqualTo(Standby.CAPACITY);

    neighbour.close();
    save("later");
    log.firstRead = Long.MAX_VALUE;
    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "before", "later");
    assertThat(log.firstRead).isLessThan(log.entries.size() - 1);
  }

  @Test
  void aSnapshotOfEntriesThatAnotherWriterHasReplacedIsNotUsed() {
    Standby standby = new Standby();
    standby.answer.complete(snapshot());
    log.entries.remove(log.entries.size() - 1);
    log.writer++;
    save("later");

    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "later");
  }

  @Test
  void aDamagedSnapshotIsNotUsed() {
    Standby standby = new Standby();
    Snapshot snapshot = snapshot();
    snapshot.bytes()[40] ^= 1;
    standby.answer.complete(snapshot);

    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "before");
  }

  @Test
  void aReplayGivesWayToASnapshot() {
    Standby standby = new Standby();
    log.readable = new CompletableFuture<>();
    CompletableFuture<?> replay = standby.follower.catchUp(log.mark());
    standby.answer.complete(snapshot());
    log.readable.complete(null);
    assertThat(replay).isCompletedExceptionally();

    log.reads = 0;
    assertThat(standby.knownAfterTakeOver()).containsExactly("first", "before");
    assertThat(log.reads).isZero();
  }

  @Test
  void aTakeoverDoesNotWaitForASnapshot() {
    assertThat(new Standby().knownAfterTakeOver()).containsExactly("first", "before");
  }

  @Test
  void aPartThatWasSealedBeforeTheSnapshotIsMadeFromTheLog() {
    Standby standby = new Standby();
    seal(2);
    standby.answer.complete(snapshot());

    CompletableFuture<WindowPart> part = standby.follower.partOf(1);
    standby.follower.catchUp(log.mark());
    assertThat(part.getNow(null).summaries().events()).isEqualTo(1);
  }

  @Test
  void aStateIsSentOnlyOnceItsEntriesAreDurable() {
    OwnerTerm term = new OwnerTerm("group-0", 3, new DirectLoop());
    term.takeOver(log, () -> {});
    log.durable = new CompletableFuture<>();
    term.append(new byte[1], () -> {});

    CompletableFuture<Snapshot> sent =
        Snapshot.take(
            new Snapshot.Query(0, null), owner, term, new GroupMemory(1 << 30, () -> 0, 0));
    assertThat(sent).isNotDone();
    log.durable.complete(null);
    assertThat(sent).isCompleted();
  }

  /** It has asked for a snapshot of window 1, which has one batch. */
  private final class Standby {
    static final long CAPACITY = 1 << 30;
    final GroupMemory memory = new GroupMemory(CAPACITY, () -> 0, 0);
    final CompletableFuture<Snapshot> answer = new CompletableFuture<>();
    final Follower follower;

    Standby() {
      owner.sessions().add(batchOf("first"), owner.openWindows());
      seal(1);
      owner.sessions().add(batchOf("before"), owner.openWindows());
      save("before");
      Member member = new Member("o", "o", null, Set.of(), "o", "o", "o", Availability.READY);
      ClusterView view =
          new ClusterView(
              new TreeMap<>(Map.of("o", member)),
              Set.of("o"),
              new TreeMap<>(Map.of("group-0", new Ownership("o", 1))),
              Guidance.NONE);
      Context asking =
          new Context(
              "n",
              settings,
              0,
              Reflection.newProxy(Directory.class, (proxy, method, arguments) -> view),
              log,
              Reflection.newProxy(
                  Peers.class,
                  (proxy, method, arguments) -> arguments == null ? Version.FORMAT : answer),
              context.clock(),
              context.compute(),
              context.heap());
      follower = new Follower(asking, 0, memory, () -> 0);
      assertThat(follower.follow(log.mark())).isNotDone();
    }

    /** The one group that is planned for, whose allowance leaves little over. */
    GroupMemory.Lease newOwner() {
      GroupMemory.Lease lease = memory.newLease();
      lease.becomeOwner();
      return lease;
    }

    List<String> knownAfterTakeOver() {
      OwnerTerm term = new OwnerTerm("group-0", 3, new DirectLoop());
      term.takeOver(log, () -> {});
      SavedBatches known = follower.finish(term).getNow(null).saved();
      return Stream.of("first", "before", "later")
          .filter(session -> assignmentOf(known, session) != null)
          .toList();
    }
  }

  private Snapshot snapshot() {
    return new Snapshot(log.mark(), Snapshot.write(owner, log.start(), size -> true).orElseThrow());
  }

  private void seal(long below) {
    owner
        .sealBelow(below, log.start(), true, Long.MAX_VALUE, unused -> SourcesBehind.NONE)
        .forEach(entry -> log.append(entry.toBytes()));
  }

  private Shortfalls shortfallsOf(GroupState state) {
    ClosingRule rule = new ClosingRule(context.settingsInForce());
    Interruptions interruptions = new Interruptions(context.layout(), context.timeMs());
    return new Shortfalls(
        context,
        state,
        rule,
        interruptions,
        new RollCall(context, new DirectLoop(), List::of),
        new AnnouncedBatches(List::of, context.layout()));
  }

  private void save(String session) {
    Batch batch = batchOf(session);
    owner.append(
        List.of(batch), owner.openWindows(), SlowLimits.NONE, entry -> log.append(entry.toBytes()));
  }

  private static @Nullable OpenWindows assignmentOf(SavedBatches memory, String session) {
    Batch batch = batchOf(session);
    return memory.sessions().assignmentOf(batch.id(), batch.retryInfo());
  }

  private static Batch batchOf(String session) {
    return Batch.of(new BatchId("api", session, 0), List.of(new Event(0, "m", "r", 1)));
  }

  private SavedBatches takeOver() {
    return stateAfterTakeOver().saved();
  }

  private SealedParts partsOf(GroupState state) {
    OwnerTerm term = new OwnerTerm("group-0", 4, new DirectLoop());
    term.takeOver(log, () -> {});
    GroupMemory memory = new GroupMemory(1 << 30, () -> 0, 0);
    return new SealedParts(context, term, new GroupLog(context, 0), state, memory, () -> {});
  }

  private GroupState stateAfterTakeOver() {
    OwnerTerm term = new OwnerTerm("group-0", 3, new DirectLoop());
    term.takeOver(log, () -> {});
    return follower.finish(term).join();
  }

  private static final class ListLog implements LogStore, LogWriter {
    final List<byte[]> entries = new ArrayList<>();
    long writer;
    int reads;
    long firstRead;
    CompletableFuture<Void> readable = completedFuture(null);
    CompletableFuture<Void> durable = completedFuture(null);
    int lost = -1;

    @Override
    public CompletableFuture<LogWriter> takeOver(String log, long epoch) {
      writer++;
      return completedFuture(this);
    }

    @Override
    public CompletableFuture<List<byte[]>> read(String log, long from, long to) {
      reads++;
      firstRead = Math.min(firstRead, from);
      if (from == lost) {
        return CompletableFuture.failedFuture(new LostEntries(log, from, from + 1));
      }
      return readable.thenApply(
          now -> entries.subList((int) from, (int) (from < lost ? Math.min(lost, to) : to)));
    }

    @Override
    public void expectReads(String log, DurableMark mark) {}

    @Override
    public void expectReadsByHearsay(String log, DurableMark mark) {}

    @Override
    public boolean canFence(String log) {
      return true;
    }

    @Override
    public long delayMs() {
      return 0;
    }

    @Override
    public CompletableFuture<Boolean> exists(String log) {
      return completedFuture(true);
    }

    @Override
    public CompletableFuture<Long> firstIndex(String log) {
      return completedFuture(0L);
    }

    @Override
    public CompletableFuture<Void> trim(String log, long before) {
      return completedFuture(null);
    }

    @Override
    public long start() {
      return entries.size();
    }

    @Override
    public CompletableFuture<Void> append(byte[] entry) {
      entries.add(entry);
      return durable;
    }

    @Override
    public CompletableFuture<Long> confirmEnd() {
      throw new UnsupportedOperationException();
    }

    @Override
    public DurableMark mark() {
      return new DurableMark(writer, entries.size(), writer);
    }

    @Override
    public boolean follows(DurableMark earlier) {
      return earlier.segment() == writer - 1;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public boolean isSpent() {
      return false;
    }

    @Override
    public long fittingBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean hasFailed() {
      return false;
    }

    @Override
    public boolean reachesQuorum() {
      return true;
    }

    @Override
    public boolean tryDisks() {
      return true;
    }

    @Override
    public int copies() {
      return 3;
    }

    @Override
    public void close() {}
  }
}
