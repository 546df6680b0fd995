package dev.magpie.server.metadata;

import dev.magpie.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's logs are kept, and in how many copies. Any node may come to write any log, so a
 * receipt is only as good as the weakest node's setting, and all must have the same.
 *
 * @param bookkeeperRoot the path in the URI of an external BookKeeper, whose servers may change;
 *     null for the cluster's own storage
 */
record StorageKind(int copies, @Nullable String bookkeeperRoot) {
  static StorageKind of(NodeConfig config) {
    String uri = config.bookkeeper();
    return new StorageKind(
        config.copies(),
        uri == null ? null : uri.substring(uri.indexOf('/', uri.indexOf("//") + 2)));
  }

  List<String> differencesFrom(StorageKind cluster) {
    List<String> faults = new ArrayList<>();
    if (copies != cluster.copies) {
      faults.add(
          "storage.copies is %d here, but %d in the cluster".formatted(copies, cluster.copies));
    }
    if (!place().equals(cluster.place())) {
      faults.add(
          "storage.bookkeeper is %s here, but %s in the cluster"
              .formatted(place(), cluster.place()));
    }
    return faults;
  }

  private String place() {
    return bookkeeperRoot == null ? "not set" : "at " + bookkeeperRoot;
  }
}
