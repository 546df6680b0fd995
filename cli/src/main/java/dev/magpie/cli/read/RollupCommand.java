package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "rollup",
    description = {
      "Shows one bounded answer for a range of the last 24 hours.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie rollup --last 6h --q 0.95 --under 300ms",
      "  magpie rollup --last 15m --merchant acct_5d8b",
      "  magpie rollup --from -2h --to -1h --complete-only --json"
    })
@SuppressWarnings("NullAway.Init")
public final class RollupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;

  @Option(names = "--from", paramLabel = "W", description = "The first window.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "W", description = "The last window (the newest).")
  private @Nullable String to;

  @Option(names = "--last", paramLabel = "D", description = "Without --from: how far back (1h).")
  private @Nullable String last;

  @Option(names = "--merchant", paramLabel = "NAME", description = "Shows its count over time.")
  private @Nullable String merchant;

  @Option(
      names = "--step",
      paramLabel = "N",
      description = "With --merchant: the least windows in a row; rounded up to a power of 8.")
  private long step = 1;

  @Option(
      names = "--q",
      paramLabel = "Q",
      split = ",",
      description = "Further percentiles, such as 0.95.")
  private List<BigDecimal> quantiles = List.of();

  @Option(
      names = "--under",
      paramLabel = "D",
      description = "Counts the requests that took at most so long, such as 300ms.")
  private @Nullable String under;

  // Spares a script the search for gaps; nothing was measured. Off, since an answer that lists its
  // gaps is of more use during an outage than none. Turn it on where nobody reads that list.
  // journal/rollup.md has the design of ranges, but does not weigh this.
  @Option(
      names = "--complete-only",
      description = "Fails if a window is partial, missing or cut short.")
  private boolean completeOnly;

  @Option(names = "--rows", paramLabel = "N", description = "Merchants and regions to show (16).")
  private int rows = 16;

  // For scripts. Off, since a person reads text more easily. It only chooses what the command does,
  // so it has no figures and no journal entry.
  @Option(names = "--json", description = "Prints the node's whole answer.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (from != null && last != null) {
      throw new IllegalArgumentException("give --from or --last, not both");
    }
    if (rows < 1) {
      throw new IllegalArgumentException("--rows must be at least 1");
    }
    String latencies = latencyParameters();
    WindowOptions named = WindowOptions.parse(from, to);
    ClusterApi cluster = url.discover();
    String query = range(named, cluster) + "&complete_only=" + completeOnly + latencies;
    byte[] answer =
        read(
            cluster,
            merchant == null
                ? "/v1/rollup?" + query
                : "/v1/merchants?name="
                    + URLEncoder.encode(merchant, UTF_8)
                    + "&step="
                    + step
                    + "&"
                    + query);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(TextTable.printableJson(new String(answer, UTF_8)));
    } else if (merchant == null) {
      out.print(RollupView.render(Json.read(answer, Rollup.class), rows));
    } else {
      out.print(RollupView.render(Json.read(answer, MerchantHistory.class)));
    }
    out.flush();
    return 0;
  }

  private String latencyParameters() {
    StringBuilder query = new StringBuilder();
    quantiles.forEach(q -> query.append("&q=").append(q.toPlainString()));
    if (under != null) {
      query.append("&under_us=").append(Durations.parseMs(under)).append("000");
    }
    if (merchant != null && !query.isEmpty()) {
      throw new IllegalArgumentException(
          "--q and --under are about regions, and do not go with --merchant");
    }
    return query.toString();
  }

  private String range(WindowOptions named, ClusterApi cluster)
      throws IOException, InterruptedException {
    WindowOptions.Windows windows = named.resolve(cluster);
    long end =
        windows.to() != null
            ? windows.to()
            : cluster
                .read(NodeApi::latest)
                .map(WindowResult::window)
                .orElseThrow(() -> new IOException("no window is published yet"));
    if (from != null) {
      return "from=" + windows.from() + "&to=" + end;
    }
    long lastMs = Durations.parseMs(last == null ? "1h" : last);
    long windowMs = cluster.read(NodeApi::settings).layout().windowMs();
    return "from=" + (end - Math.max(0, lastMs - 1) / windowMs) + "&to=" + end;
  }

  private static byte[] read(ClusterApi cluster, String path)
      throws IOException, InterruptedException {
    try (Activity activity = new Activity("Waiting for the answer")) {
      return cluster.read(node -> node.get(path));
    }
  }
}
