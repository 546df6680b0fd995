package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Nesting;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Tells every group that a process's spans can reach when an export has shown it to nest. One
 * export brings spans to only some of them. Thread-safe.
 */
final class NestingNews {
  /** Far less than a group remembers. */
  private static final long AGAIN_AFTER_MS = TimeUnit.HOURS.toMillis(1);

  private static final int MOST_REMEMBERED = 4096;

  private final Context context;
  private final Function<Piece, CompletableFuture<?>> save;
  // When all groups last had each, oldest first.
  private final Map<Nesting, Long> toldMs = new LinkedHashMap<>();

  NestingNews(Context context, Function<Piece, CompletableFuture<?>> save) {
    this.context = context;
    this.save = save;
  }

  /** What the batch shows, and this node has not told lately. */
  List<Nesting> in(Batch batch) {
    List<Nesting> shown = batch.spans().nestingShown();
    if (shown.isEmpty()) {
      return shown;
    }
    long dueMs = context.timeMs() - AGAIN_AFTER_MS;
    synchronized (this) {
      return shown.stream().filter(one -> toldMs.getOrDefault(one, dueMs) <= dueMs).toList();
    }
  }

  /** Completes once it is durable in all those groups. */
  CompletableFuture<Void> tell(List<Nesting> news, Batch batch) {
    ByteSink marks = new ByteSink(SpanIds.BYTES_EACH * news.size());
    news.forEach(one -> one.toMark().writeTo(marks));
    SpanIds ids = new SpanIds(marks.toBytes());
    List<CompletableFuture<?>> saved =
        sourcesByGroup(batch.id().source()).entrySet().stream()
            .map(
                way ->
                    new Piece(
                        way.getKey(),
                        Batch.of(Fingerprint.toId(way.getValue(), ids.keyOf(0)), List.of())
                            .sentWith(batch.retryInfo().token(), batch.limits())
                            .withSpans(ids)))
            .map(save)
            .toList();
    return Futures.all(saved).thenRun(() -> noteTold(news));
  }

  /** Each group that the process can reach, and a source under which it does. */
  private Map<Integer, String> sourcesByGroup(String source) {
    Layout layout = context.layout();
    Map<Integer, String> ways = new TreeMap<>();
    for (String name :
        Fingerprint.isSharedSource(source) ? Fingerprint.SHARED_SOURCES : Set.of(source)) {
      int rowStart = layout.rowStartOf(name);
      int last = layout.groupOf(rowStart + layout.columns() - 1);
      for (int group = layout.groupOf(rowStart); group <= last; group++) {
        ways.merge(group, name, (one, other) -> one.compareTo(other) < 0 ? one : other);
      }
    }
    return ways;
  }

  private synchronized void noteTold(List<Nesting> news) {
    long nowMs = context.timeMs();
    for (Nesting one : news) {
      toldMs.remove(one);
      toldMs.put(one, nowMs);
      if (toldMs.size() > MOST_REMEMBERED) {
        toldMs.remove(toldMs.keySet().iterator().next());
      }
    }
  }
}
