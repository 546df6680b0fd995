package dev.magpie.lab.shapes;

import dev.magpie.protocol.Layout;
import java.util.List;

/** A type of summary, as the study sees it. */
interface Subject<T> {
  /** The name of the subject in each family that keeps everything. */
  String EXACT = "exact";

  String name();

  T record(int[] events, int shard, Layout layout);

  /** The share is that of {@link dev.magpie.summary.tree.MergePlan.Merge#apply}. */
  T merge(List<T> inputs, double share);

  /** Its entries, tuples, cells or values. */
  long items(T summary);

  /** The size of its binary form. */
  long wireBytes(T summary);

  long heapBytes(T summary);

  /** Compares a summary of all shards with the exact answer. */
  Measurement.Accuracy judge(T root);
}
