package dev.magpie.cli.admin;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "give-up",
    description = {
      "Tells the cluster to stop waiting for a node that will never return.",
      GiveUpCommand.RISK
    },
    footer = {"  magpie give-up n3 --yes"})
@SuppressWarnings("NullAway.Init")
public final class GiveUpCommand implements Callable<Integer> {
  static final String RISK =
      "The cluster waits for a node only when it cannot prove that the others hold every saved"
          + " event. If one of their disks is old or damaged, giving up loses acknowledged events,"
          + " and that cannot be undone. If the node or its disk can be brought back, do that"
          + " instead. 'magpie status' says what the cluster is waiting for.";

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Parameters(paramLabel = "NODE", description = "The node's id.")
  private String node;

  // Ends a wait that would otherwise last until the node returns; there is no gain to measure. Off,
  // since giving up can lose acknowledged events for good. Give it only if neither the node nor its
  // disk can be brought back. See journal/bugs/open/log-waits-for-absent-member.md.
  @Option(names = "--yes", description = "Accepts the risk.")
  private boolean yes;

  @Override
  public Integer call() throws IOException {
    if (!yes) {
      throw new IllegalArgumentException(RISK + "\nNothing was done. To accept this, add --yes.");
    }
    String path = DrainCommand.pathOf(node) + "/give-up";
    try (Activity activity = new Activity("Giving up on " + node)) {
      url.named().readOnce(api -> api.patient().send("POST", path, new byte[0]));
    }
    json.print(Map.of("given_up", node), "");
    spec.commandLine().getErr().println("The cluster no longer waits for " + node + ".");
    return 0;
  }
}
