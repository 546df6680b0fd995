package dev.magpie.cli.admin;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.NodeConfigOption;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.engine.metadata.voter.SeatGrowth;
import dev.magpie.server.node.DataDirLock;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "add-voters",
    description = {
      "Adds one or two voters, up to six in all, while all nodes are stopped.",
      "List the new voters in the configurations, and run this on each of today's voters, as the node's user."
    },
    footer = {"  magpie add-voters --config /etc/magpie/n1/node.toml"})
@SuppressWarnings("NullAway.Init")
public final class AddVotersCommand implements Callable<Integer> {
  @Mixin private JsonOption json;

  @Mixin private final NodeConfigOption configuration = new NodeConfigOption();

  @Override
  public Integer call() throws Exception {
    NodeConfig config = configuration.read();
    int format = Identity.of(config.dataDir()).map(Identity::format).orElse(0);
    if (format < Version.RELEASE.oldestFormat()) {
      throw new IllegalArgumentException(
          config.dataDir() + " has not run in a cluster of this release yet; start it first");
    }
    Identity.checkFormat(config.dataDir());
    try (Closeable lock = DataDirLock.acquire(config.dataDir())) {
      List<String> voters = SeatGrowth.apply(config);
      json.print(
          Map.of("voters", voters),
          "%s now counts the voters %s".formatted(config.id(), String.join(", ", voters)));
    }
    return 0;
  }
}
