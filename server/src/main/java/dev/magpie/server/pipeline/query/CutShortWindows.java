package dev.magpie.server.pipeline.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.pipeline.publish.ResultFeed;
import dev.magpie.server.pipeline.rollup.WindowRuns;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Reads from their results which windows were cut short. A window whose result is gone counts as
 * one, since nothing shows that it was not.
 */
final class CutShortWindows {
  private final ResultFeed feed;
  private final Loop loop;
  private final Executor threads;
  private final BooleanSupplier hasEnded;
  private final long end;
  private final List<Run> runs = new ArrayList<>();
  private final CompletableFuture<List<Run>> outcome = new CompletableFuture<>();
  private long next;

  private CutShortWindows(
      WindowRuns span, ResultFeed feed, Loop loop, Executor threads, BooleanSupplier hasEnded) {
    this.feed = feed;
    this.loop = loop;
    this.threads = threads;
    this.hasEnded = hasEnded;
    this.next = span.keptFrom();
    this.end = span.keptEnd();
  }

  /** Call it on the loop. It completes there, or never if the query ends before. */
  static CompletableFuture<List<Run>> in(
      WindowRuns span, ResultFeed feed, Loop loop, Executor threads, BooleanSupplier hasEnded) {
    CutShortWindows search = new CutShortWindows(span, feed, loop, threads, hasEnded);
    search.take(List.of());
    return search.outcome;
  }

  private void take(List<Boolean> verdicts) {
    for (boolean cutShort : verdicts) {
      RangeSummary.extendRuns(runs, cutShort ? List.of(new Run(next, next)) : List.of());
      next++;
    }
    if (next >= end) {
      outcome.complete(runs);
    } else if (!hasEnded.getAsBoolean()) {
      loop.after(
          completedFuture(next)
              .thenCompose(window -> feed.read(window, end - 1))
              .thenApplyAsync(
                  results -> results.stream().map(CutShortWindows::isCutShort).toList(), threads),
          this::take,
          this::failed);
    }
  }

  private static boolean isCutShort(byte[] result) {
    return !WindowResult.lacksIn(result).cutShort().isEmpty();
  }

  private void failed(Throwable failure) {
    if (Retry.asRefusal(failure).status() == Refusal.EXPIRED) {
      take(List.of(true));
    } else {
      outcome.completeExceptionally(failure);
    }
  }
}
