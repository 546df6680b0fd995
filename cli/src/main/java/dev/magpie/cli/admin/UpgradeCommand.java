package dev.magpie.cli.admin;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Release;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Shows the cluster's format and each node's release, or ends a rolling upgrade.",
      "Until --finalize, any node can go back to the earlier release."
    },
    footer = {"  magpie upgrade", "  magpie upgrade --finalize"})
@SuppressWarnings("NullAway.Init")
public final class UpgradeCommand implements Callable<Integer> {
  record Finalized(int format) {}

  /** A node that is down has no release. */
  record Progress(int format, Map<String, @Nullable Release> releases) {}

  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  // Puts the new release's format to use; there is no gain to measure. Off, since it ends the way
  // back. Give it once every node has run the new release for long enough. See
  // journal/decisions/operations/keeping-data-across-upgrades.md.
  @Option(
      names = "--finalize",
      description = "Moves the cluster to the newest format. That cannot be undone.")
  private boolean finish;

  @Override
  public Integer call() throws IOException {
    if (finish) {
      byte[] answer =
          url.named().readOnce(api -> api.send("POST", "/v1/upgrade/finalize", new byte[0]));
      Finalized done = Json.read(answer, Finalized.class);
      json.print(done, "The cluster is in format " + done.format() + ".\n");
      return 0;
    }
    ClusterStatus status = url.named().readOnce(NodeApi::joinedStatus);
    if (status.format() == null) {
      throw new IOException(status.node() + " runs Magpie 0.3.0, which has no rolling upgrades");
    }
    Map<String, @Nullable Release> releases = new LinkedHashMap<>();
    status.nodes().forEach(node -> releases.put(node.id(), node.release()));
    Progress progress = new Progress(status.format(), releases);
    json.print(progress, tableOf(progress) + adviceOn(progress) + "\n");
    return 0;
  }

  private static TextTable tableOf(Progress progress) {
    TextTable table = new TextTable("NODE", "VERSION", "KNOWS");
    progress
        .releases()
        .forEach(
            (id, release) ->
                table.add(
                    id,
                    release == null ? "DOWN" : release.number(),
                    release == null ? "" : release.formats()));
    return table;
  }

  private static String adviceOn(Progress progress) {
    long ahead =
        progress.releases().values().stream()
            .filter(Objects::nonNull)
            .filter(release -> release.newestFormat() > progress.format())
            .count();
    String state = "The cluster is in format " + progress.format();
    if (ahead == 0) {
      return state + ", and there is nothing to finalize.";
    }
    return ahead < progress.releases().size()
        ? state + ". To finalize the upgrade, every node must run the new release."
        : state + ". Run `magpie upgrade --finalize` once you no longer need a way back.";
  }
}
