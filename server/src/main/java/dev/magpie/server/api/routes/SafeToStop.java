package dev.magpie.server.api.routes;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.ClusterStatus.Node;
import java.util.Optional;

/** Whether the cluster can spare the node that took a status. */
final class SafeToStop {
  private SafeToStop() {}

  /** Why not. Anyone may ask, so the reason names no node. */
  static Optional<String> obstacleIn(ClusterStatus status) {
    ClusterSettings settings = status.settings();
    if (settings == null || !status.serving()) {
      return Optional.of("not every log is served");
    } else if (status.lagMs() > settings.graceMs() + settings.layout().windowMs()) {
      return Optional.of("results are behind");
    } else if (!status.nodes().stream()
        .allMatch(node -> !holdsData(node) || isWhole(node, status))) {
      return Optional.of("a voter or a storage node is down, or has not caught up");
    } else if (status.groups().stream().anyMatch(group -> group.copies() < status.copies())) {
      return Optional.of("new events get too few copies");
    }
    return status.nodes().stream()
        .filter(node -> node.id().equals(status.node()))
        .flatMap(self -> self.roles().stream())
        .filter(
            role -> (role.equals("storage") && status.copies() < 3) || !anotherHas(role, status))
        .findFirst()
        .map(role -> "no other node can stand in for its role " + role);
  }

  /** A node that is stopped after its drain holds none. */
  private static boolean holdsData(Node node) {
    return node.has("voter") || (node.has("storage") && (node.up() || !node.draining()));
  }

  private static boolean isWhole(Node node, ClusterStatus status) {
    return node.up()
        && node.shortSegments() == 0
        && status.waitingFor().stream().noneMatch(wait -> wait.startsWith(node.id() + ": "));
  }

  private static boolean anotherHas(String role, ClusterStatus status) {
    return status.nodes().stream()
        .anyMatch(
            node ->
                node.has(role)
                    && node.up()
                    && !node.draining()
                    && !node.id().equals(status.node()));
  }
}
