package dev.magpie.server.pipeline.rollup;

import static dev.magpie.server.pipeline.rollup.LatencyQuestion.USUAL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.pipeline.publish.LargeSummaries;
import dev.magpie.server.pipeline.publish.ResultFeed;
import dev.magpie.server.pipeline.restore.RestoredPast;
import dev.magpie.server.pipeline.rollup.Asked.Kind;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Answers questions about ranges of windows. Thread-safe.
 *
 * <p>All the work is done on one loop that does nothing else, so readers can take one core at most,
 * and never one of the threads that take events or fold a window. Equal questions share an answer.
 */
public final class Rollups {
  /** Two, so that one can fold while the other waits for storage. */
  private static final int MAX_RUNNING = 2;

  /** A summary lists hardly more merchants. */
  private static final int MAX_REPORTED = 4000;

  public static final int MAX_DAYS = 400;
  public static final int MAX_WAITING = 32;
  static final String BUSY = "this node is busy with other ranges";

  /** It is encoded once, here, however many readers ask or leave without waiting for it. */
  public record Answer(byte[] json, Lacks lacks) {
    /** Lost windows may come back with a node that was given up. */
    private boolean isFinal() {
      return lacks.missing().stream().noneMatch(run -> run.reason().equals(Missing.LOST));
    }

    private long heapBytes() {
      return 500 + json.length + WindowRuns.bytesOf(lacks);
    }
  }

  private final Context context;
  private final Loop loop;
  private final ResultFeed feed;
  private final RestoredPast past;
  private final Archive archive;
  private final PeriodSummaries periods;
  private final LargerNodes larger;

  // These belong to the loop.
  private final Cache<Question<?>, Answer> answers;
  private final Map<Question<?>, CompletableFuture<Answer>> open = new HashMap<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  public Rollups(
      Context context,
      Documents documents,
      Loop loop,
      ResultFeed feed,
      RestoredPast past,
      Loans loans) {
    this.past = past;
    this.answers = Archive.cacheOf(context.heap().answers(), Answer::heapBytes);
    this.context = context;
    this.loop = loop;
    this.feed = feed;
    this.archive = new Archive(context, documents, loop, feed, past, loans);
    this.periods = new PeriodSummaries(context, archive, loop);
    this.larger = new LargerNodes(context, archive, this::askHere);
  }

  /** Stores blocks and trims for as long as this node is the publisher. */
  public void accompany(OwnerTerm publisher) {
    publisher.schedule(
        0, () -> new Archivist(context, publisher, feed, archive, loop, periods).start());
  }

  /** Whether the history from before the cluster's first window may be deleted. */
  public boolean hasRestoredHistoryExpired() {
    return archive.history().horizon(feed.resultsTrimmableBelow()) > context.firstWindow();
  }

  /** Both ends are included. */
  public CompletableFuture<Answer> rollup(long from, long to, LatencyQuestion latencies) {
    return ask(new Asked(Kind.ROLLUP, from, to, latencies));
  }

  /** Each point is at least as long as the step, apart from the first and the last. */
  public CompletableFuture<Answer> history(String merchant, long from, long to, Step leastStep) {
    return ask(new Asked(Kind.MERCHANT, from, to, leastStep, USUAL, merchant, 0));
  }

  public CompletableFuture<Answer> series(
      long from, long to, Step leastStep, LatencyQuestion latencies) {
    return ask(new Asked(Kind.SERIES, from, to, leastStep, latencies, "", 0));
  }

  public CompletableFuture<LatencyBuckets> buckets(long from, long to) {
    return ask(new Asked(Kind.BUCKETS, from, to, USUAL))
        .thenApply(answer -> Json.read(answer.json(), LatencyBuckets.class));
  }

  public CompletableFuture<Answer> report(
      long from, long to, Step step, long merchants, boolean asCsv) {
    if (merchants < 1 || merchants > MAX_REPORTED) {
      throw Refusal.invalid("top", "must be 1 to " + MAX_REPORTED);
    }
    Kind kind = asCsv ? Kind.CSV_REPORT : Kind.REPORT;
    return ask(new Asked(kind, from, to, step, USUAL, "", (int) merchants));
  }

