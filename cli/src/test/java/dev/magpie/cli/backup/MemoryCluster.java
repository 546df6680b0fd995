package dev.magpie.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.port.ApiServer;
import dev.magpie.server.api.port.StartGate;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.group.state.UnpublishedLate;
import dev.magpie.server.history.query.Share;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.restore.Restores;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.rollup.ViewArchivist;
import dev.magpie.server.history.rollup.ViewArchivist.Folded;
import dev.magpie.server.history.views.ViewThreads;
import dev.magpie.server.history.views.Views;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.ScriptedPublisher;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.view.Breakdown;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * One node's real port, rollups and restore over logs in memory. A test publishes its windows, so
 * that days pass in a moment.
 */
@SuppressWarnings("NullAway.Init")
final class MemoryCluster implements AutoCloseable {
  static final long HOUR_MS = 3_600_000;
  static final long MONTH_MS = 30 * 24 * HOUR_MS;

  final long firstWindow;
  final MemoryStores stores;
  final NodeApi api;
  final ScriptedPublisher publisher;

  volatile String id;

  /** Those of each window that is published. */
  Doubts doubts = Doubts.NONE;

  /** Further events of each window that is published, whose own windows are earlier ones. */
  List<LateEvents.Key> late = List.of();

  /** What the node is told at its next start. Its windows expire as they did. */
  long retentionMs;

  /** It has no saved events, unless a test gives the rows that a scan would find. */
  long oldestEvents = Long.MAX_VALUE;

  Function<Windows, Share> scan =
      any -> {
        throw new AssertionError("it has no saved events");
      };

  /** Runs before each read of results or summaries, and each step of a restore. */
  volatile Runnable beforeRequest = () -> {};

  /** As a proxy does that does not know their path. */
  volatile boolean hidesSummaries;

  /** Folds a window's views, once {@link ScriptedPublisher#beginViews} has been called. */
  volatile LongFunction<ViewSummaries> fold = window -> ViewSummaries.NONE;

  /** If it names any views, only those are stored, and each in its own lane. */
  volatile List<View> lanes = List.of();

  private final HurriedLoop loop = new HurriedLoop();
  private final EventLoops sockets = EventLoops.unpaced("memory-cluster", 1);
  private final Map<Object, Function<Object, Object>> handlers = new ConcurrentHashMap<>();
  private final Context context;
  private final ApiServer server;
  private volatile ResultFeed feed;
  private volatile RestoredPast past;
  private volatile Rollups rollups;
  private volatile Restores restores;
  private volatile Views views;

  MemoryCluster(long windowMs, long firstWindow, long retentionMs) throws IOException {
    this(
        windowMs,
        firstWindow,
        retentionMs,
        new MemoryStores(),
        new ScriptedPublisher(windowMs, firstWindow, retentionMs));
  }

  private MemoryCluster(
      long windowMs,
      long firstWindow,
      long retentionMs,
      MemoryStores stores,
      ScriptedPublisher publisher)
      throws IOException {
    this.stores = stores;
    this.publisher = publisher;
    this.firstWindow = firstWindow;
    id = "cluster-" + firstWindow;
    this.retentionMs = retentionMs;
    Member self = new Member("n", "m", null, Set.of(), "", "", "", Availability.READY);
    Ownership own = new Ownership("n", 1);
    ClusterView view =
        new ClusterView(
            new TreeMap<>(Map.of("n", self)),
            Set.of("n"),
            new TreeMap<>(Map.of(Context.RESULTS_LOG, own, Context.groupLog(0), own)),
            Guidance.NONE);
    context =
        new Context(
            "n",
            new ClusterSettings(Layout.of(windowMs, 1, 1), "auto", "auto", 0, 8000, HOUR_MS),
            firstWindow,
            Reflection.newProxy(Directory.class, (proxy, method, given) -> view),
            stores.logs,
            Reflection.newProxy(
                Peers.class, (proxy, method, given) -> peers(method.getName(), given)),
            () -> 0,
            Runnable::run,
            new HeapShares(2L << 30));
    restart();
    StartGate gate = new StartGate();
    gate.open();
    server =
        new ApiServer(
            sockets,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Reflection.newProxy(
                Backend.class, (proxy, method, given) -> backend(method.getName(), given)),
            null,
            new Limits(1000, 64, 64 << 20, HOUR_MS, HOUR_MS, HOUR_MS),
            gate);
    api = new NodeApi(URI.create("http://127.0.0.1:" + server.address().getPort()));
  }

