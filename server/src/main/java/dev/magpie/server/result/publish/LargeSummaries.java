package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Longs;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The summaries that are too large for an entry of their log. Each lies in chunks in a second log,
 * and its entry is a pointer to them: the byte {@code P}, the first chunk's index, and the size.
 * Belongs to the term's loop, and stores one summary at a time.
 *
 * <p>Each chunk begins with a position, such as its window. Positions never fall along the log.
 */
public final class LargeSummaries {
  /** A fold holds each of two summaries twice, and a table of their regions. */
  private static final long FOLD_FACTOR = 5;

  /** The largest summary that any node handles. */
  static final long MAX_BYTES = HeapShares.MOST_FOR_RANGE_FOLD / FOLD_FACTOR;

  /** A summary itself begins with {@code R}. */
  private static final byte POINTER = 'P';

  private static final String BEYOND_HEAP = "this node has too little memory to fold this range";

  private final Context context;
  private final OwnerTerm term;
  private final String name;
  private final SideLog log;
  // The first chunk that may still be needed, and the least position that it can have.
  private long oldest;
  private long oldestPosition = Long.MIN_VALUE;
  private boolean trimming;

  public LargeSummaries(Context context, OwnerTerm term, String ofLog) {
    this.context = context;
    this.term = term;
    this.name = Context.chunksLogOf(ofLog);
    this.log = SideLog.onDemand(context, term, name, SideLog.PAST_ANY_SEGMENT);
  }

  /** The largest summary that a node with this heap reads and folds. */
  public static long maxBytes(HeapShares heap) {
    return foldBytes(heap) / FOLD_FACTOR;
  }

  public static Refusal beyondHeap() {
    return Refusal.unavailable(BEYOND_HEAP);
  }

  /** Whether work has failed because this node could never hold its summaries. */
  public static boolean isBeyondHeap(Throwable failure) {
    return Loop.cause(failure) instanceof Refusal refusal && refusal.detail().equals(BEYOND_HEAP);
  }

  /** Gives nothing in place of such a failure. */
  public static <T> CompletableFuture<Optional<T>> unlessBeyondHeap(CompletableFuture<T> work) {
    return work.thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                isBeyondHeap(failure) ? completedFuture(Optional.empty()) : failedFuture(failure));
  }

  /** What it takes to fold two of those. On a heap under 400 MB that is more than a reader gets. */
  public static long foldBytes(HeapShares heap) {
    return Math.max(FOLD_FACTOR * LogStore.MAX_ENTRY_BYTES, heap.rangeFold());
  }

  /** Runs the task with the pointer, once the chunks are durable. */
  public void store(long position, byte[] summary, Consumer<byte[]> then) {
    log.demand();
    new Chunks(
            term,
            log,
            Longs.toByteArray(position),
            summary,
            first ->
                then.accept(
                    new ByteSink(16)
                        .unsigned(POINTER)
                        .unsigned(first)
                        .unsigned(summary.length)
                        .toBytes()))
        .write();
  }

  /** The summary in an entry of this log, wherever its bytes lie. Thread-safe. */
  public static CompletableFuture<byte[]> read(Context context, String log, long index) {
    return context
        .logs()
        .read(log, index, index + 1)
        .thenCompose(entries -> resolve(context, log, entries.get(0)));
  }

  /** The same, given the entry. */
  public static CompletableFuture<byte[]> resolve(Context context, String log, byte[] entry) {
    if (!isPointer(entry)) {
      return completedFuture(entry);
    }
    return sizeOf(entry) > maxBytes(context.heap())
        ? failedFuture(beyondHeap())
        : resolveAnySize(context, log, entry);
  }

  /** For a reader that has made room for the summary behind this pointer. */
  public static CompletableFuture<byte[]> resolveAnySize(
      Context context, String log, byte[] entry) {
    long first = afterMark(entry).unsigned();
    return new Chunks.Reader(context.logs(), Context.chunksLogOf(log), Long.BYTES)
        .read(first, (int) sizeOf(entry));
  }

  /** Of the summary in this entry, or behind it. */
  public static long sizeOf(byte[] entry) {
    if (!isPointer(entry)) {
      return entry.length;
    }
    ByteSource pointer = afterMark(entry);
    pointer.unsigned();
    return pointer.unsigned();
  }

  private static ByteSource afterMark(byte[] pointer) {
    ByteSource in = new ByteSource(pointer);
    in.skip(1);
    return in;
  }

  public static boolean isPointer(byte[] entry) {
    return entry.length > 0 && entry[0] == POINTER;
  }

  public boolean isEmpty() {
    return oldest >= log.end();
  }

  /** Deletes the chunks below a position. If it fails, the next call makes up for it. */
  public void trim(long position) {
    if (!trimming && !isEmpty() && oldestPosition < position) {
      trimming = true;
      term.loop()
          .after(
              context.logs().firstIndex(name),
              first -> trimFrom(Math.max(first, oldest), position),
              failure -> trimming = false);
    }
  }

  /** Lost chunks may come back, so they go only with a later one that has expired. */
  private void trimFrom(long index, long position) {
    if (index >= log.end() || oldestPosition >= position) {
      trimming = false;
      context.logs().trim(name, oldest);
      return;
    }
    term.loop()
        .after(
            context.logs().read(name, index, index + 1),
            chunks -> {
              oldestPosition = Longs.fromByteArray(chunks.get(0));
              oldest = oldestPosition < position ? index + 1 : oldest;
              trimFrom(index + 1, position);
            },
            failure -> {
              LostEntries lost = LostEntries.in(failure);
              trimFrom(lost == null ? log.end() : lost.end(), position);
            });
  }
}