  public CompletableFuture<Answer> summary(long from, long to) {
    return ask(new Asked(Kind.SUMMARY, from, to, USUAL));
  }

  /** In windows. */
  public static long longestRange(Layout layout) {
    return TimeUnit.DAYS.toMillis(MAX_DAYS) / layout.windowMs() + 1;
  }

  private CompletableFuture<Answer> ask(Asked asked) {
    return askHere(asked)
        .exceptionallyComposeAsync(
            failure ->
                LargeSummaries.isBeyondHeap(failure) || Loans.isShortage(failure)
                    ? larger.ask(asked, failure)
                    : CompletableFuture.failedFuture(failure),
            loop);
  }

  private CompletableFuture<Answer> askHere(Asked asked) {
    long from = asked.from();
    long to = asked.to();
    WindowRuns.checkStart(from, context.layout());
    if (to < from || to - from >= longestRange(context.layout())) {
      throw Refusal.invalid(
          "to",
          "must end a range of 1 to %d windows: %d days. This one begins with window %d, at %s"
              .formatted(
                  longestRange(context.layout()),
                  MAX_DAYS,
                  from,
                  Instant.ofEpochMilli(context.layout().startOf(from))));
    }
    // "Not published" is never said from a view that may lag.
    return (to <= feed.latest() ? completedFuture(to) : feed.confirmedLatest())
        .thenCompose(latest -> past.lookFor(from))
        .thenComposeAsync(earliest -> answer(asked), loop);
  }

  /** If windows expire while they are read, a second try names them as expired. */
  private CompletableFuture<Answer> answer(Asked asked) {
    long oldest = archive.oldestKept();
    return share(asked.about(spanOf(asked.from(), asked.to())))
        .exceptionallyCompose(
            failure ->
                archive.oldestKept() > Math.max(asked.from(), oldest)
                    ? share(asked.about(spanOf(asked.from(), asked.to())))
                    : CompletableFuture.failedFuture(failure));
  }

  private WindowRuns spanOf(long from, long to) {
    long first = from < context.firstWindow() ? past.firstWindow() : context.firstWindow();
    WindowRuns span = WindowRuns.of(from, to, first, past.oldestSummary(), feed.latest());
    HistoryLog history = archive.history();
    return history.isKept()
        ? span.withHistory(
            new Hours(context.layout().windowMs(), first), history.horizon(feed.oldestKept()))
        : span;
  }

  private <A> CompletableFuture<Answer> share(Question<A> question) {
    Answer known = answers.getIfPresent(question);
    if (known != null) {
      return completedFuture(known);
    }
    CompletableFuture<Answer> underWay = open.get(question);
    if (underWay != null) {
      return underWay;
    }
    if (waiting.size() >= MAX_WAITING) {
      throw Refusal.overloaded(BUSY);
    }
    CompletableFuture<Answer> outcome = new CompletableFuture<>();
    long askedMs = loop.nowMs();
    open.put(question, outcome);
    waiting.add(() -> run(question, askedMs, outcome));
    startNext();
    return outcome;
  }

  /** On a small heap, one report takes the share of both. */
  private int maxRunning() {
    return context.heap().rangeFold() < ReportQuestion.LEAST_ROOM_BYTES ? 1 : MAX_RUNNING;
  }

  private void startNext() {
    if (!waiting.isEmpty() && open.size() - waiting.size() < maxRunning()) {
      waiting.remove().run();
    }
  }

  private <A> void run(Question<A> question, long askedMs, CompletableFuture<Answer> outcome) {
    loop.after(
        archive.borrowing(
            ReportQuestion.roomIn(context.heap()) + LogStore.MAX_ENTRY_BYTES,
            loan ->
                question
                    .answer(context, new ArchiveWalk(archive, loan, askedMs))
                    .thenApply(
                        value -> new Answer(question.encode(value), question.lacksIn(value)))),
        answer -> {
          if (answer.isFinal()) {
            answers.put(question, answer);
          }
          finish(question);
          outcome.complete(answer);
        },
        failure -> {
          finish(question);
          outcome.completeExceptionally(Retry.asRefusal(failure));
        });
  }

  private void finish(Question<?> question) {
    open.remove(question);
    startNext();
  }
}
