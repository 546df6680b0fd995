package dev.magpie.server.contracts.cluster;

import java.util.Collection;
import java.util.List;

/**
 * On how many machines a new segment of a log is stored. docs/design/storage.md has the reasons.
 */
public final class Copies {
  /** The value of {@code storage.copies} that leaves it to the cluster's machines. */
  public static final int AUTO = 0;

  // With fewer, no machine would be left to take the place of a member that fails.
  private static final int MACHINES_FOR_FOUR = 5;
  // One of so many zones would hold two of the four copies, and its loss would stop the log.
  private static final int ZONES_FOR_THREE = 3;

  private Copies() {}

  /**
   * By the setting of most members, and the storage nodes that stay, whether they are up or not.
   *
   * @param own this node's setting, which counts while the view has none
   */
  public static int in(ClusterView view, int own) {
    return in(view, view.guidance(), own);
  }

  /** The same under other guidance. */
  public static int in(ClusterView view, Guidance guidance, int own) {
    return among(
        view.members().values().stream().filter(node -> !guidance.isDraining(node.id())).toList(),
        SharedSettings.usual(view, SharedSettings::copies).orElse(own));
  }

  public static int among(Collection<Member> nodes, int setting) {
    if (setting != AUTO) {
      return setting;
    }
    List<Member> storing = nodes.stream().filter(node -> node.has(Role.STORAGE)).toList();
    long machines = storing.stream().map(Member::machine).distinct().count();
    long zones = storing.stream().map(Member::zone).distinct().count();
    return machines >= MACHINES_FOR_FOUR && zones != ZONES_FOR_THREE ? 4 : 3;
  }

  /** A setting as its file has it. */
  public static String format(int setting) {
    return setting == AUTO ? "auto" : String.valueOf(setting);
  }
}
