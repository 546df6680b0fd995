package dev.magpie.server.metadata.voter;

import dev.magpie.server.cluster.Seat;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A node's note that its seat has passed on. It lies beside the data folder, so that it outlasts
 * the erasing or restoring of that folder, after which the node would take its old seat again.
 *
 * @param configured the voters in its configuration; with others, it is meant for another cluster
 *     or knows better
 * @param seats as they were just after the handover
 */
record Retirement(List<Endpoint> configured, List<Seat> seats) {
  static Path fileOf(NodeConfig config) {
    return Path.of(config.dataDir() + ".retired");
  }

  /** None if there is no note, or if it was made under another configuration. */
  static List<Seat> read(NodeConfig config) throws IOException {
    return ListFile.read(fileOf(config), Retirement[].class).stream()
        .filter(note -> note.configured().equals(config.voters()))
        .map(Retirement::seats)
        .findAny()
        .orElse(List.of());
  }

  static void write(NodeConfig config, List<Seat> seats) throws IOException {
    ListFile.writeInPlace(fileOf(config), List.of(new Retirement(config.voters(), seats)));
  }
}
