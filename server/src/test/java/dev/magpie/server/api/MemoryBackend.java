package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.LabelAttributes;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Withdrawal;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.TimeOfDay;
import dev.magpie.server.history.query.Share;
import dev.magpie.server.history.restore.Restores;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.views.Views;
import dev.magpie.server.ingest.Feeds;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.ingest.credit.TestCredits;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A backend whose every answer a test can script. */
final class MemoryBackend implements Backend, RegionRegistry {
  static final long MEMORY_BYTES = 1 << 30;

  volatile LongPredicate closingBefore = timeMs -> false;
  final Loans loans = new Loans(MEMORY_BYTES);

  record Waiter(long window, CompletableFuture<Void> published) {}

  static final Layout LAYOUT = new Layout(10_000, 8, 2, 2);
  static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(Long.MAX_VALUE, SpanAttributes.DEFAULT.keys());
  static final String CLUSTER = "our-cluster";
  static final String OTHER_NODE = "http://other:7401";

  final BlockingQueue<Batch> received = new LinkedBlockingQueue<>();
  final BlockingQueue<String> givenUp = new LinkedBlockingQueue<>();
  final AtomicInteger hintsAsked = new AtomicInteger();
  final AtomicInteger regionReads = new AtomicInteger();
  final AtomicInteger resultReads = new AtomicInteger();
  final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  volatile long generation;
  volatile long ingestEdition;
  volatile @Nullable String nextNode;

  volatile Function<Batch, CompletableFuture<Receipt>> saver =
      batch -> completedFuture(new Receipt(batch.size(), List.of()));
  volatile Function<EventFilter, CompletableFuture<QueryAnswer>> queries =
      filter -> CompletableFuture.failedFuture(Refusal.unavailable("this backend scans nothing"));
  volatile IntFunction<CompletableFuture<Replay>> replays =
      group -> completedFuture(() -> completedFuture(List.of()));
  volatile CompletableFuture<Published> truth = completedFuture(new Published(0, -1));
  volatile CompletableFuture<Layout> layout = completedFuture(LAYOUT);
  volatile Supplier<Nodes> nodes =
      () -> {
        throw Refusal.unavailable("there is only one node");
      };
  volatile LongFunction<byte[]> results = window -> resultOf(window).getBytes(UTF_8);
  volatile CompletableFuture<Void> confirmation = completedFuture(null);
  volatile Credits credits = TestCredits.of(LAYOUT, TestCredits.SMALL);
  volatile boolean ready = true;
  volatile long timeMs;
  volatile boolean mayBeBehind;
  volatile long graceMs;
  private volatile long firstWindow = Long.MAX_VALUE;
  private volatile Published known = new Published(0, -1);
  private volatile Listing listing = new Listing(List.of(), 1024, false);

  static String resultOf(long window) {
    return "{\"window\":" + window + "}";
  }

  synchronized void publish(long first, long latest) {
    firstWindow = Math.min(firstWindow, first);
    known = new Published(first, latest);
    truth = completedFuture(known);
    waiters.stream().filter(w -> w.window <= latest).forEach(w -> w.published.complete(null));
  }

  @Override
  public Credits credits() {
    return credits;
  }

  @Override
  public String clusterId() {
    return CLUSTER;
  }

  @Override
  public CompletableFuture<Withdrawal> withdraw(Batch batch) {
    return CompletableFuture.completedFuture(new Withdrawal(List.of()));
  }

  @Override
  public CompletableFuture<Receipt> refuseUnread(Batch standIn, String why) {
    return save(standIn);
  }

  @Override
  public CompletableFuture<Long> lookForRestored(long window) {
    return CompletableFuture.completedFuture(firstWindow());
  }

  @Override
  public CompletableFuture<Long> nextSequenceOf(String source, String session) {
    throw Refusal.unavailable("this backend keeps no sessions");
  }

  @Override
  public Feeds feeds() {
    throw Refusal.unavailable("this backend notes no feeds");
  }

  @Override
  public Views views() {
    throw Refusal.unavailable("this backend has no views");
  }

  @Override
  public Restores restores() {
    throw Refusal.unavailable("this backend restores nothing");
  }

  @Override
  public long firstWindow() {
    return firstWindow;
  }

  @Override
  public @Nullable String timeDisagreement() {
    return null;
  }

  @Override
  public TimeOfDay clock() {
    return new TimeOfDay() {
      @Override
      public long timeMs() {
        return timeMs;
      }

      @Override
      public boolean mayBeBehind() {
        return mayBeBehind;
      }
    };
  }

  @Override
  public long graceMs() {
    return graceMs;
  }

  @Override
  public void describe(Page page) {}

  @Override
  public CompletableFuture<Integer> finalizeUpgrade() {
    return completedFuture(9);
  }

  @Override
  public long generation() {
    return generation;
  }

  @Override
  public Layout layout() {
    return layout.join();
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch) {
    CompletableFuture<Receipt> receipt = saver.apply(batch);
    received.add(batch);
    return receipt;
  }

  @Override
  public LabelAttributes spanLabels() {
    return LabelAttributes.DEFAULT;
  }

  @Override
  public AttributeSchedule proposeAttributes() {
    return ATTRIBUTES;
  }

