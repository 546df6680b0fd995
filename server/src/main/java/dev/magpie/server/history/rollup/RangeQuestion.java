package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.counter.TopKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The top merchants and the percentiles of a range. */
record RangeQuestion(WindowRuns span, LatencyQuestion latencies) implements Question {
  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    RangeMerger merger = new RangeMerger(context);
    LateTally late = new LateTally(span, context.layout().windowMs(), merchant -> false);
    return walk.forEach(
            span.parts(Hours.of(context)),
            part -> {
              merger.add(part);
              late.add(part);
            })
        .thenCompose(
            done -> {
              boolean empty = merger.isEmpty();
              RangeSummary root =
                  empty ? RangeSummary.unknown(context.foldSettings(), span.from()) : merger.fold();
              List<Missing> missing = span.missing(empty ? List.of() : root.gaps());
              return publishedRegions(root, walk)
                  .thenCombine(
                      later.thenAccept(late::finish),
                      (published, finished) ->
                          rollupOf(
                              context, root, missing, late, latencies.answer(root, published)));
            })
        .thenApply(rollup -> Answer.of(rollup, rollup.missing(), rollup.cutShort()));
  }

  /** A range of one window says what its result does, even if its summary was stored with less. */
  private CompletableFuture<List<WindowResult.Region>> publishedRegions(
      RangeSummary root, ArchiveWalk walk) {
    return span.from() == span.to() && !root.hasAllRanks()
        ? walk.resultOf(span.from()).thenApply(WindowResult::regions)
        : CompletableFuture.completedFuture(List.of());
  }

  private Rollup rollupOf(
      Context context,
      RangeSummary root,
      List<Missing> missing,
      LateTally late,
      LatencyQuestion.Answer timed) {
    TopKeys top = root.top(WindowResult.TOP);
    Layout layout = context.layout();
    return new Rollup(
        span.from(),
        span.to(),
        layout.startOf(span.from()),
        layout.endOf(span.to()),
        Rollup.statusOf(missing),
        span.windowsWithout(missing),
        missing,
        WindowRuns.windowsOf(late.cutShort()),
        root.events(),
        root.redated(),
        late.events(),
        late.isExact(),
        root.sampled(),
        root.failures().total(),
        Results.merchantsOf(top, root.sampled(), root.doubts()::leastOfMerchant),
        top.unlistedUpper(),
        timed.regions(),
        timed.all());
  }
}
