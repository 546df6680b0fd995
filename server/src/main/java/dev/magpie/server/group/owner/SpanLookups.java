package dev.magpie.server.group.owner;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.spans.SpanSearch;
import dev.magpie.server.group.state.SavedBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Brings the log's entries to an owner's {@link SpanSearch}es. The latest come from a cache. A
 * search that needs others, or many, waits here, so that it holds up no other batch. Sources take
 * turns, and a group reads only a few entries at a time. Belongs to the term's loop.
 */
final class SpanLookups {
  /** The node that forwarded a batch gives it up after this long. */
  private static final long PATIENCE_MS = 3000;

  /** How long a window that is due waits for searches, whose spans it would otherwise miss. */
  private static final long SEAL_WAIT_MS = 250;

  /** Twice an SDK's default pause between two exports. */
  private static final long CACHED_MS = 10_000;

  /** The cache gets one of so many parts of the group's allowance. */
  private static final int PARTS_PER_CACHE = 16;

  private static final int READS_AT_ONCE = 4;

  // Work is counted in keys that are scanned, at a few nanoseconds each.
  private static final int WORK_OF_A_BATCH = 16;
  private static final int FREE_WORK = 8192;
  private static final int FREE_WORK_PER_SPAN = 32;
  private static final int WORK_PER_STEP = 1 << 18;

  /** What a batch or an entry takes in the cache, beside its ids. */
  private static final int OVERHEAD_BYTES = 500;

  /** The spans of one entry. */
  private static final class Cached {
    final Map<String, List<SpanIds>> bySource = new HashMap<>();
    final long sinceMs;
    long bytes = OVERHEAD_BYTES;

    Cached(long sinceMs) {
      this.sinceMs = sinceMs;
    }
  }

  private record Waiting(
      SpanSearch search, long sinceMs, Runnable complete, Consumer<Refusal> refuse) {}

  private final OwnerTerm term;
  private final GroupLog log;
  private final SavedBatches saved;
  private final LongSupplier allowanceBytes;
  // By index, in the order in which they came.
  private final Map<Long, Cached> cache = new LinkedHashMap<>();
  // By source, in the order of their turns. Invariant: no queue is empty.
  private final Map<String, Deque<Waiting>> waiting = new LinkedHashMap<>();
  private long cacheBytes;
  // Whether a step is scheduled, or a read is under way.
  private boolean working;
  private long dueWindow = Long.MIN_VALUE;
  private long dueSinceMs;

  SpanLookups(OwnerTerm term, GroupLog log, SavedBatches saved, LongSupplier allowanceBytes) {
    this.term = term;
    this.log = log;
    this.saved = saved;
    this.allowanceBytes = allowanceBytes;
  }

  /** To be called for each batch of spans that goes into the log's next entry. */
  void noteLogged(BatchHead batch) {
    addTo(cachedAt(term.nextIndex()), batch);
  }

  private Cached cachedAt(long entry) {
    if (!cache.containsKey(entry)) {
      cacheBytes += OVERHEAD_BYTES;
    }
    return cache.computeIfAbsent(entry, first -> new Cached(term.loop().nowMs()));
  }

  private void addTo(Cached entry, BatchHead batch) {
    SpanIds spans = batch.spans();
    if (spans.records() > 0) {
      entry.bySource.computeIfAbsent(batch.id().source(), first -> new ArrayList<>(1)).add(spans);
      long bytes = OVERHEAD_BYTES + spans.bytes().length + (long) Integer.BYTES * spans.size();
      entry.bytes += bytes;
      cacheBytes += bytes;
    }
  }

  /** Not between {@link #tryComplete} and {@link #catchUp}. */
  void trimCache() {
    long oldestMs = term.loop().nowMs() - CACHED_MS;
    for (Iterator<Cached> all = cache.values().iterator(); all.hasNext(); ) {
      Cached oldest = all.next();
      if (!isCacheFull() && oldest.sinceMs >= oldestMs) {
        return;
      }
      cacheBytes -= oldest.bytes;
      all.remove();
    }
  }

  private boolean isCacheFull() {
    return cacheBytes > allowanceBytes.getAsLong() / PARTS_PER_CACHE;
  }

  long heapBytes() {
    return cacheBytes;
  }

  /** False if that takes a read, or much more work than saving the batch does. */
  boolean tryComplete(SpanSearch search) {
    saved.spans().direct(search);
    search.noteDirectedBelow(term.nextIndex());
    scanCached(search, FREE_WORK + (long) FREE_WORK_PER_SPAN * search.spans().size());
    return search.missing().isEmpty();
  }

  /** For a search that was complete earlier in this step of the loop. */
  void catchUp(SpanSearch search) {
    saved.spans().direct(search);
    scanCached(search, Long.MAX_VALUE);
  }

