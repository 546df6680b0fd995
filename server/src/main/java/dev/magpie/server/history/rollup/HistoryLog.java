package dev.magpie.server.history.rollup;

import static dev.magpie.server.contracts.log.LostEntries.orIfLost;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The stored summaries of {@link Period}s, which outlive those of their windows. Thread-safe.
 *
 * <p>Invariant: entry {@code i} is {@code Period.at(i)}, or is empty if that was too large. An hour
 * whose entry lacks windows may have been stored again; see {@link Revisions}.
 */
final class HistoryLog {
  /** The default for results. An operator who has asked for less gets no longer a history. */
  private static final long MONTH_MS = Durations.parseMs("30d");

  /** With that month, it makes 400 days: a year, and the month to compare the present one with. */
  private static final long BEYOND_RESULTS_MS = Durations.parseMs("370d");

  private final Context context;
  private final ResultFeed feed;
  private final Revisions revisions;
  private final Hours hours;
  private final AtomicLong durable = new AtomicLong();

  HistoryLog(Context context, ResultFeed feed, Revisions revisions) {
    this.revisions = revisions;
    this.context = context;
    this.feed = feed;
    this.hours = Hours.of(context);
  }

  /** There is no history where the windows' own summaries last as long as results may. */
  boolean isKept() {
    return hours.allHaveWindows() && feed.retentionMs() > SummaryWriter.RETENTION_MS;
  }

  /**
   * The oldest window of the history, given that of the results. Since it follows theirs, a leap of
   * the clock or an outage expires nothing.
   */
  long oldestKept(long oldestResult) {
    return Math.max(hours.firstWindow(), horizon(oldestResult));
  }

  /** The same, but it may lie before the cluster's first window. */
  long horizon(long oldestResult) {
    if (oldestResult == hours.firstWindow()) {
      return Long.MIN_VALUE;
    }
    long beyondMs = feed.retentionMs() < MONTH_MS ? 0 : BEYOND_RESULTS_MS;
    return oldestResult - beyondMs / hours.windowMs();
  }

  Revisions revisions() {
    return revisions;
  }

  long durable() {
    return durable.get();
  }

  void noteDurable(long periods) {
    durable.accumulateAndGet(periods, Math::max);
  }

  boolean isDurable(Period period) {
    return period.index() < durable();
  }

  /**
   * One attempt. Gives nothing if the period must be folded from its children. That includes one
   * that calls windows lost, since they may have come back.
   */
  CompletableFuture<Optional<RangeSummary>> read(Period period) {
    if (!isDurable(period)) {
      return hasChildren(period)
          ? completedFuture(Optional.empty())
          : failedFuture(Refusal.unavailable("the publisher has yet to open or store the history"));
    }
    if (!hasChildren(period)) {
      return storedHour(period).thenApply(Optional::of);
    }
    return orIfLost(
        entryOf(period).thenApply(stored -> stored.filter(summary -> !Archive.hasLoss(summary))),
        loss -> lost(period));
  }

  /** One attempt at all that the history has of an hour that is durable. */
  CompletableFuture<RangeSummary> storedHour(Period hour) {
    return orIfLost(entryOf(hour), loss -> completedFuture(Optional.of(gapFor(hour, true))))
        .thenCompose(
            entry ->
                entry.isPresent() && !Archive.hasLoss(entry.get())
                    ? completedFuture(entry.get())
                    : revisionOr(entry.orElseGet(() -> gapFor(hour, false)), hour));
  }

  private CompletableFuture<RangeSummary> revisionOr(RangeSummary entry, Period hour) {
    return revisions
        .pointerFor(hour)
        .thenCompose(
            pointer -> {
              if (pointer.isEmpty()) {
                return completedFuture(entry);
              }
              var chunks = LargeSummaries.resolve(context, Context.HISTORY_LOG, pointer.get());
              return orIfLost(
                  decode(hour, chunks).thenApply(revised -> revised.orElse(entry)),
                  loss -> completedFuture(Archive.hasLoss(entry) ? entry : gapFor(hour, true)));
            });
  }

  private CompletableFuture<Optional<RangeSummary>> entryOf(Period period) {
    return decode(period, LargeSummaries.read(context, Context.HISTORY_LOG, period.index()));
  }

  /** Gives nothing for an empty entry. */
  private CompletableFuture<Optional<RangeSummary>> decode(
      Period period, CompletableFuture<byte[]> read) {
    return read.exceptionallyCompose(
            failure ->
                LostEntries.in(failure) == null
                    ? ifTrimmed(period, failure)
                    : failedFuture(failure))
        .thenApply(
            bytes ->
                bytes.length == 0 ? Optional.empty() : Optional.of(RangeSummary.fromBytes(bytes)));
  }

  /**
   * The retention may have been shorter once. The entries of a period's children come before its
   * own, so only its windows can be left.
   */
  private CompletableFuture<byte[]> ifTrimmed(Period period, Throwable failure) {
    return context
        .logs()
        .firstIndex(Context.HISTORY_LOG)
        .thenCompose(
            first -> {
              if (period.index() >= first) {
                return failedFuture(failure);
              }
              boolean hasWindows = period.to() >= feed.oldestSummaryKept();
              return completedFuture(hasWindows ? new byte[0] : gapFor(period, false).toBytes());
            });
  }

  private boolean hasChildren(Period period) {
    return period.level() > 0 || period.from() >= feed.oldestSummaryKept();
  }

  /**
   * Entries are lost in long rows. So if its first hour is lost as well, a period counts as lost
   * whole, and its up to 1,536 hours are not tried one by one. Revised hours lie elsewhere.
   */
  private CompletableFuture<Optional<RangeSummary>> lost(Period period) {
    if (period.to() >= feed.oldestSummaryKept()) {
      return completedFuture(Optional.empty());
    }
    return orIfLost(
        entryOf(new Period(hours, hours.hourOf(period.from()), 0))
            .thenApply(intact -> Optional.<RangeSummary>empty()),
        loss ->
            revisions
                .anyWithin(period)
                .thenApply(some -> some ? Optional.empty() : Optional.of(gapFor(period, true))));
  }

  private RangeSummary gapFor(Period period, boolean lost) {
    return RangeSummary.empty(
        context.foldSettings(),
        new RangeSummary.Gap(period.from(), period.to(), ShardSet.of(), lost));
  }
}
