package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.cli.Magpie;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EndToEnd
class DeadThreadIT {
  private static final String VICTIM = "victim";

  /** One of each kind: plain, scheduled, Netty's, and the engines' with handlers of their own. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "seats",
        "voter-links",
        "magpie-io",
        "zkNetty",
        "main-EventThread",
        "ForceWrite",
        "storage-journal"
      })
  void aThreadThatDiesEndsTheProcess(String name) throws Exception {
    assumeTrue(Runtime.version().feature() < 20, "this JDK cannot stop a thread");
    try (Rig rig = new Rig(1, 1)) {
      LocalNode node = rig.node(1);
      if (name.equals("ForceWrite")) {
        Rig.edit(node, toml -> toml.replace("[storage]", "[storage]\nengine = \"bookkeeper\""));
      }
      node.launchWith(List.of(), List.of(NodeWithAssassin.class.getName()));
      rig.cluster.start();
      rig.awaitPublished(rig.now() + 1);
      assertThat(node.logTail(1000)).doesNotContain("ERROR");
      Files.writeString(node.configFile().resolveSibling(VICTIM), name);
      eventually(() -> assertThat(node.isRunning()).as("the node runs").isFalse());
      assertThat(node.logTail(1000)).contains("has died, so this node stops");
    }
  }

  @Test
  void aLogThatCannotBeWrittenStopsNothing() throws Exception {
    try (Rig rig = new Rig(1, 1)) {
      rig.node(1)
          .launchWith(
              List.of("sh", "-c", "exec \"$@\" >/dev/full 2>&1", "sh"),
              List.of(Magpie.class.getName(), "node", "--config"));
      rig.cluster.start();
      rig.save(rig.node(1), new BatchId("source", "s", 1), IngestIT.events(10, "eu"));
      rig.audit();
    }
  }

  /** Runs a node, and throws an error into those of its threads that a file comes to name. */
  static final class NodeWithAssassin {
    private NodeWithAssassin() {}

    public static void main(String[] args) {
      new Thread(NodeWithAssassin::strike).start();
      Magpie.main(new String[] {"node", "--config", args[0]});
    }

    private static void strike() {
      try {
        while (Path.of(VICTIM).toFile().length() == 0) {
          Thread.sleep(100);
        }
        String name = Files.readString(Path.of(VICTIM));
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
          // Again if need be, since an event loop survives an error within one of its tasks.
          while (thread.getName().startsWith(name) && thread.isAlive()) {
            Thread.class.getMethod("stop").invoke(thread);
            thread.join(2000);
          }
        }
      } catch (IOException | InterruptedException | ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
