package dev.magpie.server.ingest;

import static java.util.stream.Collectors.toSet;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ingest nodes that are up and stay, in an order that all nodes share.
 *
 * @param view from which they were taken
 * @param edition rises when a node comes or begins to leave, which connected clients must learn. It
 *     stays when one fails, since that is no time for more work
 */
public record IngestNodes(ClusterView view, List<Member> nodes, long edition) {
  static IngestNodes of(ClusterView view) {
    return new IngestNodes(view, nodesIn(view), 0);
  }

  IngestNodes in(ClusterView next) {
    List<Member> now = nodesIn(next);
    Set<String> known = nodes.stream().map(Member::url).collect(toSet());
    boolean isNews =
        now.stream().anyMatch(node -> !known.contains(node.url()))
            || nodes.stream()
                .map(node -> next.members().get(node.id()))
                .anyMatch(node -> node == null || !next.stays(node));
    return new IngestNodes(next, now, edition + (isNews ? 1 : 0));
  }

  private static List<Member> nodesIn(ClusterView view) {
    return view.members().values().stream()
        .filter(
            node -> node.has(Role.INGEST) && view.stays(node) && view.present().contains(node.id()))
        .sorted(Comparator.comparingInt(node -> Crowd.scatter(node.id())))
        .toList();
  }

  /** A client needs a few to turn to, not the whole crowd. Each number gives another few. */
  public List<String> someUrls(int number, Predicate<String> fit) {
    return IntStream.range(0, nodes.size())
        .mapToObj(i -> nodes.get(Math.floorMod((long) number + i, nodes.size())).url())
        .filter(fit)
        .limit(Crowd.SMALL)
        .toList();
  }

  /**
   * By how much this node divides its first and its least credit for the group. If clients are led
   * to the group's owner, all other nodes are only ways round it, and together begin with twice
   * what it has. They need that much for the backlog of a takeover.
   */
  public int sharesOf(int group, Layout layout, String self) {
    Member owner = view.ownerOf(Context.groupLog(group));
    boolean wholeRows = layout.spread() % layout.groups() == 0;
    boolean leadsAway =
        wholeRows && owner != null && owner.has(Role.INGEST) && !owner.id().equals(self);
    return leadsAway ? Math.max(1, nodes.size() / 2) : 1;
  }

  /**
   * Where a source should enter if its group's owner takes no clients. Groups and ingest nodes are
   * laid side by side on one line, or every ingest node would be connected to every owner. Absent
   * in a small cluster, where any will do.
   */
  @Nullable Member forSource(String source, int group, int groups) {
    if (nodes.isEmpty() || Crowd.stretch(view) == 1) {
      return null;
    }
    long place = (long) group * nodes.size() + Crowd.scatter(source) % nodes.size();
    return nodes.get((int) (place / groups));
  }
}
