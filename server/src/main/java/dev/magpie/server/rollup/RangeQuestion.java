package dev.magpie.server.rollup;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.publish.Results;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.counter.TopKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The top merchants and the percentiles of a range. */
record RangeQuestion(Span span) implements Question<Rollup> {
  /** Parts beyond this are folded before more are read. A day of 16 regions has half as much. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  @Override
  public Class<Rollup> answerType() {
    return Rollup.class;
  }

  @Override
  public CompletableFuture<Rollup> answer(Context context, Reading reading) {
    List<RangeSummary> parts = new ArrayList<>();
    return reading
        .forEach(
            span.blocks(context.firstWindow(), Block.MAX_LEVEL),
            part -> {
              parts.add(part);
              if (parts.stream().mapToLong(RangeSummary::heapBytes).sum() > MAX_HELD_BYTES) {
                RangeSummary soFar = RangeSummary.fold(parts, context.foldSettings());
                parts.clear();
                parts.add(soFar);
              }
            })
        .thenApply(done -> rollupOf(context, parts));
  }

  @Override
  public long bytesOf(Rollup rollup) {
    return 20_000 + 400L * rollup.regions().size() + Span.bytesOf(rollup.missing());
  }

  private Rollup rollupOf(Context context, List<RangeSummary> parts) {
    RangeSummary root =
        parts.isEmpty()
            ? RangeSummary.unknown(context.foldSettings(), span.from())
            : RangeSummary.fold(parts, context.foldSettings());
    List<Rollup.Missing> missing = span.missing(parts.isEmpty() ? List.of() : root.gaps());
    TopKeys top = root.top(WindowResult.TOP);
    Layout layout = context.layout();
    return new Rollup(
        span.from(),
        span.to(),
        layout.startOf(span.from()),
        layout.endOf(span.to()),
        Rollup.statusOf(missing),
        Rollup.windowsOf(span.from(), span.to(), missing),
        missing,
        root.events(),
        root.redated(),
        Results.merchantsOf(top.entries()),
        top.unlistedUpper(),
        Results.regionsOf(root));
  }
}
