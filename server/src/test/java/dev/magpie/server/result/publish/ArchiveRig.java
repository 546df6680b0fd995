package dev.magpie.server.result.publish;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.reflect.Reflection;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.storage.MemoryDocuments;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.retention.Stamp;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node's rollups over logs in memory, with a publisher that can pass a year in a moment. */
public final class ArchiveRig {
  public final Layout layout;
  public final long firstWindow;

  /** Reads of the history's entries below this index fail as lost. */
  public long historyLostBelow;

  /** Reads of these windows' results, and so of their summaries, fail as lost. */
  public final RangeSet<Long> lostWindows = TreeRangeSet.create();

  /** These logs can be neither taken over nor read. */
  public final Set<String> logsAway = new HashSet<>();

  /** The windows whose entries of the results log have been read. */
  public final Set<Long> windowsRead = new HashSet<>();

  public boolean hasRoom = true;

  /** How often readers have had to wait for a turn. */
  public int turnsTaken;

  private final Documents documents = MemoryDocuments.withoutThreads();
  // Until then it is as 0.3, which had no history.
  private boolean hasArchived;
  private final SteppedLoop loop = new SteppedLoop();
  private final Map<String, List<byte[]>> logs = new HashMap<>();
  private final Map<String, Long> trimmed = new HashMap<>();
  private final SortedMap<String, Member> members = new TreeMap<>();
  private final Map<List<Object>, Function<Object, Object>> handlers = new HashMap<>();
  private Context context;
  private ResultFeed feed;
  private Rollups rollups;
  private Loans loans = new Loans(0);
  private OwnerTerm term = new OwnerTerm(Context.RESULTS_LOG, 1, loop);
  private Expired expired;

  public ArchiveRig(long windowMs, long firstMs, long retentionMs) {
    this(windowMs, firstMs, retentionMs, 2L << 30);
  }

  public ArchiveRig(long windowMs, long firstMs, long retentionMs, long heapBytes) {
    layout = Layout.of(windowMs, 1, 1);
    firstWindow = layout.windowOf(firstMs);
    expired = new Expired(firstWindow, firstWindow);
    context = contextOf("n", heapBytes);
    feed = new ResultFeed(context, loop, retentionMs);
    rollups = newRollups();
  }

