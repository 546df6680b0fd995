package dev.magpie.server.result.publish;

import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.window.WindowCounts;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.result.baseline.LabelBaseline;
import dev.magpie.server.result.fold.FoldLimits;
import dev.magpie.server.result.fold.SecondRound;
import dev.magpie.server.result.fold.SecondRound.Narrowed;
import dev.magpie.server.result.fold.WindowCollector;
import dev.magpie.server.retention.Ration;
import dev.magpie.summary.Blame;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes each window once, in order, for one term of the results log. Belongs to its loop.
 *
 * <p>Invariant: the result of window {@code firstWindow + i} is entry {@code i} of the log. A log
 * has one entry at an index for ever, so a window has one result for ever, whoever wrote it. No
 * reader sees a result before it is durable. A result is appended only for a window that the {@link
 * Reservation} covers, so that holds even if the end of the log is lost.
 */
public final class Publisher {
  /** More overdue windows than this take megabytes, though most of their results are empty. */
  public static final long LONG_BACKLOG = 1000;

  /** The cluster's first result with a label waits so long for the voters, at most. */
  private static final long DEFINITIONS_WAIT_MS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  private static final long TICK_MS = 20;

  /** Requests go out this long before the window ends, so that they are waiting at its seal. */
  private static final long HEAD_START_MS = 40;

  /** A gap this long between ticks means that the publisher was away, not the shards. */
  private static final long PAUSED_MS = 1000;

  /** Storage nodes are silent for this long before they count as out of reach. */
  private static final long NOTICED_MS = 1000;

  private static final long LATE_MS = 500;

  /**
   * A new publisher that finds results this late follows a node that hung. The new owners of that
   * node's groups get as long to make their parts again, since standbys would only compete with
   * them.
   */
  private static final long REBUILD_MS = 3000;

  private record Prepared(byte[] json, long events, SummaryRef summary, byte[] baseline) {}

  private final Context context;
  private final Layout layout;
  private final OwnerTerm term;
  private final Loop loop;
  private final ResultFeed feed;
  private final SummaryWriter summaries;
  private final ResultExpiry expiry;
  private final Overflow overflow;
  private final Ration ration;
  private final Reservation reservation;
  private final LoggedBaseline usual;
  // Consecutive windows, of which the first is the next to publish.
  private final Deque<WindowCollector> collectors = new ArrayDeque<>();
  // For each group, since when it could have been delivering the next window to publish.
  private final long[] awaitedSinceMs;
  // For each group, when it last showed that it is at work, on that window or a later one.
  private final long[] progressMs;
  // For each group, when a window was last published whose entries its owner had called lost.
  private final long[] lossPassedMs;
  private long nextToGather;
  private long gatheredMs;
  private long lastTickMs;
  private long hedgeFromMs;
  // When the results log was last within reach.
  private long inReachMs;
  // When the wait for the groups last ran.
  private long ranMs;
  // The last result whose wait has met an outage of the log.
  private long outageIndex = -1;
  private boolean folding;
  private long viewsFrom;

  private Publisher(
      Context context,
      OwnerTerm term,
      Reservation reservation,
      ResultFeed feed,
      ResultEntry.Head last,
      LoggedBaseline usual) {
    this.usual = usual;
    this.viewsFrom = last.viewsFrom();
    this.reservation = reservation;
    this.context = context;
    this.layout = context.layout();
    this.term = term;
    this.loop = term.loop();
    this.feed = feed;
    this.summaries = new SummaryWriter(context, term);
    this.overflow = new Overflow(context, term);
    this.expiry = new ResultExpiry(term, context.clock(), feed, last);
    this.ration =
        new Ration(
            loop,
            context::timeMs,
            layout.windowMs(),
            term::isSpent,
            feed::retentionMs,
            last.stamp().rationed());
    this.awaitedSinceMs = new long[layout.groups()];
    this.progressMs = new long[layout.groups()];
    this.lossPassedMs = new long[layout.groups()];
    Arrays.fill(lossPassedMs, Long.MIN_VALUE / 2);
  }

