package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.RedatedWindows;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.history.rollup.Step;
import dev.magpie.server.history.rollup.WindowRuns;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.view.Scanned;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers queries over the saved events, and scans for those of other nodes. Thread-safe. */
public final class Queries {
  /** Less than the time for which the command waits. */
  private static final long MAX_MS = 25_000;

  /** Even the smallest heap gives the scans this much for summaries, and the folds as well. */
  static final long MIN_BYTES = 4 << 20;

  public static final int MAX_RUNNING = 16;

  /** Of one query. The last names the shards whose windows expire under it, and goes on. */
  private static final int MAX_RUNS = 4;

  private record Query<T>(
      long from,
      long to,
      EventFilter filter,
      @Nullable List<String> by,
      LongConsumer room,
      BiFunction<QueryRun.Covered, Scanned, T> toAnswer,
      CompletableFuture<T> answer) {}

  private final Context context;
  private final Loop loop;
  private final Executor threads;
  private final ResultFeed feed;
  private final RestoredPast past;
  private final Rollups rollups;
  private final Semaphore running = new Semaphore(MAX_RUNNING);
  private final QueryMemory foldMemory;
  private final Loans.Line foldLine;

  /** The loop gets only short tasks, and {@code readers} runs the long ones on those threads. */
  public Queries(
      Context context,
      Loop loop,
      ScanThreads threads,
      Executor readers,
      ResultFeed feed,
      RestoredPast past,
      Rollups rollups,
      Loans loans) {
    this.rollups = rollups;
    this.context = context.withCompute(threads.executor());
    this.loop = loop;
    this.threads = readers;
    this.feed = feed;
    this.past = past;
    long bytes = context.heap().queries();
    long foldBytes = Math.max(MIN_BYTES, bytes / 4);
    this.foldMemory = new QueryMemory(foldBytes);
    // Parts that wait for a thread take as much again.
    this.foldLine = loans.line(2 * foldBytes, loop);
    new Scans(context, loop, new ScanThreads(this.threads, threads.count()), bytes * 3 / 4, loans)
        .serve();
  }

  /** Both ends are included. Complete or cancel the future to stop the query on all nodes. */
  public CompletableFuture<QueryAnswer> ask(
      long from, long to, EventFilter filter, LatencyQuestion latencies) {
    return ask(
        from,
        to,
        filter,
        null,
        noViews -> {},
        (covered, root) -> answerOf(covered, filter, root.summary(), latencies));
  }

  /** The same for a breakdown. {@code room} is told what its rows will take, and may refuse. */
  public CompletableFuture<BreakdownAnswer> split(
      long from,
      long to,
      BreakdownQuestion question,
      LatencyQuestion latencies,
      LongConsumer room) {
    SplitRun.Scanner scanner = (filter, by) -> find(from, to, filter, by, room);
    return new SplitRun(question, latencies, scanner, room, threads, new CompletableFuture<>())
        .start();
  }

  /** The rows of a scan, to be joined with those of views. Fail the future to stop the work. */
  public CompletableFuture<Share> share(
      long from, long to, EventFilter filter, List<String> by, LongConsumer room) {
    return ask(
        from,
        to,
        filter,
        by,
        room,
        (covered, root) -> Share.ofScan(foundOf(covered, filter, root), by));
  }

  private CompletableFuture<SplitRun.Found> find(
      long from, long to, EventFilter filter, @Nullable List<String> by, LongConsumer room) {
    return ask(from, to, filter, by, room, (covered, root) -> foundOf(covered, filter, root));
  }

  private SplitRun.Found foundOf(QueryRun.Covered covered, EventFilter filter, Scanned root) {
    return new SplitRun.Found(factsOf(covered, filter, root.summary()), root);
  }

  private <T> CompletableFuture<T> ask(
      long from,
      long to,
      EventFilter filter,
      @Nullable List<String> by,
      LongConsumer room,
      BiFunction<QueryRun.Covered, Scanned, T> toAnswer) {
    WindowRuns.checkStart(from, context.layout());
    Loans.Loan loan = foldLine.draw();
    if (!running.tryAcquire()) {
      loan.close();
      throw Refusal.overloaded("this node is running " + MAX_RUNNING + " queries already");
    }
    CompletableFuture<T> answer = new CompletableFuture<>();
    Query<T> query = new Query<>(from, to, filter, by, room, toAnswer, answer);
    answer.whenComplete(
        (value, failure) -> {
          running.release();
          loan.close();
        });
    loan.whenRecalled().whenComplete((never, why) -> answer.completeExceptionally(why));
    Futures.doneOrAfter(answer, loop, MAX_MS)
        .thenRun(() -> answer.completeExceptionally(tooSlow()));
    // "Not published" is never said from a view that may lag.
    loop.after(
        (to <= feed.latest() ? completedFuture(to) : feed.confirmedLatest())
            .thenCompose(
                latest ->
                    past.lookFor(from)
                        .thenCompose(
                            first ->
                                rollups
                                    .findRedated(from, to, filter.datedByEvent())
                                    .thenComposeAsync(
                                        redated -> run(query, redated, first, latest, MAX_RUNS),
                                        loop))),
        answer::complete,
        failure -> answer.completeExceptionally(Retry.asRefusal(failure)));
    return answer;
  }

