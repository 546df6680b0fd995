package dev.magpie.server.shard;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.shard.entry.GroupEntry;
import dev.magpie.server.takeover.Tenure;
import dev.magpie.summary.ShardTable;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's parts of the windows that are sealed and not yet published. It is only a cache: any of
 * them can be made again from the log, and that is how a new owner gets them. Belongs to the
 * tenure's loop.
 */
final class SealedParts {
  /** Bounds memory while the publisher is away. Well above the windows that it works on at once. */
  private static final int KEPT = 32;

  /** The windows in {@code [from, to)} have no events. An outage leaves thousands in a row. */
  private record Gap(long from, long to) {
    static final Gap NONE = new Gap(0, 0);

    boolean contains(long window) {
      return from <= window && window < to;
    }
  }

  private record Tables(long window, CompletableFuture<List<ShardTable>> whenSealed) {}

  private final Context context;
  private final Tenure tenure;
  private final GroupLog log;
  private final GroupState state;
  // Also holds the futures of those who ask for a window before its seal.
  private final NavigableMap<Long, CompletableFuture<WindowPart>> parts = new TreeMap<>();
  // Gives the last run of windows that a rebuild found to be empty.
  private CompletableFuture<Gap> lastRebuild = CompletableFuture.completedFuture(Gap.NONE);
  // For a second round, and of the last window only: an older one is too late for that.
  private @Nullable Tables tables;
  private long sealedBelow;
  private long sealEnd;

  SealedParts(Context context, Tenure tenure, GroupLog log, GroupState state) {
    this.context = context;
    this.tenure = tenure;
    this.log = log;
    this.state = state;
    // The replay may have summarised a window that an earlier owner sealed.
    this.sealedBelow = state.recordedFrom();
    sealBelow(state.oldestOpen(), tenure.nextIndex());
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

  /** Notes a durable seal. */
  void sealBelow(long window, long end) {
    for (long next = sealedBelow; next < Math.min(window, sealedBelow + KEPT); next++) {
      if (parts.containsKey(next) || parts.size() < KEPT) {
        WindowRecorder recorder = state.release(next);
        CompletableFuture<WindowPart> sealed = seal(recorder);
        finish(next, sealed);
        if (context.settings().secondRound()) {
          tables = new Tables(next, sealed.thenApply(part -> recorder.tables()));
        }
      }
    }
    long skippedFrom = Math.min(window, sealedBelow + KEPT);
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

  CompletableFuture<List<ShardTable>> tablesOf(long window) {
    return tables != null && tables.window() == window
        ? tables.whenSealed()
        : CompletableFuture.failedFuture(Refusal.unavailable("no tables of window " + window));
  }

  void dropThrough(long published) {
    if (tables != null && tables.window() <= published) {
      tables = null;
    }
    NavigableMap<Long, CompletableFuture<WindowPart>> done = parts.headMap(published, true);
    done.values().forEach(part -> part.cancel(false));
    done.clear();
  }

  /** One at a time, so that a backlog takes no more memory than one open window. */
  private void rebuild(long window) {
    WindowRecorder recorder = state.newRecorder(window);
    long end = sealEnd;
    CompletableFuture<Gap> replayed =
        lastRebuild.thenCompose(
            gap ->
                gap.contains(window)
                    ? CompletableFuture.completedFuture(gap)
                    : replay(window, end, recorder));
    CompletableFuture<WindowPart> rebuilt = replayed.thenCompose(gap -> seal(recorder));
    lastRebuild = rebuilt.thenCompose(part -> replayed).exceptionally(failure -> Gap.NONE);
    finish(window, rebuilt);
  }

  /** Fills the recorder, and returns the empty windows that follow its own. */
  private CompletableFuture<Gap> replay(long window, long end, WindowRecorder recorder) {
    AtomicLong reached = new AtomicLong(window);
    Consumer<GroupEntry> record =
        entry -> {
          reached.accumulateAndGet(entry.reached(), Math::max);
          recorder.add(entry.columns(), entry.open());
        };
    return log.scanWindows(window, window, end)
        .thenCompose(
            scan ->
                scan.forEach(record)
                    .thenApply(done -> new Gap(reached.get() + 1, scan.oldestBeyond())));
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