  public static CompletableFuture<LabelBaseline> start(
      Context context,
      Documents documents,
      OwnerTerm term,
      ResultFeed feed,
      Predicate<String> isRegion) {
    CompletableFuture<LabelBaseline> labels = new CompletableFuture<>();
    term.after(
        Reservation.takeOver(context, documents, term),
        reservation -> takeOverLog(context, term, reservation, feed, isRegion, labels));
    return labels;
  }

  private static void takeOverLog(
      Context context,
      OwnerTerm term,
      Reservation reservation,
      ResultFeed feed,
      Predicate<String> isRegion,
      CompletableFuture<LabelBaseline> labels) {
    Runnable resume =
        () -> {
          Steps.note(context, "fenced", term.log());
          long window = context.firstWindow() + term.nextIndex() - 1;
          CompletableFuture<LoggedBaseline> baseline =
              LoggedBaseline.read(context, feed, window, isRegion);
          baseline.thenAccept(usual -> labels.complete(usual.baseline().labels()));
          term.after(
              feed.headOf(window),
              last ->
                  term.after(
                      baseline,
                      usual ->
                          new Publisher(context, term, reservation, feed, last, usual)
                              .begin(last.expired())));
        };
    // If the log's end is lost, any reserved window may have been published. So may any that has
    // ended, if the operator has given up the latest metadata with it.
    long reserved = reservation.belowWindow();
    LongUnaryOperator pastLoss =
        lost -> Math.max(reserved, context.currentWindow()) - context.firstWindow();
    term.takeOver(context.logs(), pastLoss, resume);
  }

  private void begin(Expired expired) {
    nextToGather = context.firstWindow() + term.nextIndex();
    feed.learnLimits(nextToGather - 1, usual.baseline().limits());
    feed.learnViewsFrom(viewsFrom);
    feed.publishFrom(term, overflow, nextToGather - 1, expired);
    lastTickMs = loop.nowMs();
    boolean late = context.timeMs() - layout.endOf(nextToGather) > REBUILD_MS;
    hedgeFromMs = lastTickMs + (late ? REBUILD_MS : WindowCollector.TAKEOVER_MS);
    inReachMs = lastTickMs;
    ranMs = lastTickMs;
    Arrays.fill(awaitedSinceMs, lastTickMs);
    Arrays.fill(progressMs, lastTickMs);
    term.atEnd(() -> feed.setWaitingFor(List.of()));
    term.beginServing();
    Steps.note(context, "served", term.log());
    term.repeat(TICK_MS, this::tick);
    term.repeat(feed.expiryPauseMs(), this::trim);
  }

  /** If it fails, the next one makes up for it. */
  private void trim() {
    summaries.trimChunksBelow(feed.summariesTrimmableBelow());
    long oldest = feed.resultsTrimmableBelow();
    context.logs().trim(Context.RESULTS_LOG, oldest - context.firstWindow());
    if (oldest > context.firstWindow()) {
      feed.overflowOf(oldest)
          .thenCompose(ref -> context.logs().trim(Context.OVERFLOW_LOG, ref.index()));
    }
  }

  private void tick() {
    if (!term.canWrite()) {
      // It might wait for parts or for the disks, and so never come to the append that would fail.
      term.end("its writer has failed");
      return;
    }
    reservation.keepAhead();
    followOutages();
    long unpublished = context.firstWindow() + term.nextIndex();
    term.setDueIn(layout.endOf(unpublished) + context.graceMs() - context.timeMs());
    expiry.tick();
    advance();
  }

