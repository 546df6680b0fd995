package dev.magpie.server.group.state;

import static com.google.common.base.Preconditions.checkState;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.group.window.WindowRecorder;
import dev.magpie.summary.ShardTable;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's parts of the windows that are sealed and not yet published. It is only a cache: any of
 * them can be made again from the log, and that is how a new owner gets them. Belongs to the term's
 * loop.
 */
public final class SealedParts {
  /** While the publisher is away. Well above the windows that it works on at once. */
  static final int KEPT = 32;

  /** Parts may take this fraction of the group's allowance. The oldest is kept in any case. */
  private static final int CACHE_FRACTION = 4;

  public static final String DEFERRED = "an older window comes first";

  /**
   * The windows in {@code [from, to)} have no events, and one entry sealed them all. An outage
   * leaves thousands in a row.
   */
  private record Gap(long from, long to, SourcesBehind behind) {
    static final Gap NONE = new Gap(0, 0, SourcesBehind.NONE);

    boolean contains(long window) {
      return from <= window && window < to;
    }
  }

  /**
   * @param end that of a log which holds the window's seal
   * @param wanted is done once nobody needs the part any more
   */
  private record Rebuild(
      long end, CompletableFuture<WindowPart> wanted, CompletableFuture<WindowPart> made) {}

  private record Rebuilt(WindowPart part, Gap emptyAfter) {}

  private record Folding(
      WindowRecorder recorder, long charge, CompletableFuture<WindowPart> part) {}

  private record Tables(long window, CompletableFuture<List<ShardTable>> whenSealed) {}

  private final Context context;
  private final OwnerTerm term;
  private final GroupLog log;
  private final GroupState state;
  private final GroupMemory memory;
  private final Runnable onRebuilding;
  // Also holds the futures of those who ask for a window before its seal.
  private final NavigableMap<Long, CompletableFuture<WindowPart>> parts = new TreeMap<>();
  // Gives the last run of windows that a rebuild found to be empty.
  private CompletableFuture<Gap> lastRebuild = CompletableFuture.completedFuture(Gap.NONE);
  // These two are shared with the rebuilds' threads. The windows that wait for a rebuild, and those
  // of them that an earlier rebuild has made too.
  private final NavigableMap<Long, Rebuild> queued = new ConcurrentSkipListMap<>();
  private final Map<Long, WindowPart> madeAlong = new ConcurrentHashMap<>();
  // For a second round, and of the last window only: an older one is too late for that.
  private @Nullable Tables tables;
  // The size of each part that is done, and the charges of the windows that are being folded.
  private final NavigableMap<Long, Long> sizes = new TreeMap<>();
  // That of the window at sealedBelow, while its seal is being written.
  private @Nullable Folding ahead;
  private CompletableFuture<WindowPart> nextDraft = new CompletableFuture<>();
  private long cachedBytes;
  private long lastPartBytes = Integer.MAX_VALUE;
  private long sealingBytes;
  private long tableBytes;
  private long sealedBelow;
  private long sealEnd;
  private volatile long lastMade = Long.MIN_VALUE;

  /** {@code onRebuilding} runs off the loop, for each entry that is read to make a part again. */
  public SealedParts(
      Context context,
      OwnerTerm term,
      GroupLog log,
      GroupState state,
      GroupMemory memory,
      Runnable onRebuilding) {
    this.onRebuilding = onRebuilding;
    this.memory = memory;
    this.context = context;
    this.term = term;
    this.log = log;
    this.state = state;
    // The replay may have summarised a window that an earlier owner sealed.
    this.sealedBelow = state.recordedFrom();
    sealBelow(state.oldestOpen(), term.nextIndex());
    term.atEnd(
        () -> {
          Refusal moved = GroupLog.moved(term.log());
          parts.values().forEach(part -> part.completeExceptionally(moved));
        });
  }

  /** The windows below this one have a durable seal. */
  public long sealedBelow() {
    return sealedBelow;
  }

