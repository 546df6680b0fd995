package dev.magpie.server.pipeline.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.pipeline.publish.ResultFeed;
import dev.magpie.server.pipeline.publish.SummaryWriter;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The stored summaries of {@link Period}s, which outlive those of their windows. Thread-safe.
 *
 * <p>Invariant: entry {@code i} is {@code Period.at(i)}, or is empty if that was too large.
 */
final class HistoryLog {
  /** The default for results. An operator who has asked for less gets no longer a history. */
  private static final long MONTH_MS = Durations.parseMs("30d");

  /** With that month, it makes 400 days: a year, and the month to compare the present one with. */
  private static final long BEYOND_RESULTS_MS = Durations.parseMs("370d");

  private final Context context;
  private final ResultFeed feed;
  private final Hours hours;
  private final AtomicLong durable = new AtomicLong();

  HistoryLog(Context context, ResultFeed feed) {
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

  long durable() {
    return durable.get();
  }

  void noteDurable(long periods) {
    durable.accumulateAndGet(periods, Math::max);
  }

  boolean isDurable(Period period) {
    return period.index() < durable();
  }

  /** One attempt. Gives nothing if the period must be folded from its children. */
  CompletableFuture<Optional<RangeSummary>> read(Period period) {
    if (!isDurable(period)) {
      return hasChildren(period)
          ? completedFuture(Optional.empty())
          : failedFuture(Refusal.unavailable("the publisher has yet to open or store the history"));
    }
    return entryAt(period.index())
        .thenApply(
            bytes ->
                bytes.length == 0 ? notStored(period) : Optional.of(RangeSummary.fromBytes(bytes)))
        .exceptionallyCompose(
            failure -> LostEntries.in(failure) == null ? ifTrimmed(period, failure) : lost(period));
  }

  private CompletableFuture<byte[]> entryAt(long index) {
    return context
        .logs()
        .read(Context.HISTORY_LOG, index, index + 1)
        .thenApply(read -> read.get(0));
  }

  private boolean hasChildren(Period period) {
    return period.level() > 0 || period.from() >= feed.oldestSummaryKept();
  }

  private Optional<RangeSummary> notStored(Period period) {
    return hasChildren(period) ? Optional.empty() : gapFor(period, false);
  }

  /** The retention may have been shorter once. */
  private CompletableFuture<Optional<RangeSummary>> ifTrimmed(Period period, Throwable failure) {
    return context
        .logs()
        .firstIndex(Context.HISTORY_LOG)
        .thenCompose(
            first ->
                period.index() < first
                    ? completedFuture(notStored(period))
                    : failedFuture(failure));
  }

  /**
   * Entries are lost in long rows. So if its first hour is lost as well, a period counts as lost
   * whole, and its up to 1,536 hours are not tried one by one.
   */
  private CompletableFuture<Optional<RangeSummary>> lost(Period period) {
    if (period.to() >= feed.oldestSummaryKept() && hasChildren(period)) {
      return completedFuture(Optional.empty());
    }
    return entryAt(new Period(hours, hours.hourOf(period.from()), 0).index())
        .thenApply(intact -> notStored(period))
        .exceptionallyCompose(
            failure ->
                LostEntries.in(failure) == null
                    ? failedFuture(failure)
                    : completedFuture(gapFor(period, true)));
  }

  private Optional<RangeSummary> gapFor(Period period, boolean lost) {
    return Optional.of(
        RangeSummary.empty(
            context.foldSettings(),
            new RangeSummary.Gap(period.from(), period.to(), ShardSet.of(), lost)));
  }
}
