package dev.magpie.cli.read;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The range that a rollup, a query or a report is about. */
final class RangeOptions {
  @Option(names = "--from", paramLabel = "W", description = "The first window.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "W", description = "The last window (the newest).")
  private @Nullable String to;

  @Option(names = "--last", paramLabel = "D", description = "Without --from: how far back.")
  private @Nullable String last;

  // Spares a script the search for gaps; nothing was measured. Off, since an answer that lists its
  // gaps is of more use during an outage than none. Turn it on where nobody reads that list.
  // journal/rollup.md has the design of ranges, but does not weigh this.
  @Option(
      names = "--complete-only",
      description = "Fails if a window is partial, missing or cut short.")
  private boolean completeOnly;

  /** Call it first, so that bad usage is told as that even while the cluster is down. */
  void check() {
    if (from != null && last != null) {
      throw new IllegalArgumentException("give --from or --last, not both");
    }
    WindowOptions.parse(from, to);
  }

  /** For a URL's query. */
  String parameters(ClusterApi cluster, String usualLength)
      throws IOException, InterruptedException {
    WindowOptions.Windows windows = WindowOptions.parse(from, to).resolve(cluster);
    long end =
        windows.to() != null
            ? windows.to()
            : cluster
                .read(NodeApi::latest)
                .map(WindowResult::window)
                .orElseThrow(() -> new IOException("no window is published yet"));
    Long start = windows.from();
    if (start == null) {
      long lastMs = Durations.parseMs(last == null ? usualLength : last);
      start = end - Math.max(0, lastMs - 1) / cluster.read(NodeApi::settings).layout().windowMs();
    }
    return "from=" + start + "&to=" + end + "&complete_only=" + completeOnly;
  }
}
