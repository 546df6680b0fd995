package dev.magpie.server.result.publish;

import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.retention.Stamp;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The published results, as one node knows them. It follows the publisher, through {@link Relays},
 * and reads the rest from the results log. Nothing is kept on the node's disk, so nothing can come
 * back stale. Thread-safe.
 *
 * <p>Invariant: every window up to {@link #latest} has a durable result.
 */
public final class ResultFeed {
  /**
   * Asks for the latest result, waiting a while for one after this window, and for the limits if
   * there are newer ones than those of the second.
   */
  @Peers.Named("publish.follow")
  record Follow(long after, long limitsAfter) implements Peers.Request<Latest> {}

  /**
   * Asks the publisher to prove that it still is, and then to name its latest window. Another node
   * can be asked to pass this on.
   */
  @Peers.Named("publish.confirm")
  record Confirm(boolean passOn) implements Peers.Request<Latest> {}

  /**
   * Asks a relay for its {@link #confirmedLatest}. The relay's round begins after this arrives, and
   * so does each round above it, so the publisher's proof is newer than the reader's question.
   * Relays ask only upwards in an order that no view changes, so none waits for itself.
   */
  @Peers.Named("publish.confirm-above")
  record ConfirmAbove() implements Peers.Request<Latest> {}

  /**
   * The result itself comes along if it is news and at hand. By the publisher's marks, which are
   * keyed by log, the others can be read while the voters have no quorum.
   */
  record Latest(
      long window,
      byte @Nullable [] json,
      Expired expired,
      Map<String, DurableMark> marks,
      @Nullable LimitNews limits) {}

  /** The {@link SlowLimits} as this window's result has left them. */
  record LimitNews(long window, byte[] bytes) {}

  private record KnownLimits(long window, SlowLimits limits) {}

  private record Waiter(long window, CompletableFuture<Void> published) {}

  public static final long NO_VIEWS = Long.MAX_VALUE;

  private static final int ARRIVALS_KEPT = 256;

  /** A larger result would delay the news of it. Those who want it read it from the log. */
  private static final int MAX_SENT_BYTES = 2 << 20;

  private static final long FOLLOW_WAIT_MS = 400;
  private static final long FOLLOW_TIMEOUT_MS = FOLLOW_WAIT_MS + 400;
  private static final long TICK_MS = 25;

  /** A relay that has no news this long after the seal may be cut off itself. */
  private static final long OVERDUE_MS = 1500;

  static final long PATIENCE_MS = 2500;

  private final Context context;
  private final Loop loop;
  private final long retentionMs;
  private final AtomicReference<Expired> expired;
  // What this node itself has read from the results log, or made durable in it.
  private final AtomicReference<Expired> logged;
  private final SummaryHold summaryHold = new SummaryHold();
  private final AtomicLong latest;
  private final StoredResults stored;
  // When each of the last runs of results became known here, by its first window.
  private final NavigableMap<Long, OptionalLong> arrivalsMs = new ConcurrentSkipListMap<>();
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private final Confirmations confirmations;
  private final Map<String, DurableMark> heardMarks = new ConcurrentHashMap<>();
  private volatile KnownLimits limits = new KnownLimits(Long.MIN_VALUE, SlowLimits.NONE);
  private volatile long learnedMs = Long.MIN_VALUE;
  private volatile OptionalLong freshnessMs = OptionalLong.empty();
  private volatile @Nullable OwnerTerm publisher;
  private volatile @Nullable Overflow overflow;
  private volatile List<String> waitingFor = List.of();
  private volatile long viewsFrom = NO_VIEWS;
  private volatile long viewsWantedFrom = NO_VIEWS;
  private volatile Supplier<CompletableFuture<?>> viewsLook =
      () -> CompletableFuture.completedFuture(null);

  // These belong to the loop.
  private @Nullable CompletableFuture<Latest> following;
  private final Relays relays;
  private long followedEpoch;
  private int followFailures;

  public ResultFeed(Context context, Loop loop, long retentionMs) {
    this.context = context;
    this.loop = loop;
    this.retentionMs = retentionMs;
    this.expired = new AtomicReference<>(nothingExpired());
    this.logged = new AtomicReference<>(nothingExpired());
    this.latest = new AtomicLong(context.firstWindow() - 1);
    this.stored = new StoredResults(context, loop, latest::get);
    this.relays = new Relays(context.self());
    context.peers().serve(Follow.class, this::answer);
    this.confirmations = new Confirmations(context, loop, relays, this);
    loop.repeat(TICK_MS, this::follow);
  }

  /** The latest window that this node knows to be published; before the first if none. */
  public long latest() {
    return latest.get();
  }

  public long oldestKept() {
    return expired().resultsBelow();
  }

  /** The oldest window whose summary has not expired. */
  public long oldestSummaryKept() {
    return expired().summariesBelow();
  }

  /**
   * The results below this window may be deleted. Unlike {@link #oldestKept} it does not rest on
   * what other nodes have said, since a deletion cannot be undone.
   */
  public long resultsTrimmableBelow() {
    return Objects.requireNonNull(logged.get()).resultsBelow();
  }

  /** The same for summaries. */
  public long summariesTrimmableBelow() {
    return Objects.requireNonNull(logged.get()).summariesBelow();
  }

  /**
   * As the publisher: the first window whose views are folded, or {@link #NO_VIEWS}. No earlier
   * result counts a labelled event. The results' entries carry it from one term to the next.
   */
  public long viewsFrom() {
    return viewsFrom;
  }

  void learnViewsFrom(long window) {
    viewsFrom = window;
  }

  /** Has views begin with the next result, even without labels. */
  public void wantViewsFrom(long window) {
    viewsWantedFrom = window;
  }

  /** The look reads the definitions, and calls {@link #wantViewsFrom} before it completes. */
  public void lookForViewsBy(Supplier<CompletableFuture<?>> look) {
    viewsLook = look;
  }

  CompletableFuture<?> lookForViews() {
    return viewsLook.get();
  }

  long viewsWantedFrom() {
    return viewsWantedFrom;
  }

  public SummaryHold summaryHold() {
    return summaryHold;
  }

  /** How often to look for results and summaries that have expired, and to trim them. */
  public long expiryPauseMs() {
    return Stamp.checkPauseMs(retentionMs());
  }

  /** For results: the longest that any member has been told. */
  public long retentionMs() {
    return SharedSettings.longest(
        context.directory().view(), SharedSettings::resultsRetentionMs, retentionMs);
  }

  Expired expired() {
    return Objects.requireNonNull(expired.get());
  }

  private Expired nothingExpired() {
    return new Expired(context.firstWindow(), context.firstWindow());
  }

  /** How long after its window's end the latest result came, if this node was waiting for it. */
  public OptionalLong freshnessMs() {
    return freshnessMs;
  }

  public boolean hasNewsWithin(long ms) {
    return learnedMs > loop.nowMs() - ms;
  }

  /**
   * Like {@link #latest}, but never behind what any node showed before the call. It always asks:
   * "the next window has not ended yet" would rest on a clock, which may have stood still.
   */
  public CompletableFuture<Long> confirmedLatest() {
    return confirmations.latest().thenApply(Latest::window);
  }

  public CompletableFuture<Void> whenPublished(long window) {
    Waiter waiter = new Waiter(window, new CompletableFuture<>());
    waiters.add(waiter);
    if (window <= latest()) {
      waiter.published().complete(null);
    }
    return waiter.published();
  }

  /**
   * The results from {@code from} on, which must be published: at least one, none after {@code to}.
   */
  public CompletableFuture<List<byte[]>> read(long from, long to) {
    if (from < context.firstWindow() || from > latest()) {
      throw new Refusal(Refusal.NOT_FOUND, null, "window " + from + " is not published");
    }
    if (from < oldestKept()) {
      throw Refusal.gone(Gone.EXPIRED, "the result of window " + from + " has expired");
    }
    return stored.read(from, to);
  }

  /** The summaries' places, by one or more of the results log's entries {@code [from, end)}. */
  public CompletableFuture<List<SummaryRef>> summaryRefsAt(long from, long end) {
    long window = context.firstWindow() + from;
    return context
        .logs()
        .read(Context.RESULTS_LOG, from, end)
        .thenApply(
            entries ->
                IntStream.range(0, entries.size())
                    .mapToObj(i -> ResultEntry.summaryIn(entries.get(i), window + i))
                    .toList());
  }

  /** Where the summary of a published window is. One attempt, straight from the log. */
  public CompletableFuture<SummaryRef> summaryOf(long window) {
    return entryOf(window).thenApply(entry -> ResultEntry.summaryIn(entry, window));
  }

  /**
   * The same for an entry's head, or for the last before it that is not lost. The window may also
   * be the one before the cluster's first.
   */
  CompletableFuture<ResultEntry.Head> headOf(long window) {
    return window < context.firstWindow()
        ? CompletableFuture.completedFuture(new ResultEntry.Head(Stamp.NONE, nothingExpired()))
        : LostEntries.orIfLost(
            entryOf(window).thenApply(entry -> ResultEntry.headIn(entry, window)),
            lost -> headBefore(context.firstWindow() + lost.from()));
  }

  private CompletableFuture<ResultEntry.Head> headBefore(long window) {
    long first = context.firstWindow();
    return context
        .logs()
        .firstIndex(Context.RESULTS_LOG)
        .thenCompose(kept -> headOf(window - first > kept ? window - 1 : first - 1));
  }

  CompletableFuture<byte[]> entryOf(long window) {
    long index = window - context.firstWindow();
    return context
        .logs()
        .read(Context.RESULTS_LOG, index, index + 1)
        .thenApply(entries -> entries.get(0));
  }

  CompletableFuture<Overflow.Ref> overflowOf(long window) {
    return entryOf(window).thenApply(entry -> ResultEntry.overflowIn(entry, window));
  }

  /** As the publisher: what holds the next result up, in words, if no log's trouble shows it. */
  public List<String> waitingFor() {
    return waitingFor;
  }

  void setWaitingFor(List<String> reasons) {
    waitingFor = reasons;
  }

  /** This node has become the publisher, and found the log to end with this window. */
  void publishFrom(OwnerTerm term, Overflow itsOverflow, long window, Expired gone) {
    learnFromLog(window, null, gone);
    overflow = itsOverflow;
    publisher = term;
  }

  /** Its last term as the publisher, which may have ended. */
  @Nullable OwnerTerm publisher() {
    return publisher;
  }

  /** This window's entry, which says what has expired, is durable in the results log. */
  void learnFromLog(long window, byte @Nullable [] json, Expired gone) {
    learn(window, json, gone);
    logged.accumulateAndGet(gone, Expired::max);
  }

  void learn(long window, byte @Nullable [] json, Expired gone) {
    if (json != null) {
      stored.remember(window, json);
    }
    long before = latest.getAndAccumulate(window, Math::max);
    // Only now, so that the latest window never seems to have expired.
    expired.accumulateAndGet(gone, Expired::max);
    if (before < window) {
      Steps.note(context, window, "shown", Context.RESULTS_LOG);
      if (learnedMs != Long.MIN_VALUE) {
        freshnessMs = OptionalLong.of(context.timeMs() - context.layout().endOf(window));
        arrivalsMs.put(
            before + 1,
            context.clock().mayBeBehind()
                ? OptionalLong.empty()
                : OptionalLong.of(context.timeMs()));
        if (arrivalsMs.size() > ARRIVALS_KEPT) {
          arrivalsMs.pollFirstEntry();
        }
      }
      learnedMs = loop.nowMs();
      waiters.stream()
          .filter(waiter -> waiter.window() <= window)
          .forEach(waiter -> waiter.published().complete(null));
    }
  }

  /**
   * When a published window became known here, unless that was long ago, before this node started,
   * or while its time may have been behind.
   */
  public OptionalLong arrivalMs(long window) {
    Map.Entry<Long, OptionalLong> run = arrivalsMs.floorEntry(window);
    return run == null ? OptionalLong.empty() : run.getValue();
  }

  /** Whether the newest result at hand had a source that was done before its window closed. */
  public boolean showsWatermarks() {
    byte[] newest = stored.newestAtHand();
    WindowResult.Sources sources = newest == null ? null : WindowResult.sourcesIn(newest);
    return sources != null && sources.reporting() > sources.behind();
  }

  /** The newest that this node has heard of. */
  public SlowLimits slowLimits() {
    return limits.limits();
  }

  /** Before the window's result is made known, so that they go out together with it. */
  synchronized void learnLimits(long window, SlowLimits planned) {
    if (window >= limits.window()) {
      limits = new KnownLimits(window, planned);
    }
  }

  private @Nullable LimitNews limitsAfter(long window) {
    KnownLimits known = limits;
    return known.window() > window ? new LimitNews(known.window(), known.limits().toBytes()) : null;
  }

  private CompletableFuture<Latest> answer(Follow request) {
    CompletableFuture<Void> news = whenPublished(request.after() + 1);
    loop.schedule(FOLLOW_WAIT_MS, () -> news.complete(null));
    return news.thenApply(
        waited -> {
          Expired gone = expired();
          long window = latest();
          byte[] json = window > request.after() ? stored.atHand(window) : null;
          return new Latest(
              window,
              json != null && json.length <= MAX_SENT_BYTES ? json : null,
              gone,
              marks(),
              limitsAfter(request.limitsAfter()));
        });
  }

  private void follow() {
    waiters.removeIf(waiter -> waiter.published().isDone());
    ClusterView view = context.directory().view();
    long epoch = view.epochOf(Context.RESULTS_LOG);
    if (epoch != followedEpoch) {
      followFailures = 0;
    } else if (following != null && !following.isDone()) {
      return;
    }
    followedEpoch = epoch;
    // While the parent fails, every other request goes to another node.
    boolean direct = followFailures % 2 == 0;
    Member source =
        direct ? relays.parent(view, loop.nowMs()) : relays.helper(view, followFailures / 2);
    if (source != null) {
      following =
          context
              .peers()
              .ask(source.peerAddress(), new Follow(latest(), limits.window()), FOLLOW_TIMEOUT_MS);
      boolean firstHand = source.equals(view.ownerOf(Context.RESULTS_LOG));
      loop.after(
          following,
          reply -> {
            reply.marks().forEach(this::hear);
            if (reply.limits() != null) {
              learnLimits(reply.limits().window(), SlowLimits.fromBytes(reply.limits().bytes()));
            }
            learn(reply.window(), reply.json(), reply.expired());
            followFailures = firstHand || (direct && !isOverdue()) ? 0 : followFailures + 1;
          },
          failure -> {
            relays.failed(source, loop.nowMs());
            followFailures++;
          });
    }
  }

  private void hear(String log, DurableMark mark) {
    DurableMark earlier = heardMarks.get(log);
    if (earlier == null || mark.end() >= earlier.end()) {
      heardMarks.put(log, mark);
      context.logs().expectReadsByHearsay(log, mark);
    }
  }

  private Map<String, DurableMark> marks() {
    OwnerTerm term = publisher;
    Map<String, DurableMark> marks = new TreeMap<>(heardMarks);
    if (term != null && !term.hasEnded()) {
      marks.compute(Context.RESULTS_LOG, (log, heard) -> term.mark());
      marks.compute(Context.OVERFLOW_LOG, (log, heard) -> Objects.requireNonNull(overflow).mark());
    }
    return marks;
  }

  private boolean isOverdue() {
    long sealMs = context.layout().endOf(latest() + 1) + context.graceMs();
    return context.timeMs() > sealMs + OVERDUE_MS;
  }
}
