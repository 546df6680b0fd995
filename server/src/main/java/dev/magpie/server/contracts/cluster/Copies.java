package dev.magpie.server.contracts.cluster;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * On how many machines a new segment of a log is stored. docs/design/storage.md has the reasons.
 */
public final class Copies {
  /** The value of {@code storage.copies} that leaves it to the cluster's machines. */
  public static final int AUTO = 0;

  // Nodes of an earlier format keep three copies on four machines, and all must want the same.
  private static final int FORMAT_OF_FOUR_ON_FOUR = 10;
  // One of so many zones would hold two of the four copies, and its loss would stop the log.
  private static final int ZONES_FOR_THREE = 3;

  private Copies() {}

  /**
   * What a new segment gets.
   *
   * @param allThree a receipt needs all of its three copies, and not only two
   */
  public record Choice(int copies, boolean allThree) {}

  /**
   * By the setting of most members, and the storage nodes that stay, whether they are up or not.
   *
   * @param own this node's setting, which counts while the view has none
   * @param format the cluster's
   */
  public static Choice in(ClusterView view, int own, int format) {
    return among(
        staying(view, view.guidance()),
        settingIn(view, own),
        format < FORMAT_OF_FOUR_ON_FOUR ? 5 : 4);
  }

  /** The same for a new cluster. */
  public static Choice among(Collection<Member> nodes, int setting) {
    return among(nodes, setting, 4);
  }

  /**
   * On how many machines storage must be up after a drain. Of four, one may be down, or two of five
   * that are lost could not be drained one after the other.
   */
  public static int machinesNeeded(ClusterView view, Guidance after, int own) {
    return among(staying(view, after), settingIn(view, own), 5).copies();
  }

  private static Choice among(Collection<Member> nodes, int setting, int machinesForFour) {
    if (setting != AUTO) {
      return new Choice(setting, false);
    }
    List<Member> storing = nodes.stream().filter(node -> node.has(Role.STORAGE)).toList();
    Collection<List<Member>> zones =
        storing.stream().collect(groupingBy(node -> Optional.ofNullable(node.zone()))).values();
    long machines = machinesOf(storing);
    if (zones.size() == ZONES_FOR_THREE) {
      // The logs must find three members without any one zone.
      return new Choice(3, zones.stream().allMatch(zone -> machines - machinesOf(zone) >= 3));
    }
    return new Choice(machines >= machinesForFour ? 4 : 3, false);
  }

  private static List<Member> staying(ClusterView view, Guidance guidance) {
    return view.members().values().stream()
        .filter(node -> !guidance.isDraining(node.id()))
        .toList();
  }

  private static int settingIn(ClusterView view, int own) {
    return SharedSettings.usual(view, SharedSettings::copies).orElse(own);
  }

  private static long machinesOf(List<Member> nodes) {
    return nodes.stream().map(Member::machine).distinct().count();
  }

  /** A setting as its file has it. */
  public static String format(int setting) {
    return setting == AUTO ? "auto" : String.valueOf(setting);
  }
}
