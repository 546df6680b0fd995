package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.server.config.FirstMembers;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.InstantSource;

/** Runs a node as {@code magpie node} does, with a clock that a file moves. */
public final class ClockedNode {
  private static final String OFFSET_FILE = "clock-offset";

  private ClockedNode() {}

  public static void main(String[] args) throws Exception {
    Path config = Path.of(args[0]);
    InstantSource clock = () -> Instant.now().plusMillis(offsetMs(config));
    Node node = Node.start(NodeConfig.read(config), clock);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    try {
      node.serve(FirstMembers.readBeside(config));
    } catch (Exception e) {
      System.err.println("The node ends: " + e);
    }
    System.exit(1);
  }

  /** It stays so through restarts. */
  public static void setClock(LocalNode node, long offsetMs) throws IOException {
    Path draft = node.configFile().resolveSibling(OFFSET_FILE + ".new");
    Files.writeString(draft, Long.toString(offsetMs));
    Files.move(draft, draft.resolveSibling(OFFSET_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  private static long offsetMs(Path config) {
    try {
      return Long.parseLong(Files.readString(config.resolveSibling(OFFSET_FILE)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
