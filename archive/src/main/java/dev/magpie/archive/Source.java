package dev.magpie.archive;

import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What an exporter asks of a cluster. After an {@link IOException} it asks again. Thread-safe. */
public interface Source {
  /** A node says that it will not give these events. */
  final class Missing extends Exception {
    final Gone why;

    /** With the node's own words, which are only passed on. */
    public Missing(Gone why, String detail) {
      super(detail);
      this.why = why;
    }
  }

  /** Whether a partial result leaves this group out. It never lacks only some of its shards. */
  static boolean lacks(WindowResult result, Layout layout, int group) {
    return result.missingShards().contains(layout.firstShardOf(group));
  }

  /** The cluster's own first window. Restored ones lie before it. */
  long first() throws IOException, InterruptedException;

  /** The newest window that has a result. */
  long latest() throws IOException, InterruptedException;

  /** Empty if the cluster does not have it. */
  Optional<WindowResult> result(long window) throws IOException, InterruptedException;

  /**
   * Gives all the group's batches with events of these windows, which may also hold other windows'.
   * Each try gets a new sink. An unchecked exception of the sink ends the replay.
   *
   * @return the sink that got them all
   */
  <T extends Consumer<SavedBatch>> T replay(int group, long from, long to, Supplier<T> sinks)
      throws IOException, InterruptedException, Missing;

  /** Why a replay of this window would be refused, without fetching its events. */
  Optional<Gone> gone(int group, long window) throws IOException, InterruptedException;
}