  /** The latest window whose part this term has made and may give. Thread-safe. */
  public long lastMade() {
    return lastMade;
  }

  /** All events of the sealed windows lie below this index. */
  public long sealEnd() {
    return sealEnd;
  }

  /** Without a part that is being made again, which has a lease of its own. */
  public long heapBytes() {
    return sealingBytes + cachedBytes + tableBytes;
  }

  /**
   * Notes a seal that is being written. If it is that of the next window, which somebody awaits,
   * the fold begins meanwhile. Until the seal is durable, the part is only a draft.
   */
  public void foldAhead(long below) {
    if (below == sealedBelow + 1
        && ahead == null
        && state.lostBelow() <= sealedBelow
        && parts.containsKey(sealedBelow)) {
      ahead = beginFold(sealedBelow);
      ahead.part().thenAccept(nextDraft::complete);
    }
  }

  private Folding beginFold(long window) {
    WindowRecorder recorder = state.release(window);
    long charge = recorder.charge().bytes();
    sealingBytes += charge;
    return new Folding(recorder, charge, fold(recorder));
  }

  /** Notes a durable seal. */
  public void sealBelow(long window, long end) {
    // Their rebuilds fail at the lost entries, so they are published as missing.
    long from = Math.max(sealedBelow, Math.min(window, state.lostBelow()));
    List<Long> lost = List.copyOf(parts.subMap(sealedBelow, from).keySet());
    for (long next = from; next < Math.min(window, sealedBelow + KEPT); next++) {
      if (ahead != null) {
        checkState(ahead.recorder().window() == next, "the window folded ahead was skipped");
        seal(next, ahead);
        ahead = null;
      } else if (parts.containsKey(next) || parts.size() < KEPT || hasRoomToSpare()) {
        seal(next, beginFold(next));
      }
    }
    long skippedFrom = Math.min(window, Math.max(from, sealedBelow + KEPT));
    state.dropRecordersBelow(window);
    nextDraft = window > sealedBelow ? new CompletableFuture<>() : nextDraft;
    sealedBelow = window;
    sealEnd = end;
    lost.forEach(this::rebuild);
    parts.subMap(skippedFrom, window).keySet().forEach(this::rebuild);
  }

  private void seal(long window, Folding folding) {
    long charge = folding.charge();
    Steps.note(context, window, "sealed", term.log());
    finish(window, folding.part());
    CompletableFuture<List<ShardTable>> whole =
        folding.part().thenApply(part -> folding.recorder().tables());
    if (context.settings().secondRound()) {
      tables = new Tables(window, whole);
      tableBytes = 0;
    }
    term.after(
        whole,
        done -> {
          sealingBytes -= charge;
          if (tables != null && tables.window() == window) {
            tableBytes = done.stream().mapToLong(ShardTable::heapBytes).sum();
          }
        });
  }

  /**
   * The same, but it may first show the part while its seal is being written, on any thread. That
   * draft is void unless the future then gives the very same object.
   */
  public CompletableFuture<WindowPart> partOf(long window, Consumer<WindowPart> onDraft) {
    if (window == sealedBelow) {
      nextDraft.thenAccept(onDraft);
    }
    return partOf(window);
  }

  /** Completes once the window is sealed and summarised. */
  public CompletableFuture<WindowPart> partOf(long window) {
    CompletableFuture<WindowPart> part = parts.get(window);
    if (part == null || part.isCompletedExceptionally()) {
      Map.Entry<Long, Long> older = sizes.lowerEntry(window);
      if (window < sealedBelow && older != null && cachedBytes + older.getValue() > cacheLimit()) {
        // It would be made only to be evicted.
        return CompletableFuture.failedFuture(Refusal.unavailable(DEFERRED));
      }
      part = new CompletableFuture<>();
      parts.put(window, part);
      if (window < sealedBelow) {
        rebuildAhead(window);
      }
    }
    return part;
  }

