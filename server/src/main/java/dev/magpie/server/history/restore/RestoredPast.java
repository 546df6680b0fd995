package dev.magpie.server.history.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.SharedQuestion;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.history.restore.StoredRestore.Place;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.SummaryWithViews;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What was restored into this cluster, as one node reads it. Every window from the backup's first
 * to the cluster's own first is either restored or lost. Thread-safe.
 */
public final class RestoredPast {
  private static final long WATCH_PAUSE_MS = 2000;
  private static final long PATIENCE_MS = 2500;
  private static final long MARKS_PATIENCE_MS = 500;

  private final Context context;
  private final Documents documents;
  private final Loop loop;
  private final ResultFeed feed;
  private final SharedQuestion<Boolean> looks;
  private final Throttle reads;
  private volatile Optional<StoredRestore> restored = Optional.empty();

  // From the start of the watch until the voters first answer.
  private volatile boolean unaware;

  /** The loop is one for long work. */
  public RestoredPast(Context context, Documents documents, Loop loop, ResultFeed feed) {
    this.context = context;
    this.documents = documents;
    this.loop = loop;
    this.feed = feed;
    // Every read of a range needs a look, so none waits but for the vote that is under way.
    this.looks = new SharedQuestion<>(loop, 0, this::askVoters);
    this.reads = new Throttle(2, 128, "this node is reading too many restored results", loop);
  }

  /**
   * Gives {@link #firstWindow}, after asking the voters for a restore if one could concern this
   * window. Only they can rule one out, so it fails if they do not answer.
   */
  public CompletableFuture<Long> lookFor(long window) {
    if ((window >= context.firstWindow() && !unaware) || restored.isPresent()) {
      return completedFuture(firstWindow());
    }
    return looks
        .ask()
        .thenApply(
            known -> {
              if (!known && restored.isEmpty()) {
                throw Refusal.unavailable(
                    "this node cannot tell whether a backup was restored: the voters do not answer");
              }
              return firstWindow();
            });
  }

  /**
   * Asks the voters for a restore, which marks some of the cluster's own windows too. Without them
   * none can end, so it does not wait long, and never fails. It gives whether this node has learnt
   * of one since the call.
   */
  public CompletableFuture<Boolean> lookForMarks() {
    return restored.isPresent()
        ? completedFuture(false)
        : Futures.doneOrAfter(looks.ask(), loop, MARKS_PATIENCE_MS)
            .thenApply(done -> restored.isPresent());
  }

  /** Keeps up with the voters from now on, so that a restore is served even once they are away. */
  public void watch() {
    unaware = true;
    loop.execute(this::keepUp);
    loop.repeat(WATCH_PAUSE_MS, this::keepUp);
  }

  private void keepUp() {
    if (restored.isEmpty()) {
      documents.read(StoredRestore.NAME).thenAcceptAsync(this::learn, loop);
    }
  }

  private CompletableFuture<Boolean> askVoters() {
    CompletableFuture<Boolean> answered =
        documents
            .readLatest(StoredRestore.NAME)
            .thenAccept(this::learn)
            .handle((learnt, failure) -> failure == null);
    loop.schedule(PATIENCE_MS, () -> answered.complete(false));
    return answered;
  }

  private void learn(Documents.Document document) {
    if (document.exists()) {
      StoredRestore found = StoredRestore.fromBytes(document.bytes());
      if (found.done()) {
        restored = Optional.of(found);
      }
    }
    unaware = false;
  }

  /** The backup's first window, or without a restore the cluster's own. */
  public long firstWindow() {
    return restored.map(restore -> restore.plan().from()).orElse(context.firstWindow());
  }

  /** The windows of {@code [from, to]} that lack events which only the old cluster counted. */
  public List<RangeSummary.Run> cutShort(long from, long to) {
    return RangeSummary.union(
        RangeSummary.within(
            restored.stream()
                .flatMap(restore -> restore.plan().cutShort().stream())
                .map(run -> new RangeSummary.Run(run.from(), run.to()))
                .toList(),
            from,
            to));
  }

  /** The oldest window whose result has not expired. Restored ones expire with the first own. */
  public long oldestResult() {
    long own = feed.oldestKept();
    if (own > context.firstWindow() || feed.latest() < own) {
      return own;
    }
    return lostFrom().orElse(firstOf(Kind.RESULTS).orElse(own));
  }

  /**
   * The same for the summaries of single windows. Older ones are kept as whole hours, if at all.
   */
  public long oldestSummary() {
    long own = feed.oldestSummaryKept();
    if (own > context.firstWindow()) {
      return own;
    }
    OptionalLong hours = firstOf(Kind.HISTORY);
    long singles = firstOf(Kind.SUMMARIES).orElse(hours.isPresent() ? own : firstWindow());
    return hours.orElse(singles) < singles
        ? singles
        : Math.min(singles, lostFrom().orElse(singles));
  }

  private Optional<Long> lostFrom() {
    return restored.map(restore -> restore.plan().lostFrom());
  }

  private OptionalLong firstOf(Kind kind) {
    return runs().stream().filter(run -> run.kind() == kind).mapToLong(Run::from).min();
  }

  private List<Run> runs() {
    return restored.map(restore -> restore.plan().runs()).orElse(List.of());
  }

