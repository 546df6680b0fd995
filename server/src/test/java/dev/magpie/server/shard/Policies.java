package dev.magpie.server.shard;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;

final class Policies {
  private Policies() {}

  /** That of a group which has had no outage. */
  static SealPolicy calm() {
    Layout layout = Layout.of(10_000, 1, 1);
    return new SealPolicy(new ClusterSettings(layout, "auto", "auto", 0, 8000, 3_600_000), 0, 0, 0);
  }
}
