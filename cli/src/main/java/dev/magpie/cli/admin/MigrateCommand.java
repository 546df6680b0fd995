package dev.magpie.cli.admin;

import dev.magpie.cli.logging.LogEncoder;
import dev.magpie.cli.options.NodeConfigOption;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.node.Node;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "migrate",
    description = {
      "Moves a stopped cluster of 0.3 off an external ZooKeeper or BookKeeper.",
      "Run it with the same options on every voter and storage node, in place of `magpie node`."
          + " It deletes nothing there, and may be interrupted and run again."
    },
    footer = {
      "  magpie migrate --config node.toml --zookeeper zk1:2181,zk2:2181/magpie",
      "  magpie migrate --config node.toml --bookkeeper zk://zk1:2181/ledgers"
    })
@SuppressWarnings("NullAway.Init")
public final class MigrateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private final NodeConfigOption configuration = new NodeConfigOption();

  @Option(names = "--zookeeper", paramLabel = "SERVERS/ROOT", description = "What zookeeper was.")
  private @Nullable String zookeeper;

  @Option(names = "--bookkeeper", paramLabel = "URI", description = "What storage.bookkeeper was.")
  private @Nullable String bookkeeper;

  @Override
  public Integer call() throws Exception {
    if (zookeeper == null && bookkeeper == null) {
      throw new IllegalArgumentException("give --zookeeper, --bookkeeper or both");
    }
    if (zookeeper != null && !zookeeper.matches("[^/\\s]+:\\d+(/[^/\\s]+)+")) {
      throw new IllegalArgumentException(
          "--zookeeper must be servers and a root path, like zk1:2181,zk2:2181/magpie");
    }
    if (bookkeeper != null && !bookkeeper.matches("zk[a-z+]*://.+/.+")) {
      throw new IllegalArgumentException(
          "--bookkeeper must be a URI like zk+hierarchical://host:2181/ledgers");
    }
    NodeConfig settings = configuration.read();
    LogEncoder.speakFor(settings.id());
    try (Node node = Node.start(settings, InstantSource.system())) {
      node.migrate(zookeeper, bookkeeper);
    }
    spec.commandLine().getOut().println("The migration is done. Start the nodes as usual.");
    return ExitCode.OK;
  }
}