  private <T> CompletableFuture<T> run(
      Query<T> query, RedatedWindows redated, long first, long latest, int runsLeft) {
    PartFold fold = new PartFold(context, threads, foldMemory, query.room);
    CompletableFuture<Void> ended = new CompletableFuture<>();
    ended.thenRun(fold::close);
    query.answer.whenComplete((value, failure) -> ended.complete(null));
    return new QueryRun(
            context,
            loop,
            feed,
            query.filter,
            query.by,
            new Rollup.Windows(query.from, query.to),
            redated,
            fold,
            ended::isDone,
            runsLeft > 1)
        .scan(first, latest, marked -> concerning(query.filter, marked))
        .thenCompose(
            covered ->
                fold.root().thenApplyAsync(root -> query.toAnswer.apply(covered, root), threads))
        .exceptionallyComposeAsync(
            failure -> {
              ended.complete(null);
              return Loop.cause(failure) instanceof QueryRun.Overtaken
                  ? run(query, redated, first, latest, runsLeft - 1)
                  : CompletableFuture.failedFuture(failure);
            },
            loop);
  }

  /** See {@link QueryRun#datesIn}. They may be of any time. The summary is of all that was read. */
  <T> CompletableFuture<T> datesIn(
      RangeSummary.Gap gap, BiFunction<ScannedDates, QuerySummary, T> outcome) {
    PartFold fold = new PartFold(context, threads, foldMemory, noViews -> {});
    CompletableFuture<T> found = new CompletableFuture<>();
    found.whenComplete((late, failure) -> fold.close());
    Rollup.Windows anyTime = new Rollup.Windows(Long.MIN_VALUE, Long.MAX_VALUE);
    QueryRun run =
        new QueryRun(
            context,
            loop,
            feed,
            EventFilter.ALL,
            null,
            anyTime,
            RedatedWindows.NONE,
            fold,
            found::isDone,
            false);
    loop.after(
        completedFuture(gap)
            .thenComposeAsync(run::datesIn, loop)
            .thenCompose(
                late -> fold.root().thenApply(root -> outcome.apply(late, root.summary()))),
        found::complete,
        found::completeExceptionally);
    return found;
  }

  /** Only the summaries say which sources a mark is owed to. Without them, every mark stays. */
  private CompletableFuture<List<Run>> concerning(EventFilter filter, List<Run> marked) {
    if (marked.isEmpty() || !filter.conditions().containsKey(Conditions.SOURCE)) {
      return completedFuture(marked);
    }
    long last = marked.get(marked.size() - 1).to();
    return completedFuture(marked.get(0).from())
        .thenCompose(first -> rollups.publishedFacts(first, last, Step.WHOLE, filter.conditions()))
        .handle(
            (facts, failure) ->
                failure != null || !facts.whole().missing().isEmpty()
                    ? marked
                    : facts.whole().cutShort().stream()
                        .flatMap(run -> RangeSummary.within(marked, run.from(), run.to()).stream())
                        .toList());
  }

  private static Refusal tooSlow() {
    // Not 503, which would have clients repeat the whole scan.
    return Refusal.invalid(
        "to",
        "ends a range that takes over %d s to scan; ask for a shorter one"
            .formatted(MAX_MS / 1000));
  }

  /** For so many further events, each of which may be anyone's. */
  private static TopKeys widened(TopKeys top, long events) {
    return events == 0
        ? top
        : new TopKeys(
            top.entries().stream()
                .map(key -> new KeyCount(key.key(), key.lower(), key.upper() + events, false))
                .toList(),
            top.unlistedUpper() + events);
  }

  private RangeFacts factsOf(QueryRun.Covered covered, EventFilter filter, QuerySummary root) {
    WindowRuns span = covered.span();
    List<RangeSummary.Run> cutShort = new ArrayList<>(covered.cutShort());
    List<RangeSummary.Run> markedByRestore = past.cutShort(span.keptFrom(), span.keptEnd() - 1);
    cutShort.addAll(markedByRestore);
    return new RangeFacts(
        span.from(),
        span.to(),
        context.layout().startOf(span.from()),
        context.layout().endOf(span.to()),
        span.missing(covered.gaps()),
        WindowRuns.windowsOf(RangeSummary.union(cutShort)),
        WindowRuns.windowsOf(covered.hiding()),
        covered.late(),
        covered.lateIsExact() && markedByRestore.isEmpty(),
        covered.unread() + (filter.datedByEvent() ? 0 : covered.lateAfter()),
        0,
        filter.datedByEvent()
            ? 0
            : Math.max(0, root.redated() - covered.late() + covered.lateAfter()),
        root.sampled(),
        0,
        root.doubts().total(),
        // A scan does not look for early events unless it counts them.
        false);
  }

  private QueryAnswer answerOf(
      QueryRun.Covered covered, EventFilter filter, QuerySummary root, LatencyQuestion latencies) {
    RangeFacts range = factsOf(covered, filter, root);
    TopKeys merchants = widened(root.topMerchants(WindowResult.TOP), covered.unread());
    TopKeys sources = widened(root.topSources(WindowResult.TOP), covered.unread());
    LatencyQuestion.Answer timed = latencies.answer(root);
    return new QueryAnswer(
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
        Results.merchantsOf(merchants, root.sampled(), root.doubts()::leastOfMerchant),
        merchants.unlistedUpper(),
        Results.merchantsOf(sources, root.sampled(), root.doubts()::leastOfSource).stream()
            .map(
                line ->
                    new QueryAnswer.Source(
                        line.merchant(), line.count(), line.lower(), line.upper(), line.certain()))
            .toList(),
        sources.unlistedUpper(),
        timed.regions(),
        timed.all());
  }
}
