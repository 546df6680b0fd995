package dev.magpie.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.DrainStatus;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Moves all shards and stored copies off nodes, and says when they may be switched off.",
      "The cluster does the work, so this command can be stopped and run again at any time. It also works for a node that is down."
    },
    footer = {"  magpie drain n4 n5", "  magpie drain n5 --cancel"})
@SuppressWarnings("NullAway.Init")
public final class DrainCommand implements Callable<Integer> {
  private static final long POLL_MS = 500;

  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The nodes' ids.")
  private List<String> nodes;

  // For a drain that was a mistake. Off, since it undoes what the command is for. It only chooses
  // what the command does, so it has no figures and no journal entry.
  @Option(names = "--cancel", description = "Lets the nodes take their share again.")
  private boolean cancel;

  // Frees the caller while the drain goes on; it makes no drain faster, and nothing was measured.
  // Off, since the command's end is otherwise the sign that the nodes may be stopped. Turn it on if
  // you watch the progress yourself. journal/decisions/storage/draining.md has the design, but does
  // not weigh this.
  @Option(names = "--no-wait", description = "Begins, shows the progress once, and returns.")
  private boolean noWait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterApi cluster = url.discover();
    Map<String, DrainStatus> shown = new LinkedHashMap<>();
    for (String node : nodes) {
      show(ask(cluster, cancel ? "DELETE" : "PUT", node), shown);
    }
    while (!cancel && !noWait && !shown.values().stream().allMatch(DrainStatus::drained)) {
      Thread.sleep(POLL_MS);
      for (String node : nodes) {
        if (!requireNonNull(shown.get(node)).drained()) {
          DrainStatus status = ask(cluster, "GET", node);
          if (!status.draining()) {
            throw new IOException("the drain of " + node + " was cancelled");
          }
          show(status, shown);
        }
      }
    }
    return 0;
  }

  static String pathOf(String node) {
    return "/v1/nodes/" + URLEncoder.encode(node, UTF_8);
  }

  private static DrainStatus ask(ClusterApi cluster, String method, String node)
      throws IOException, InterruptedException {
    return Json.read(
        cluster.read(api -> api.send(method, pathOf(node) + "/drain", null)), DrainStatus.class);
  }

  private void show(DrainStatus status, Map<String, DrainStatus> shown) {
    if (!status.equals(shown.put(status.node(), status))) {
      json.print(status, status.node() + describe(status));
    }
  }

  private static String describe(DrainStatus status) {
    if (!status.draining()) {
      return " is not being drained";
    }
    return status.drained()
        ? " is drained, and may be switched off"
        : " still has %d logs and %d stored segments%s"
            .formatted(
                status.logs(),
                status.segments(),
                status.voter() ? ", and a vote, which waits for `magpie replace-voter`" : "");
  }
}
