package dev.magpie.server;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.TimeOfDay;
import dev.magpie.summary.FoldSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The world as the protocol logic of one node sees it. A simulation supplies its own.
 *
 * @param self this node's id
 * @param firstWindow the cluster's first window, whose result is the first entry of its log
 * @param clock the cluster's time of day. It decides when things happen, never whether they may
 * @param compute for sealing and merging, which would hold up a loop for too long
 */
public record Context(
    String self,
    ClusterSettings settings,
    long firstWindow,
    Directory directory,
    LogStore logs,
    Peers peers,
    TimeOfDay clock,
    Executor compute,
    HeapShares heap) {
  /** For so long after the last span, windows still wait for exporters that may only be idle. */
  private static final long EXPORTERS_AWAITED_MS = 24 * 3_600_000;

  public static final String RESULTS_LOG = "results";

  /** The publisher also writes these two, for rollups. They have no owner of their own. */
  public static final String SUMMARIES_LOG = "summaries";

  public static final String BLOCKS_LOG = "blocks";

  /** And this one, for hours and days, once the cluster's first hour has ended. */
  public static final String HISTORY_LOG = "history";

  /** And this one, for the rare result that is too large for its own entry. */
  public static final String OVERFLOW_LOG = "overflow";

  /** And this one, only if a backup was restored. */
  public static final String RESTORED_LOG = "restored";

  /** And these for the views of windows, blocks and periods, once there are labels or views. */
  public static final String VIEWS_LOG = "views";

  public static final String VIEW_BLOCKS_LOG = "view-blocks";
  public static final String VIEW_HISTORY_LOG = "view-history";

  /** And this one, only if views were stored without a group that was away. */
  public static final String LATE_VIEWS_LOG = "view-late";

  /** And this one beside each of the first three, once a view has been declared. */
  public static String declaredLogOf(String log) {
    return log + "-declared";
  }

  /** And this one for each log of summaries, only if one was too large for an entry. */
  public static String chunksLogOf(String log) {
    return log + "-chunks";
  }

  /** The logs that the owner of the results log writes beside it. */
  public static final List<String> SIDE_LOGS =
      List.of(
          SUMMARIES_LOG,
          BLOCKS_LOG,
          OVERFLOW_LOG,
          HISTORY_LOG,
          RESTORED_LOG,
          chunksLogOf(SUMMARIES_LOG),
          chunksLogOf(BLOCKS_LOG),
          chunksLogOf(HISTORY_LOG),
          VIEWS_LOG,
          VIEW_BLOCKS_LOG,
          VIEW_HISTORY_LOG,
          chunksLogOf(VIEWS_LOG),
          chunksLogOf(VIEW_BLOCKS_LOG),
          chunksLogOf(VIEW_HISTORY_LOG),
          declaredLogOf(VIEWS_LOG),
          declaredLogOf(VIEW_BLOCKS_LOG),
          declaredLogOf(VIEW_HISTORY_LOG),
          chunksLogOf(declaredLogOf(VIEWS_LOG)),
          chunksLogOf(declaredLogOf(VIEW_BLOCKS_LOG)),
          chunksLogOf(declaredLogOf(VIEW_HISTORY_LOG)),
          LATE_VIEWS_LOG,
          chunksLogOf(LATE_VIEWS_LOG));

  public static String groupLog(int group) {
    return "group-" + group;
  }

  /** The groups' logs in order, and then the results log. */
  public static List<String> logsOf(Layout layout) {
    return Stream.concat(
            IntStream.range(0, layout.groups()).mapToObj(Context::groupLog), Stream.of(RESULTS_LOG))
        .toList();
  }

  /** Those, and the side logs. */
  public static List<String> allLogsOf(Layout layout) {
    return Stream.concat(logsOf(layout).stream(), SIDE_LOGS.stream()).toList();
  }

  public static FoldSettings foldSettings(ClusterSettings settings) {
    Layout layout = settings.layout();
    return new FoldSettings(
        layout.shards(),
        layout.spread(),
        settings.counterTree(),
        settings.latencyTree(),
        settings.histogramOnly());
  }

  public FoldSettings foldSettings() {
    return foldSettings(settings);
  }

  public Context withCompute(Executor other) {
    return new Context(self, settings, firstWindow, directory, logs, peers, clock, other, heap);
  }

  public Layout layout() {
    return settings.layout();
  }

  /**
   * The format in which this node must write and speak. It rises once an upgrade is finalized, on
   * each node at its own moment, so a node must read the new format before it may write it.
   */
  public int format() {
    return peers.format();
  }

  /** For how long events are kept: the longest that any member has been told. */
  public long retentionMs() {
    return SharedSettings.longest(
        directory.view(), SharedSettings::retentionMs, settings.retentionMs());
  }

  /** For how long a window waits for shards: the longest that any member has been told. */
  public long partialAfterMs() {
    ClusterView view = directory.view();
    return partialAfterMs(view, exportWaitMs(view));
  }

  private long partialAfterMs(ClusterView view, long exportWaitMs) {
    long toldMs =
        SharedSettings.longest(view, SharedSettings::partialAfterMs, settings.partialAfterMs());
    return Math.min(Durations.FOREVER_MS, toldMs + exportWaitMs);
  }

  /** For how long a window waits for late senders: the longest that any member has been told. */
  public long graceMs() {
    ClusterView view = directory.view();
    return toldGraceMs(view) + exportWaitMs(view);
  }

  private long toldGraceMs(ClusterView view) {
    return SharedSettings.longest(view, SharedSettings::graceMs, settings.graceMs());
  }

  /** Whether the grace is prolonged for OpenTelemetry's exporters, which send no watermarks. */
  public boolean awaitsExporters() {
    return exportWaitMs(directory.view()) > 0;
  }

  /**
   * What exporters add to the grace and to {@code partial_after}. The schedule of the spans'
   * attributes ends a few minutes after the last span that the cluster has taken.
   */
  private long exportWaitMs(ClusterView view) {
    long decidedBelowMs = view.guidance().spanAttributes().decidedBelowMs();
    if (decidedBelowMs == 0 || decidedBelowMs + EXPORTERS_AWAITED_MS <= timeMs()) {
      return 0;
    }
    long spanGraceMs = SharedSettings.longest(view, SharedSettings::spanGraceMs, 0);
    return Math.max(0, spanGraceMs - toldGraceMs(view));
  }

  /** For how long it may wait after an outage: the longest that any member has been told. */
  public long maxWaitMs() {
    return SharedSettings.longest(
        directory.view(), SharedSettings::maxWaitMs, settings.maxWaitMs());
  }

  /** This node's settings, with those times as they count now. */
  public ClusterSettings settingsInForce() {
    ClusterView view = directory.view();
    long exportWaitMs = exportWaitMs(view);
    return new ClusterSettings(
        settings.layout(),
        settings.counterTree(),
        settings.latencyTree(),
        settings.histogramOnly(),
        settings.secondRound(),
        // From one view, so that the grace is the shorter of these two.
        toldGraceMs(view) + exportWaitMs,
        partialAfterMs(view, exportWaitMs),
        maxWaitMs(),
        retentionMs(),
        settings.slowMs());
  }

  public long timeMs() {
    return clock.timeMs();
  }

  public long currentWindow() {
    return layout().windowOf(timeMs());
  }

  /** Asks the node that this one believes to own the log. */
  public <R> CompletableFuture<R> askOwner(String log, Peers.Request<R> request, long timeoutMs) {
    Member owner = directory.view().ownerOf(log);
    return owner == null
        ? CompletableFuture.failedFuture(Refusal.unavailable(log + " has no owner yet"))
        : peers.ask(owner.peerAddress(), request, timeoutMs);
  }
}
