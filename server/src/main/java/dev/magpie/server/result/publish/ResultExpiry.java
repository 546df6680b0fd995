package dev.magpie.server.result.publish;

import dev.magpie.protocol.Durations;
import dev.magpie.server.contracts.runtime.TimeOfDay;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.retention.Ration;
import dev.magpie.server.retention.ServedTime;
import dev.magpie.server.retention.Stamp;
import java.util.concurrent.CompletableFuture;

/**
 * Applies the rule of {@link Stamp} to results and summaries, for one term of the results log.
 * Belongs to its loop.
 *
 * <p>Summaries make way only for new events, or when the disks are short of room. A cluster whose
 * senders have moved to a successor thus keeps the windows of the hour of that change, which a
 * restore needs singly, for almost as long as their results.
 */
final class ResultExpiry {
  /** For the history to read an hour back, before its results take its summaries with them. */
  private static final long READ_BACK_MS = Durations.parseMs("1h");

  private final OwnerTerm term;
  private final ResultFeed feed;
  private final ServedTime served;
  private final long pauseMs;
  private long checkedMs;
  private Expired expired;
  private boolean searching;
  // Since the last search that succeeded.
  private long eventsSince;

  /** {@code last} is of the log's last entry. */
  ResultExpiry(OwnerTerm term, TimeOfDay clock, ResultFeed feed, ResultEntry.Head last) {
    this.term = term;
    this.feed = feed;
    this.served = new ServedTime(term.loop(), clock, last.stamp());
    this.pauseMs = feed.expiryPauseMs();
    this.checkedMs = last.stamp().servedMs();
    this.expired = last.expired();
  }

  /**
   * To be called many times a second. On spent disks results are rare, so it looks for what has
   * expired between them, and the very next one frees the room. That entry also records the time
   * served, so nothing is deleted sooner than the log shows to be right.
   */
  void tick() {
    long servedMs = served.ms();
    if (term.isSpent()) {
      searchIfDue(feed.latest(), new Stamp(servedMs, feed.latest() + 1));
    }
  }

  /** For the next entry. */
  ResultEntry.Head head(Ration.Spell rationed) {
    return new ResultEntry.Head(new Stamp(served.ms(), feed.latest() + 1, rationed), expired);
  }

  /** Notes that the entry of this window is durable. */
  void published(long window, long events, Stamp stamp) {
    eventsSince += events;
    searchIfDue(window, stamp);
  }

  private void searchIfDue(long window, Stamp stamp) {
    boolean due = stamp.servedMs() / pauseMs > checkedMs / pauseMs;
    checkedMs = Math.max(checkedMs, stamp.servedMs());
    if (!due || searching) {
      return;
    }
    searching = true;
    long retentionMs = feed.retentionMs();
    CompletableFuture<Long> results = search(stamp, retentionMs, expired.resultsBelow(), window);
    long eventsSeen = eventsSince;
    long summariesMs =
        eventsSeen > 0 || !term.hasRoom()
            ? SummaryWriter.RETENTION_MS
            : Math.max(SummaryWriter.RETENTION_MS, retentionMs - READ_BACK_MS);
    // A summary is found through its result, and so cannot outlive it.
    CompletableFuture<Long> summaries =
        retentionMs <= SummaryWriter.RETENTION_MS
            ? results
            : search(stamp, summariesMs, expired.summariesBelow(), window);
    term.loop()
        .after(
            results.thenCombine(summaries, Expired::new),
            found -> {
              expired = expired.max(feed.summaryHold().limit(found));
              eventsSince -= eventsSeen;
              searching = false;
            },
            laterOneMakesUp -> searching = false);
  }

  private CompletableFuture<Long> search(
      Stamp now, long retentionMs, long fromWindow, long toWindow) {
    return now.expiredBelow(
        retentionMs,
        fromWindow,
        toWindow,
        window -> feed.headOf(window).thenApply(ResultEntry.Head::stamp));
  }
}
