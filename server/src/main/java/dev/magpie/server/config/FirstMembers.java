package dev.magpie.server.config;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The storage nodes that are members of a new cluster even before they start, so that it keeps as
 * many copies as was planned. They are listed in a file beside a node's configuration, which only
 * the node that founds the cluster heeds.
 */
public final class FirstMembers {
  private static final String FILE = "first-members.json";

  private FirstMembers() {}

  /**
   * A cluster begins with all of three voters, but not of more. So voters are listed only if there
   * are more. Of five it begins with four, so if all five store, it needs no list.
   */
  public static void writeBeside(Path configFile, List<NodeConfig> nodes) throws IOException {
    List<NodeConfig> storing = nodes.stream().filter(node -> node.has(Role.STORAGE)).toList();
    List<Member> mayBeAbsent =
        storing.stream()
            .filter(node -> !node.has(Role.VOTER) || node.voters().size() > 3)
            .map(FirstMembers::asStorage)
            .toList();
    Path file = configFile.resolveSibling(FILE);
    if (mayBeAbsent.isEmpty()
        || storing.stream()
                .filter(node -> node.has(Role.VOTER) && node.voters().size() == 5)
                .count()
            == 5) {
      Files.deleteIfExists(file);
    } else {
      Files.write(file, Json.toBytes(mayBeAbsent));
    }
  }

  public static List<Member> readBeside(Path configFile) throws IOException {
    Path file = configFile.resolveSibling(FILE);
    try {
      return Files.exists(file)
          ? List.of(Json.read(Files.readAllBytes(file), Member[].class))
          : List.of();
    } catch (RuntimeException bad) {
      throw new IllegalArgumentException(
          file + " is damaged; install it again, or delete it if the cluster has run", bad);
    }
  }

  /** The node adds its other roles and its settings when it joins. */
  private static Member asStorage(NodeConfig node) {
    return new Member(
        node.id(),
        node.machine(),
        node.zone(),
        Set.of(Role.STORAGE),
        node.url(),
        node.self().peerAddress(),
        node.self().storageAddress(),
        Availability.READY);
  }
}
