package dev.magpie.summary.view;

import dev.magpie.summary.ShardSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Records some views of one window's events. The same batches in the same order give the same
 * bytes. Not thread-safe.
 */
public final class ViewRecorder {
  private final List<OneView> views;
  private final boolean needsLabels;

  /** A view that comes twice is recorded once. */
  public ViewRecorder(Collection<View> views) {
    this.views = views.stream().distinct().map(OneView::new).toList();
    this.needsLabels = views.stream().allMatch(View::hasEachLabel);
  }

  public void add(EventColumns batch) {
    for (OneView one : views) {
      if (!one.view.hasEachLabel() || batch.labels() != null) {
        one.add(batch);
      }
    }
  }

  /** False if a batch with or without labels would change nothing, and need not be decoded. */
  public boolean takes(boolean hasLabels) {
    return hasLabels || !needsLabels;
  }

  public boolean hasAll(Collection<View> wanted) {
    return views.stream().map(one -> one.view).toList().containsAll(wanted);
  }

  /** Whether a view has had more combinations than it counts quickly, as with a request id. */
  public boolean isFlooded() {
    for (OneView one : views) {
      if (one.earlierBytes > 0) {
        return true;
      }
    }
    return false;
  }

  /** About what it holds on the heap. It is quick enough to ask after each batch. */
  public long heapBytes() {
    long bytes = 0;
    for (OneView one : views) {
      bytes += one.earlierBytes + one.recent.heapBytes();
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
    return new ViewSummaries(views.stream().map(one -> one.summarize(coverage)).toList());
  }

  private static final class OneView {
    final View view;
    final Tally earlier = new Tally();
    long earlierBytes;
    Combinations recent;

    OneView(View view) {
      this.view = view;
      this.recent = new Combinations(view);
    }

    void add(EventColumns batch) {
      BitSet failed = batch.failed();
      BitSet leftOut = batch.leftOut();
      for (int first = 0; first < batch.size(); first += Combinations.MAX_RUN) {
        int length = Math.min(Combinations.MAX_RUN, batch.size() - first);
        recent.add(batch, failed, leftOut, first, length);
        if (recent.isFull()) {
          recent.addTo(earlier);
          recent = new Combinations(view);
          earlier.trim(view.rows());
          earlierBytes = earlier.heapBytes();
        }
      }
    }

    ViewSummary summarize(Coverage coverage) {
      Tally all = new Tally();
      all.add(earlier);
      recent.addTo(all);
      return ViewSummary.of(view, coverage, all);
    }
  }
}