  private Context contextOf(String id, long heapBytes) {
    return new Context(
        id,
        new ClusterSettings(layout, "auto", "auto", 0, 8000, 3_600_000),
        firstWindow,
        Reflection.newProxy(
            Directory.class,
            (proxy, method, arguments) ->
                new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE)),
        Reflection.newProxy(
            LogStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("isWithinReach")
                    ? true
                    : call(method.getName(), arguments)),
        Reflection.newProxy(
            Peers.class, (proxy, method, arguments) -> peers(id, method.getName(), arguments)),
        () -> 0,
        Runnable::run,
        new HeapShares(heapBytes));
  }

  @SuppressWarnings("unchecked")
  private @Nullable Object peers(String id, String method, Object[] arguments) {
    return switch (method) {
      case "format" -> Version.FORMAT;
      case "serve" ->
          handlers.put(List.of(id, arguments[0]), (Function<Object, Object>) arguments[1]);
      case "ask" ->
          arguments[0].equals("hung")
              ? Futures.after(loop, (long) arguments[2])
                  .thenCompose(due -> failedFuture(new TimeoutException()))
              : requireNonNull(handlers.get(List.of(arguments[0], arguments[1].getClass())))
                  .apply(arguments[1]);
      default -> null;
    };
  }

  /** Adds a node with the default heap, which knows of the windows that are published so far. */
  public Rollups addLargeNode() {
    members.put(
        "large", new Member("large", "m", null, Set.of(), "", "large", "", Availability.READY));
    Context large = contextOf("large", 2L << 30);
    ResultFeed largeFeed = new ResultFeed(large, loop, feed.retentionMs());
    largeFeed.learnFromLog(latest(), null, expired);
    return new Rollups(
        large,
        documents,
        loop,
        Runnable::run,
        largeFeed,
        new RestoredPast(large, documents, loop, largeFeed),
        loansOf(large));
  }

  /** It takes effect at the next restart. */
  public void setHeap(long bytes) {
    context = contextOf("n", bytes);
  }

  /** Forgets all but the logs, and stores nothing until {@link #archive} is called. */
  public void restart(long retentionMs) {
    long latest = latest();
    term.end("it restarts");
    feed = new ResultFeed(context, loop, retentionMs);
    feed.learnFromLog(latest, null, expired);
    rollups = newRollups();
  }

  private Rollups newRollups() {
    loans = loansOf(context);
    return new Rollups(
        context,
        documents,
        loop,
        task -> {
          turnsTaken++;
          task.run();
        },
        feed,
        new RestoredPast(context, documents, loop, feed),
        loans);
  }

  private static Loans loansOf(Context node) {
    return new Loans(node.heap().groupsAndLoans(true));
  }

  /** Has this node's groups take so much of their share. */
  public void fillGroups(double part) {
    loans.setGroupBytes((long) (part * context.heap().groups()));
  }

  public long lentBytes() {
    return loans.lentBytes();
  }

  /** Adds a member that is asked before the large node, and never answers. */
  public void addSilentNode() {
    members.put(
        "hung", new Member("hung", "h", null, Set.of(), "", "hung", "", Availability.READY));
  }

  /** Stores blocks and periods from now on. */
  public void archive() {
    term = new OwnerTerm(Context.RESULTS_LOG, 1, loop);
    hasArchived = true;
    rollups.accompany(term);
    runFor(10_000);
  }

  public long latest() {
    return feed.latest();
  }

  public long trimmedBelow(String log) {
    return trimmed.getOrDefault(log, 0L);
  }

  /** Publishes the next window, with the events that it is given. */
  public void publish(Consumer<ShardRecorder> events) {
    publish(events, List.of());
  }

  /** The same with further events, whose own windows are earlier ones. */
  public void publish(Consumer<ShardRecorder> events, List<LateEvents.Key> late) {
    long window = latest() + 1;
    ShardRecorder shard = new ShardRecorder(context.foldSettings(), 0);
    events.accept(shard);
    LateEvents.Recorder recorder = new LateEvents.Recorder(window, layout.windowMs());
    for (LateEvents.Key event : late) {
      shard.add(event.merchant(), "eu", 1000);
      if (recorder.add(event.window())) {
        recorder.name(event.window(), event.merchant());
      }
    }
    LateEvents recorded =
        recorder.summarize().ofWindow(window, layout.windowMs(), shard.events(), late.size());
    byte[] summary =
        SummaryWriter.fit(RangeSummary.of(shard.seal(window), late.size()).withLateEvents(recorded))
            .toBytes();
    Expired due =
        new Expired(
            window - feed.retentionMs() / layout.windowMs(),
            window - SummaryWriter.RETENTION_MS / layout.windowMs());
    if (hasArchived) {
      // A real publisher looks many times in so long a window.
      feed.summaryHold().limit(due);
      runFor(1000);
      due = feed.summaryHold().limit(due);
    }
    expired = expired.max(due);
    entriesOf(Context.RESULTS_LOG)
        .add(
            ResultEntry.of(
                window,
                new ResultEntry.Head(Stamp.NONE, expired),
                new byte[1],
                new SummaryRef(SummaryRef.Place.HERE, 0, summary),
                new Overflow.Ref(0, 0),
                LoggedBaseline.Ref.NONE));
    feed.learnFromLog(window, null, expired);
    runFor(250);
  }

  public <A> A ask(Function<Rollups, CompletableFuture<Rollups.Answer>> question, Class<A> type) {
    return Json.read(ask(question), type);
  }

  public byte[] ask(Function<Rollups, CompletableFuture<Rollups.Answer>> question) {
    CompletableFuture<Rollups.Answer> answer = question.apply(rollups);
    runFor(5000);
    assertThat(answer).isDone();
    return answer.join().json();
  }

  public void runFor(long ms) {
    loop.runUntil(loop.nowMs() + ms);
  }

  public List<byte[]> entriesOf(String log) {
    return logs.computeIfAbsent(log, first -> new ArrayList<>());
  }

  private CompletableFuture<?> call(String method, Object[] arguments) {
    String log = (String) arguments[0];
    if (logsAway.contains(log)) {
      return LogException.failed("away");
    }
    return switch (method) {
      case "exists" -> completedFuture(logs.containsKey(log));
      case "takeOver" -> completedFuture(writerOf(entriesOf(log)));
      case "read" -> read(log, (long) arguments[1]);
      case "firstIndex" -> completedFuture(trimmedBelow(log));
      case "trim" -> {
        trimmed.merge(log, (long) arguments[1], Math::max);
        yield completedFuture(null);
      }
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private CompletableFuture<List<byte[]>> read(String log, long index) {
    if (log.equals(Context.RESULTS_LOG)) {
      windowsRead.add(firstWindow + index);
    }
    if (log.equals(Context.HISTORY_LOG) && index < historyLostBelow) {
      return failedFuture(new LostEntries(log, index, historyLostBelow));
    }
    if (log.equals(Context.RESULTS_LOG) && lostWindows.contains(firstWindow + index)) {
      return failedFuture(new LostEntries(log, index, index + 1));
    }
    return index < trimmedBelow(log)
        ? LogException.failed("trimmed")
        : completedFuture(List.of(entriesOf(log).get((int) index)));
  }

  private LogWriter writerOf(List<byte[]> entries) {
    return Reflection.newProxy(
        LogWriter.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "start" -> (long) entries.size();
              case "hasRoom" -> hasRoom;
              case "append" -> completedFuture((byte[]) arguments[0]).thenAccept(entries::add);
              default -> false;
            });
  }
}
