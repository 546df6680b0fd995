package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.server.group.state.UnpublishedLate;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Asks the groups' owners for the late events that are saved in windows without a result. However
 * many readers ask, an owner gets one question at a time from this node. Thread-safe.
 */
final class UnpublishedWindows {
  private static final long PAUSE_MS = 10;
  private static final long TIMEOUT_MS = 1000;

  private final Context context;
  private final Layout layout;
  private final Loop loop;
  private final ResultFeed feed;
  private final List<SharedQuestion<List<Redated>>> groups;

  UnpublishedWindows(Context context, Loop loop, ResultFeed feed) {
    this.context = context;
    this.layout = context.layout();
    this.loop = loop;
    this.feed = feed;
    this.groups =
        IntStream.range(0, layout.groups())
            .mapToObj(group -> new SharedQuestion<>(loop, PAUSE_MS, () -> askOnce(group)))
            .toList();
  }

  /**
   * Together with the results that this node knows afterwards, these hold every late event of the
   * sources that had a receipt before the call. Some may have been published meanwhile. It never
   * fails: a group that does not tell is a gap.
   *
   * @param sources none stands for all
   */
  CompletableFuture<List<Redated>> redatedOf(Set<String> sources) {
    return Futures.valuesOf(groupsOf(sources).mapToObj(this::ask).toList())
        .thenApply(all -> all.stream().flatMap(List::stream).toList());
  }

  private IntStream groupsOf(Set<String> sources) {
    if (sources.isEmpty()) {
      return IntStream.range(0, layout.groups());
    }
    return sources.stream()
        .mapToInt(layout::rowStartOf)
        .flatMap(row -> IntStream.range(row, row + layout.columns()))
        .map(layout::groupOf)
        .distinct()
        .sorted();
  }

  private CompletableFuture<List<Redated>> ask(int group) {
    return Retry.within(Archive.PATIENCE_MS, loop, groups.get(group)::ask)
        .exceptionally(failure -> List.of(unknown(group)));
  }

  private CompletableFuture<List<Redated>> askOnce(int group) {
    UnpublishedLate.Query query = new UnpublishedLate.Query(group, feed.latest());
    long horizon = LateEvents.horizonOf(layout.windowMs());
    return context
        .askOwner(Context.groupLog(group), query, TIMEOUT_MS)
        .thenCompose(
            reply ->
                (reply.from() - 1 <= feed.latest() ? completedFuture(0L) : feed.confirmedLatest())
                    .thenApplyAsync(
                        known ->
                            reply.windows().stream().map(one -> Redated.of(one, horizon)).toList(),
                        loop));
  }

  private Redated unknown(int group) {
    long from = feed.latest() + 1;
    ShardSet shards = ShardSet.range(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    return Redated.unknown(new Gap(from, Math.max(from, context.currentWindow()) + 1, shards));
  }
}
