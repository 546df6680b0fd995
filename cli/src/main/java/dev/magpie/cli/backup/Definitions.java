package dev.magpie.cli.backup;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ViewDefinition;
import java.io.IOException;
import java.util.List;

/** Copies the definitions of views and objectives. Their contents travel with the summaries. */
final class Definitions {
  private static final String PATH = "/v1/views";

  private Definitions() {}

  /** A cluster before 0.6 has none. */
  static List<ViewDefinition> of(ClusterApi cluster) throws IOException, InterruptedException {
    try {
      return Json.read(cluster.read(node -> node.get(PATH)), ViewDefinition.All.class).views();
    } catch (Refusal refusal) {
      if (refusal.status() != Refusal.NOT_FOUND) {
        throw refusal;
      }
      return List.of();
    }
  }

  /** One that the cluster already has under the same name stays. */
  static void restore(ClusterApi cluster, List<ViewDefinition> saved)
      throws IOException, InterruptedException {
    List<ViewDefinition> present = of(cluster);
    for (ViewDefinition one : saved) {
      if (present.stream().noneMatch(it -> it.hasName(one.name(), one.objective() != null))) {
        cluster.read(node -> node.send("PUT", PATH + "/" + one.name(), Json.toBytes(one)));
      }
    }
  }
}