  @Override
  public CompletableFuture<Void> confirmAttributes(AttributeSchedule proposal, long timeMs) {
    return confirmation;
  }

  @Override
  public boolean isNodeUrl(String url) {
    return url.equals("http://other-node:7401");
  }

  @Override
  public NameList listFor(String source, String audience) {
    return NameList.NONE;
  }

  @Override
  public long ingestEdition() {
    return ingestEdition;
  }

  @Override
  public List<String> ingestUrls() {
    return List.of(OTHER_NODE);
  }

  volatile @Nullable String ownerUrl;

  @Override
  public Supplier<@Nullable String> ownerUrlOf(String source) {
    return () -> ownerUrl;
  }

  @Override
  public @Nullable String nextNodeFor(String source) {
    return nextNode;
  }

  @Override
  public String betterNodeFor(String source) {
    hintsAsked.incrementAndGet();
    return OTHER_NODE;
  }

  @Override
  public CompletableFuture<Published> published() {
    return truth;
  }

  @Override
  public Published known() {
    return known;
  }

  @Override
  public synchronized CompletableFuture<Void> whenPublished(long window) {
    if (window <= known.latest()) {
      return completedFuture(null);
    }
    Waiter waiter = new Waiter(window, new CompletableFuture<>());
    waiters.add(waiter);
    waiter.published.whenComplete((done, failure) -> waiters.remove(waiter));
    return waiter.published;
  }

  /** Gives at most three, so that callers must cope with short pages. */
  @Override
  public CompletableFuture<List<byte[]>> results(long from, long to) {
    resultReads.incrementAndGet();
    Published now = known;
    if (from < now.first() || from > now.latest()) {
      return CompletableFuture.failedFuture(new AssertionError(from + " is not in " + now));
    }
    return completedFuture(
        LongStream.rangeClosed(from, Math.min(to, now.latest()))
            .limit(3)
            .mapToObj(results)
            .toList());
  }

  @Override
  public CompletableFuture<QueryAnswer> query(
      long from, long to, EventFilter filter, LatencyQuestion latencies) {
    return queries.apply(filter);
  }

  @Override
  public CompletableFuture<BreakdownAnswer> split(
      long from,
      long to,
      BreakdownQuestion question,
      LatencyQuestion latencies,
      LongConsumer room) {
    throw Refusal.unavailable("it has no logs to scan");
  }

  @Override
  public CompletableFuture<Share> share(
      long from, long to, EventFilter filter, List<String> by, LongConsumer room) {
    throw Refusal.unavailable("it has no logs to scan");
  }

  @Override
  public CompletableFuture<Boolean> lookForRestoredMarks() {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public long oldestEvents() {
    return firstWindow();
  }

  @Override
  public Rollups rollups() {
    throw Refusal.unavailable("this backend keeps no summaries");
  }

  @Override
  public CompletableFuture<Replay> replay(
      int group, long from, long to, EventFilter filter, boolean described, LongConsumer room) {
    return replays.apply(group);
  }

  @Override
  public boolean isClosingBefore(long timeMs) {
    return closingBefore.test(timeMs);
  }

  @Override
  public Executor readers() {
    return ForkJoinPool.commonPool();
  }

  @Override
  public Loans loans() {
    return loans;
  }

  @Override
  public RegionRegistry regions() {
    return this;
  }

  @Override
  public Nodes nodes() {
    return nodes.get();
  }

  @Override
  public CompletableFuture<ClusterClock.Leapt> leap(long maxWindows) {
    return CompletableFuture.completedFuture(new ClusterClock.Leapt(0));
  }

  @Override
  public CompletableFuture<Void> giveUpOn(String node) {
    givenUp.add(node);
    return completedFuture(null);
  }

  @Override
  public boolean ready() {
    return ready;
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return completedFuture(
        new ClusterStatus(
            "n1", CLUSTER, null, ready, ready, List.of(), null, null, null, 0, null, 0, 0,
            List.of(), List.of()));
  }

  @Override
  public OptionalLong arrivalMs(long window) {
    return OptionalLong.empty();
  }

  @Override
  public Set<String> names() {
    return Set.copyOf(list().join().regions());
  }

  @Override
  public boolean knowsAll(List<String> regions) {
    return true;
  }

  @Override
  public long secretHashOf(String region) {
    return 0;
  }

  @Override
  public boolean knewAllLately(List<String> regions) {
    return true;
  }

  @Override
  public CompletableFuture<Void> register(List<String> regions, String token, int tokenLimit) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Listing> list() {
    regionReads.incrementAndGet();
    return completedFuture(listing);
  }

  @Override
  public CompletableFuture<Listing> retire(String region) {
    List<String> rest = listing.regions().stream().filter(name -> !name.equals(region)).toList();
    return replace(rest, null, null);
  }

  @Override
  public CompletableFuture<Listing> replace(
      @Nullable List<String> regions, @Nullable Integer limit, @Nullable Boolean fixed) {
    listing =
        new Listing(
            regions == null ? listing.regions() : regions,
            limit == null ? listing.limit() : limit,
            fixed == null ? listing.fixed() : fixed);
    return list();
  }
}