  public CompletableFuture<List<ShardTable>> tablesOf(long window) {
    return tables != null && tables.window() == window
        ? tables.whenSealed()
        : CompletableFuture.failedFuture(Refusal.unavailable("no tables of window " + window));
  }

  public void dropThrough(long published) {
    if (tables != null && tables.window() <= published) {
      tables = null;
      tableBytes = 0;
    }
    NavigableMap<Long, CompletableFuture<WindowPart>> done = parts.headMap(published, true);
    done.values().forEach(part -> part.cancel(false));
    done.clear();
    while (!sizes.isEmpty() && sizes.firstKey() <= published) {
      cachedBytes -= sizes.pollFirstEntry().getValue();
    }
  }

  /** A part that is not kept costs a pass over the log, which can keep a backlog from shrinking. */
  private boolean hasRoomToSpare() {
    return cachedBytes + sealingBytes < cacheLimit() / 2;
  }

  private long cacheLimit() {
    return memory.allowance() / CACHE_FRACTION;
  }

  /**
   * The publisher asks for a few windows at a time, and each pass over the log also reads the
   * entries of many later ones. So while parts are small, those are made before they are asked for.
   */
  private void rebuildAhead(long window) {
    long end = window + 1;
    while (end < Math.min(sealedBelow, window + KEPT)
        && !parts.containsKey(end)
        && KEPT * lastPartBytes <= cacheLimit() - cachedBytes) {
      parts.put(end++, new CompletableFuture<>());
    }
    LongStream.range(window, end).forEach(this::rebuild);
  }

  /**
   * One at a time, so that a backlog takes no more memory than one open window. Each turn begins on
   * the loop, behind the requests that came together with this one.
   */
  private void rebuild(long window) {
    CompletableFuture<WindowPart> made = new CompletableFuture<>();
    queued.put(window, new Rebuild(sealEnd, Objects.requireNonNull(parts.get(window)), made));
    lastRebuild = lastRebuild.thenComposeAsync(this::rebuildOldest, term.loop());
    finish(window, made);
  }

  /** In whatever order they were asked for, since the publisher needs that one first. */
  private CompletableFuture<Gap> rebuildOldest(Gap gap) {
    Map.Entry<Long, Rebuild> oldest = queued.pollFirstEntry();
    if (oldest == null) {
      return CompletableFuture.completedFuture(gap);
    }
    Rebuild rebuild = oldest.getValue();
    return CompletableFuture.completedFuture(oldest.getKey())
        .thenCompose(window -> make(window, rebuild, gap))
        .handle(
            (rebuilt, failure) -> {
              if (failure != null) {
                rebuild.made().completeExceptionally(failure);
                return Gap.NONE;
              }
              rebuild.made().complete(rebuilt.part());
              return rebuilt.emptyAfter();
            });
  }

  private CompletableFuture<Rebuilt> make(long window, Rebuild rebuild, Gap gap) {
    WindowPart made = madeAlong.remove(window);
    if (made != null) {
      return CompletableFuture.completedFuture(new Rebuilt(made, gap));
    }
    if (gap.contains(window)) {
      WindowRecorder empty = state.newRecorder(window);
      empty.sources().noteBehind(gap.behind(), window);
      return fold(empty).thenApply(part -> new Rebuilt(part, gap));
    }
    return replayWithLease(window, rebuild.end(), rebuild.wanted());
  }

  private CompletableFuture<Rebuilt> replayWithLease(
      long window, long end, CompletableFuture<?> wanted) {
    GroupMemory.Lease lease = memory.newLease();
    // That ends the replay, or its wait, if the window is published or the log moves meanwhile.
    wanted.whenComplete((part, failure) -> lease.close());
    return lease
        .insist(term, () -> replay(window, end, lease))
        .whenComplete((rebuilt, failure) -> lease.close());
  }

