package dev.magpie.server.history.rollup;

import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.RangeSummary;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A range's summary itself, for a backup. */
record SummaryQuestion(WindowRuns span) implements Question {
  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    RangeMerger merger = new RangeMerger(context);
    return walk.forEach(span.parts(Hours.of(context)), merger::add)
        .thenApply(
            done -> {
              if (merger.isEmpty()) {
                return new StoredSummary(span.from(), span.to(), span.missing(List.of()), null);
              }
              RangeSummary all = SummaryWriter.fit(merger.fold());
              return new StoredSummary(
                  all.from(), all.to(), span.missing(all.gaps()), all.toBytes());
            })
        .thenApply(stored -> Answer.of(stored));
  }
}
