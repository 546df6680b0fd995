package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The stored summaries of windows, blocks and periods, as one node reads them. All that it caches
 * is immutable, but for lost windows, which a node that was given up may bring back. Nothing is
 * kept on its disk. Belongs to its loop, and its futures complete there.
 */
final class Archive {
  /** Asks how many blocks and periods are known to be durable. */
  @Peers.Named("rollup.count-blocks")
  record CountBlocks() implements Peers.Request<BlockCount> {}

  record BlockCount(long durable, long periods) {}

  static final long PATIENCE_MS = 2500;
  private static final long COUNT_TIMEOUT_MS = 300;

  private final Context context;
  private final Loop loop;
  private final Executor turns;
  private final ResultFeed feed;
  private final RestoredPast past;
  private final Loans loans;
  private final Cache<FixedRange, RangeSummary> cache;
  private final Cache<FixedRange, Redated> redated;
  private final HistoryLog history;
  private final LossChecks losses;
  private final AtomicLong durableBlocks = new AtomicLong();

  Archive(
      Context context,
      Documents documents,
      Loop loop,
      Executor turns,
      ResultFeed feed,
      RestoredPast past,
      Loans loans) {
    this.loans = loans;
    this.past = past;
    this.context = context;
    this.loop = loop;
    this.turns = turns;
    this.feed = feed;
    this.history = new HistoryLog(context, feed, new Revisions(documents));
    this.cache = cacheOf(context.heap().rollups(), RangeSummary::heapBytes);
    this.redated = cacheOf(context.heap().answers() / 2, Redated::heapBytes);
    this.losses =
        new LossChecks(
            loop,
            context.firstWindow(),
            feed::summaryRefsAt,
            (from, end) -> context.logs().read(Context.SUMMARIES_LOG, from, end));
    context
        .peers()
        .serve(
            CountBlocks.class,
            query -> completedFuture(new BlockCount(durableBlocks.get(), history.durable())));
  }