  /** Stops at an entry that is not cached, or when the work is used up. Returns what is left. */
  private long scanCached(SpanSearch search, long work) {
    while (work > 0 && !search.missing().isEmpty()) {
      long entry = search.missing().first();
      Cached cached = cache.get(entry);
      if (cached == null) {
        break;
      }
      work -= scan(search, entry, cached);
    }
    return work;
  }

  private static long scan(SpanSearch search, long entry, Cached cached) {
    List<SpanIds> logged = cached.bySource.getOrDefault(search.sourceName(), List.of());
    if (logged.isEmpty()) {
      throw new IllegalStateException("entry " + entry + " lacks spans that the index has in it");
    }
    search.scan(entry, logged);
    long work = 0;
    for (SpanIds spans : logged) {
      work += WORK_OF_A_BATCH + spans.records();
    }
    return work;
  }

  /**
   * Runs one of the two in a later step. The log may have grown by then, and the search with it.
   */
  void await(SpanSearch search, Runnable complete, Consumer<Refusal> refuse) {
    waiting
        .computeIfAbsent(search.sourceName(), first -> new ArrayDeque<>())
        .add(new Waiting(search, term.loop().nowMs(), complete, refuse));
    if (!working) {
      working = true;
      term.schedule(0, this::step);
    }
  }

  private void step() {
    for (long work = WORK_PER_STEP; !waiting.isEmpty(); ) {
      Waiting next = waiting.values().iterator().next().element();
      work = scanCached(next.search, work - WORK_OF_A_BATCH);
      if (next.search.missing().isEmpty()) {
        endTurn(true);
        next.complete.run();
      } else if (term.loop().nowMs() - next.sinceMs > PATIENCE_MS) {
        endTurn(true);
        next.refuse.accept(Refusal.overloaded("a shard has too many old spans to look up"));
      } else if (work > 0) {
        read(next);
        return;
      } else {
        endTurn(false);
        term.schedule(1, this::step);
        return;
      }
    }
    working = false;
  }

  /** The first source becomes the last. */
  private void endTurn(boolean searchHasEnded) {
    Map.Entry<String, Deque<Waiting>> first = waiting.entrySet().iterator().next();
    String source = first.getKey();
    Deque<Waiting> searches = first.getValue();
    waiting.remove(source);
    if (searchHasEnded) {
      searches.remove();
    }
    if (!searches.isEmpty()) {
      waiting.put(source, searches);
    }
  }

  private void read(Waiting next) {
    List<Long> entries =
        next.search.missing().stream()
            .filter(entry -> !cache.containsKey(entry))
            .limit(READS_AT_ONCE)
            .toList();
    if (entries.get(entries.size() - 1) >= term.durableEnd()) {
      term.afterAppends(() -> term.schedule(0, this::step));
      return;
    }
    term.after(
        Futures.valuesOf(entries.stream().map(log::batchesAt).toList())
            .<Runnable>handle(
                (read, failure) ->
                    failure == null ? () -> take(next, entries, read) : () -> fail(next, failure)),
        outcome -> {
          outcome.run();
          step();
        });
  }

  private void take(Waiting next, List<Long> entries, List<Optional<List<BatchHead>>> read) {
    for (int i = 0; i < entries.size(); i++) {
      long entry = entries.get(i);
      if (read.get(i).isPresent()) {
        Cached cached = cachedAt(entry);
        read.get(i).get().forEach(batch -> addTo(cached, batch));
        scan(next.search, entry, cached);
        if (isCacheFull()) {
          // If it pushed the latest entries out, each miss would cause more.
          cache.remove(entry);
          cacheBytes -= cached.bytes;
        }
      } else {
        next.search.skipLost(entry);
      }
    }
    boolean complete = next.search.missing().isEmpty();
    endTurn(complete);
    if (complete) {
      next.complete.run();
    }
  }

  private void fail(Waiting next, Throwable failure) {
    endTurn(true);
    next.refuse.accept(
        Refusal.unavailable("earlier spans cannot be read: " + Retry.reasonOf(failure)));
  }

  /** Whether the seal of this window, which is due, should wait for searches from before that. */
  boolean holdsUp(long window, boolean someAreCompleteButUnsaved) {
    long nowMs = term.loop().nowMs();
    if (window != dueWindow) {
      dueWindow = window;
      dueSinceMs = nowMs;
    }
    return nowMs < dueSinceMs + SEAL_WAIT_MS
        && (someAreCompleteButUnsaved
            || waiting.values().stream().anyMatch(queue -> queue.element().sinceMs <= dueSinceMs));
  }

  /** For the end of the term. */
  void refuseAll(Refusal refusal) {
    waiting.values().forEach(queue -> queue.forEach(each -> each.refuse.accept(refusal)));
    waiting.clear();
  }
}
