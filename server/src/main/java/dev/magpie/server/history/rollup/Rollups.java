package dev.magpie.server.history.rollup;

import static dev.magpie.server.history.rollup.LatencyQuestion.USUAL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.Asked.Kind;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.RangeSummary.Run;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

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
    static Answer of(Object value, Lacks lacks) {
      return new Answer(Json.toBytes(value), lacks);
    }

    static Answer of(StoredSummary stored) {
      return of(stored, new Lacks(stored.missing(), List.of(), List.of()));
    }

    /** Lost windows may come back with a node that was given up. */
    private boolean isFinal() {
      return lacks.missing().stream().noneMatch(run -> run.reason().equals(Missing.LOST));
    }

    private long heapBytes() {
      return 500 + json.length + WindowRuns.bytesOf(lacks);
    }
  }

  /**
   * A question at one moment.
   *
   * @param latest the last window that is searched for the range's late events
   * @param isCurrent false if later ones than that may be published, unknown to this node
   * @param looksBack whether the windows before the range are searched for its early events
   * @param unpublished what is saved in the windows that have no result yet
   */
  private record Posed(
      Question question,
      long latest,
      boolean isCurrent,
      boolean looksBack,
      BlindSpots blind,
      List<Redated> unpublished) {}

  /** An answer stays good while new windows bring no late event of its range. */
  private record Known(Posed posed, Lookahead later, Answer answer) {
    long heapBytes() {
      return posed.unpublished.stream().mapToLong(Redated::heapBytes).sum()
          + later.heapBytes()
          + answer.heapBytes();
    }
  }

  private record Waiting(Question question, Runnable start) {}

  private final Context context;
  private final Loop loop;
  private final ResultFeed feed;
  private final RestoredPast past;
  private final Archive archive;
  private final PeriodSummaries periods;
  private final LargerNodes larger;
  private final Surroundings around;
  private final UnpublishedWindows unpublishedWindows;
  private final ViewArchive views;

  // These belong to the loop.
  private final Cache<Question, Known> answers;
  private final Map<Posed, CompletableFuture<Answer>> open = new HashMap<>();
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Set<Question> running = new HashSet<>();

  /** {@code turns} runs a task on the loop, once saving and closing leave time for a reader. */
  public Rollups(
      Context context,
      Documents documents,
      Loop loop,
      Executor turns,
      ResultFeed feed,
      RestoredPast past,
      Loans loans) {
    this.past = past;
    this.answers = Archive.cacheOf(context.heap().answers(), Known::heapBytes);
    this.context = context;
    this.loop = loop;
    this.feed = feed;
    this.archive = new Archive(context, documents, loop, turns, feed, past, loans);
    this.periods = new PeriodSummaries(context, archive, loop);
    this.around = new Surroundings(context, documents, feed, past, archive, this::spanOf);
    this.unpublishedWindows = new UnpublishedWindows(context, loop, feed);
    this.larger = new LargerNodes(context, archive, this::askHere);
    this.views = new ViewArchive(context, feed, archive, past, this::spanOf);
  }

  public ViewArchive views() {
    return views;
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

  /**
   * For an answer that takes its counts from elsewhere, with the late events that results show. Of
   * the conditions, those on the source clear it of what only other sources have caused.
   */
  public CompletableFuture<RangeFacts.Stepped> publishedFacts(
      long from, long to, Step leastStep, Map<String, Set<String>> where) {
    return facts(Kind.FACTS, from, from, to, leastStep, "", where);
  }

  /**
   * The same for a verdict, with every late event that has a receipt. It asks the groups' owners.
   * The merchant may be empty.
   */
  public CompletableFuture<RangeFacts.Stepped> facts(
      long from, long to, Step leastStep, String merchant, Map<String, Set<String>> where) {
    return facts(from, from, to, leastStep, merchant, where);
  }

  /** The same, but only of the windows from {@code first} on, whose hour may be kept only whole. */
  public CompletableFuture<RangeFacts.Stepped> facts(
      long from,
      long first,
      long to,
      Step leastStep,
      String merchant,
      Map<String, Set<String>> where) {
    Kind kind = context.format() >= Version.UNPUBLISHED_LATE_SINCE ? Kind.SAVED_FACTS : Kind.FACTS;
    return facts(kind, from, first, to, leastStep, merchant, where);
  }

  private CompletableFuture<RangeFacts.Stepped> facts(
      Kind kind,
      long from,
      long first,
      long to,
      Step leastStep,
      String merchant,
      Map<String, Set<String>> where) {
    Set<String> sources = where.getOrDefault(Conditions.SOURCE, Set.of());
    return ask(new Asked(kind, from, to, leastStep, USUAL, merchant, 0, first - from, sources))
        .thenApply(answer -> Json.read(answer.json(), RangeFacts.Stepped.class));
  }

  /** The latest window that any node may have shown. It fails with 503 if that is not known. */
  public CompletableFuture<Long> confirmedLatest() {
    return Retry.refusing(feed.confirmedLatest());
  }

  /** The points of a series that is read from elsewhere, even if no summary of them is kept. */
  public CompletableFuture<Series.Steps> steps(long from, long to, Step leastStep) {
    checkLength(from, to, 0);
    return (to > feed.latest() ? confirmedLatest() : completedFuture(to))
        .thenCompose(latest -> past.lookFor(from))
        .thenApply(
            first -> {
              WindowRuns span = spanOf(from, to).published();
              Grid grid = Grid.of(span, leastStep, Hours.of(context));
              return new Series.Steps(
                  RangeFacts.unread(context.layout(), from, to, span.missing(List.of())),
                  grid.step(),
                  WindowRuns.windowsOf(grid.points(Hours.of(context))));
            });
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
    return ask(new Asked(Kind.SUMMARY, from, to, USUAL))
        .thenCompose(answer -> views.addTo(Json.read(answer.json(), StoredSummary.class)))
        .thenApply(Answer::of);
  }

  /** See {@link Surroundings#findRedated}. */
  public CompletableFuture<RedatedWindows> findRedated(long from, long to, boolean findsAll) {
    return around.findRedated(from, to, findsAll);
  }

  public Surroundings surroundings() {
    return around;
  }

  /** In windows. */
  public static long longestRange(Layout layout) {
    return TimeUnit.DAYS.toMillis(MAX_DAYS) / layout.windowMs() + 1;
  }

  private CompletableFuture<Answer> ask(Asked asked) {
    return askHere(asked)
        .exceptionallyComposeAsync(
            failure ->
                needsLargerNode(failure)
                    ? larger.ask(asked, failure)
                    : CompletableFuture.failedFuture(failure),
            loop);
  }

  private static boolean needsLargerNode(Throwable failure) {
    return LargeSummaries.isBeyondHeap(failure) || Loans.isShortage(failure);
  }

  private void checkLength(long from, long to, long spare) {
    WindowRuns.checkStart(from, context.layout());
    if (to < from || to - from >= longestRange(context.layout()) + spare) {
      throw Refusal.invalid(
          "to",
          "must end a range of 1 to %d windows: %d days. This one begins with window %d, at %s"
              .formatted(
                  longestRange(context.layout()),
                  MAX_DAYS,
                  from,
                  Instant.ofEpochMilli(context.layout().startOf(from))));
    }
  }

  private CompletableFuture<Answer> askHere(Asked asked) {
    long from = asked.from();
    long to = asked.to();
    // An objective's longest period may begin within an hour, which is then read whole.
    checkLength(from, to, asked.isForFacts() ? Hours.HOUR_MS / context.layout().windowMs() : 0);
    // "Not published" is never said from a view that may lag.
    CompletableFuture<Long> published =
        to > feed.latest() ? feed.confirmedLatest() : completedFuture(to);
    CompletableFuture<List<Redated>> saved =
        asked.kind() == Kind.SAVED_FACTS
            ? unpublishedWindows.redatedOf(asked.sources())
            : completedFuture(List.of());
    return published
        .thenCompose(
            latest ->
                !asked.tellsOfLateEvents()
                    ? completedFuture(true)
                    : to <= latest
                        ? around.catchUp()
                        : around.examined().catchUp().thenApply(done -> true))
        .thenCompose(
            isCurrent ->
                past.lookFor(from)
                    .thenCompose(earliest -> saved)
                    .thenComposeAsync(unpublished -> answer(asked, isCurrent, unpublished), loop));
  }

  /** If windows expire while they are read, a second try names them as expired. */
  private CompletableFuture<Answer> answer(
      Asked asked, boolean isCurrent, List<Redated> unpublished) {
    long oldest = archive.oldestKept();
    return share(asked, isCurrent, unpublished)
        .exceptionallyCompose(
            failure ->
                archive.oldestKept() > Math.max(asked.from(), oldest)
                    ? share(asked, isCurrent, unpublished)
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

  private CompletableFuture<Answer> share(
      Asked asked, boolean isCurrent, List<Redated> unpublished) {
    WindowRuns span = spanOf(asked.from(), asked.to());
    Question question = asked.about(span);
    boolean hasExpired = span.expiredFrom() == span.from() && span.keptFrom() == span.end();
    boolean looksAhead =
        asked.tellsOfLateEvents() && !hasExpired && span.publishedEnd() == span.end();
    // Up to here the summaries tell of late events, and from then on the groups.
    long latest = looksAhead ? feed.latest() : span.publishedEnd() - 1;
    Posed posed =
        new Posed(
            question,
            looksAhead ? latest : Long.MIN_VALUE,
            isCurrent,
            asked.isForFacts() && !hasExpired,
            around.blindSpotsFrom(span.from()),
            unpublished.stream().filter(part -> part.isAfter(latest)).toList());
    Known known = answers.getIfPresent(question);
    if (known != null && known.posed.equals(posed)) {
      return completedFuture(known.answer);
    }

    CompletableFuture<Answer> underWay = open.get(posed);
    if (underWay != null) {
      return underWay;
    }
    if (waiting.size() >= MAX_WAITING) {
      throw Refusal.overloaded(BUSY);
    }
    CompletableFuture<Answer> outcome = new CompletableFuture<>();
    long askedMs = loop.nowMs();
    open.put(posed, outcome);
    waiting.add(new Waiting(question, () -> run(posed, askedMs, outcome)));
    startNext();
    return outcome;
  }

  /** On a small heap, one report takes the share of both. */
  private int maxRunning() {
    return context.heap().rangeFold() < ReportQuestion.LEAST_ROOM_BYTES ? 1 : MAX_RUNNING;
  }

  /**
   * A question that is asked again after a new window waits for the run that is under way. That
   * answer nearly always still holds, so the range is folded once.
   */
  private void startNext() {
    while (running.size() < maxRunning()) {
      Waiting next =
          waiting.stream().filter(one -> !running.contains(one.question)).findFirst().orElse(null);
      if (next == null) {
        return;
      }
      waiting.remove(next);
      running.add(next.question);
      next.start.run();
    }
  }

  private void run(Posed posed, long askedMs, CompletableFuture<Answer> outcome) {
    loop.after(
        archive.borrowing(
            ReportQuestion.roomIn(context.heap()) + LogStore.MAX_ENTRY_BYTES,
            loan -> answer(posed, () -> new ArchiveWalk(archive, loan, askedMs))),
        answer -> {
          finish(posed);
          outcome.complete(answer);
        },
        failure -> {
          finish(posed);
          outcome.completeExceptionally(Retry.asRefusal(failure));
        });
  }

  /**
   * Empty if the later windows are unknown or unreadable. The reader still gets the range's own.
   */
  private CompletableFuture<Optional<Lookahead>> lookAhead(Posed posed, ArchiveWalk walk) {
    if (!posed.isCurrent) {
      return completedFuture(Optional.empty());
    }
    WindowRuns span = posed.question.span();
    WindowRuns later = spanOf(span.keptEnd(), Math.max(span.keptEnd() - 1, posed.latest));
    long first = posed.looksBack ? Math.min(past.firstWindow(), span.from()) : span.from();
    WindowRuns earlier = spanOf(first, span.from() - 1);
    return Lookahead.read(
            new Run(span.from(), span.to()),
            posed.question.sources(),
            posed.looksBack,
            earlier,
            later,
            posed.unpublished,
            posed.blind,
            Hours.of(context),
            walk)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                needsLargerNode(failure)
                    ? CompletableFuture.failedFuture(failure)
                    : completedFuture(Optional.empty()));
  }

  /**
   * The later windows are read beside the range's own, unless they may show that a known answer
   * still holds, or the heap is too small for both reads.
   */
  private CompletableFuture<Answer> answer(Posed posed, Supplier<ArchiveWalk> walks) {
    Question question = posed.question;
    Known known = answers.getIfPresent(question);
    CompletableFuture<Optional<Lookahead>> read = lookAhead(posed, walks.get());
    CompletableFuture<Lookahead> later =
        read.thenApplyAsync(found -> found.orElseGet(() -> Lookahead.unread(posed.blind)), loop);
    CompletableFuture<Answer> answer =
        known == null && archive.readsAtOnce() == Block.CHILDREN
            ? question.answer(context, walks.get(), later)
            : later.thenCompose(
                found ->
                    known != null && known.later.equals(found)
                        ? completedFuture(known.answer)
                        : question.answer(context, walks.get(), later));
    return answer.thenCombine(
        read,
        (made, found) -> {
          if (made.isFinal() && found.isPresent()) {
            answers.put(question, new Known(posed, found.get(), made));
          }
          return made;
        });
  }

  private void finish(Posed posed) {
    open.remove(posed);
    running.remove(posed.question);
    startNext();
  }
}
