package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.view.Scanned;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The scans for one breakdown. Rows for a million merchants would take twelve times as long as a
 * query. So a query first names the largest and bounds the others, and only those are split.
 */
record SplitRun(
    BreakdownQuestion question,
    LatencyQuestion latencies,
    Scanner scanner,
    LongConsumer room,
    Executor threads,
    CompletableFuture<BreakdownAnswer> answer) {
  interface Scanner {
    /** Without keys it is a query. */
    CompletableFuture<Found> scan(EventFilter filter, @Nullable List<String> by);
  }

  record Found(RangeFacts range, Scanned root) {}

  CompletableFuture<BreakdownAnswer> start() {
    CompletableFuture<BreakdownAnswer> made =
        question.splitsAllMerchants()
            ? scan(question.filter(), null).thenComposeAsync(this::splitLargest, threads)
            : splitAll();
    Futures.passFailure(made.thenAccept(answer::complete), answer);
    return answer;
  }

  private CompletableFuture<Found> scan(EventFilter filter, @Nullable List<String> by) {
    CompletableFuture<Found> found = scanner.scan(filter, by);
    answer.whenComplete((value, failure) -> found.cancel(false));
    return found;
  }

  private CompletableFuture<BreakdownAnswer> splitAll() {
    return scan(question.filter(), question.by())
        .thenApplyAsync(all -> question.answerOf(all.range, rowsOf(all)), threads);
  }

  private CompletableFuture<BreakdownAnswer> splitLargest(Found all) {
    QuerySummary counted = all.root.summary();
    TopKeys top = counted.topMerchants(View.DEFAULT_ROWS);
    Set<String> names = top.entries().stream().map(KeyCount::name).collect(toSet());
    if (names.isEmpty() || counted.topMerchants(BreakdownQuestion.MAX_ROWS).unlistedUpper() == 0) {
      return splitAll();
    }
    return scan(question.filter().ofMerchants(names), question.by())
        .thenComposeAsync(
            some -> {
              BreakdownAnswer.Table rows =
                  rowsOf(some).among(counted.events(), top.unlistedUpper());
              // If a window has come or gone in between, the two do not speak of the same events.
              return some.range.missing().equals(all.range.missing())
                  ? completedFuture(question.answerOf(all.range, rows))
                  : splitAll();
            },
            threads);
  }

  private BreakdownAnswer.Table rowsOf(Found found) {
    return ViewAnswers.ofScan(question, found.range, found.root.view(), latencies, room);
  }
}
