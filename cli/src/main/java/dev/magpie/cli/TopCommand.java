package dev.magpie.cli;

import dev.magpie.lab.http.ClusterApi;
import dev.magpie.lab.http.NodeApi;
import dev.magpie.lab.http.ResultFeed;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "top", description = "Shows the live answer.")
@SuppressWarnings("NullAway.Init")
final class TopCommand implements Callable<Integer> {
  private static final long OVERDUE_MS = 3_000;

  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;

  @Option(names = "--rows", paramLabel = "N", description = "Merchants and regions to show (16).")
  private int rows = 16;

  @Option(names = "--once", description = "Shows the newest result and ends.")
  private boolean once;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rows < 1) {
      throw new IllegalArgumentException("--rows must be at least 1");
    }
    PrintWriter out = spec.commandLine().getOut();
    ClusterApi cluster = url.discover();
    ClusterSettings settings = cluster.read(NodeApi::settings);
    Optional<WindowResult> latest = cluster.read(NodeApi::latest);
    if (once) {
      out.print(
          ResultView.render(latest.orElseThrow(() -> new IOException("no result yet")), rows));
      out.flush();
      return 0;
    }
    if (latest.isEmpty()) {
      spec.commandLine().getErr().println("Waiting for the first window to end...");
    }
    long patienceMs = settings.layout().windowMs() + OVERDUE_MS;
    try (ResultFeed feed =
        latest
            .map(result -> ResultFeed.from(cluster.urls(), result.window()))
            .orElseGet(() -> ResultFeed.live(cluster.urls()))) {
      // Asking for errors also flushes, and a closed pipe ends the command.
      while (!out.checkError()) {
        Optional<ResultFeed.Arrival> next = feed.next(patienceMs);
        if (next.isPresent()) {
          out.print(ResultView.newPage("") + ResultView.render(next.get().result(), rows));
        } else {
          spec.commandLine().getErr().println("The next result is overdue. " + feed.trouble());
        }
      }
    }
    return 0;
  }
}