  /** Forgets all but the stores. */
  void restart() {
    synchronized (loop) {
      loop.dropTasks();
      feed = new ResultFeed(context, loop, retentionMs);
      publisher.tell(feed);
      publisher.confirmThrough(context.peers());
      past = new RestoredPast(context, stores.documents, loop, feed);
      past.watch();
      rollups =
          new Rollups(
              context,
              stores.documents,
              loop,
              Runnable::run,
              feed,
              past,
              new Loans(context.heap().groupsAndLoans(true)));
      restores = new Restores(context, stores.documents, feed);
      OwnerTerm term = new OwnerTerm(Context.RESULTS_LOG, stores.nextEpoch(), loop);
      rollups.accompany(term);
      term.takeOver(stores.logs, term::beginServing);
      new ViewArchivist(rollups.views(), stores.documents, term, new ScriptedViews()).start();
      RegionRegistry none = Reflection.newProxy(RegionRegistry.class, (proxy, m, given) -> null);
      Groups groups = new Groups(context, loop, none, feed::latest, () -> true, feed::slowLimits);
      // Its events go straight into results.
      context
          .peers()
          .serve(
              UnpublishedLate.Query.class,
              query -> completedFuture(new UnpublishedLate(query.published() + 1, List.of())));
      views =
          new Views(
              context,
              new ViewThreads(Runnable::run, Runnable::run, 1),
              stores.documents,
              loop,
              feed,
              groups,
              rollups,
              new Loans(1L << 30));
      restores.accompany(term, rollups::hasRestoredHistoryExpired);
      settle();
    }
  }

  /** Another node of the same cluster. It takes the logs over, and this one does not notice. */
  MemoryCluster withAnotherPublisher() throws IOException {
    return new MemoryCluster(
        context.layout().windowMs(), firstWindow, retentionMs, stores, publisher);
  }

  /** Long enough to open a log, or to read a document again. */
  void settle() {
    loop.runFor(3000);
  }

  private final class ScriptedViews implements ViewArchivist.Source {
    @Override
    public CompletableFuture<List<View>> viewsFor(long window) {
      return completedFuture(lanes);
    }

    @Override
    public CompletableFuture<Folded> fold(long window, List<View> wanted, boolean mayGoOn) {
      ViewSummaries all = fold.apply(window);
      return completedFuture(new Folded(lanes.isEmpty() ? all : all.only(wanted), List.of()));
    }

    @Override
    public CompletableFuture<Folded> foldLate(
        long window, List<View> wanted, List<Integer> groups) {
      throw new AssertionError("no group is ever away");
    }

    @Override
    public CompletableFuture<List<Integer>> absentGroups() {
      return completedFuture(List.of());
    }

    @Override
    public void noteStored(long window, ViewSummaries stored, boolean isLast) {}
  }

  /** The built-in view's answer. */
  Breakdown breakdown(Selection question, long from, long to) {
    return breakdown(View.LABELS, question, from, to);
  }

  Breakdown breakdown(View view, Selection question, long from, long to) {
    return views.summaryOf(from, to, List.of(view)).join().breakdown(view, question, from, to);
  }

  long next() {
    return publisher.next();
  }

  /** Publishes the next window, and gives its result. */
  String publish(int events) {
    return publish(
        "",
        shard -> {
          for (int i = 0; i < events; i++) {
            shard.add("shop-" + i % 3, "eu", 1000 + i);
          }
        });
  }

  String publish(String padding, Consumer<ShardRecorder> events) {
    long window = next();
    ShardRecorder shard = new ShardRecorder(context.foldSettings(), 0);
    events.accept(shard);
    LateEvents.Recorder recorder = new LateEvents.Recorder(window, context.layout().windowMs());
    for (LateEvents.Key event : late) {
      shard.add(event.merchant(), "eu", 1000);
      if (recorder.add(event.window())) {
        recorder.name(event.window(), event.merchant());
      }
    }
    LateEvents recorded =
        recorder
            .summarize()
            .ofWindow(window, context.layout().windowMs(), shard.events(), late.size());

    RangeSummary summary =
        SummaryWriter.fit(
            RangeSummary.of(shard.seal(window), late.size())
                .withLateEvents(recorded)
                .withFlagged(0, Failures.NONE, doubts));
    return publish(padding, summary);
  }

  FoldSettings foldSettings() {
    return context.foldSettings();
  }

