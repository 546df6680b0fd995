package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.rollup.WindowRuns;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Reads from their results which windows were cut short. A window whose result is gone counts as
 * one, since nothing shows that it was not. A partial result does not speak for the groups that it
 * lacks, so their seals decide.
 */
final class CutShortWindows {
  private record Verdict(boolean cutShort, boolean partial, long events) {}

  private final ResultFeed feed;
  private final Loop loop;
  private final Executor threads;
  private final BooleanSupplier hasEnded;
  private final long end;
  // Events may be kept for longer than their results.
  private final List<Run> withoutResults;
  // Those of the windows that are not shown to be whole.
  private final Map<Long, Verdict> verdicts = new TreeMap<>();
  private final CompletableFuture<CutShortWindows> outcome = new CompletableFuture<>();
  private long next;

  private CutShortWindows(
      WindowRuns span, ResultFeed feed, Loop loop, Executor threads, BooleanSupplier hasEnded) {
    this.feed = feed;
    this.loop = loop;
    this.threads = threads;
    this.hasEnded = hasEnded;
    this.end = span.keptEnd();
    this.next = Math.max(span.keptFrom(), Math.min(end, feed.oldestKept()));
    this.withoutResults =
        RangeSummary.within(List.of(new Run(span.keptFrom(), next - 1)), span.keptFrom(), end);
  }

  /** Call it on the loop. It completes there, or never if the query ends before. */
  static CompletableFuture<CutShortWindows> in(
      WindowRuns span, ResultFeed feed, Loop loop, Executor threads, BooleanSupplier hasEnded) {
    CutShortWindows search = new CutShortWindows(span, feed, loop, threads, hasEnded);
    search.take(List.of());
    return search.outcome;
  }

  List<Run> runs(ScannedSeals seals) {
    List<Run> runs = new ArrayList<>(withoutResults);
    verdicts.forEach(
        (window, verdict) -> {
          if (verdict.cutShort || seals.cutShort(window, verdict.events)) {
            RangeSummary.extendRuns(runs, List.of(new Run(window, window)));
          }
        });
    return runs;
  }

  private void take(List<Verdict> read) {
    for (Verdict verdict : read) {
      if (verdict.cutShort || verdict.partial) {
        verdicts.put(next, verdict);
      }
      next++;
    }
    if (next >= end) {
      outcome.complete(this);
    } else if (!hasEnded.getAsBoolean()) {
      loop.after(
          completedFuture(next)
              .thenCompose(window -> feed.read(window, end - 1))
              .thenApplyAsync(
                  results -> results.stream().map(CutShortWindows::verdictOf).toList(), threads),
          this::take,
          this::failed);
    }
  }

  private static Verdict verdictOf(byte[] result) {
    Lacks lacks = WindowResult.lacksIn(result);
    boolean partial = !lacks.missing().isEmpty();
    long events = partial ? ownEventsOf(Json.read(result, WindowResult.class)) : 0;
    return new Verdict(!lacks.cutShort().isEmpty(), partial, events);
  }

  private static long ownEventsOf(WindowResult result) {
    return result.events() - result.redatedEvents();
  }

  private void failed(Throwable failure) {
    if (Retry.asRefusal(failure).status() == Refusal.EXPIRED) {
      take(List.of(new Verdict(true, false, 0)));
    } else {
      outcome.completeExceptionally(failure);
    }
  }
}
