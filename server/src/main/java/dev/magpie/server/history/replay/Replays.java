package dev.magpie.server.history.replay;

import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.owner.GroupRequests;
import dev.magpie.server.history.rollup.RedatedWindows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Reads saved events back from the logs, on any node. Thread-safe. */
public final class Replays {
  private static final long PATIENCE_MS = 5000;
  private static final long ASK_TIMEOUT_MS = 1000;

  /** A step ends with the batch that reaches this size. */
  private static final int STEP_BYTES = 256 << 10;

  /** What a reader that stalls keeps in memory, beside one step. */
  private static final int READ_BYTES = 2 << 20;

  private final Context context;
  private final Loop loop;
  private final Executor readers;

  /** {@code readers} decodes, and its turns also pace the reads. */
  public Replays(Context context, Loop loop, Executor readers) {
    this.readers = readers;
    this.context = context;
    this.loop = loop;
  }

  /**
   * Opens one group's events of these windows. The supplier gives the next batches each time, and
   * none at the end. Only sealed windows are given, so that what is absent will never be saved.
   */
  public CompletableFuture<Supplier<CompletableFuture<List<SavedBatch>>>> open(
      int group, long from, long to, EventFilter filter) {
    return open(group, new Windows(from, to), RedatedWindows.NONE, filter, true, bytes -> {});
  }

  /**
   * The same, but it reads on through the windows around the range that hold its events.
   *
   * @param described whether the events keep their labels and amounts
   * @param room is told how much the replay is about to hold, and may throw a refusal
   */
  public CompletableFuture<Supplier<CompletableFuture<List<SavedBatch>>>> open(
      int group,
      Windows range,
      RedatedWindows around,
      EventFilter filter,
      boolean described,
      LongConsumer room) {
    Windows read = around.spanWith(range);
    GroupLog log = new GroupLog(context, group);

    return Retry.within(
            PATIENCE_MS + context.graceMs(),
            loop,
            () ->
                sealedThrough(group, read.to())
                    .thenCompose(
                        end ->
                            firstToRead(log, range, around, end)
                                .thenCompose(first -> log.scanWindows(first, read.to(), end))))
        .thenApply(
            scan ->
                new Reading(
                    () ->
                        LostEntries.refuseIfLost(
                            CompletableFuture.completedFuture(READ_BYTES)
                                .thenComposeAsync(scan::next, readers),
                            Retry::reasonOf),
                    new FilteredBatches(
                        filter.equals(EventFilter.ALL)
                            ? null
                            : new EventSelection(
                                filter, context.layout(), range, read, (own, window, events) -> {}),
                        described,
                        batchBytes -> room.accept(2L * READ_BYTES + batchBytes)),
                    readers))
        .thenApply(reading -> () -> Retry.within(PATIENCE_MS, loop, reading::next));
  }

  /** Never after the range's first, so that a range which has expired is refused. */
  private CompletableFuture<Long> firstToRead(
      GroupLog log, Windows range, RedatedWindows around, long end) {
    Windows read = around.spanWith(range);
    long first = Math.max(range.from(), context.firstWindow());
    return read.from() >= range.from()
        ? CompletableFuture.completedFuture(first)
        : log.firstIndex()
            .thenCompose(index -> log.firstWholeWindow(index, end))
            .thenApply(
                kept -> {
                  around.refuseIfExpired(Math.min(first, kept));
                  return Math.min(first, Math.max(kept, read.from()));
                });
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
    private final Executor threads;
    private final Queue<GroupEntry> unread = new ArrayDeque<>();
    private final Queue<Supplier<Optional<SavedBatch>>> unmade = new ArrayDeque<>();
    // Those that a step has made, until it is complete.
    private final List<SavedBatch> decoded = new ArrayList<>();
    private final FilteredBatches decoder;

    Reading(
        Supplier<CompletableFuture<List<GroupEntry>>> scan,
        FilteredBatches decoder,
        Executor threads) {
      this.decoder = decoder;
      this.threads = threads;
      this.scan = scan;
    }

    CompletableFuture<List<SavedBatch>> next() {
      if (hasMore()) {
        return CompletableFuture.supplyAsync(this::step, threads)
            .thenCompose(step -> step.isEmpty() ? next() : CompletableFuture.completedFuture(step));
      }
      return scan.get()
          .thenCompose(
              entries -> {
                unread.addAll(entries);
                return entries.isEmpty() ? CompletableFuture.completedFuture(List.of()) : next();
              });
    }

    private boolean hasMore() {
      return !unmade.isEmpty() || !unread.isEmpty();
    }

    /** If it fails, the next try goes on at the entry or the batch that failed. */
    private List<SavedBatch> step() {
      for (int bytes = 0; bytes < STEP_BYTES && hasMore(); ) {
        if (unmade.isEmpty()) {
          unmade.addAll(decoder.of(unread.element()));
          unread.remove();
        } else {
          Optional<SavedBatch> made = unmade.element().get();
          unmade.remove();
          made.ifPresent(decoded::add);
          bytes += made.map(saved -> saved.batch().heapBytes()).orElse(0);
        }
      }
      List<SavedBatch> step = List.copyOf(decoded);
      decoded.clear();
      return step;
    }
  }
}