  /** Publishes the next window with this summary. */
  String publish(String padding, RangeSummary summary) {
    long window = next();
    Layout layout = context.layout();
    String result =
        "{'window':%d,'start_ms':%d,'end_ms':%d,'events':%d,%s'padding':'%s'}"
            .replace('\'', '"')
            .formatted(
                window,
                layout.startOf(window),
                layout.endOf(window),
                summary.events(),
                summary.redated() == 0 ? "" : "\"redated_events\":" + summary.redated() + ",",
                padding);
    synchronized (loop) {
      stores.add(Context.RESULTS_LOG, publisher.nextEntry(result, summary));
      publisher.tell(feed);
      loop.runFor(1000);
    }
    return result;
  }

  /** As if the disks with the windows {@code [from, end)} had been given up. */
  void lose(long from, long end) {
    stores.lose(Context.RESULTS_LOG, from - firstWindow, end - firstWindow);
    restart();
  }

  /** Has the history check its hours, as it does before their windows expire. */
  void mendHistoryBelow(long window) {
    synchronized (loop) {
      publisher.announceExpiry(feed, window);
      loop.runFor(10_000);
    }
  }

  JsonNode backUpTo(Path folder) throws Exception {
    return run(new BackupCommand(), List.of("--to", folder.toString()));
  }

  JsonNode restoreFrom(Path folder, String... options) throws Exception {
    List<String> words = new ArrayList<>(List.of(options));
    words.addAll(List.of("--from", folder.toString()));
    return run(new RestoreCommand(), words).path("restored");
  }

  JsonNode backUpTo(Place place) throws Exception {
    BackupCommand command = new BackupCommand();
    return run(command, List.of("--to", place.toString()), () -> command.backUpTo(place));
  }

  JsonNode restoreFrom(Place place, String... options) throws Exception {
    List<String> words = new ArrayList<>(List.of(options));
    words.addAll(List.of("--from", place.toString()));
    RestoreCommand command = new RestoreCommand();
    return run(command, words, () -> command.restoreFrom(place)).path("restored");
  }

  private JsonNode run(Callable<Integer> command, List<String> words) throws Exception {
    return run(command, words, command);
  }

  private JsonNode run(Object command, List<String> words, Callable<Integer> call)
      throws Exception {
    List<String> all = new ArrayList<>(words);
    all.addAll(List.of("--json", "--url", api.url().toString()));
    StringWriter out = new StringWriter();
    new CommandLine(command).setOut(new PrintWriter(out)).parseArgs(all.toArray(String[]::new));
    call.call();
    return Json.MAPPER.readTree(out.toString());
  }

  @SuppressWarnings("unchecked")
  private @Nullable Object peers(String method, Object[] given) {
    return switch (method) {
      case "serve" -> handlers.put(given[0], (Function<Object, Object>) given[1]);
      case "ask" -> requireNonNull(handlers.get(given[1].getClass())).apply(given[1]);
      case "format" -> Version.FORMAT;
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private Object backend(String method, Object[] given) {
    if (Set.of("results", "rollups", "restores").contains(method)) {
      beforeRequest.run();
    }
    Backend.Published published = new Backend.Published(past.oldestResult(), feed.latest());
    return switch (method) {
      case "clusterId" -> id;
      case "generation" -> 0L;
      case "timeMs" -> context.layout().startOf(next());
      case "clock" -> context.clock();
      case "confirmedTimeMs" -> OptionalLong.of(0);
      case "layout" -> context.layout();
      case "lookForRestored" -> past.lookFor((long) given[0]);
      case "lookForRestoredMarks" -> past.lookForMarks();
      case "oldestEvents" -> oldestEvents;
      case "share" -> completedFuture(scan.apply(new Windows((long) given[0], (long) given[1])));
      case "firstWindow" -> firstWindow;
      case "loans" -> new Loans(1L << 30);
      case "arrivalMs" -> OptionalLong.empty();
      case "known" -> published;
      case "published" -> completedFuture(published);
      case "results" -> past.results((long) given[0], (long) given[1]);
      case "rollups" -> {
        if (hidesSummaries) {
          throw new Refusal(Refusal.NOT_FOUND, null, "no such path");
        }
        yield rollups;
      }
      case "restores" -> restores;
      case "views" -> views;
      case "status" ->
          completedFuture(
              new ClusterStatus(
                  "n",
                  id,
                  context.format(),
                  true,
                  true,
                  List.of(),
                  context.settings(),
                  "n",
                  feed.latest(),
                  0,
                  null,
                  1,
                  1,
                  List.of(),
                  List.of()));
      default -> throw Refusal.unavailable("this node has no " + method);
    };
  }

  @Override
  public void close() {
    server.close();
    sockets.close();
    loop.close();
  }
}
