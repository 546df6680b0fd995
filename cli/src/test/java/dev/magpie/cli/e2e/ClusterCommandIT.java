package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.PortRange;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@EndToEnd
class ClusterCommandIT {
  private final Path dir;
  private final PortRange ports = PortRange.reserve(3 * LocalCluster.PORTS_PER_NODE);
  private final URI url = URI.create("http://127.0.0.1:" + ports.first());

  ClusterCommandIT(@TempDir Path parent) throws IOException {
    dir = parent.toRealPath().resolve("my cluster");
  }

  @AfterEach
  void killNodes() throws Exception {
    if (LocalCluster.existsIn(dir)) {
      LocalCluster.open(dir).kill();
    }
    ports.close();
  }

  @Test
  void startsOnlyTheNodesThatAreDownAndStopsOnlyItsOwn() throws Exception {
    Cli first = start("--base-port", ports.first(), "--window", "1s", "--spread", 4, "--groups", 8);
    assertThat(first.err()).contains("a machine of its own");
    assertThat(listed().get(0).get("url").asText()).isEqualTo(url.toString());
    assertThat(listed().get(2).get("data_dir").asText()).isEqualTo(dir + "/n3/data");
    assertThat(new NodeApi(url).settings().layout()).isEqualTo(new Layout(1000, 256, 4, 8));
    Cli status = Cli.run("status", "--url", url);
    assertThat(status.out()).contains("n1", "n2", "n3", "spread 4");
    assertThat(status.exit()).isEqualTo(status.out().startsWith("ready") ? 0 : 1);
    assertThat(Cli.run("give-up", "n3", "--url", url))
        .matches(run -> run.exit() == 2 && run.err().contains("--yes"));
    assertThat(Cli.run("cluster", "start", "--dir", dir, "--window", "2s"))
        .matches(run -> run.exit() == 2 && run.err().contains("--window 1s"));

    List<Long> pids = pids();
    ProcessHandle.of(pids.get(1)).orElseThrow().destroyForcibly();
    Process bystander = new ProcessBuilder("sleep", "600").start();
    try {
      // As if the dead node's number had gone to another program.
      Path listing = dir.resolve("cluster.json");
      Files.writeString(
          listing,
          Files.readString(listing).replace(" " + pids.get(1) + ",", " " + bystander.pid() + ","));
      start();
      assertThat(pids()).startsWith(pids.get(0)).endsWith(pids.get(2));
      assertThat(pids().get(1)).isNotIn(pids.get(1), bystander.pid());

      LocalNode third = LocalCluster.open(dir).node("n3");
      third.pause();
      eventually(() -> assertThat(third.isPaused()).isTrue());
      assertThat(start().err()).contains("n3 is paused");
      assertThat(pids()).endsWith(pids.get(2));

      assertThat(Cli.ok("cluster", "stop", "--dir", dir).err()).isEmpty();
      assertThat(bystander.isAlive()).isTrue();
    } finally {
      bystander.destroyForcibly();
    }
    assertThat(LocalCluster.open(dir).nodes()).noneMatch(LocalNode::isRunning);
    assertThat(listed()).allMatch(node -> node.get("pid").isNull());
    assertThat(dir.resolve("n1/data")).isNotEmptyDirectory();
    assertThat(Cli.run("status", "--url", url).exit()).isEqualTo(1);
  }

  @Test
  void oneNodeRunsWithAWarningAndAFailedStartSaysWhy() throws Exception {
    for (var bad : Map.of("--spread", "7", "--nodes", "0", "--latency-tree", "bush").entrySet()) {
      assertThat(Cli.run("cluster", "start", "--dir", dir, bad.getKey(), bad.getValue()).exit())
          .isEqualTo(2);
    }
    assertThat(dir).doesNotExist();
    try (var taken = new ServerSocket(ports.first() + 1, 1, InetAddress.getLoopbackAddress())) {
      assertThat(Cli.run("cluster", "start", "--dir", dir, "--base-port", ports.first()))
          .matches(
              run -> run.exit() == 1 && run.err().contains(taken.getLocalPort() + " is in use"));
    }

    assertThat(start("--nodes", 1, "--base-port", ports.first(), "--window", "1s").err())
        .contains("one copy");
    eventually(() -> assertThat(new NodeApi(url).latest()).isPresent());
    Cli.ok("cluster", "stop", "--dir", dir);

    Rig.edit(
        LocalCluster.open(dir).node("n1"), toml -> toml.replace("shards = 256", "shards = 64"));
    Cli failed = Cli.run("cluster", "start", "--dir", dir);
    assertThat(failed.exit()).isEqualTo(1);
    assertThat(failed.err()).contains("n1 exited", "shards");
  }

  @Test
  void stopFindsANodeWhoseFolderMovedAndFailsForOneStartedByHand() throws Exception {
    start("--nodes", 1, "--base-port", ports.first());
    ProcessHandle node = ProcessHandle.of(pids().get(0)).orElseThrow();
    Path moved = Files.move(dir, dir.resolveSibling("moved"));
    Process byHand = null;
    try {
      Cli.ok("cluster", "stop", "--dir", moved);
      assertThat(node.info().arguments()).isEmpty();

      byHand =
          Cli.command(List.of(), "node", "--config", moved.resolve("n1/node.toml"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start();
      eventually(() -> new NodeApi(url).get("/-/healthy"));
      assertThat(Cli.run("cluster", "stop", "--dir", moved))
          .matches(run -> run.exit() == 1 && run.err().contains("still running: n1"));
    } finally {
      node.destroyForcibly();
      if (byHand != null) {
        byHand.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aNodeIsNotReadyWhileItsStorageCannotRun() throws Exception {
    ClusterSettings settings =
        new ClusterSettings(Layout.of(1000, 256, 16), "auto", "auto", 300, 8_000, 60_000);
    LocalNode node = LocalCluster.create(dir, 1, ports.first(), settings).node("n1");
    int storagePort = node.config().ports().storage();
    node.start();
    node.pause();
    try (var taken = new ServerSocket(storagePort, 1, InetAddress.getLoopbackAddress())) {
      node.resume();
      eventually(
          () ->
              assertThat(node.api().status().waitingFor())
                  .anyMatch(reason -> reason.contains("cannot run")));
      assertThatThrownBy(() -> node.api().get("/-/ready")).hasMessageContaining("not ready");
    }
    eventually(() -> node.api().get("/-/ready"));
  }

  private Cli start(Object... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of("cluster", "start", "--dir", dir));
    arguments.addAll(List.of(options));
    return Cli.ok(arguments.toArray());
  }

  private JsonNode listed() throws IOException {
    return Json.MAPPER.readTree(dir.resolve("cluster.json").toFile()).get("nodes");
  }

  private List<Long> pids() throws IOException {
    return listed().findValues("pid").stream().map(JsonNode::asLong).toList();
  }
}
