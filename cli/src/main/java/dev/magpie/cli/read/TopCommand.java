package dev.magpie.cli.read;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Screen;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.client.http.ResultFeed;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "top",
    description = "Shows the live answer.",
    footer = {"  magpie top --rows 30", "  magpie top --once --json | jq '.top_merchants[0]'"})
@SuppressWarnings("NullAway.Init")
public final class TopCommand implements Callable<Integer> {
  private static final long OVERDUE_MS = 3_000;
  private static final int ROWS_IN_A_PIPE = 16;

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Rows in each list (as many as the terminal holds, or else 16).")
  private @Nullable Integer rows;

  // For scripts and quick looks. Off, since an operator usually keeps watching. It only chooses
  // what the command does, so it has no figures and no journal entry.
  @Option(names = "--once", description = "Shows the newest result and ends.")
  private boolean once;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rows != null && rows < 1) {
      throw new IllegalArgumentException("--rows must be at least 1");
    }
    PrintWriter out = spec.commandLine().getOut();
    ClusterApi cluster = url.discover();
    ClusterSettings settings = cluster.read(NodeApi::settings);
    Optional<WindowResult> latest = cluster.read(NodeApi::latest);
    LiveView view = new LiveView(json.isWanted() ? Set.of() : registeredRegions(cluster));
    if (once) {
      WindowResult result =
          latest.orElseThrow(
              () -> new IOException("no window is published yet; try again in a moment"));
      json.print(result, render(view, result));
      return 0;
    }
    if (latest.isEmpty()) {
      spec.commandLine().getErr().println("Waiting for the first window to end...");
    }
    long patienceMs = settings.layout().windowMs() + OVERDUE_MS;
    try (ResultFeed feed =
        latest
            .map(result -> ResultFeed.from(cluster, result.window()))
            .orElseGet(() -> ResultFeed.live(cluster))) {
      long expected = latest.map(WindowResult::window).orElse(Long.MAX_VALUE);
      // Asking for errors also flushes, and a closed pipe ends the command.
      while (!out.checkError()) {
        Optional<ResultFeed.Arrival> next = feed.next(patienceMs);
        if (next.isPresent()) {
          WindowResult result = next.get().result();
          json.print(result, ResultView.newPage("") + render(view, result));
          if (result.window() > expected) {
            spec.commandLine()
                .getErr()
                .println(
                    "The results of windows "
                        + expected
                        + " to "
                        + (result.window() - 1)
                        + " are lost, or have expired.");
          }
          expected = result.window() + 1;
        } else {
          spec.commandLine().getErr().println("The next result is overdue. " + feed.trouble());
        }
      }
    }
    return 0;
  }

  private String render(LiveView view, WindowResult result) throws InterruptedException {
    return rows == null && Terminal.OUT.canRedraw()
        ? view.next(result, Screen.current(), "")
        : view.next(result, rows == null ? ROWS_IN_A_PIPE : rows);
  }

  /** The list needs a quorum of the voters, and results are shown without one too. */
  private Set<String> registeredRegions(ClusterApi cluster) {
    Set<String> names = new HashSet<>();
    try {
      byte[] listing = cluster.readOnce(node -> node.get("/v1/regions"));
      Json.MAPPER.readTree(listing).path("regions").forEach(name -> names.add(name.asText()));
    } catch (IOException | Refusal e) {
      spec.commandLine().getErr().println("Silent regions may be left out: " + e.getMessage());
    }
    return names;
  }
}