  /**
   * Windows that were open together share their entries. So the next ones in the queue are made in
   * the same pass, as long as they are small; else a backlog could grow faster than it is worked
   * off.
   */
  private CompletableFuture<Rebuilt> replay(long window, long end, GroupMemory.Lease lease) {
    NavigableMap<Long, WindowRecorder> recorders = new TreeMap<>();
    recorders.put(window, state.newRecorder(window));
    long sealedEnd = end;
    for (long next = window + 1; next < window + KEPT; next++) {
      Rebuild along = queued.get(next);
      if (along == null) {
        break;
      }
      recorders.put(next, state.newRecorder(next));
      sealedEnd = Math.max(sealedEnd, along.end());
    }
    long last = recorders.lastKey();
    AtomicLong reached = new AtomicLong(window);
    AtomicLong sealed = new AtomicLong(window);
    EntryReader reader = new EntryReader();
    Consumer<GroupEntry> record =
        entry -> {
          onRebuilding.run();
          reached.accumulateAndGet(entry.reached(), Math::max);
          long oldest = Math.max(sealed.get(), entry.open().oldest());
          noteSeal(recorders.subMap(sealed.getAndSet(oldest), oldest), entry.behind());
          List<LoggedBatch> batches = reader.read(entry);
          recorders.tailMap(oldest).values().forEach(recorder -> recorder.add(entry, batches));
          reserve(recorders, reader, lease);
        };
    return log.scanWindows(window, last, sealedEnd)
        .thenCompose(
            scan ->
                scan.forEach(record.andThen(entry -> scan.stopAfter(recorders.lastKey())))
                    .thenApplyAsync(
                        done -> {
                          noteSeal(recorders.tailMap(sealed.get()), scan.behind());
                          WindowPart part = recorders.pollFirstEntry().getValue().seal();
                          recorders.forEach((next, its) -> madeAlong.put(next, its.seal()));
                          return new Rebuilt(
                              part, new Gap(reached.get() + 1, scan.oldestBeyond(), scan.behind()));
                        },
                        context.compute()));
  }

  private static void noteSeal(Map<Long, WindowRecorder> sealed, SourcesBehind behind) {
    sealed.forEach((window, recorder) -> recorder.sources().noteBehind(behind, window));
  }

  /** Lets the later windows go if they take too much, and fails if the first alone does not fit. */
  private void reserve(
      NavigableMap<Long, WindowRecorder> recorders, EntryReader reader, GroupMemory.Lease lease) {
    while (true) {
      long bytes =
          reader.heapBytes()
              + recorders.values().stream().mapToLong(WindowRecorder::heapBytes).sum();
      long limit = recorders.size() > 1 ? cacheLimit() : memory.allowance();
      if (bytes <= limit && lease.tryResize(bytes + memory.readBytes())) {
        return;
      }
      if (recorders.size() == 1) {
        WindowRecorder only = recorders.firstEntry().getValue();
        only.measure();
        lease.resizeOrFail(only.charge().bytes() + memory.readBytes());
        return;
      }
      recorders.pollLastEntry();
    }
  }

  private CompletableFuture<WindowPart> fold(WindowRecorder recorder) {
    return CompletableFuture.supplyAsync(recorder::seal, context.compute());
  }

  private void finish(long window, CompletableFuture<WindowPart> work) {
    CompletableFuture<WindowPart> part =
        parts.computeIfAbsent(window, unused -> new CompletableFuture<>());
    Loop loop = term.loop();
    loop.after(
        work,
        made -> {
          lastMade = Math.max(lastMade, window);
          if (part.complete(made)) {
            Steps.note(context, window, "summarised", term.log());
            keep(window, made.heapBytes());
          }
        },
        part::completeExceptionally);
  }

  /** Evicts the newest parts, since the publisher needs them last. */
  private void keep(long window, long bytes) {
    sizes.put(window, bytes);
    lastPartBytes = bytes;
    cachedBytes += bytes;
    while (cachedBytes > cacheLimit() && sizes.size() > 1) {
      Map.Entry<Long, Long> newest = sizes.pollLastEntry();
      cachedBytes -= newest.getValue();
      parts.remove(newest.getKey());
    }
  }
}
