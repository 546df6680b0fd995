package dev.magpie.server.pipeline.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.pipeline.publish.LargeSummaries;
import dev.magpie.server.pipeline.publish.SummaryWriter;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Folds one period for the history. Unlike a reader, it takes as long as it must, and holds as few
 * parts at a time as this node's memory demands. Belongs to the archive's loop.
 */
final class PeriodFold {
  private final Archive archive;
  private final RangeMerger merger;
  private boolean tooLarge;

  private PeriodFold(Context context, Archive archive) {
    this.archive = archive;
    this.merger = RangeMerger.forHistory(context);
  }

  /**
   * Empty if it is too large for this node. An hour has a gap for the windows that have expired, as
   * after an upgrade from 0.3.
   */
  static CompletableFuture<Optional<RangeSummary>> of(
      Period period, Context context, Archive archive) {
    PeriodFold fold = new PeriodFold(context, archive);
    List<? extends LoggedRange> parts = period.children();
    long keptFrom = Math.min(archive.oldestKept(), period.to() + 1);
    if (period.level() == 0 && keptFrom > period.from()) {
      fold.add(
          RangeSummary.empty(
              context.foldSettings(),
              new RangeSummary.Gap(period.from(), keptFrom - 1, ShardSet.of())));
      parts = Block.cover(keptFrom - context.firstWindow(), period.end(), Block.MAX_LEVEL);
    }
    return fold.addAll(parts)
        .thenApply(
            done ->
                fold.tooLarge
                    ? Optional.<RangeSummary>empty()
                    : Optional.of(SummaryWriter.fit(fold.merger.fold()))
                        .filter(all -> all.heapBytes() <= LargeSummaries.maxBytes(context.heap())));
  }

  private CompletableFuture<Void> addAll(List<? extends LoggedRange> parts) {
    if (parts.isEmpty() || tooLarge) {
      return completedFuture(null);
    }
    return archive
        .find(parts.subList(0, 1))
        .thenCompose(
            found -> {
              found.get(0).ifPresent(this::add);
              return addAll(found.get(0).isPresent() ? List.of() : parts.get(0).children());
            })
        .thenCompose(done -> addAll(parts.subList(1, parts.size())));
  }

  private void add(RangeSummary part) {
    try {
      merger.add(part);
    } catch (Refusal beyondMemory) {
      tooLarge = true;
    }
  }
}
