package dev.magpie.server.api;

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
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.Withdrawal;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.clock.ClusterClock;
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
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node can do for its clients, apart from any protocol. Thread-safe, and no method blocks.
 * Each throws, or fails its future with, a {@link dev.magpie.protocol.Refusal}: also while the node
 * is still joining, or if it lacks the role.
 */
public interface Backend {
  /** The published windows, both ends included; none if {@code latest < first}. */
  record Published(long first, long latest) {}

  /** Gives a replay in steps, so that a slow reader holds little memory. One call at a time. */
  interface Replay {
    /** The next batches, or none at the end. They may also hold events of other windows. */
    CompletableFuture<List<SavedBatch>> next();
  }

  /** Null until this node or its data directory has joined a cluster. It never refuses. */
  @Nullable String clusterId();

  /** As in {@link dev.magpie.protocol.Headers#GENERATION}, or 0 until this node has joined. */
  long generation();

  /** Moves the cluster to the newest format that all members know, and gives that. */
  CompletableFuture<Integer> finalizeUpgrade();

  Layout layout();

  /** The cluster's first window, whether or not its result has expired. */
  long firstWindow();

  /**
   * The first window of a restored backup, or else the cluster's own. Once this has completed, the
   * other methods know of a restore that concerns the given window.
   */
  CompletableFuture<Long> lookForRestored(long window);

  /**
   * Completes once this node knows of any restore that has ended, or the voters have not said. It
   * gives whether that restore is news.
   */
  CompletableFuture<Boolean> lookForRestoredMarks();

  Restores restores();

  Feeds feeds();

  TimeOfDay clock();

  /** The time of day that the cluster agrees on. Empty while this node may be behind it. */
  default OptionalLong confirmedTimeMs() {
    TimeOfDay clock = clock();
    // A doubt may end just after the time is read, or begin just before.
    boolean doubted = clock.mayBeBehind();
    long timeMs = clock.timeMs();
    return doubted || clock.mayBeBehind() ? OptionalLong.empty() : OptionalLong.of(timeMs);
  }

  /** The same, or a refusal. */
  default long timeMs() {
    return confirmedTimeMs()
        .orElseThrow(
            () -> Refusal.unavailable("this node was paused, and has yet to learn the time"));
  }

  /** For how long a window waits for late senders. */
  long graceMs();

  /** In plain words, if most voters' clocks disagree with that time. From memory. */
  @Nullable String timeDisagreement();

  /** Saves a batch, through whichever nodes own its shards. Answers within a few seconds. */
  CompletableFuture<Receipt> save(Batch batch);

  /** The list of names that this audience's sender should use, from memory. It never refuses. */
  NameList listFor(String source, String audience);

  /** Whoever saves or withdraws a sender's batch must have credit for it from here. */
  Credits credits();

  /** Ends a batch's chance of being saved, and tells which of its events already are. */
  CompletableFuture<Withdrawal> withdraw(Batch batch);

  /** One more than the highest sequence that the session is known to have used, or 0. */
  CompletableFuture<Long> nextSequenceOf(String source, String session);

  /**
   * Withdraws a batch that is too large to read, by its {@linkplain Batch.Head#standIn stand-in}.
   * Fails with 413 if no try of it is saved.
   */
  CompletableFuture<Receipt> refuseUnread(Batch standIn, String why);

  /** By which to read a trace export. None of it may be saved before they are confirmed. */
  AttributeSchedule proposeAttributes();

  /** From this node's file. */
  LabelAttributes spanLabels();

  /** Completes once the cluster has decided as proposed, for all spans up to this time. */
  CompletableFuture<Void> confirmAttributes(AttributeSchedule proposal, long timeMs);

  /** The URLs of the live nodes that take events, from memory. */
  List<String> ingestUrls();

  /** Rises when connected clients should be told those again. It never refuses. */
  long ingestEdition();

  /** The URL of the node that owns all of this source's shards, if that is one other node. */
  @Nullable String betterNodeFor(String source);

  /**
   * Gives, cheaply and at any time, the URL of the node that owns all of this source's shards, if
   * one does and it takes events. For one thread.
   */
  Supplier<@Nullable String> ownerUrlOf(String source);

  /** The URL of another node that would take the source's group over, if it takes events. */
  default @Nullable String nextNodeFor(String source) {
    return null;
  }

  /** Whether a member of the cluster has this URL, as far as this node knows. */
  boolean isNodeUrl(String url);

  /** Never stale: it covers every result that any node showed before the call. */
  CompletableFuture<Published> published();

  /** What this node already knows to be published. It may lag. */
  Published known();

  /** Completes when this node knows the window to be published. Cancel it to stop waiting. */
  CompletableFuture<Void> whenPublished(long window);

  /**
   * The JSON of the results from {@code from} on, which must be {@link #known}: at least one, and
   * none after {@code to}.
   */
  CompletableFuture<List<byte[]>> results(long from, long to);

  /** When a published window reached this node, if that was lately. */
  OptionalLong arrivalMs(long window);

  /** The answers for ranges of windows. */
  Rollups rollups();

  Views views();

  /** The answer for the saved events that pass a filter. Fail the future to stop the work. */
  CompletableFuture<QueryAnswer> query(
      long from, long to, EventFilter filter, LatencyQuestion latencies);

  /** The same for a breakdown. */
  CompletableFuture<BreakdownAnswer> split(
      long from, long to, BreakdownQuestion question, LatencyQuestion latencies, LongConsumer room);

  /** The same, as a part of a breakdown whose other windows come from views. */
  CompletableFuture<Share> share(
      long from, long to, EventFilter filter, List<String> by, LongConsumer room);

  /** From this window on, the events are within the retention. Older ones may still be kept. */
  long oldestEvents();

  /** One group's events of these windows. Refused unless all are sealed and none has expired. */
  CompletableFuture<Replay> replay(
      int group, long from, long to, EventFilter filter, boolean described, LongConsumer room);

  /**
   * Whether a window has just ended, no later than this time, and this node is still making its
   * parts.
   */
  boolean isClosingBefore(long timeMs);

  /** Where a replay gets its memory. */
  Loans loans();

  /** Where its text is written: in short steps, which wait while the node saves or closes. */
  Executor readers();

  RegionRegistry regions();

  Nodes nodes();

  /**
   * An operator's overrule: the cluster stops waiting for this node and whatever it alone holds.
   */
  CompletableFuture<Void> giveUpOn(String node);

  /** An operator's order: the cluster's time follows the voters' clocks at once. */
  CompletableFuture<ClusterClock.Leapt> leap(long maxWindows);

  /** Whether this node has joined and can reach what its roles need. */
  boolean ready();

  /** Adds this node's health. It never refuses. */
  void describe(Page page);

  /** Always answers, within about a second. */
  CompletableFuture<ClusterStatus> status();
}
