package dev.magpie.server.history.rollup;

import static dev.magpie.server.history.rollup.PeriodSummaries.windowsOf;
import static dev.magpie.server.history.rollup.RangeLogWriter.NOT_STORED;

import com.google.common.collect.RangeSet;
import dev.magpie.server.Context;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.history.rollup.PeriodSummaries.Encoded;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SideLog;
import dev.magpie.server.result.publish.SummaryHold;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each period of the history. When an hour's windows are due to expire, it first reads the
 * stored hour back, and stores it again if the windows have more. Belongs to the term's loop.
 *
 * <p>An hour that cannot be stored is waited for, since nothing else will hold its events. A longer
 * period only saves readers work, and is left out if it is too large.
 */
final class HistoryWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryWriter.class);

  private static final long OBSTACLE_PAUSE_MS = 60_000;

  private final OwnerTerm term;
  private final ResultFeed feed;
  private final SummaryHold hold;
  private final Archive archive;
  private final HistoryLog history;
  private final PeriodSummaries summaries;
  private final Hours hours;
  private final SideLog log;
  private final RangeLogWriter writer;
  private long storeFromMs = Long.MIN_VALUE;
  private long checkFromMs = Long.MIN_VALUE;

  HistoryWriter(
      Context context,
      OwnerTerm term,
      ResultFeed feed,
      Archive archive,
      PeriodSummaries summaries) {
    this.term = term;
    this.feed = feed;
    this.hold = feed.summaryHold();
    this.archive = archive;
    this.history = archive.history();
    this.summaries = summaries;
    this.hours = Hours.of(context);
    // A period has a fixed index, and may be made again.
    this.log = SideLog.onDemand(context, term, Context.HISTORY_LOG, lost -> lost + 1);
    this.writer = new RangeLogWriter(context, term, log);
  }

  /** {@code blocksBelow} is the window up to which the blocks are stored. */
  void advance(long blocksBelow) {
    history.noteDurable(log.end());
    if (!history.isKept()) {
      hold.releaseBelow(hold.dueBelow());
      return;
    }
    Period next = Period.at(hours, log.end());
    // An hour waits for its blocks while it can, or it would be folded from single windows.
    boolean due =
        next.to() <= feed.latest() && (next.to() < blocksBelow || next.from() < hold.dueBelow());
    if (due) {
      log.demand();
    }
    long heldFrom = Math.max(hold.releasedBelow(), archive.oldestKept());
    Period held = new Period(hours, hours.hourOf(heldFrom), 0);
    long nowMs = term.loop().nowMs();
    if (!writer.isIdle()) {
      return;
    }
    if (due && nowMs >= storeFromMs) {
      writer.await(
          summaries.fold(next), summary -> store(next, summary, () -> advance(blocksBelow)));
    } else if (heldFrom < hold.dueBelow() && held.index() < log.end() && nowMs >= checkFromMs) {
      writer.await(summaries.absentFromStored(held), absent -> check(held, windowsOf(absent)));
    }
  }

  private void store(Period period, Optional<Encoded> summary, Runnable whenDurable) {
    if (summary.isPresent() || period.level() > 0) {
      writer.append(period, summary.map(Encoded::bytes).orElse(NOT_STORED), whenDurable);
    } else {
      storeFromMs = pause(period);
    }
  }

  private void check(Period hour, RangeSet<Long> absent) {
    if (absent.isEmpty()) {
      release(hour);
      return;
    }
    writer.await(
        summaries.fold(hour),
        fresh -> {
          if (fresh.isEmpty()) {
            checkFromMs = pause(hour);
            return;
          }
          RangeSet<Long> stillAbsent = windowsOf(fresh.get().absent());
          if (!absent.enclosesAll(stillAbsent)) {
            // The stored hour was lost between the two reads. The next check sees that.
            return;
          }
          if (stillAbsent.equals(absent)) {
            release(hour);
          } else {
            revise(hour, fresh.get());
          }
        });
  }

  /** The next check reads the revision back. */
  private void revise(Period hour, Encoded fresh) {
    LOG.info("Storing the hour from {} again, with windows that it lacked", startOf(hour));
    writer.storeChunks(
        fresh.bytes(),
        pointer -> writer.await(history.revisions().add(hour, pointer), added -> {}));
  }

  private void release(Period hour) {
    hold.releaseBelow(hour.to() + 1);
  }

  /** Gives the time at which to try again. */
  private long pause(Period hour) {
    LOG.warn(
        "Cannot store the hour from {} in the history: that needs a node with a larger heap."
            + " Windows' summaries are kept meanwhile",
        startOf(hour));
    return term.loop().nowMs() + OBSTACLE_PAUSE_MS;
  }

  private static Instant startOf(Period period) {
    return Instant.ofEpochMilli(period.firstHour() * Hours.HOUR_MS);
  }

  void trim() {
    long hour = hours.hourOf(history.oldestKept(feed.resultsTrimmableBelow()));
    if (hour > hours.first()) {
      writer.trim(Period.countBefore(hours, hour));
    }
  }
}
