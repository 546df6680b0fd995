package dev.magpie.server.engine.metadata;

import dev.magpie.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's logs are kept, and whether they have more than one copy. That never changes.
 *
 * @param copies 1, or 3 for any greater number
 * @param bookkeeperRoot set in the definition of a cluster that Magpie 0.3 ran on an external
 *     BookKeeper, until 0.5.0's {@code magpie migrate} has moved its logs
 */
record StorageKind(int copies, @Nullable String bookkeeperRoot) {
  static StorageKind of(NodeConfig config) {
    return new StorageKind(config.copies() == 1 ? 1 : 3, null);
  }

  List<String> differencesFrom(StorageKind cluster) {
    List<String> faults = new ArrayList<>();
    if (copies != cluster.copies) {
      faults.add(
          copies == 1
              ? "storage.copies is 1 here, but more in the cluster"
              : "storage.copies is 1 in the cluster, but not here");
    }
    return faults;
  }

  void requireEmbedded() throws JoinRefused {
    if (bookkeeperRoot != null) {
      throw new JoinRefused(
          "the cluster's logs are in an external BookKeeper, which is no longer supported; stop all"
              + " nodes, and move the logs with `magpie migrate` of Magpie 0.5.0");
    }
  }
}
