package dev.magpie.server.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.WindowResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Adds up results from the first scrape on, so that a partial window between two scrapes is still
 * counted. It reads them only when scraped. Thread-safe.
 */
public final class ResultTally {
  /** Gives published results from {@code from} on: at least one, and none after {@code to}. */
  public interface Source {
    CompletableFuture<List<byte[]>> read(long from, long to);
  }

  /** About as many as a node has at hand. Any before them are skipped. */
  static final int MOST_PER_SCRAPE = 64;

  private final Source source;
  private @Nullable WindowResult latest;
  private long complete;
  private long partial;
  private long events;
  private long redatedEvents;

  public ResultTally(Source source) {
    this.source = source;
  }

  /** Never fails, and gives up after a second: a node in trouble must still be scraped. */
  public CompletableFuture<?> catchUp(long oldest, long newest, Executor workers) {
    WindowResult known = latest();
    long from = known == null ? newest : Math.max(known.window() + 1, newest - MOST_PER_SCRAPE + 1);
    return read(Math.max(from, oldest), newest, workers)
        .orTimeout(1, SECONDS)
        .exceptionally(unreadable -> null);
  }

  private CompletableFuture<Void> read(long from, long to, Executor workers) {
    if (from > to) {
      return completedFuture(null);
    }
    return completedFuture(from)
        .thenCompose(first -> source.read(first, to))
        .thenComposeAsync(
            results -> {
              results.forEach(json -> add(Json.read(json, WindowResult.class)));
              return read(from + results.size(), to, workers);
            },
            workers);
  }

  private synchronized void add(WindowResult result) {
    // Two scrapes at once read the same results.
    if (latest == null || result.window() > latest.window()) {
      latest = result;
      complete += result.complete() ? 1 : 0;
      partial += result.complete() ? 0 : 1;
      events += result.events();
      redatedEvents += result.redatedEvents();
    }
  }

  public synchronized @Nullable WindowResult latest() {
    return latest;
  }

  public synchronized void writeTo(Page page) {
    String help = "The cluster's results, as this node has seen them.";
    page.counter("published_windows", help, complete, "status", WindowResult.COMPLETE);
    page.counter("published_windows", help, partial, "status", WindowResult.PARTIAL);
    page.counter("published_events", "Events in those results.", events);
    page.counter("published_redated_events", "Redated events among them.", redatedEvents);
  }
}
