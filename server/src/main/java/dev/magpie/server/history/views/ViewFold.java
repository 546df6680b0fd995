package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.ViewArchivist.Folded;
import dev.magpie.server.history.rollup.ViewLane;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds the views of a published window, from the groups that its result has. The question names
 * the views, so no owner needs to have known of them in time. Thread-safe.
 *
 * <p>A group is asked until it answers, or until its log shows that the window's events have
 * expired or are lost. Nothing else makes a gap. But the fold may end without a group that the
 * latest result lacks, or whose log cannot be read, and its caller must then ask again later.
 */
final class ViewFold {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFold.class);

  private static final long RETRY_PAUSE_MS = 100;
  private static final int HOPS = 2;
  private static final int ROUNDS_PER_WARNING = 300;

  /** A window is never left incomplete for a fault that passes as quickly as a takeover. */
  private static final long PATIENCE_MS = 10_000;

  /** {@code hops} is how often it may still be passed on. */
  @Peers.Named("views.fold")
  record Gather(long window, List<Integer> groups, List<Long> views, int hops)
      implements Peers.BulkyRequest<Gathered> {}

  /**
   * The merge of some groups' parts.
   *
   * @param gone the groups that can never give this window
   * @param unreadable those whose logs could not be read just now. A node of 0.6 names none
   * @param whole present if it has only the first slice of the summaries
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Gathered(
      byte[] summaries,
      List<Integer> groups,
      List<Integer> gone,
      List<Integer> unreadable,
      ViewSlices.@Nullable Whole whole) {
    Gathered {
      unreadable = Objects.requireNonNullElse(unreadable, List.of());
    }

    Gathered with(byte[] bytes, ViewSlices.@Nullable Whole of) {
      return new Gathered(bytes, groups, gone, unreadable, of);
    }
  }

  private record Head(long events, List<Integer> missingShards) {}

  private record Absent(long window, List<Integer> groups) {}

  private final Context context;
  private final ResultFeed feed;
  private final ViewCatalog catalog;
  private final Function<ViewLane, ViewRelay> relays;
  private volatile Absent absent = new Absent(Long.MIN_VALUE, List.of());
  private volatile long definedThrough = Long.MIN_VALUE;

  ViewFold(
      Context context, ResultFeed feed, ViewCatalog catalog, Function<ViewLane, ViewRelay> relays) {
    this.context = context;
    this.feed = feed;
    this.catalog = catalog;
    this.relays = relays;
    context
        .peers()
        .serve(
            Gather.class,
            ask ->
                catalog
                    .find(ask.views)
                    .thenCompose(views -> relayOf(views).answer(ask, views))
                    .thenApply(reply -> ViewSlices.startOf(reply, context)));
    context
        .peers()
        .serve(
            ViewSlices.AskSlice.class,
            ask -> completedFuture(ask).thenApply(it -> ViewSlices.answer(it, lastReplies())));
  }

  private Stream<Gathered> lastReplies() {
    return Stream.of(ViewLane.values()).map(relays).flatMap(ViewRelay::lastReply);
  }

  private ViewRelay relayOf(List<View> views) {
    return relays.apply(ViewLane.of(views));
  }

  /** A view that was confirmed before a result has that window. One vote serves a backlog. */
  CompletableFuture<List<View>> viewsFor(long window) {
    long published = feed.latest();
    CompletableFuture<?> known =
        window <= definedThrough
            ? completedFuture(null)
            : catalog.latest().thenRun(() -> definedThrough = published);
    return known.thenApply(done -> catalog.knownViews());
  }

  /** One window at a time in each lane. After a failure, it may be asked for again. */
  CompletableFuture<Folded> fold(long window, List<View> views, OwnerTerm term, boolean mayGoOn) {
    return headOf(window, ViewLane.of(views))
        .thenCompose(result -> fold(window, views, term, mayGoOn, result))
        .exceptionallyCompose(
            failure -> {
              if (!isGone(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              LOG.warn("Views lack window {}: {}", window, Retry.reasonOf(failure));
              return completedFuture(new Folded(ViewSummaries.NONE, List.of()));
            });
  }

  private CompletableFuture<Head> headOf(long window, ViewLane lane) {
    return feed.read(window, window)
        .thenApplyAsync(
            json -> Json.read(json.get(0), Head.class),
            relays.apply(lane).memory.context().compute());
  }

  private CompletableFuture<Folded> fold(
      long window, List<View> views, OwnerTerm term, boolean mayGoOn, Head result) {
    Layout layout = context.layout();
    ShardSet missing = ShardSet.of(result.missingShards.stream().mapToInt(s -> s).toArray());
    ShardSet shards =
        ShardSet.of(missing.missing(layout.shards()).stream().mapToInt(s -> s).toArray());
    if (result.events == 0 && shards.size() > 0) {
      ViewSummaries empty = ViewSummaries.empty(views, window, window, shards, layout.shards());
      return completedFuture(new Folded(empty, List.of()));
    }
    List<Integer> groups =
        IntStream.range(0, layout.groups())
            .filter(group -> shards.contains(layout.firstShardOf(group)))
            .boxed()
            .toList();
    return foldGroups(window, views, groups, term, mayGoOn);
  }

  /** The same for some of the groups that the result has. */
  CompletableFuture<Folded> foldGroups(
      long window, List<View> views, List<Integer> groups, OwnerTerm term, boolean mayGoOn) {
    Pursuit pursuit = new Pursuit(window, views, term, mayGoOn);
    pursuit.ask(groups);
    return pursuit.all;
  }

  /** Those that the latest result lacks. */
  CompletableFuture<List<Integer>> absentGroups() {
    long latest = feed.latest();
    Absent last = absent;
    if (last.window == latest) {
      return completedFuture(last.groups);
    }
    return headOf(latest, ViewLane.PROMPT)
        .thenApply(
            result -> {
              List<Integer> groups =
                  result.missingShards.stream().map(context.layout()::groupOf).distinct().toList();
              absent = new Absent(latest, groups);
              return groups;
            });
  }

  /** Each round asks only for what the earlier ones lacked, so no group counts twice. */
  private final class Pursuit {
    final CompletableFuture<Folded> all = new CompletableFuture<>();
    private final long window;
    private final List<View> views;
    private final OwnerTerm term;
    private final boolean mayGoOn;
    private final ViewRelay relay;
    // One step at a time uses these.
    private long rounds;
    private List<Integer> unreadable = List.of();
    private final List<ViewSummaries> got = new ArrayList<>();

    Pursuit(long window, List<View> views, OwnerTerm term, boolean mayGoOn) {
      this.mayGoOn = mayGoOn;
      this.window = window;
      this.views = views;
      this.term = term;
      this.relay = relayOf(views);
    }

    void ask(List<Integer> groups) {
      if (++rounds % ROUNDS_PER_WARNING == 0) {
        LOG.warn("The views of window {} still wait for groups {}", window, groups);
      }
      List<Long> ids = List.copyOf(Lists.transform(views, View::id));
      unreadable = List.of();
      relay
          .answer(new Gather(window, groups, ids, HOPS), views)
          .thenApply(reply -> take(reply, groups))
          .exceptionally(failure -> groups)
          .thenAccept(rest -> areAway(rest).thenAccept(isLast -> goOn(rest, isLast)));
    }

    /** Whether to ask for none of them again. */
    private CompletableFuture<Boolean> areAway(List<Integer> rest) {
      long ageMs = context.timeMs() - context.layout().endOf(window);
      if (rest.isEmpty() || !mayGoOn || ageMs < Math.min(PATIENCE_MS, context.retentionMs() / 2)) {
        return completedFuture(rest.isEmpty());
      }
      return absentGroups()
          .thenApply(
              lacking ->
                  rest.stream().allMatch(one -> lacking.contains(one) || unreadable.contains(one)))
          .exceptionally(unknown -> false);
    }

    /** Returns the groups that are still to come. */
    private List<Integer> take(Gathered reply, List<Integer> asked) {
      unreadable = reply.unreadable;
      if (!reply.groups.isEmpty()) {
        got.add(ViewSummaries.fromBytes(reply.summaries));
      }
      if (!reply.gone.isEmpty()) {
        LOG.warn(
            "Views lack groups {} of window {}, whose events have expired or are lost",
            reply.gone,
            window);
      }
      return asked.stream()
          .filter(group -> !reply.groups.contains(group) && !reply.gone.contains(group))
          .toList();
    }

    private void goOn(List<Integer> rest, boolean isLast) {
      long bytes = got.stream().mapToLong(ViewSummaries::heapBytes).sum();
      if (!isLast && (got.size() < 2 || bytes < relay.memory.roomBytes() / 2)) {
        term.schedule(RETRY_PAUSE_MS, () -> ask(rest));
        return;
      }
      relay
          .memory
          .merge(List.copyOf(got))
          .whenComplete(
              (merged, failure) -> {
                if (failure != null && Loans.isShortage(failure)) {
                  term.schedule(RETRY_PAUSE_MS, () -> goOn(rest, isLast));
                } else if (failure != null) {
                  all.completeExceptionally(failure);
                } else if (isLast) {
                  all.complete(new Folded(merged, rest));
                } else {
                  got.clear();
                  got.add(merged);
                  goOn(rest, false);
                }
              });
    }
  }

  /** Whether a log has shown that what was asked for will never come. */
  static boolean isGone(Throwable failure) {
    return LostEntries.in(failure) != null || Retry.asRefusal(failure).status() == Refusal.EXPIRED;
  }
}
