package dev.magpie.server.history.replay;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.owner.GroupRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads saved events back from the logs, on any node. Thread-safe. */
public final class Replays {
  private static final long PATIENCE_MS = 5000;
  private static final long ASK_TIMEOUT_MS = 1000;

  /** A step ends at this size. Batches can take 30 times the room of their entries' columns. */
  private static final int STEP_BYTES = 256 << 10;

  /** What a reader that stalls keeps in memory, beside one step. */
  private static final int READ_BYTES = 2 << 20;

  private final Context context;
  private final Loop loop;

  public Replays(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
  }

  /**
   * Opens one group's events of these windows. The supplier gives the next batches each time, and
   * none at the end. Only sealed windows are given, so that what is absent will never be saved.
   */
  public CompletableFuture<Supplier<CompletableFuture<List<SavedBatch>>>> open(
      int group, long from, long to, EventFilter filter) {
    return open(group, new Windows(from, to), new Windows(from, to), filter);
  }

  /** The same, but it reads on through the windows around the range, as far as those are kept. */
  public CompletableFuture<Supplier<CompletableFuture<List<SavedBatch>>>> open(
      int group, Windows range, Windows read, EventFilter filter) {
    GroupLog log = new GroupLog(context, group);

    return Retry.within(
            PATIENCE_MS + context.graceMs(),
            loop,
            () ->
                sealedThrough(group, read.to())
                    .thenCompose(
                        end ->
                            firstToRead(log, range, read, end)
                                .thenCompose(first -> log.scanWindows(first, read.to(), end))))
        .thenApply(
            scan ->
                new Reading(
                    () -> scan.next(READ_BYTES).exceptionallyCompose(Replays::refuseIfLost),
                    filter.equals(EventFilter.ALL)
                        ? wholeBatches()
                        : new FilteredBatches(filter, context.layout(), range, read)::of,
                    context.compute()))
        .thenApply(reading -> () -> Retry.within(PATIENCE_MS, loop, reading::next));
  }

  /** Never after the range's first, so that a range which has expired is refused. */
  private CompletableFuture<Long> firstToRead(GroupLog log, Windows range, Windows read, long end) {
    long first = Math.max(range.from(), context.firstWindow());
    return read.from() >= range.from()
        ? CompletableFuture.completedFuture(first)
        : log.firstIndex()
            .thenCompose(index -> log.firstWholeWindow(index, end))
            .thenApply(kept -> Math.min(first, Math.max(kept, read.from())));
  }

  /** Decodes a log's entries of batches, which it must be given in order. */
  static Function<GroupEntry, List<Batch>> wholeBatches() {
    Dictionary names = new Dictionary();
    return entry -> entry.columns().readInto(names).batches();
  }

  /** To try again would not help, so it is answered as a replay of events that have expired. */
  private static <T> CompletableFuture<T> refuseIfLost(Throwable failure) {
    LostEntries lost = LostEntries.in(failure);
    return CompletableFuture.failedFuture(
        lost == null ? failure : new Refusal(Refusal.EXPIRED, null, Retry.reasonOf(lost)));
  }

  private CompletableFuture<Long> sealedThrough(int group, long window) {
    return context
        .askOwner(Context.groupLog(group), new GroupRequests.SealedQuery(group), ASK_TIMEOUT_MS)
        .thenApply(
            seal -> {
              if (window < seal.below()) {
                return seal.end();
              }
              throw window < context.currentWindow()
                  ? Refusal.unavailable("window " + window + " is not sealed yet")
                  : new Refusal(
                      Refusal.NOT_FOUND,
                      "to",
                      "window "
                          + window
                          + " has not ended; the last sealed is "
                          + (seal.below() - 1));
            });
  }

  /** Turns a scan's entries into batches, a few at a time. One call at a time. */
  static final class Reading {
    private final Supplier<CompletableFuture<List<GroupEntry>>> scan;
    private final Executor compute;
    private final List<GroupEntry> unread = new ArrayList<>();
    private final Function<GroupEntry, List<Batch>> decoder;

    Reading(
        Supplier<CompletableFuture<List<GroupEntry>>> scan,
        Function<GroupEntry, List<Batch>> decoder,
        Executor compute) {
      this.decoder = decoder;
      this.compute = compute;
      this.scan = scan;
    }

    CompletableFuture<List<SavedBatch>> next() {
      if (!unread.isEmpty()) {
        return CompletableFuture.supplyAsync(this::step, compute);
      }
      return scan.get()
          .thenCompose(
              entries -> {
                entries.stream()
                    .filter(entry -> entry.kind() == GroupEntry.Kind.BATCHES)
                    .forEach(unread::add);
                return entries.isEmpty() ? CompletableFuture.completedFuture(List.of()) : next();
              });
    }

    /**
     * Removes nothing if it fails, or the retry would skip those entries. It stays within one run
     * of the dictionary, so that the retry can read them again.
     */
    private List<SavedBatch> step() {
      List<SavedBatch> batches = new ArrayList<>();
      int taken = 0;
      for (int bytes = 0; bytes < STEP_BYTES && taken < unread.size(); taken++) {
        GroupEntry entry = unread.get(taken);
        if (taken > 0 && entry.columns().beginsRun()) {
          break;
        }
        for (Batch batch : decoder.apply(entry)) {
          batches.add(new SavedBatch(entry.open(), batch));
          bytes += batch.bytes().length;
        }
      }
      unread.subList(0, taken).clear();
      return batches;
    }
  }
}
