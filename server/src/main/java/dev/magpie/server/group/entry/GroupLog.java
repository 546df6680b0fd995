package dev.magpie.server.group.entry;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Finds and reads the entries of one group's log. Every {@code end} must be known to be durable.
 */
public final class GroupLog {
  private static final int FIRST_STRIDE = 8;

  private final LogStore logs;
  private final String name;
  private final Executor compute;
  private final long firstWindow;
  private final LongSupplier retentionMs;

  public GroupLog(Context context, int group) {
    this.logs = context.logs();
    this.name = Context.groupLog(group);
    this.compute = context.compute();
    this.firstWindow = context.firstWindow();
    this.retentionMs = context::retentionMs;
  }

  /** The answer of a node that does not own the log, or no longer does. */
  public static Refusal moved(String log) {
    return new Refusal(Refusal.MOVED, null, log + " is changing hands");
  }

  /** The entry at this index, without its items. */
  public CompletableFuture<GroupEntry> entryAt(long index) {
    return logs.read(name, index, index + 1)
        .thenApplyAsync(read -> GroupEntry.parseHead(read.get(0)), compute);
  }

  /**
   * The same, or the next entry below {@code end} if that one is lost. What never falls along a log
   * is then an upper bound for the lost one's.
   */
  private CompletableFuture<Optional<GroupEntry>> entryFrom(long index, long end) {
    if (index >= end) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return LostEntries.orIfLost(
        entryAt(index).thenApply(Optional::of), lost -> entryAfterLoss(index, end));
  }

  /** Reads in long steps, since a whole segment may be lost. */
  private CompletableFuture<Optional<GroupEntry>> entryAfterLoss(long index, long end) {
    if (index >= end) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return LostEntries.orIfLost(
        logs.read(name, index, end)
            .thenApplyAsync(read -> Optional.of(GroupEntry.parseHead(read.get(0))), compute),
        lost -> entryAfterLoss(lost.end(), end));
  }

  /** The heads of a durable entry's batches, or nothing if the entry is given up or trimmed. */
  public CompletableFuture<Optional<List<BatchHead>>> batchesAt(long index) {
    return logs.read(name, index, index + 1)
        .thenApplyAsync(read -> GroupEntry.parse(read.get(0)).heads(), compute)
        .thenApply(heads -> Optional.of(List.<BatchHead>copyOf(heads)))
        .exceptionallyCompose(
            failure ->
                firstIndex()
                    .thenCompose(
                        first ->
                            index < first || LostEntries.in(failure) != null
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(failure)));
  }

  public CompletableFuture<Long> firstIndex() {
    return logs.firstIndex(name);
  }

  /**
   * The first entry that can hold an event of this window or a later one; {@code end} if none can.
   * Refused if such an entry may have been trimmed.
   */
  public CompletableFuture<Long> startOf(long window, long end) {
    return logs.firstIndex(name)
        .thenCompose(
            first ->
                search(entry -> entry.reached() >= window, first, end)
                    .thenApply(
                        start -> {
                          // Trimming always keeps one entry from before the windows that it spares.
                          if (first > 0 && start <= first) {
                            throw Refusal.gone(
                                Gone.EXPIRED, "the events of window " + window + " have expired");
                          }
                          return start;
                        }));
  }

  /**
   * Deletes what only expired windows need, but nothing from the checkpoint on.
   *
   * @param stamp that of a durable seal, no older than the checkpoint
   * @param keptFrom nor anything from this entry on
   */
  public CompletableFuture<Void> trim(long checkpoint, Stamp stamp, long keptFrom) {
    return logs.firstIndex(name)
        .thenCompose(
            first ->
                stamp.expiredBelow(
                    retentionMs.getAsLong(),
                    first,
                    checkpoint,
                    index ->
                        entryFrom(index, checkpoint)
                            .thenApply(entry -> entry.map(GroupEntry::stamp).orElse(stamp))))
        .thenCompose(
            window ->
                window <= firstWindow
                    ? CompletableFuture.completedFuture(null)
                    : startOf(window, checkpoint)
                        .thenCompose(start -> logs.trim(name, Math.min(keptFrom, start - 1))));
  }

  /** Starts to read at an index. */
  public Scan scan(long from, long end) {
    return new Scan(from, end, Long.MAX_VALUE);
  }

  /** Reads all entries that can hold events of these windows, both ends included. */
  public CompletableFuture<Scan> scanWindows(long from, long to, long end) {
    return startOf(from, end).thenApply(start -> new Scan(start, end, to));
  }

  /** The first window that has all its events from this index on, which is the log's first. */
  public CompletableFuture<Long> firstWholeWindow(long first, long end) {
    return first == 0
        ? CompletableFuture.completedFuture(firstWindow)
        : entryFrom(first, end)
            .thenApply(entry -> entry.map(kept -> kept.reached() + 1).orElse(Long.MAX_VALUE));
  }

  /**
   * The first entry of {@code [low, high)} that passes, or else {@code high}. All later ones must.
   */
  public CompletableFuture<Long> search(Predicate<GroupEntry> test, long low, long high) {
    return searchBack(test, low, high, 1);
  }

