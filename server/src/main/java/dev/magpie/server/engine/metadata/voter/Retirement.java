package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's note that its seat has passed on. It lies beside the data folder, so that it outlasts
 * the erasing or restoring of that folder, after which the node would take its old seat again.
 *
 * @param configured the voters in its configuration; with others, it is meant for another cluster
 *     or knows better
 * @param seats as they were just after the handover
 * @param clusterId that of the cluster in which it took place, if the node knew it
 */
record Retirement(List<Endpoint> configured, List<Seat> seats, @Nullable String clusterId) {
  static Path fileOf(NodeConfig config) {
    return Path.of(config.dataDir() + ".retired");
  }

  /** Without seats if there is no note, or if it was made under another configuration. */
  static Retirement read(NodeConfig config) throws IOException {
    return ListFile.read(fileOf(config), Retirement[].class).stream()
        .filter(note -> note.configured().equals(config.voters()))
        .findAny()
        .orElse(new Retirement(config.voters(), List.of(), null));
  }

  boolean isOfAnotherClusterThan(@Nullable String id) {
    return OtherVoters.isStranger(id, clusterId);
  }

  static void write(NodeConfig config, List<Seat> seats, @Nullable String clusterId)
      throws IOException {
    ListFile.writeInPlace(
        fileOf(config), List.of(new Retirement(config.voters(), seats, clusterId)));
  }
}