  /**
   * Where the first part of {@code [from, end)} ends: with the longest stored summary that fits, or
   * else where the next stored piece begins or ends.
   */
  public long endOfPart(long from, long end) {
    long longest = from;
    long nextEdge = end;
    for (Run run : runs()) {
      if (from < run.from()) {
        nextEdge = Math.min(nextEdge, run.from());
      } else if (from < run.end() && !isKeptSummary(run)) {
        nextEdge = Math.min(nextEdge, run.end());
      } else if (from < run.end()) {
        long within = (from - run.from()) % run.windows();
        long pieceEnd = from - within + run.windows();
        nextEdge = Math.min(nextEdge, pieceEnd);
        longest = within == 0 && pieceEnd <= end ? Math.max(longest, pieceEnd) : longest;
      }
    }
    return longest > from ? longest : nextEdge;
  }

  private boolean isKeptSummary(Run run) {
    return run.kind() == Kind.HISTORY
        || (run.kind() == Kind.SUMMARIES && feed.oldestSummaryKept() == context.firstWindow());
  }

  /**
   * The summary of one such part. Where none is stored, it names its windows as missing. It is
   * empty if the stored one is lost, and must be folded from shorter ones.
   */
  public CompletableFuture<Optional<RangeSummary>> summaryOf(long from, long end) {
    Optional<Place> place = placeOf(from, end - from);
    if (place.isEmpty()) {
      boolean lost = restored.orElseThrow().find(from, any -> true).isEmpty();
      return completedFuture(Optional.of(gap(from, end, lost)));
    }
    return Retry.within(PATIENCE_MS, loop, () -> readSummary(place.get(), end));
  }

  /** The bytes of the views of one such part, or none. */
  public CompletableFuture<byte[]> viewsOf(long from, long end) {
    return placeOf(from, end - from)
        .map(
            place ->
                Retry.within(
                    PATIENCE_MS,
                    loop,
                    () ->
                        read(place)
                            .exceptionallyCompose(
                                failure ->
                                    ifTrimmed(place, end, failure)
                                        .thenApply(gap -> Optional.empty()))))
        .orElse(completedFuture(Optional.empty()))
        .thenApplyAsync(
            entry ->
                entry
                    .map(bytes -> SummaryWithViews.fromBytes(bytes).allViews().toBytes())
                    .orElse(new byte[0]),
            loop);
  }

  private Optional<Place> placeOf(long from, long windows) {
    return restored
        .orElseThrow()
        .find(from, run -> run.windows() == windows && hasSummaryFrom(from, run));
  }

  private boolean hasSummaryFrom(long from, Run run) {
    return isKeptSummary(run)
        && run.from() <= from
        && from < run.end()
        && (from - run.from()) % run.windows() == 0;
  }

  private CompletableFuture<Optional<RangeSummary>> readSummary(Place place, long end) {
    return read(place)
        .thenComposeAsync(
            entry ->
                entry.isPresent()
                    ? completedFuture(entry.map(this::fitted))
                    : ifLost(place.from(), end),
            loop)
        .exceptionallyCompose(failure -> ifTrimmed(place, end, failure).thenApply(Optional::of));
  }

  private RangeSummary fitted(byte[] stored) {
    return SummaryWithViews.fromBytes(stored).summary().fittedTo(context.foldSettings());
  }

  /**
   * Entries are lost in long rows. So if its first and shortest part is lost as well, a piece
   * counts as lost whole, and its thousands of parts are not tried one by one.
   */
  private CompletableFuture<Optional<RangeSummary>> ifLost(long from, long end) {
    int shortest =
        runs().stream()
            .filter(run -> hasSummaryFrom(from, run))
            .mapToInt(Run::windows)
            .min()
            .orElse(0);
    return placeOf(from, shortest)
        .map(this::read)
        .orElse(completedFuture(Optional.empty()))
        .thenApply(part -> part.isPresent() ? Optional.empty() : Optional.of(gap(from, end, true)));
  }

  /** A longer retention brings back no history that a shorter one has deleted. */
  private CompletableFuture<RangeSummary> ifTrimmed(Place place, long end, Throwable failure) {
    return context
        .logs()
        .firstIndex(Context.RESTORED_LOG)
        .thenCompose(
            first ->
                place.index() < first
                    ? completedFuture(gap(place.from(), end, false))
                    : CompletableFuture.failedFuture(failure));
  }

  private RangeSummary gap(long from, long end, boolean lost) {
    return RangeSummary.empty(
        context.foldSettings(), new RangeSummary.Gap(from, end - 1, ShardSet.of(), lost));
  }

  /** As {@link ResultFeed#read}, but also for windows before the cluster's first. */
  public CompletableFuture<List<byte[]>> results(long from, long to) {
    if (from >= context.firstWindow()) {
      return feed.read(from, to);
    }
    Place place =
        restored
            .flatMap(restore -> restore.find(from, run -> run.kind() == Kind.RESULTS))
            .orElseThrow(() -> lost(from, "the backup that was restored lacks it"));
    return reads
        .run(() -> Retry.within(PATIENCE_MS, loop, () -> read(place)))
        .thenApplyAsync(
            entry -> {
              List<byte[]> all =
                  PackedResults.unpack(
                      entry.orElseThrow(() -> lost(from, "its disks were given up")));
              int end = (int) Math.min(all.size(), to - place.from() + 1);
              return List.copyOf(all.subList((int) (from - place.from()), end));
            },
            loop);
  }

  /** One attempt. Empty if an entry of the piece was given up. */
  private CompletableFuture<Optional<byte[]>> read(Place place) {
    return LostEntries.orIfLost(
        PieceEntry.readJoined(context.logs(), place.index(), place.end()).thenApply(Optional::of),
        lost -> completedFuture(Optional.empty()));
  }

  private static Refusal lost(long window, String why) {
    return Refusal.gone(Gone.LOST, why + ", so the result of window " + window + " is lost");
  }
}
