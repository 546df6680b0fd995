package dev.magpie.archive;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What an exporter asks of a cluster. After an {@link IOException} it asks again. Thread-safe. */
public interface Source {
  /** The cluster says that it will never give these events. */
  final class Gone extends Exception {
    final boolean withAllEarlier;

    /**
     * With the cluster's own words.
     *
     * @param withAllEarlier true if they expired, and false if only these may be lost
     */
    public Gone(boolean withAllEarlier, String detail) {
      super(detail);
      this.withAllEarlier = withAllEarlier;
    }
  }

  /** Whether a partial result leaves this group out. It never lacks only some of its shards. */
  static boolean lacks(WindowResult result, Layout layout, int group) {
    return result.missingShards().contains(layout.firstShardOf(group));
  }

  /** The newest window that has a result. */
  long latest() throws IOException, InterruptedException;

  /** Empty if the cluster does not have it. */
  Optional<WindowResult> result(long window) throws IOException, InterruptedException;

  /** All the group's batches with events of this window. They may also hold other windows'. */
  List<SavedBatch> batches(int group, long window) throws IOException, InterruptedException, Gone;
}
