package dev.magpie.server.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.FreePorts;
import dev.magpie.server.LiveFolders;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.engine.metadata.voter.StorageReports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lays out a cluster in a folder, and closes whatever was started in it. */
final class Rig implements AutoCloseable {
  static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 3_600_000);

  final Path dir;
  final List<Endpoint> voters;
  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  private boolean sharesMachine;

  Rig(Path dir, int voterCount) {
    this.dir = dir;
    voters = IntStream.range(0, voterCount).mapToObj(i -> endpoint("v" + i)).toList();
  }

  static Endpoint endpoint(String id) {
    return new Endpoint(id, "127.0.0.1", new Ports(port(), port(), port(), port(), port(), port()));
  }

  static int port() {
    return FreePorts.freePort();
  }

  NodeConfig config(Endpoint self) {
    NodeConfig apart = NodeConfig.local(self, dir.resolve(self.id()), voters, 3, SETTINGS);
    return sharesMachine
        ? NodeConfig.parse(apart.toToml().replaceFirst("machine = .*", "machine = \"one\""), dir)
        : apart;
  }

  /** A single voter then needs no other node to confirm it, so those may come and go. */
  Rig onOneMachine() {
    sharesMachine = true;
    return this;
  }

  /** A voter that has every election port wrong, its own too, and all other ports right. */
  NodeConfig withElectionsCutOff(int index) {
    String toml = config(voters.get(index)).toToml();
    for (Endpoint voter : voters) {
      toml =
          toml.replace("election_port = " + voter.ports().election(), "election_port = " + port());
    }
    return NodeConfig.parse(toml, dir);
  }

  Path dataDir(int voter) {
    return config(voters.get(voter)).dataDir();
  }

  TestNode startVoter(int index) throws IOException {
    return start(config(voters.get(index)));
  }

  /** Starts the only voter again, with the word of the storage node "n" that none was added. */
  TestNode restartSingleVoter() throws IOException {
    TestNode voter = startVoter(0);
    StorageReports.confirmSingleVoter(voters.get(0), endpoint("n"), voter.peers);
    return voter;
  }

  TestNode startOther(String id) throws IOException {
    return start(config(endpoint(id)));
  }

  TestNode start(NodeConfig config) throws IOException {
    return closeLater(new TestNode(config));
  }

  <T extends AutoCloseable> T closeLater(T part) {
    started.push(part);
    return part;
  }

  @Override
  public void close() throws Exception {
    while (!started.isEmpty()) {
      started.pop().close();
    }
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + 60_000_000_000L;
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as("time left until " + what).isPositive();
      Thread.sleep(10);
    }
  }

  /** Makes {@code to} what {@code from} is, whatever it was. */
  static void copy(Path from, Path to) throws IOException {
    delete(to);
    LiveFolders.copy(from, to);
  }

  static void delete(Path dir) throws IOException {
    if (Files.exists(dir)) {
      try (Stream<Path> files = Files.walk(dir)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