  /**
   * While no result can be stored, giving a group up would show nobody anything sooner. A pause of
   * the publisher is such an outage too. So the wait for each group stands still meanwhile.
   */
  private void followOutages() {
    long nowMs = loop.nowMs();
    boolean inReach = term.reachesQuorum();
    if (!inReach || doubtsTheDisks() || nowMs - lastTickMs > PAUSED_MS) {
      long stoppedMs = nowMs - lastTickMs;
      for (long[] sinceMs : List.of(awaitedSinceMs, progressMs)) {
        Arrays.setAll(sinceMs, group -> Math.min(nowMs, sinceMs[group] + stoppedMs));
      }
    } else {
      ranMs = nowMs;
    }
    // The outage began before it was noticed. This is done once, so that every wait ends.
    if (!inReach && outageIndex < term.nextIndex()) {
      outageIndex = term.nextIndex();
      long unnoticedMs = Math.max(0, ranMs - (nowMs - NOTICED_MS));
      Arrays.setAll(awaitedSinceMs, group -> Math.min(nowMs, awaitedSinceMs[group] + unnoticedMs));
    }
    if (inReach) {
      inReachMs = nowMs;
    } else {
      // Nothing else may be written that would show when the disks work again.
      term.tryDisks();
    }
    lastTickMs = nowMs;
  }

  private void advance() {
    long due = layout.windowOf(context.timeMs() + HEAD_START_MS);
    while (nextToGather < due
        && collectors.size() < FoldLimits.of(context).windowsAtOnce()
        && hasRoomFor(due - nextToGather)
        && ration.take()) {
      gatheredMs = loop.nowMs();
      long window = nextToGather++;
      awaitAfresh();
      collectors.addLast(
          new WindowCollector(
              context, loop, window, groups -> arrived(window, groups), this::progressed));
      if (loop.nowMs() < hedgeFromMs) {
        collectors.getLast().leaveToOwners(hedgeFromMs - loop.nowMs());
      }
    }
    WindowCollector next = collectors.peekFirst();
    if (next != null && !folding) {
      next.becomeNext();
    }
    if (next != null
        && !folding
        && reservation.covers(next.window())
        && !next.awaitsLargeParts()
        && hasWaitedEnough(next)) {
      publish(collectors.removeFirst());
    }
    collectors.forEach(WindowCollector::pursue);
    // A result is small beside its parts, so a link may carry the one and not the others.
    boolean unheard = collectors.stream().anyMatch(WindowCollector::isUnheard);
    term.setHindrance(unheard ? "the owners' parts do not arrive" : null);
    feed.setWaitingFor(collectors.stream().limit(1).flatMap(this::explainWait).toList());
  }

  /** The groups serve, so nothing else shows why results stand still. */
  private Stream<String> explainWait(WindowCollector next) {
    if (!reservation.covers(next.window())) {
      return Stream.of("results wait for the voters to reserve window " + next.window());
    }
    List<Integer> lost = next.missingGroups().stream().filter(next::hasLost).toList();
    if (lost.isEmpty()) {
      return Stream.empty();
    }
    String remedy =
        context.partialAfterMs() >= Durations.FOREVER_MS
            ? "set a finite partial_after on every node to publish it without them"
            : "it is published without them when partial_after has passed";
    return Stream.of(
        "results wait for window %d, whose entries in groups %s were given up; %s"
            .formatted(next.window(), lost, remedy));
  }

  /** Groups that are silent may be waiting for the very disks that the result would need. */
  private boolean doubtsTheDisks() {
    WindowCollector next = collectors.peekFirst();
    return next != null
        && next.missingGroups().stream()
            .anyMatch(group -> isOverdue(group, next, context.partialAfterMs() / 4))
        && !term.tryDisks();
  }

  private boolean hasWaitedEnough(WindowCollector next) {
    long limitMs = context.partialAfterMs();
    Set<Integer> missing = next.missingGroups();
    return !doubtsTheDisks()
        && (inReachMs == lastTickMs || missing.isEmpty())
        && missing.stream().noneMatch(group -> mayFollowLoss(group, next, limitMs))
        && missing.stream().allMatch(group -> isOverdue(group, next, limitMs));
  }

  /** A group that had lost windows was not silent, so it gets the whole wait for the next. */
  private boolean mayFollowLoss(int group, WindowCollector next, long partialAfterMs) {
    return !next.hasLost(group) && loop.nowMs() - lossPassedMs[group] < partialAfterMs;
  }

  /**
   * The disks' reserve is meant for one result a window. A long backlog, as after a leap of the
   * clock, would use it up and stop the cluster, so while the disks are full it keeps to that pace.
   * A short one must still leave the disks time to say that they are spent.
   */
  private boolean hasRoomFor(long backlog) {
    long windowMs = layout.windowMs();
    long pauseMs = backlog <= LONG_BACKLOG ? Ration.catchUpPauseMs(windowMs) : windowMs;
    return term.hasRoom() || loop.nowMs() - gatheredMs >= pauseMs;
  }

