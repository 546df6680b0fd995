package dev.magpie.cli;

import dev.magpie.lab.http.ClusterApi;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "remove",
    description =
        "Strikes nodes from the cluster for good. Drain them first, and then switch them off.")
@SuppressWarnings("NullAway.Init")
final class RemoveCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' ids.")
  private List<String> nodes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterApi cluster = url.named();
    for (String node : nodes) {
      cluster.read(api -> api.send("DELETE", DrainCommand.pathOf(node), null));
      spec.commandLine().getOut().println(node + " is removed");
    }
    return 0;
  }
}
