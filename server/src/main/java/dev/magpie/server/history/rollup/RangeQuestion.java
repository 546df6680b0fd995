package dev.magpie.server.history.rollup;

import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.counter.TopKeys;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The top merchants and the percentiles of a range. */
record RangeQuestion(WindowRuns span, LatencyQuestion latencies) implements Question {
  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    RangeMerger merger = new RangeMerger(context);
    return new RangeDoubt(context, span, Grid.whole(span, Hours.of(context)), Set.of())
        .read(walk, later, (part, step) -> merger.add(part))
        .thenCompose(
            doubt -> {
              RangeSummary root =
                  merger.isEmpty()
                      ? RangeSummary.unknown(context.foldSettings(), span.from())
                      : merger.fold();
              return publishedRegions(root, walk)
                  .thenApply(
                      published ->
                          rollupOf(doubt.whole().facts(), root, latencies.answer(root, published)));
            })
        .thenApply(rollup -> Answer.of(rollup, rollup.lacks()));
  }

  /** A range of one window says what its result does, even if its summary was stored with less. */
  private CompletableFuture<List<WindowResult.Region>> publishedRegions(
      RangeSummary root, ArchiveWalk walk) {
    return span.from() == span.to() && !root.hasAllRanks()
        ? walk.resultOf(span.from()).thenApply(WindowResult::regions)
        : CompletableFuture.completedFuture(List.of());
  }

  private static Rollup rollupOf(
      RangeFacts range, RangeSummary root, LatencyQuestion.Answer timed) {
    TopKeys top = root.top(WindowResult.TOP);
    return new Rollup(
        range.from(),
        range.to(),
        range.startMs(),
        range.endMs(),
        range.status(),
        range.windows(),
        range.missing(),
        range.cutShort(),
        range.lateHiddenIn(),
        root.events(),
        root.redated(),
        range.lateEvents(),
        range.lateEventsExact(),
        root.sampled(),
        root.failures().total(),
        Results.merchantsOf(top, root.sampled(), root.doubts()::leastOfMerchant),
        top.unlistedUpper(),
        timed.regions(),
        timed.all());
  }
}
