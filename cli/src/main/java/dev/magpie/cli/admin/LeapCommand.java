package dev.magpie.cli.admin;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.server.clock.ClusterClock;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "leap",
    description = {"Makes the cluster's time follow the voters' clocks now.", LeapCommand.RISK},
    footer = {"  magpie leap --yes"})
@SuppressWarnings("NullAway.Init")
public final class LeapCommand implements Callable<Integer> {
  static final String RISK =
      "If the clocks are ahead, every window up to their time is published, empty, and that cannot"
          + " be undone. If they are behind, the cluster's time runs at half speed until they have"
          + " caught up. Make sure first that the clocks are right.";

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Option(
      names = "--max-windows",
      paramLabel = "N",
      description = "Refuses to skip more windows than this (${DEFAULT-VALUE}).")
  private long maxWindows = ClusterClock.MAX_LEAP_WINDOWS;

  // Ends at once the five minutes for which the cluster distrusts clocks that have stepped. Off,
  // since a leap to a wrong time publishes empty windows for good. Give it once you know that the
  // clocks are right, as after a suspension. See journal/bugs/open/all-machines-suspended.md.
  @Option(names = "--yes", description = "Accepts the risk.")
  private boolean yes;

  @Override
  public Integer call() throws IOException {
    if (!yes) {
      ClusterStatus.Clock clock = url.named().readOnce(NodeApi::status).clock();
      String state =
          clock == null || clock.disagreement() == null
              ? "The cluster reports no disagreement with a majority of the clocks."
              : clock.disagreement();
      throw new IllegalArgumentException(
          state + "\n" + RISK + "\nNothing was done. To accept this, add --yes.");
    }
    String path = "/v1/clock/leap?max_windows=" + maxWindows;
    ClusterClock.Leapt leapt =
        Json.read(
            url.named().readOnce(api -> api.send("POST", path, new byte[0])),
            ClusterClock.Leapt.class);
    json.print(leapt, "");
    spec.commandLine()
        .getErr()
        .printf(
            "The cluster's time now follows the clocks, which were %s %s it.%n",
            Durations.roughly(Math.abs(leapt.aheadMs())),
            leapt.aheadMs() < 0 ? "behind" : "ahead of");
    return 0;
  }
}
