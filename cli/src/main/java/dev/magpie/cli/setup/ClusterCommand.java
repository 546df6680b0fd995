package dev.magpie.cli.setup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.LayoutOptions;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.config.VoterPlacement;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description = "Starts and stops a cluster of processes on this machine.",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class},
    footer = {
      "  magpie cluster start --dir /tmp/magpie",
      "  magpie cluster stop --dir /tmp/magpie"
    })
public final class ClusterCommand {
  private ClusterCommand() {}

  /** Two commands on one folder take turns, or both might start the same node. */
  private static FileChannel lock(Path dir) throws IOException {
    FileChannel file = FileChannel.open(dir.resolve(".lock"), CREATE, WRITE);
    file.lock();
    return file;
  }

  @Command(
      name = "start",
      description = {
        "Starts local nodes, and returns when they are ready.",
        "Run again with --dir alone, it starts those that are down; with a larger --nodes, it adds"
            + " some. MAGPIE_NODE_JAVA_OPTS is passed to each node's JVM."
      },
      footer = {
        "  magpie cluster start --dir /tmp/magpie",
        "  magpie cluster start --dir /tmp/five --nodes 5 --window 1s --secure"
      })
  @SuppressWarnings("NullAway.Init")
  static final class Start implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Holds it all.")
    private Path dir;

    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes (3).")
    private int nodes = 3;

