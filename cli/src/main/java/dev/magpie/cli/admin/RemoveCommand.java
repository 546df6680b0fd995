package dev.magpie.cli.admin;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description =
        "Strikes nodes from the cluster for good. Drain them first, and then switch them off.",
    footer = {"  magpie remove n4 n5"})
@SuppressWarnings("NullAway.Init")
public final class RemoveCommand implements Callable<Integer> {
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' ids.")
  private List<String> nodes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterApi cluster = url.named();
    for (String node : nodes) {
      try (Activity activity = new Activity("Waiting until " + node + " is known to be off")) {
        cluster.read(api -> api.send("DELETE", DrainCommand.pathOf(node), null));
      }
      json.print(Map.of("removed", node), node + " is removed");
    }
    return 0;
  }
}