  /**
   * Keeps the values that were used last. In one segment, or each would get a share of the room.
   */
  static <K, V> Cache<K, V> cacheOf(long maxBytes, ToLongFunction<V> bytesOf) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(maxBytes)
        .<K, V>weigher((key, value) -> Ints.saturatedCast(bytesOf.applyAsLong(value)))
        .build();
  }

  /** Thread-safe. */
  Loop loop() {
    return loop;
  }

  /** Does the work with so much borrowed memory, or fails with a shortage. Thread-safe. */
  <T> CompletableFuture<T> borrowing(long bytes, Function<Loans.Loan, CompletableFuture<T>> work) {
    return loans.line(bytes, loop).during(work);
  }

  /** Thread-safe. */
  HistoryLog history() {
    return history;
  }

  /** Thread-safe. */
  long oldestKept() {
    return feed.oldestSummaryKept();
  }

  /** Thread-safe. */
  void noteDurable(long blocks) {
    durableBlocks.accumulateAndGet(blocks, Math::max);
  }

  /** Asks the publisher if some of these blocks may be stored without this node knowing. */
  CompletableFuture<Void> lookOutFor(List<? extends FixedRange> blocks) {
    if (blocks.stream().allMatch(block -> isDurable(block) || cache.getIfPresent(block) != null)) {
      return completedFuture(null);
    }
    return context
        .askOwner(Context.RESULTS_LOG, new CountBlocks(), COUNT_TIMEOUT_MS)
        .exceptionally(failure -> new BlockCount(0, 0))
        .thenAcceptAsync(
            count -> {
              noteDurable(count.durable());
              history.noteDurable(count.periods());
            },
            loop);
  }

  /**
   * The summaries of those of the blocks that are at hand or stored, which a single window always
   * is. All their windows must be published.
   */
  CompletableFuture<List<Optional<RangeSummary>>> find(List<? extends FixedRange> blocks) {
    return Futures.valuesOf(blocks.stream().map(this::findAny).toList())
        .thenApplyAsync(found -> found, loop);
  }

  /** The same for a reader, who must wait for a turn. */
  CompletableFuture<List<Optional<RangeSummary>>> findInTurn(List<? extends FixedRange> blocks) {
    return completedFuture(blocks).thenComposeAsync(this::find, turns);
  }

  /**
   * What a range holds of other windows' events, if that is at hand. Every answer asks it of all
   * later windows, so it is cached apart from the far larger summaries.
   */
  Optional<Redated> cachedRedatedIn(FixedRange range) {
    return Optional.ofNullable(redated.getIfPresent(range));
  }

  Redated redatedIn(FixedRange range, RangeSummary itsSummary) {
    Redated held = Redated.of(itsSummary, LateEvents.horizonOf(context.layout().windowMs()));
    if (!hasLoss(itsSummary)) {
      redated.put(range, held);
    }
    return held;
  }

  /** False for an hour whose windows have expired. */
  boolean canSplit(FixedRange range) {
    return context.firstWindow() + range.start() >= oldestKept()
        || (range instanceof Period period && period.level() > 0);
  }

  /** How many to {@link #find} at once. They can be weighed only when all are read. */
  int readsAtOnce() {
    long fitting = context.heap().rangeFold() / LogStore.MAX_ENTRY_BYTES;
    return (int) Math.max(1, Math.min(Block.CHILDREN, fitting));
  }

  /** The window must be published. */
  CompletableFuture<WindowResult> resultOf(long window) {
    return past.results(window, window)
        .thenApplyAsync(results -> Json.read(results.get(0), WindowResult.class), loop);
  }

  List<? extends FixedRange> childrenOf(FixedRange range) {
    if (range instanceof RestoredRange) {
      long first = context.firstWindow();
      long end = first + range.end();
      // A range is never its own child, even where a piece of its length was stored.
      return RestoredRange.cut(
          range.start(),
          range.end(),
          start -> past.endOfPart(first + start, start == range.start() ? end - 1 : end) - first);
    }
    return ((LoggedRange) range).children();
  }

  private CompletableFuture<Optional<RangeSummary>> findAny(FixedRange range) {
    long from = context.firstWindow() + range.start();
    long end = context.firstWindow() + range.end();
    if (range instanceof ExpiredRange) {
      RangeSummary.Gap gap = new RangeSummary.Gap(from, end - 1, ShardSet.of());
      return completedFuture(Optional.of(RangeSummary.empty(context.foldSettings(), gap)));
    }
    if (range instanceof RestoredRange) {
      return past.endOfPart(from, end) < end
          ? completedFuture(Optional.empty())
          : past.summaryOf(from, end);
    }
    return range instanceof Block block ? find(block) : find((Period) range);
  }

  RangeMerger newMerger() {
    return new RangeMerger(context);
  }

  /** The one way in which a block is made, by the publisher and by readers alike. */
  RangeSummary make(FixedRange block, RangeMerger children) {
    return keep(block, SummaryWriter.fit(children.fold()));
  }

  /** A block that calls a window lost which has come back must be made again. */
  private CompletableFuture<Optional<RangeSummary>> find(Block block) {
    return asStored(block)
        .thenCompose(
            found ->
                block.level() > 0 && found.filter(Archive::hasLoss).isPresent()
                    ? isLossUnchanged(found.get()).thenApply(same -> found.filter(any -> same))
                    : completedFuture(found));
  }

  private CompletableFuture<Optional<RangeSummary>> find(Period period) {
    RangeSummary cached = cache.getIfPresent(period);
    return cached != null && !hasLoss(cached)
        ? completedFuture(Optional.of(cached))
        : patiently(() -> history.read(period))
            .thenApply(found -> found.map(summary -> keep(period, summary)));
  }

  /** Tries again for a while, unless the summary is too large for this node. */
  private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> attempt) {
    return Retry.within(PATIENCE_MS, loop, () -> LargeSummaries.unlessBeyondHeap(attempt.get()))
        .thenApply(read -> read.orElseThrow(LargeSummaries::beyondHeap));
  }

  private CompletableFuture<Boolean> isLossUnchanged(RangeSummary block) {
    losses.forget(context.firstWindow(), oldestKept());
    return losses.areStillLost(block.gaps());
  }

  static boolean hasLoss(RangeSummary summary) {
    return summary.gaps().stream().anyMatch(RangeSummary.Gap::lost);
  }

  /** Even if windows that it calls lost have come back. */
  CompletableFuture<Optional<RangeSummary>> asStored(Block block) {
    RangeSummary cached = cache.getIfPresent(block);
    if (cached != null || !isDurable(block)) {
      return completedFuture(Optional.ofNullable(cached));
    }
    return patiently(() -> LostEntries.orIfLost(read(block), lost -> ifLost(block)))
        .thenApplyAsync(bytes -> decode(block, bytes), loop);
  }

  /** A lost block can be made again from its children. A lost window is named as such. */
  private CompletableFuture<byte[]> ifLost(Block block) {
    long window = context.firstWindow() + block.start();
    return completedFuture(
        block.level() > 0
            ? new byte[0]
            : RangeSummary.lost(context.foldSettings(), window).toBytes());
  }

  private boolean isDurable(FixedRange range) {
    return range instanceof Period period
        ? history.isDurable(period)
        : !(range instanceof Block block) || isWindow(block) || block.index() < durableBlocks.get();
  }

  private static boolean isWindow(FixedRange range) {
    return range instanceof Block block && block.level() == 0;
  }

  /** No bytes stand for a summary that was not stored. */
  private CompletableFuture<byte[]> read(Block block) {
    if (block.level() > 0) {
      return read(Context.BLOCKS_LOG, block.index());
    }
    return feed.summaryOf(context.firstWindow() + block.start())
        .thenCompose(
            ref ->
                switch (ref.place()) {
                  case LOG -> read(Context.SUMMARIES_LOG, ref.index());
                  case HERE, NOWHERE -> completedFuture(ref.inline());
                });
  }

  private CompletableFuture<byte[]> read(String log, long index) {
    return LargeSummaries.read(context, log, index);
  }

  private Optional<RangeSummary> decode(Block block, byte[] bytes) {
    if (bytes.length > 0) {
      return Optional.of(keep(block, RangeSummary.fromBytes(bytes)));
    }
    return block.level() > 0
        ? Optional.empty()
        : Optional.of(
            RangeSummary.unknown(context.foldSettings(), context.firstWindow() + block.start()));
  }

  private RangeSummary keep(FixedRange block, RangeSummary summary) {
    long first = context.firstWindow();
    if (summary.from() != first + block.start() || summary.to() != first + block.end() - 1) {
      throw new IllegalStateException(summary + " are stored in the place of " + block);
    }
    if (!isWindow(block) || !hasLoss(summary)) {
      cache.put(block, summary);
    } else {
      losses.forget(summary.from(), summary.to() + 1);
    }
    return summary;
  }
}
