package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.DrainStatus;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An operator who is told that a node may go will erase it. */
@EndToEnd
class EarlyDepartureIT {
  @Test
  void aFormerVoterIsNotDrainedBeforeItsHeirHasServed() throws Exception {
    try (Rig rig = new Rig(4, 1)) {
      rig.cluster.start();
      Path inTheWay = Files.createFile(rig.node(4).dataDir().resolve("voter-1"));
      eventually(() -> rig.node(1).api().send("PUT", "/v1/nodes/n3/drain", null));
      eventually(
          () ->
              assertThatThrownBy(() -> rig.node(1).api().send("PUT", "/v1/voters/n3?node=n4", null))
                  .hasMessageContaining("n4 has the seat"));

      eventually(() -> assertThat(drainOfN3(rig)).matches(now -> now.logs() + now.segments() == 0));
      assertThat(drainOfN3(rig).drained()).isFalse();

      Files.delete(inTheWay);
      eventually(() -> assertThat(drainOfN3(rig).drained()).isTrue());
    }
  }

  @Test
  void aRunningNodeIsNotGivenUpMerelyBecauseItsCopiesAreUnchecked() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      rig.awaitWhole();
      LocalNode node = rig.node(3);
      node.stop();
      // Its copies are whole, but stay unchecked for as long as its storage cannot open.
      Path store = storeOf(node);
      Files.move(store, store.resolveSibling("aside"));
      Files.createFile(store);
      node.start();
      eventually(
          () ->
              assertThat(rig.node(1).api().status().nodes())
                  .anyMatch(n -> n.id().equals("n3") && n.up() && n.shortSegments() == 1));

      Cli refused = Cli.run("give-up", "n3", "--yes", "--url", rig.node(1).url());
      assertThat(refused.err()).contains("n3 is running", "stop it first");

      node.stop();
      Cli.ok("give-up", "n3", "--yes", "--url", rig.node(1).url());
    }
  }

  @Test
  void aNodeThatReachesTheVotersIsNotGivenUpThoughNobodyReachesIt() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      LocalNode node = rig.cluster.addNode();
      Rig.edit(
          node, toml -> "listen = \"127.0.0.2\"\n" + toml.replaceFirst("(?m)^listen = .*$", ""));
      node.start();
      eventually(() -> assertThat(rig.node(1).api().status().nodes()).hasSize(4));

      Cli refused = Cli.run("give-up", "n4", "--yes", "--url", rig.node(1).url());
      assertThat(refused.err()).contains("n4 still has a session with the voters");
    }
  }

  private static DrainStatus drainOfN3(Rig rig) throws Exception {
    return Json.read(rig.readers().read(node -> node.get("/v1/nodes/n3/drain")), DrainStatus.class);
  }

  private static Path storeOf(LocalNode node) throws IOException {
    try (Stream<Path> clusters = Files.list(node.dataDir().resolve("storage"))) {
      return clusters.filter(Files::isDirectory).findAny().orElseThrow().resolve("store");
    }
  }
}
