package dev.magpie.server.api.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.Retry;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Adds up results from the first scrape on, so that a partial window between two scrapes is still
 * counted. It reads them only when scraped. Thread-safe.
 *
 * <p>An outage cuts its windows short before any node can be scraped again. So the first scrape
 * also looks back, but only for the last such window, and the last partial one.
 */
public final class ResultTally {
  /** Gives published results from {@code from} on: at least one, and none after {@code to}. */
  public interface Source {
    CompletableFuture<List<byte[]>> read(long from, long to);
  }

  /** About as many as a node has at hand. Any before them are skipped. */
  static final int MOST_PER_SCRAPE = 64;

  private static final long NOT_SCRAPED = Long.MIN_VALUE;

  private final Source source;
  private final NavigableSet<Long> uncounted = new TreeSet<>();
  private long expectedThrough = NOT_SCRAPED;
  private @Nullable WindowResult latest;
  private long firstCounted = NOT_SCRAPED;
  private long cutShortEndMs;
  private long partialEndMs;
  private long cutShort;
  private long complete;
  private long partial;
  private long events;
  private long redatedEvents;
  private long sampledEvents;
  private long failedEvents;

  public ResultTally(Source source) {
    this.source = source;
  }

  /** Never fails, and gives up after a second: a node in trouble must still be scraped. */
  public CompletableFuture<?> catchUp(long oldest, long newest, Executor workers) {
    expect(oldest, newest);
    return readNewest(workers).orTimeout(1, SECONDS).exceptionally(unreadable -> null);
  }

  private synchronized void expect(long oldest, long newest) {
    long first = Math.max(oldest, newest - MOST_PER_SCRAPE + 1);
    if (expectedThrough == NOT_SCRAPED) {
      firstCounted = newest;
    }
    for (long window = Math.max(expectedThrough + 1, first); window <= newest; window++) {
      uncounted.add(window);
      expectedThrough = window;
    }
    uncounted.headSet(first).clear();
  }

  /** The newest comes first, so that a result which cannot be read holds up no later one. */
  private CompletableFuture<Void> readNewest(Executor workers) {
    Long window = newestUncounted();
    if (window == null) {
      return completedFuture(null);
    }
    return completedFuture(window)
        .thenCompose(only -> source.read(only, only))
        .thenAcceptAsync(
            results -> add(window, Json.read(results.get(0), WindowResult.class)), workers)
        .exceptionally(failure -> skipIfGone(window, failure))
        .thenComposeAsync(done -> readNewest(workers), workers);
  }

  private synchronized @Nullable Long newestUncounted() {
    return uncounted.floor(Long.MAX_VALUE);
  }

  /** After any other failure, the next scrape tries again. */
  private synchronized @Nullable Void skipIfGone(long window, Throwable failure) {
    Refusal refusal = Retry.asRefusal(failure);
    if (refusal.status() != Refusal.EXPIRED) {
      throw refusal;
    }
    uncounted.remove(window);
    return null;
  }

  private synchronized void add(long window, WindowResult result) {
    // Two scrapes at once read the same results.
    if (uncounted.remove(window)) {
      if (latest == null || window > latest.window()) {
        latest = result;
      }
      if (result.cutShort()) {
        cutShortEndMs = Math.max(cutShortEndMs, result.endMs());
      }
      if (!result.complete()) {
        partialEndMs = Math.max(partialEndMs, result.endMs());
      }
      if (window >= firstCounted) {
        complete += result.complete() ? 1 : 0;
        partial += result.complete() ? 0 : 1;
        cutShort += result.cutShort() ? 1 : 0;
        events += result.events();
        redatedEvents += result.redatedEvents();
        sampledEvents += result.sampledEvents();
        failedEvents += result.failedEvents();
      }
    }
  }

  public synchronized @Nullable WindowResult latest() {
    return latest;
  }

  public synchronized void writeTo(Page page) {
    String help = "The cluster's results, as this node has seen them.";
    page.counter("published_windows", help, complete, "status", WindowResult.COMPLETE);
    page.counter("published_windows", help, partial, "status", WindowResult.PARTIAL);
    page.gauge(
        "published_partial_timestamp_seconds",
        "When the last window ended whose result is partial, or 0 if this node knows of none.",
        partialEndMs / 1e3);
    page.counter("published_cut_short_windows", "Those results that were cut short.", cutShort);
    page.gauge(
        "published_cut_short_timestamp_seconds",
        "When the last window ended that was cut short, or 0 if this node knows of none.",
        cutShortEndMs / 1e3);
    page.counter("published_events", "Events in the results.", events);
    page.counter("published_redated_events", "Redated events among them.", redatedEvents);
    page.counter("published_sampled_events", "Sampled spans among them.", sampledEvents);
    page.counter("published_failed_events", "Failed events among them.", failedEvents);
  }
}
