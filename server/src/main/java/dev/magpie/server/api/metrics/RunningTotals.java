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

  abstract void add(T more);

  /** Never fails, and waits for a second at most. What fails is read at the next scrape. */
  public synchronized CompletableFuture<?> catchUp(long oldest, long newest) {
    if (reading || newest < oldest || newest <= countedThrough) {
      return completedFuture(null);
    }
    reading = true;
    long from =
        countedThrough == Long.MIN_VALUE
            ? newest
            : Math.max(countedThrough, newest - ResultTally.MOST_PER_SCRAPE) + 1;
    return completedFuture(from)
        .thenCompose(first -> source.read(first, newest))
        .thenAccept(this::add)
        .whenComplete((done, failure) -> endReading(failure == null, newest))
        .copy()
        .orTimeout(1, SECONDS)
        .exceptionally(unreadable -> null);
  }

  private synchronized void endReading(boolean counted, long through) {
    countedThrough = counted ? through : countedThrough;
    reading = false;
  }
}
