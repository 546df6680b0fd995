package dev.magpie.server.api.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;

/** Reads stored summaries only when scraped, and counts each window at most once. Thread-safe. */
public abstract class RunningTotals<T> {
  /** Of published windows, both ends included. */
  public interface Source<T> {
    CompletableFuture<T> read(long from, long to);
  }

  private final Source<T> source;
  private long countedThrough = Long.MIN_VALUE;
  private boolean reading;

  RunningTotals(Source<T> source) {
    this.source = source;
  }

  /** Returns the last of the windows that were read which it has now counted. */
  abstract long add(T more, long from, long to);

  /** After a long time without a scrape, only so many of the newest windows are read. */
  long mostPerScrape() {
    return ResultTally.MOST_PER_SCRAPE;
  }

  /** Never fails, and waits for a second at most. What fails is read at the next scrape. */
  public synchronized CompletableFuture<?> catchUp(long oldest, long newest) {
    if (reading || newest < oldest || newest <= countedThrough) {
      return completedFuture(null);
    }
    reading = true;
    countedThrough =
        countedThrough == Long.MIN_VALUE
            ? newest - 1
            : newest - Math.min(newest - countedThrough, mostPerScrape());
    long from = countedThrough + 1;
    return completedFuture(from)
        .thenCompose(first -> source.read(first, newest))
        .thenApply(more -> add(more, from, newest))
        .whenComplete((through, failure) -> endReading(failure == null ? through : from - 1))
        .copy()
        .orTimeout(1, SECONDS)
        .exceptionally(unreadable -> null);
  }

  private synchronized void endReading(long through) {
    countedThrough = through;
    reading = false;
  }
}
