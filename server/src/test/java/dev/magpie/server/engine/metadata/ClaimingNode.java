package dev.magpie.server.engine.metadata;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Role;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A process that claims a log of its own over and over. For each success it prints when the claim
 * began and ended, whether its voter leads, and whether that has yet to catch up. It ends with its
 * standard input.
 */
public final class ClaimingNode {
  private ClaimingNode() {}

  public static void main(String[] args) throws Exception {
    new Thread(ClaimingNode::endWithParent).start();
    // A pause of this process is a fault that its test has asked for.
    TestNode node =
        new TestNode(NodeConfig.read(Path.of(args[0])), () -> System.nanoTime() / 1_000_000);
    Directory directory = node.join().directory();
    String log = node.config.id();
    while (true) {
      long beganMs = System.currentTimeMillis();
      if (directory.claim(log, directory.view().epochOf(log)).exceptionally(no -> false).get()) {
        boolean leads = node.config.has(Role.VOTER) && node.voter().leads();
        boolean lags = node.config.has(Role.VOTER) && !node.serves();
        System.out.println(beganMs + " " + System.currentTimeMillis() + " " + leads + " " + lags);
      }
      Thread.sleep(20);
    }
  }

  private static void endWithParent() {
    try {
      System.in.readAllBytes();
    } catch (IOException gone) {
      System.err.println(gone);
    }
    Runtime.getRuntime().halt(0);
  }
}
