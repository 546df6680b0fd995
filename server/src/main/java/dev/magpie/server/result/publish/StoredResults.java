package dev.magpie.server.result.publish;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.Throttle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps the newest results at hand, and reads the others from the results log. Thread-safe. */
final class StoredResults {
  private static final int CACHED = 64;

  private final Context context;
  private final Loop loop;
  private final LongSupplier latest;
  private final NavigableMap<Long, byte[]> cache = new ConcurrentSkipListMap<>();
  // Readers share the connections to storage with appends, and must leave them room.
  private final Throttle reads;
  // These may keep their turns for seconds and then fail, so they wait in a line of their own.
  private final Throttle doubtfulReads;

  /** {@code latest} gives the latest window that this node knows to be published. */
  StoredResults(Context context, Loop loop, LongSupplier latest) {
    this.context = context;
    this.loop = loop;
    this.latest = latest;
    this.reads = new Throttle(2, 128, "this node is reading too many old results", loop);
    this.doubtfulReads = new Throttle(2, 128, "this node is looking for too many results", loop);
  }

  byte @Nullable [] atHand(long window) {
    return cache.get(window);
  }

  byte @Nullable [] newestAtHand() {
    Map.Entry<Long, byte[]> newest = cache.lastEntry();
    return newest == null ? null : newest.getValue();
  }

  void remember(long window, byte[] json) {
    cache.put(window, json);
    cache.headMap(latest.getAsLong() - CACHED).clear();
    long bytes = 0;
    for (Map.Entry<Long, byte[]> newer : cache.descendingMap().entrySet()) {
      bytes += newer.getValue().length;
      if (bytes > context.heap().results()) {
        cache.headMap(newer.getKey()).clear();
        break;
      }
    }
  }

  /** As {@link ResultFeed#read}, which has checked the range. */
  CompletableFuture<List<byte[]>> read(long from, long to) {
    byte[] cached = cache.get(from);
    if (cached != null) {
      return CompletableFuture.completedFuture(List.of(cached));
    }
    long first = context.firstWindow();
    long end = Math.min(to, latest.getAsLong()) + 1;
    boolean inReach = context.logs().isWithinReach(Context.RESULTS_LOG, from - first, end - first);
    Throttle line = inReach ? reads : doubtfulReads;
    return line.run(() -> Retry.within(ResultFeed.PATIENCE_MS, loop, () -> tryToRead(from, end)));
  }

  private CompletableFuture<List<byte[]>> tryToRead(long from, long end) {
    long first = context.firstWindow();
    return LostEntries.refuseIfLost(
        context
            .logs()
            .read(Context.RESULTS_LOG, from - first, end - first)
            .thenCompose(entries -> resultsOf(entries, from)),
        lost -> "window " + from + " may have been published, but its result is lost");
  }

  /** A result from the overflow log is large, and so is given alone. */
  private CompletableFuture<List<byte[]>> resultsOf(List<byte[]> entries, long from) {
    List<byte[]> results = new ArrayList<>();
    for (byte[] entry : entries) {
      long window = from + results.size();
      byte[] json = ResultEntry.jsonIn(entry, window);
      if (json.length == 0) {
        break;
      }
      results.add(json);
      remember(window, json);
    }
    if (!results.isEmpty()) {
      return CompletableFuture.completedFuture(results);
    }
    return Overflow.read(context.logs(), ResultEntry.overflowIn(entries.get(0), from))
        .thenApply(
            json -> {
              remember(from, json);
              return List.of(json);
            });
  }
}
