package dev.magpie.server.shard;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.placement.Tenure;
import dev.magpie.server.runtime.Loop;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A group's parts of the windows that are sealed and not yet published. It is only a cache: any of
 * them can be made again from the log, and that is how a new owner gets them. Belongs to the
 * tenure's loop.
 */
final class SealedParts {
  /** Bounds memory while the publisher is away. Well above the windows that it works on at once. */
  private static final int KEPT = 32;

  private final Context context;
  private final Tenure tenure;
  private final GroupLog log;
  private final GroupState state;
  // Also holds the futures of those who ask for a window before its seal.
  private final NavigableMap<Long, CompletableFuture<WindowPart>> parts = new TreeMap<>();
  private CompletableFuture<?> lastRebuild = CompletableFuture.completedFuture(null);
  private long sealedBelow;
  private long sealEnd;
  // The windows in [emptyFrom, emptyTo) passed while the group had no owner.
  private long emptyFrom;
  private long emptyTo;

  SealedParts(Context context, Tenure tenure, GroupLog log, GroupState state) {
    this.context = context;
    this.tenure = tenure;
    this.log = log;
    this.state = state;
    this.sealedBelow = state.oldestOpen();
    this.sealEnd = tenure.nextIndex();
    tenure.atEnd(
        () -> {
          Refusal moved = Groups.moved(tenure.log());
          parts.values().forEach(part -> part.completeExceptionally(moved));
        });
  }

  /** The windows below this one have a durable seal. */
  long sealedBelow() {
    return sealedBelow;
  }

  /** All events of the sealed windows lie below this index. */
  long sealEnd() {
    return sealEnd;
  }

  /**
   * Notes a durable seal.
   *
   * @param reached no event before the seal lies in a later window
   */
  void sealBelow(long window, long reached, long end) {
    for (long next = sealedBelow; next < Math.min(window, sealedBelow + KEPT); next++) {
      if (parts.containsKey(next) || parts.size() < KEPT) {
        finish(next, seal(state.release(next)));
      }
    }
    long skippedFrom = Math.min(window, sealedBelow + KEPT);
    if (skippedFrom < window) {
      emptyFrom = reached + 1;
      emptyTo = window;
    }
    state.dropRecordersBelow(window);
    sealedBelow = window;
    sealEnd = end;
    parts.subMap(skippedFrom, window).keySet().forEach(this::rebuild);
  }

  /** Completes once the window is sealed and summarised. */
  CompletableFuture<WindowPart> partOf(long window) {
    CompletableFuture<WindowPart> part = parts.get(window);
    if (part == null || part.isCompletedExceptionally()) {
      part = new CompletableFuture<>();
      parts.put(window, part);
      if (window < sealedBelow) {
        rebuild(window);
      }
    }
    return part;
  }

  void dropThrough(long published) {
    NavigableMap<Long, CompletableFuture<WindowPart>> done = parts.headMap(published, true);
    done.values().forEach(part -> part.cancel(false));
    done.clear();
  }

  /** One at a time, so that a backlog takes no more memory than one open window. */
  private void rebuild(long window) {
    WindowRecorder recorder = state.newRecorder(window);
    if (emptyFrom <= window && window < emptyTo) {
      finish(window, seal(recorder));
      return;
    }
    long end = sealEnd;
    CompletableFuture<WindowPart> rebuilt =
        lastRebuild
            .thenCompose(previous -> log.scanWindows(window, window, end))
            .thenCompose(
                scan ->
                    scan.forEach(
                        entry ->
                            entry.batches().forEach(batch -> recorder.add(batch, entry.open()))))
            .thenCompose(done -> seal(recorder));
    lastRebuild = rebuilt.handle((part, failure) -> true);
    finish(window, rebuilt);
  }

  private CompletableFuture<WindowPart> seal(WindowRecorder recorder) {
    return CompletableFuture.supplyAsync(recorder::seal, context.compute());
  }

  private void finish(long window, CompletableFuture<WindowPart> work) {
    CompletableFuture<WindowPart> part =
        parts.computeIfAbsent(window, unused -> new CompletableFuture<>());
    Loop loop = tenure.loop();
    loop.after(work, part::complete, part::completeExceptionally);
  }
}