  /**
   * Invariant: the answer lies in {@code [low, high]}. The strides grow from the log's end until
   * they are halves, since the window sought is nearly always a recent one.
   */
  private CompletableFuture<Long> searchBack(
      Predicate<GroupEntry> test, long low, long high, long stride) {
    if (low >= high) {
      return CompletableFuture.completedFuture(low);
    }
    long probe = Math.max(high - stride, (low + high) >>> 1);
    long nextStride = Math.min(stride * 32, high);
    return entryFrom(probe, high)
        .thenCompose(
            entry ->
                entry.map(test::test).orElse(true)
                    ? searchBack(test, low, probe, nextStride)
                    : searchBack(test, probe + 1, high, nextStride));
  }

  /** Reads on in steps, one call at a time. */
  public final class Scan {
    private long next;
    private long end;
    private long lastWindow;
    private long oldestBeyond = Long.MIN_VALUE;
    private SourcesBehind behind = SourcesBehind.NONE;
    private long stride = FIRST_STRIDE;

    private Scan(long next, long end, long lastWindow) {
      this.next = next;
      this.end = end;
      this.lastWindow = lastWindow;
    }

    /** For a visitor that finds that it needs fewer windows. */
    public void stopAfter(long window) {
      lastWindow = Math.min(lastWindow, window);
    }

    /** The oldest open window of the entry at which the scan stopped, if it stopped at one. */
    public long oldestBeyond() {
      return oldestBeyond;
    }

    /** What was lacking at that entry, which is the seal of the last window. */
    public SourcesBehind behind() {
      return behind;
    }

    /**
     * The next entries, or none at the end. A read may unpack to a hundred times its size, so this
     * stops with the entry that reaches the given one.
     */
    public CompletableFuture<List<GroupEntry>> next(int stepBytes) {
      if (next >= end) {
        return CompletableFuture.completedFuture(List.of());
      }
      return logs.read(name, next, end).thenApplyAsync(read -> take(read, stepBytes), compute);
    }

    /** Does not advance if it fails, or the next try would skip those entries. */
    private List<GroupEntry> take(List<byte[]> read, int stepBytes) {
      List<GroupEntry> entries = new ArrayList<>();
      int bytes = 0;
      for (byte[] stored : read) {
        if (bytes >= stepBytes || endsAt(next + entries.size(), stored)) {
          break;
        }
        GroupEntry entry = GroupEntry.parse(stored);
        entries.add(entry);
        bytes += entry.itemBytes();
      }
      next += entries.size();
      return entries;
    }

    /**
     * Visits the rest in order, off any loop. Only one entry is unpacked at a time. It reads ahead
     * of the visitor, so after a failure this scan must not be used again.
     */
    public CompletableFuture<Void> forEach(Consumer<GroupEntry> visitor) {
      return forEach(visitor, Integer.MAX_VALUE);
    }

    /** The same for a slow visitor. It gives its thread back after so many stored bytes. */
    public CompletableFuture<Void> forEach(Consumer<GroupEntry> visitor, int stepBytes) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      visit(readFrom(next), visitor, stepBytes, done);
      return done;
    }

    private CompletableFuture<List<byte[]>> readFrom(long index) {
      // A scan for some windows ends long before the log does, so it reads ahead little at first.
      long to = lastWindow == Long.MAX_VALUE ? end : Math.min(end, index + stride);
      stride = Math.min(2 * stride, end);
      return index >= end
          ? CompletableFuture.completedFuture(List.of())
          : logs.read(name, index, to);
    }

    private void visit(
        CompletableFuture<List<byte[]>> step,
        Consumer<GroupEntry> visitor,
        int stepBytes,
        CompletableFuture<Void> done) {
      step.thenAcceptAsync(
              read -> {
                List<byte[]> first = firstOf(read, stepBytes);
                List<byte[]> wanted = first.stream().takeWhile(this::advanceOver).toList();
                if (wanted.isEmpty()) {
                  done.complete(null);
                } else {
                  CompletableFuture<List<byte[]>> following =
                      wanted.size() < read.size() && next < end
                          ? CompletableFuture.completedFuture(
                              read.subList(wanted.size(), read.size()))
                          : readFrom(next);
                  wanted.forEach(entry -> visitor.accept(GroupEntry.parse(entry)));
                  visit(following, visitor, stepBytes, done);
                }
              },
              compute)
          .exceptionally(
              failure -> {
                done.completeExceptionally(failure);
                return null;
              });
    }

    /** Up to the entry that reaches this size. */
    private static List<byte[]> firstOf(List<byte[]> entries, int bytes) {
      int count = 0;
      for (long left = bytes; left > 0 && count < entries.size(); count++) {
        left -= entries.get(count).length;
      }
      return entries.subList(0, count);
    }

    /** Steps over the entry, or ends the scan at it. */
    private boolean advanceOver(byte[] entry) {
      if (endsAt(next, entry)) {
        return false;
      }
      next++;
      return true;
    }

    /** Ends the scan if the entry at this index lies beyond its windows. */
    private boolean endsAt(long index, byte[] entry) {
      GroupEntry head = GroupEntry.parseHead(entry);
      long oldest = head.open().oldest();
      if (oldest > lastWindow) {
        end = index;
        oldestBeyond = oldest;
        behind = head.behind();
      }
      return oldest > lastWindow;
    }
  }
}
