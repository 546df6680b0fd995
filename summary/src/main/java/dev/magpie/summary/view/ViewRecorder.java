package dev.magpie.summary.view;

import dev.magpie.summary.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records some views of one window's events, in bounded memory and at a bounded cost for each
 * event. The same batches in the same order give the same bytes. Not thread-safe.
 */
public final class ViewRecorder {
  /** It holds any one view at all of its limits. */
  public static final long AMPLE_BYTES = 40 << 20;

  /** An ordinary view takes less, however many keys it meets. */
  private static final long USUAL_VIEW_BYTES = 5 << 19;

  private static final long OBJECTIVE_ROW_BYTES = 320;
  private static final long MOST_READER_BYTES = 8 << 20;

  /** With no more unused texts than these, finding one mostly stays within the cache. */
  private static final long MOST_FRESH_BYTES = 2 << 20;

  /** What only makes adding quicker. */
  private static final class Caches {
    final EventRun run;
    final Picked picked = new Picked();
    final Turn turn = new Turn();

    Caches(EventRun run) {
      this.run = run;
    }
  }

  private final Texts texts = new Texts();
  private final List<ViewCounter> counters;
  private final long roomBytes;
  private @Nullable Caches caches;

  public ViewRecorder(Collection<View> views) {
    this(views, AMPLE_BYTES);
  }

  /**
   * A view that comes twice is recorded once.
   *
   * @param roomBytes beyond them the largest view drops its lightest rows, and so gets wider
   *     bounds. An objective stays exact, and has a row for each of its merchants beside that room.
   *     To {@link #summarize} takes as much again
   */
  public ViewRecorder(Collection<View> views, long roomBytes) {
    this.counters = views.stream().distinct().map(view -> new ViewCounter(view, texts)).toList();
    this.roomBytes = roomBytes;
  }

  /** Divides the views among recorders with this room, so that none need crowd another. */
  public static List<List<View>> divide(List<View> views, long roomBytes) {
    List<List<View>> divided = new ArrayList<>();
    long left = 0;
    for (View view : views) {
      long bytes = view.isObjective() ? view.rows() * OBJECTIVE_ROW_BYTES : USUAL_VIEW_BYTES;
      if (bytes > left) {
        divided.add(new ArrayList<>());
        left = roomBytes - readerRoomIn(roomBytes);
      }
      divided.get(divided.size() - 1).add(view);
      left -= bytes;
    }
    return divided;
  }

  private static long readerRoomIn(long roomBytes) {
    return Math.min(MOST_READER_BYTES, roomBytes / 5);
  }

  public void add(EventColumns batch) {
    add(batch, 0);
  }

  /**
   * The same, but about so many events may wait, and are counted together with later ones. That is
   * much quicker, since each view's rows then stay in the cache for longer. Beyond a view's limits,
   * its bounds then also depend on when the other methods are called.
   */
  public void add(EventColumns batch, int mayWait) {
    if (!takes(batch.labels() != null)) {
      return;
    }
    BitSet failed = batch.failed();
    for (int first = 0; first < batch.size(); first += Picked.MOST) {
      caches = caches == null ? new Caches(new EventRun(views(), texts)) : caches;
      EventRun run = caches.run;
      Picked picked = caches.picked;
      picked.pickRange(first, Math.min(batch.size(), first + Picked.MOST));
      picked.leaveOut(batch.leftOut());
      if (picked.count > 0) {
        run.read(batch, failed, picked);
      }
      if (run.size > mayWait || run.filledBytes() > readerRoomIn(roomBytes) / 4 || needsSweep()) {
        countWaiting();
      }
    }
  }

  private void countWaiting() {
    Caches now = caches;
    if (now == null || now.run.size == 0) {
      return;
    }
    boolean hasShrunk = false;
    for (ViewCounter counter : counters) {
      for (int from = 0; from < now.run.size; from += Picked.MOST) {
        now.turn.from = from;
        now.turn.count = Math.min(Picked.MOST, now.run.size - from);
        counter.add(now.run, now.turn);
        hasShrunk |= keepWithinRoom();
      }
    }
    now.run.clear();
    if (hasShrunk || needsSweep()) {
      sweep();
      if (readerBytes() > readerRoomIn(roomBytes) * 3 / 4) {
        dropCaches();
      }
    }
  }

  /** Returns whether any view had to shrink. */
  private boolean keepWithinRoom() {
    boolean hasShrunk = false;
    boolean mayShrink = true;
    while (mayShrink && bytesOfBoundedViews() > roomBytes - readerRoomIn(roomBytes)) {
      hasShrunk = true;
      mayShrink =
          counters.stream()
              .filter(counter -> !counter.view.isObjective())
              .max(Comparator.comparingLong(ViewCounter::heapBytes))
              .map(ViewCounter::shrink)
              .orElse(false);
    }
    return hasShrunk;
  }

  private boolean needsSweep() {
    return texts.freshBytes() > MOST_FRESH_BYTES || readerBytes() > readerRoomIn(roomBytes);
  }

  /** Forgets the texts that nothing needs. No event may be waiting. */
  private void sweep() {
    BitSet used = new BitSet();
    if (caches != null) {
      caches.run.mark(used);
    }
    counters.forEach(counter -> counter.mark(used));
    texts.keepOnly(used);
    BitSet judged = caches == null ? new BitSet() : used;
    counters.forEach(counter -> counter.conditions().forEach(one -> one.keepOnly(judged)));
  }

  private long readerBytes() {
    long bytes = texts.freshBytes();
    for (ViewCounter counter : counters) {
      for (Condition condition : counter.conditions()) {
        bytes += condition.heapBytes();
      }
    }
    return bytes + (caches == null ? 0 : caches.run.heapBytes() + Picked.BYTES + Turn.BYTES);
  }

  private long bytesOfBoundedViews() {
    long bytes = 0;
    for (ViewCounter counter : counters) {
      bytes += counter.view.isObjective() ? 0 : counter.heapBytes();
    }
    return bytes;
  }

  /** False if a batch with or without labels would change nothing, and need not be decoded. */
  public boolean takes(boolean hasLabels) {
    for (ViewCounter counter : counters) {
      if (hasLabels || !counter.view.hasEachLabel()) {
        return true;
      }
    }
    return false;
  }

  public List<View> views() {
    return counters.stream().map(counter -> counter.view).toList();
  }

  /** Whether any view has had to drop rows, for the events that are no longer waiting. */
  public boolean isFlooded() {
    for (ViewCounter counter : counters) {
      if (counter.isFlooded()) {
        return true;
      }
    }
    return false;
  }

  /** Frees the memory that only makes adding quicker. */
  public void dropCaches() {
    countWaiting();
    if (caches != null) {
      caches = null;
      sweep();
    }
  }

  /** At least what it holds on the heap. It is quick enough to ask after each batch. */
  public long heapBytes() {
    long bytes = 256 + readerBytes();
    for (ViewCounter counter : counters) {
      bytes += counter.heapBytes();
    }
    return bytes;
  }

  /**
   * What it has recorded, as the part of these shards. More may be added afterwards.
   *
   * @param allShards how many the cluster has
   */
  public ViewSummaries summarize(long window, ShardSet shards, int allShards) {
    countWaiting();
    Coverage coverage = Coverage.of(window, shards, allShards);
    return new ViewSummaries(
        counters.stream().map(counter -> counter.summarize(coverage, roomBytes)).toList());
  }
}