    @Option(
        names = "--voters",
        paramLabel = "N",
        description = "1, or 3 to 6 (3 for three or four nodes, 4 for five, 5 for more).")
    private @Nullable Integer voters;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "The first node's port (7401). Six ports a node are taken from there on.")
    private int basePort = Ports.DEFAULT;

    // Turns strangers away at every port. Off, since a local cluster listens on loopback alone,
    // every caller would need a token, and TLS added 17% to the nodes' CPU. Turn it on if others
    // use this machine, or to try a client's TLS. See journal/decisions/security/security.md.
    @Option(
        names = "--secure",
        description = "With TLS on every port, and tokens, all made in DIR/secrets.")
    private boolean secure;

    @Mixin private JsonOption json;
    @Mixin private LayoutOptions layoutOptions;

    // Spares the 70 to 160 ms that a second round takes on flat traffic. Off, since the first
    // answer is mostly useless there. Turn it on if freshness matters above all. See
    // journal/decisions/summaries/second-round.md.
    @Option(
        names = "--no-second-round",
        description = "Does not ask the shards again when the top merchants are not certain.")
    private boolean oneRound;

    @Option(
        names = "--grace",
        paramLabel = "D",
        description = "How long after its end a window waits for late sources (500ms).")
    private String grace = "500ms";

    @Option(
        names = "--partial-after",
        paramLabel = "D",
        description = "How long a window waits for shards that make no progress (8s), or never.")
    private String partialAfter = "8s";

    @Option(
        names = "--retention",
        paramLabel = "D",
        description = "How long events can be replayed (1h), or forever.")
    private String retention = "1h";

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!LocalCluster.existsIn(dir)) {
        // Bad options should leave no folder behind.
        settings();
      }
      try (FileChannel lock = lock(Files.createDirectories(dir))) {
        LocalCluster cluster =
            LocalCluster.existsIn(dir)
                ? reopen()
                : LocalCluster.create(dir, nodes, seats(), basePort, settings());
        if (secure) {
          secure(cluster);
        }
        warn(cluster);
        try (Activity activity = new Activity("Starting")) {
          cluster.start(reason -> activity.update("Starting: " + reason));
        }
        json.print(
            Json.MAPPER.readTree(dir.resolve("cluster.json").toFile()),
            cluster.nodes().stream()
                .map(node -> node.id() + " " + node.url())
                .collect(joining("\n")));
        if (cluster.isSecured()) {
          Secrets secrets = cluster.secrets();
          say(
              "To get in: export MAGPIE_CA="
                  + secrets.ca()
                  + " MAGPIE_TOKEN_FILE="
                  + secrets.token(Scope.ADMIN));
        }
        String state =
            isFull(cluster)
                ? "Started, but the storage is full and new events are refused"
                : "Ready";
        say(state + ". Stop it with: magpie cluster stop --dir " + dir);
      }
      return 0;
    }

    private static boolean isFull(LocalCluster cluster) {
      List<URI> awake =
          cluster.nodes().stream().filter(node -> !node.isPaused()).map(LocalNode::url).toList();
      try {
        ClusterStatus status = new ClusterApi(awake).readOnce(NodeApi::status);
        return status.serving() && !status.ready();
      } catch (IOException goneAgain) {
        return false;
      }
    }

    private void secure(LocalCluster cluster) throws IOException {
      if (!cluster.isSecured() && cluster.nodes().stream().anyMatch(LocalNode::isRunning)) {
        throw new IllegalArgumentException("stop the cluster in " + dir + " before you secure it");
      }
      cluster.secure();
    }

    private int seats() {
      return voters != null ? voters : VoterPlacement.localCountFor(nodes);
    }

    private ClusterSettings settings() {
      if (nodes < 1) {
        throw new IllegalArgumentException("--nodes must be at least 1");
      }
      return layoutOptions.clusterSettings(!oneRound, grace, partialAfter, retention);
    }

    /** Repeating the first command is fine, but a changed option must not be silently ignored. */
    private LocalCluster reopen() throws IOException {
      LocalCluster cluster = LocalCluster.open(dir);
      NodeConfig config = cluster.nodes().get(0).config();
      ClusterSettings settings = config.settings();
      requireSame("--base-port", config.ports().client());
      requireSame("--voters", config.voters().size());
      requireSame("--shards", settings.layout().shards());
      requireSame("--spread", settings.layout().spread());
      requireSame("--groups", settings.layout().groups());
      requireSame("--counter-tree", settings.counterTree());
      requireSame("--latency-tree", settings.latencyTree());
      requireSame("--histogram-only", settings.histogramOnly());
      requireSame("--no-second-round", !settings.secondRound());
      requireSameDuration("--window", settings.layout().windowMs());
      requireSameDuration("--grace", settings.graceMs());
      requireSameDuration("--partial-after", settings.partialAfterMs());
      requireSameDuration("--retention", settings.retentionMs());
      if (given("--nodes") != null) {
        if (nodes < cluster.nodes().size() || config.copies() == 1 || config.copies() == 2) {
          requireSame("--nodes", cluster.nodes().size());
        }
        while (cluster.nodes().size() < nodes) {
          cluster.addNode();
        }
      }
      return cluster;
    }

    private void requireSame(String option, Object stored) {
      Object given = given(option);
      if (given != null && !given.equals(stored)) {
        throw conflict(option, stored);
      }
    }

    private void requireSameDuration(String option, long storedMs) {
      if (given(option) instanceof String text && Durations.parseLimitMs(text) != storedMs) {
        throw conflict(option, Durations.format(storedMs));
      }
    }

    private IllegalArgumentException conflict(String option, Object stored) {
      return new IllegalArgumentException(
          "the cluster in " + dir + " has " + option + " " + stored + ", not " + given(option));
    }

    private @Nullable Object given(String option) {
      return spec.commandLine().getParseResult().matchedOptionValue(option, null);
    }

    private void warn(LocalCluster cluster) {
      if (cluster.nodes().get(0).config().copies() == 1) {
        say(
            "Warning: this cluster has one copy of everything. A receipt then"
                + " means one disk, and losing it loses saved events.");
      } else {
        say("Each node counts as a machine of its own, though all copies lie on this one.");
      }
      for (LocalNode node : cluster.nodes()) {
        if (node.isPaused()) {
          say(node.id() + " is paused, and is left so. SIGCONT wakes it.");
        }
      }
    }

    private void say(String text) {
      spec.commandLine().getErr().println(text);
    }
  }

  @Command(
      name = "stop",
      description = "Stops the nodes, and keeps their data.",
      footer = {"  magpie cluster stop --dir /tmp/magpie"})
  @SuppressWarnings("NullAway.Init")
  static final class Stop implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "As at the start.")
    private Path dir;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!LocalCluster.existsIn(dir)) {
        throw new IllegalArgumentException("there is no cluster in " + dir);
      }
      try (FileChannel lock = lock(dir);
          Activity activity = new Activity("Stopping")) {
        LocalCluster cluster = LocalCluster.open(dir);
        List<String> killed = cluster.stop();
        killed.forEach(
            id ->
                spec.commandLine().getErr().println(id + " did not stop in time and was killed."));
        List<String> left = new ArrayList<>();
        for (LocalNode node : cluster.nodes()) {
          if (node.isDataInUse()) {
            left.add(node.id());
          }
        }
        if (!left.isEmpty()) {
          throw new IOException(
              "still running: %s. Only nodes that 'cluster start' began can be stopped from here"
                  .formatted(String.join(", ", left)));
        }
      }
      return 0;
    }
  }
}
