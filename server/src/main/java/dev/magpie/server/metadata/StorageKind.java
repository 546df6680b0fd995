package dev.magpie.server.metadata;

import dev.magpie.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's logs are kept, and in how many copies. Any node may come to write any log, so a
 * receipt is only as good as the weakest node's setting, and all must have the same.
 *
 * @param bookkeeperRoot set in the charter of a cluster that Magpie 0.3 ran on an external
 *     BookKeeper, until {@code magpie migrate} has moved its logs
 */
record StorageKind(int copies, @Nullable String bookkeeperRoot) {
  static StorageKind of(NodeConfig config) {
    return new StorageKind(config.copies(), null);
  }

  List<String> differencesFrom(StorageKind cluster) {
    List<String> faults = new ArrayList<>();
    if (copies != cluster.copies) {
      faults.add(
          "storage.copies is %d here, but %d in the cluster".formatted(copies, cluster.copies));
    }
    return faults;
  }

  void requireEmbedded() throws JoinRefused {
    if (bookkeeperRoot != null) {
      throw new JoinRefused(
          "the cluster's logs are in an external BookKeeper, which is no longer supported; stop all"
              + " nodes, and move the logs with `magpie migrate`");
    }
  }
}
