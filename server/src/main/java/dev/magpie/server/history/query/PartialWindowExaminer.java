package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.Context;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.ExaminedWindows;
import dev.magpie.server.history.rollup.Surroundings;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.LateEvents.Strays;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.WindowTally;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A result that lacks shards does not say which late or early events they have saved, so it leaves
 * every earlier range in doubt. Once their groups are back, the publisher reads those events, and
 * notes them in the {@link ExaminedWindows}. Belongs to the term's loop.
 */
public final class PartialWindowExaminer {
  private static final long PAUSE_MS = 5000;

  private final Context context;
  private final OwnerTerm term;
  private final ResultFeed feed;
  private final Surroundings around;
  private final Queries queries;
  // No window before this one is left to examine.
  private long next = Long.MIN_VALUE;

  public PartialWindowExaminer(
      Context context, OwnerTerm term, ResultFeed feed, Surroundings around, Queries queries) {
    this.context = context;
    this.term = term;
    this.feed = feed;
    this.around = around;
    this.queries = queries;
  }

  public void start() {
    term.schedule(PAUSE_MS, this::look);
  }

  private void look() {
    long windowMs = context.layout().windowMs();
    long kept =
        Math.min(context.settings().retentionMs() / windowMs, LateEvents.horizonOf(windowMs));
    long latest = feed.latest();
    next = Math.max(next, Math.max(context.firstWindow(), latest - kept));
    term.after(
        completedFuture(next)
            .thenCompose(from -> around.unexaminedIn(from, latest))
            // The next look shows which of them are done.
            .thenCompose(
                gaps ->
                    examine(gaps)
                        .thenApply(done -> gaps.isEmpty() ? latest + 1 : gaps.get(0).from()))
            .exceptionally(failure -> Long.MIN_VALUE),
        clearBelow -> {
          next = Math.max(next, clearBelow);
          start();
        });
  }

  /** One after another. One that cannot be read does not hold up the rest. */
  private CompletableFuture<?> examine(List<Gap> gaps) {
    CompletableFuture<?> done = completedFuture(null);
    for (Gap gap : gaps) {
      done =
          done.thenCompose(
                  before -> queries.datesIn(gap, (dates, found) -> lineOf(gap, dates, found)))
              .thenCompose(around.examined()::add)
              .exceptionally(failure -> false);
    }
    return done;
  }

  private ExaminedWindows.Line lineOf(Gap gap, ScannedDates dates, QuerySummary found) {
    return new ExaminedWindows.Line(
        gap.from(),
        gap.to(),
        straysOf(dates.late(), gap),
        straysOf(Objects.requireNonNull(dates.early()), gap),
        found.sampled() > 0);
  }

  private Strays straysOf(WindowTally events, Gap gap) {
    long horizon = LateEvents.horizonOf(context.layout().windowMs());
    LongSummaryStatistics own = new LongSummaryStatistics();
    LongSummaryStatistics counts = new LongSummaryStatistics();
    events.forEach(
        (window, count) -> {
          if (!LateEvents.isAbsurd(window, gap.from(), horizon)) {
            own.accept(window);
            counts.accept(count);
          }
        });
    return new Strays(counts.getSum(), own.getMin(), own.getMax());
  }
}
