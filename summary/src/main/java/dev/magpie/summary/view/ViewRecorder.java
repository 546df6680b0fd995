package dev.magpie.summary.view;

import dev.magpie.summary.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

  private final List<ViewCounter> counters = new ArrayList<>();
  private final long roomBytes;
  private @Nullable ColumnReaders readers;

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
    List<View> distinct = views.stream().distinct().toList();
    AtomicInteger conditions = new AtomicInteger();
    distinct.forEach(view -> counters.add(new ViewCounter(view, conditions::getAndIncrement)));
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
    if (!takes(batch.labels() != null)) {
      return;
    }
    BitSet failed = batch.failed();
    for (int first = 0; first < batch.size(); first += EventRun.MAX_LENGTH) {
      readers = readers == null ? new ColumnReaders(views()) : readers;
      EventRun run = new EventRun(batch, failed, readers, first);
      for (ViewCounter counter : counters) {
        counter.add(run);
      }
      keepWithinRoom();
    }
  }

  private void keepWithinRoom() {
    long readerRoom = readerRoomIn(roomBytes);
    if (readers != null && readers.heapBytes() > readerRoom) {
      dropCaches();
    }
    boolean mayShrink = true;
    while (mayShrink && bytesOfBoundedViews() > roomBytes - readerRoom) {
      mayShrink =
          counters.stream()
              .filter(counter -> !counter.view.isObjective())
              .max(Comparator.comparingLong(ViewCounter::heapBytes))
              .orElseThrow()
              .shrink();
    }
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

  /** Stops recording the views that have had to drop rows, and lets go of them. */
  public void removeFlooded() {
    if (counters.removeIf(ViewCounter::isFlooded)) {
      dropCaches();
    }
  }

  /** Frees the memory that only makes adding quicker. */
  public void dropCaches() {
    readers = null;
  }

  /** At least what it holds on the heap. It is quick enough to ask after each batch. */
  public long heapBytes() {
    long bytes = 96 + (readers == null ? 0 : readers.heapBytes());
    for (ViewCounter counter : counters) {
      bytes += counter.heapBytes();
    }
    return bytes;
  }

  /**
   * What it has recorded, as the part of these shards. It changes nothing, so more may be added.
   *
   * @param allShards how many the cluster has
   */
  public ViewSummaries summarize(long window, ShardSet shards, int allShards) {
    Coverage coverage = Coverage.of(window, shards, allShards);
    return new ViewSummaries(
        counters.stream().map(counter -> counter.summarize(coverage, roomBytes)).toList());
  }
}