  /** A group that has delivered all that was asked of it has kept nobody waiting. */
  private void awaitAfresh() {
    long sinceMs = loop.nowMs();
    for (int group = 0; group < awaitedSinceMs.length; group++) {
      if (!owesPartBefore(nextToGather, group)) {
        awaitedSinceMs[group] = Math.max(awaitedSinceMs[group], sinceMs);
      }
    }
  }

  private boolean owesPartBefore(long window, int group) {
    return collectors.stream()
        .anyMatch(earlier -> earlier.window() < window && earlier.missingGroups().contains(group));
  }

  /** A group that works through a backlog in order gets the whole wait for each window. */
  private void arrived(long window, List<Integer> groups) {
    progressed(groups);
    groups.stream()
        .filter(group -> !owesPartBefore(window, group))
        .forEach(group -> awaitedSinceMs[group] = loop.nowMs());
    term.schedule(0, this::tick);
  }

  private void progressed(List<Integer> groups) {
    groups.forEach(group -> progressMs[group] = loop.nowMs());
  }

  /**
   * A group that replays its log, or waits for its senders, is reachable. Its progress puts the
   * deadline off, but by no more than the longest wait. No progress brings a lost window back.
   */
  private boolean isOverdue(int group, WindowCollector next, long partialAfterMs) {
    long ageMs = context.timeMs() - layout.endOf(next.window());
    long waitedMs = Math.min(ageMs, loop.nowMs() - awaitedSinceMs[group]);
    return waitedMs >= partialAfterMs
        && (next.hasLost(group)
            || loop.nowMs() - progressMs[group] >= partialAfterMs
            || waitedMs - partialAfterMs >= context.maxWaitMs());
  }

  private void publish(WindowCollector collector) {
    long window = collector.window();
    List<WindowPart> parts = collector.parts();
    if (!collector.missingGroups().isEmpty()) {
      LOG.warn("Publishing window {} without groups {}", window, collector.missingGroups());
    }
    collector.missingGroups().stream()
        .filter(collector::hasLost)
        .forEach(group -> lossPassedMs[group] = loop.nowMs());
    folding = true;
    Steps.note(context, window, "gathered", term.log());
    CompletableFuture<Prepared> made =
        CompletableFuture.completedFuture(parts)
            .thenComposeAsync(all -> prepare(window, all), context.compute());
    boolean labelled = parts.stream().anyMatch(WindowPart::labelled);
    if (viewsFrom == ResultFeed.NO_VIEWS && labelled) {
      // Where views begin is decided once, so a definition that is learnt later would lose windows.
      made =
          made.thenCombine(
              Futures.doneOrAfter(feed.lookForViews(), loop, DEFINITIONS_WAIT_MS),
              (prepared, looked) -> prepared);
    }
    term.after(
        made,
        prepared -> {
          beginViews(window, labelled);
          overflow.put(
              prepared.json(),
              prepared.summary().inline().length + prepared.baseline().length,
              ref -> append(collector, prepared, ref));
        });
  }

  private void beginViews(long window, boolean labelled) {
    long wanted = feed.viewsWantedFrom();
    if (viewsFrom == ResultFeed.NO_VIEWS && (wanted <= window || labelled)) {
      // A definition may be learnt late. A restored one is older than the cluster.
      long earliest = Math.max(context.firstWindow(), window - LONG_BACKLOG);
      viewsFrom = Math.max(earliest, Math.min(window, wanted));
    }
  }

