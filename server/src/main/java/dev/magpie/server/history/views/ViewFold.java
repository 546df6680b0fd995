package dev.magpie.server.history.views;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.result.fold.NodeFold;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds the views of a published window, from the groups that its result has. The question names
 * the views, so no owner needs to have known of them in time. Thread-safe.
 */
final class ViewFold {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFold.class);

  /** A node answers with those of its own parts that are ready in this time. */
  private static final long PART_WAIT_MS = 500;

  private static final long TIMEOUT_PER_HOP_MS = 1500;
  private static final long RETRY_PAUSE_MS = 100;

  /** A group that has given no part for so long is asked only once for each window. */
  private static final long PATIENCE_MS = 60_000;

  /** {@code hops} is how often it may still be passed on. */
  @Peers.Named("views.fold")
  record Gather(long window, List<Integer> groups, List<Long> views, int hops)
      implements Peers.BulkyRequest<Gathered> {}

  /** {@code gone} are the groups that can never give this window. */
  @SuppressWarnings("ArrayRecordComponent")
  record Gathered(byte[] summaries, List<Integer> groups, List<Integer> gone) {}

  private record Head(long events, List<Integer> missingShards) {}

  private final Context context;
  private final Loop loop;
  private final ResultFeed feed;
  private final Groups groups;
  private final ViewCatalog catalog;
  private final ViewParts parts;
  // By group, since when it has owed a part to this node as the publisher.
  private final Map<Integer, Long> owedSinceMs = new ConcurrentHashMap<>();
  private volatile long definedThrough = Long.MIN_VALUE;

  ViewFold(
      Context context,
      Loop loop,
      ResultFeed feed,
      Groups groups,
      ViewCatalog catalog,
      ViewParts parts) {
    this.context = context;
    this.loop = loop;
    this.feed = feed;
    this.groups = groups;
    this.catalog = catalog;
    this.parts = parts;
    context.peers().serve(Gather.class, this::answer);
  }

  /** One window at a time. After a failure, it may be asked for again. */
  CompletableFuture<ViewSummaries> fold(long window, OwnerTerm term) {
    return definitionsFor(window)
        .thenCompose(known -> feed.read(window, window))
        .thenComposeAsync(
            json -> fold(window, term, Json.read(json.get(0), Head.class), catalog.knownViews()),
            context.compute())
        .exceptionallyCompose(
            failure ->
                isGone(failure)
                    ? completedFuture(ViewSummaries.NONE)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A view that was confirmed before a result has that window. One vote serves a backlog. */
  private CompletableFuture<?> definitionsFor(long window) {
    long published = feed.latest();
    return window <= definedThrough
        ? completedFuture(null)
        : catalog.latest().thenRun(() -> definedThrough = published);
  }

  private CompletableFuture<ViewSummaries> fold(
      long window, OwnerTerm term, Head result, List<View> views) {
    Layout layout = context.layout();
    ShardSet missing = ShardSet.of(result.missingShards.stream().mapToInt(s -> s).toArray());
    ShardSet shards =
        ShardSet.of(missing.missing(layout.shards()).stream().mapToInt(s -> s).toArray());
    if (result.events == 0 && shards.size() > 0) {
      return completedFuture(ViewSummaries.empty(views, window, window, shards, layout.shards()));
    }
    List<Integer> included =
        IntStream.range(0, layout.groups())
            .filter(group -> shards.contains(layout.firstShardOf(group)))
            .boxed()
            .toList();
    included.forEach(group -> owedSinceMs.putIfAbsent(group, loop.nowMs()));
    CompletableFuture<ViewSummaries> all = new CompletableFuture<>();
    List<Long> ids = List.copyOf(Lists.transform(views, View::id));
    pursue(new Gather(window, included, ids, 2), term, new ArrayList<>(), all);
    return all;
  }

  /** Each round asks only for what the earlier ones lacked, so no group counts twice. */
  private void pursue(
      Gather ask, OwnerTerm term, List<ViewSummaries> got, CompletableFuture<ViewSummaries> all) {
    CompletableFuture<Void> round =
        answer(ask)
            .thenAcceptAsync(
                reply -> {
                  got.add(ViewSummaries.fromBytes(reply.summaries));
                  List<Integer> rest = new ArrayList<>(ask.groups);
                  rest.removeAll(reply.groups);
                  reply.groups.forEach(owedSinceMs::remove);
                  int lacking = rest.size();
                  rest.removeAll(reply.gone);
                  rest.removeIf(g -> loop.nowMs() - owedSinceMs.getOrDefault(g, 0L) > PATIENCE_MS);
                  if (rest.size() < lacking) {
                    LOG.warn("The views of window {} lack some groups", ask.window);
                  }
                  if (rest.isEmpty()) {
                    all.complete(ViewSummaries.merge(got));
                  } else {
                    Gather next = new Gather(ask.window, rest, ask.views, ask.hops);
                    term.schedule(RETRY_PAUSE_MS, () -> pursue(next, term, got, all));
                  }
                },
                context.compute());
    Futures.passFailure(round, all);
  }

  /** A new publisher begins with all its patience. */
  void reset() {
    owedSinceMs.clear();
  }

  private CompletableFuture<Gathered> answer(Gather ask) {
    List<CompletableFuture<Gathered>> relayed = new ArrayList<>();
    List<Integer> own = ask.groups.stream().filter(groups::runs).toList();
    List<Integer> elsewhere = ask.groups.stream().filter(group -> !own.contains(group)).toList();
    for (NodeFold.Errand errand : NodeFold.errandsFor(elsewhere, context.directory().view())) {
      if (ask.hops > 0 && !errand.node().id().equals(context.self())) {
        Gather onward = new Gather(ask.window, errand.groups(), ask.views, ask.hops - 1);
        String address = errand.node().peerAddress();
        relayed.add(context.peers().ask(address, onward, ask.hops * TIMEOUT_PER_HOP_MS));
      }
    }
    CompletableFuture<List<View>> views = catalog.find(ask.views);
    List<CompletableFuture<ViewSummaries>> made =
        own.stream()
            .map(group -> views.thenCompose(found -> parts.partOf(group, ask.window, found)))
            .toList();
    return Futures.doneOrAfter(Futures.all(made), loop, PART_WAIT_MS)
        .thenCompose(waited -> Futures.all(relayed))
        .handleAsync((all, someFailed) -> foldReady(own, made, relayed), context.compute());
  }

  private Gathered foldReady(
      List<Integer> own,
      List<CompletableFuture<ViewSummaries>> made,
      List<CompletableFuture<Gathered>> relayed) {
    List<ViewSummaries> ready = new ArrayList<>();
    List<Integer> included = new ArrayList<>();
    List<Integer> gone = new ArrayList<>();
    for (int i = 0; i < own.size(); i++) {
      CompletableFuture<ViewSummaries> part = made.get(i);
      if (part.isDone() && !part.isCompletedExceptionally()) {
        ready.add(part.join());
        included.add(own.get(i));
      } else if (part.handle((any, fault) -> fault != null && isGone(fault)).getNow(false)) {
        gone.add(own.get(i));
      }
    }
    for (CompletableFuture<Gathered> reply : relayed) {
      if (!reply.isCompletedExceptionally()) {
        ready.add(ViewSummaries.fromBytes(reply.join().summaries));
        included.addAll(reply.join().groups);
        gone.addAll(reply.join().gone);
      }
    }
    long maxBytes = LargeSummaries.maxBytes(context.heap());
    return new Gathered(ViewSummaries.merge(ready).within(maxBytes).toBytes(), included, gone);
  }

  private static boolean isGone(Throwable failure) {
    return LostEntries.in(failure) != null
        || LargeSummaries.isBeyondHeap(failure)
        || Retry.asRefusal(failure).status() == Refusal.EXPIRED;
  }
}
