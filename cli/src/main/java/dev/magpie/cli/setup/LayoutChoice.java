package dev.magpie.cli.setup;

import com.google.common.math.IntMath;
import dev.magpie.protocol.Layout;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.TomlTable;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the groups, shards and spread of a list of machines that names none of them. */
final class LayoutChoice {
  static final String MAX_MACHINES = "max_machines";

  /** With fewer, shares are uneven, and a dead machine's work falls on one or two others. */
  private static final int GROUPS_PER_MACHINE = 3;

  private static final int LEAST_GROUPS = 16;

  /**
   * Every result waits for the busiest machine. Of forty, that one has 22% more than the mean with
   * 128 groups, and 7% with 256. So a cluster that needs more groups than this gets 256 at least.
   */
  private static final int FEW_GROUPS = 64;

  /** A group is one row. With fewer shards in it, count bounds are wider than by default. */
  private static final int SHARDS_PER_GROUP = 16;

  private LayoutChoice() {}

  /**
   * The list, with a layout in its {@code [cluster]}.
   *
   * @param listed how many of its hosts have the role shard
   * @param earlier the layout with which the cluster was set up before, which then stays
   */
  static TomlTable complete(TomlTable file, int listed, @Nullable Layout earlier) {
    if (Stream.of("groups", "shards", "spread").anyMatch(file.table("cluster")::has)) {
      NodeConfig.require(
          !file.has(MAX_MACHINES),
          MAX_MACHINES + " chooses cluster.groups, shards and spread; give either it or them");
      return file;
    }
    int machines = file.number(MAX_MACHINES, listed);
    NodeConfig.require(
        !file.has(MAX_MACHINES) || (machines >= 1 && machines <= Layout.MAX_SHARDS),
        MAX_MACHINES + " must lie between 1 and " + Layout.MAX_SHARDS);
    if (earlier == null) {
      int least = groupsFor(Math.max(machines, listed));
      int groups =
          least <= FEW_GROUPS ? least : Math.max(least, Layout.MAX_SHARDS / SHARDS_PER_GROUP);
      return with(file, groups, Math.min(Layout.MAX_SHARDS, SHARDS_PER_GROUP * groups), groups);
    }
    NodeConfig.require(
        !file.has(MAX_MACHINES) || groupsFor(machines) <= earlier.groups(),
        "%s = %d needs %d groups, but the cluster has %d. %s"
            .formatted(
                MAX_MACHINES, machines, groupsFor(machines), earlier.groups(), HostList.FIXED));
    return with(file, earlier.groups(), earlier.shards(), earlier.spread());
  }

  /** A power of two, since it must divide the most shards that there can be. */
  private static int groupsFor(int machines) {
    int ample = Math.min(GROUPS_PER_MACHINE * machines, Layout.MAX_SHARDS / SHARDS_PER_GROUP);
    return IntMath.ceilingPowerOfTwo(Math.max(LEAST_GROUPS, Math.max(machines, ample)));
  }

  private static TomlTable with(TomlTable file, int groups, int shards, int spread) {
    return file.with("cluster", Map.of("groups", groups, "shards", shards, "spread", spread));
  }
}