  private void append(WindowCollector collector, Prepared prepared, Overflow.Ref chunks) {
    long window = collector.window();
    byte[] json = prepared.json();
    if (window != context.firstWindow() + term.nextIndex()) {
      throw new IllegalStateException("window " + window + " is out of order");
    }
    if (!reservation.covers(window)) {
      throw new IllegalStateException("window " + window + " is not reserved");
    }
    explainIfLate(collector);
    Steps.note(context, window, "merged", term.log());
    ResultEntry.Head head = expiry.head(ration.spell());
    LoggedBaseline.Ref baseline = usual.refFor(window, prepared.baseline(), head.expired());
    feed.learnLimits(window, usual.baseline().limits());
    ResultEntry.Head whole = new ResultEntry.Head(head.stamp(), head.expired(), viewsFrom);
    term.append(
        ResultEntry.of(window, whole, json, prepared.summary(), chunks, baseline),
        () -> {
          feed.learnViewsFrom(whole.viewsFrom());
          feed.learnFromLog(window, json, head.expired());
        });
    term.afterAppends(() -> expiry.published(window, prepared.events(), head.stamp()));
    if (prepared.events() > 0) {
      ration.noteLargeEntry();
    }
    if (term.isSpent()) {
      term.afterAppends(this::trim);
    }
    folding = false;
    tick();
  }

  private void explainIfLate(WindowCollector collector) {
    long ageMs = context.timeMs() - layout.endOf(collector.window());
    // Not for each window of a backlog.
    if (ageMs > context.graceMs() + LATE_MS && ageMs < layout.windowMs()) {
      LOG.info("Window {} ended {} ms ago. {}", collector.window(), ageMs, collector.account());
    }
  }

  private CompletableFuture<Prepared> prepare(long window, List<WindowPart> parts) {
    FoldSettings settings = context.foldSettings();
    usual.forgetRetiredRegions();
    if (parts.isEmpty()) {
      return store(
          usual.baseline().assessWithoutShards(Results.withoutShards(layout, settings, window)),
          RangeSummary.withoutShards(settings, window),
          Blame.NONE);
    }
    WindowPart root =
        WindowPart.root(
            parts, settings, FoldLimits.of(context).largePartBytes(), context.compute());
    long bytes = parts.stream().mapToLong(WindowPart::sentBytes).sum();
    WindowCounts counts =
        EarlyWindows.mark(context, window, root.summaries().events(), root.counts());
    WindowResult first = Results.of(layout, root.summaries(), counts, false, bytes);
    Steps.note(context, window, "ranked", term.log());
    List<WindowResult.Merchant> top = first.topMerchants();
    if (!context.settings().secondRound()
        || !first.complete()
        || root.summaries().settles(WindowResult.TOP)) {
      return assessAndStore(first, root.summaries(), root);
    }
    return SecondRound.run(context, loop, root.summaries(), top.get(top.size() - 1).count())
        .thenComposeAsync(
            second -> {
              Contribution best = second.map(Narrowed::root).orElse(root.summaries());
              long allBytes = bytes + second.map(Narrowed::bytes).orElse(0L);
              return assessAndStore(
                  Results.of(layout, best, counts, second.isPresent(), allBytes), best, root);
            },
            context.compute());
  }

  private CompletableFuture<Prepared> assessAndStore(
      WindowResult result, Contribution best, WindowPart root) {
    RangeSummary summary =
        SummaryWriter.summaryOf(best, root.counts())
            .withLateEvents(
                root.late()
                    .ofWindow(
                        result.window(),
                        layout.windowMs(),
                        result.events(),
                        result.redatedEvents()));
    long before = result.window() - 1;
    long justLate = root.late().late().within(before, before).total();
    return store(
        usual.baseline().assess(result, best, root.suspects(), root.counts().doubts(), justLate),
        summary,
        root.counts().blameForShortfall());
  }

  /** The result and the summary must come from one root. The summary is stored meanwhile. */
  private CompletableFuture<Prepared> store(
      WindowResult result, RangeSummary summary, Blame behind) {
    byte[] baseline = usual.baseline().toBytes(context.format());
    RangeSummary marked = result.cutShort() ? summary.asCutShort(behind) : summary;
    CompletableFuture<SummaryRef> stored =
        summaries.put(marked.withLimits(SummaryWriter.limitsIn(result)), baseline.length);
    byte[] json = Json.toBytes(result);
    return stored.thenApply(place -> new Prepared(json, result.events(), place, baseline));
  }
}
