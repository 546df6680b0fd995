package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.Rollup;
import java.io.IOException;
import java.net.URLEncoder;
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
      "Shows one bounded answer for a range of up to 400 days (the last hour).",
      "An end that is over 25 hours ago moves out to a whole UTC hour.",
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
  @Mixin private RangeOptions range;
  @Mixin private AnswerOptions shown;

  @Option(names = "--merchant", paramLabel = "NAME", description = "Shows its count over time.")
  private @Nullable String merchant;

  @Option(
      names = "--step",
      paramLabel = "STEP",
      description = "With --merchant: 1h, 6h, 1d, or the least windows in a row.")
  private String step = "1";

  @Override
  public Integer call() throws IOException, InterruptedException {
    range.check();
    String latencies = shown.parameters();
    if (merchant != null && !latencies.isEmpty()) {
      throw new IllegalArgumentException(
          "--q and --under are about regions, and do not go with --merchant");
    }
    ClusterApi cluster = url.discover();
    String query = range.ofSummaries(cluster, "1h") + latencies;
    byte[] answer =
        read(
            cluster,
            merchant == null
                ? "/v1/rollup?" + query
                : "/v1/merchants?name="
                    + URLEncoder.encode(merchant, UTF_8)
                    + "&step="
                    + URLEncoder.encode(step, UTF_8)
                    + "&"
                    + query);
    shown.print(
        spec,
        answer,
        rows ->
            merchant == null
                ? RollupView.render(Json.read(answer, Rollup.class), rows)
                : RollupView.render(Json.read(answer, MerchantHistory.class)));
    return 0;
  }

  private static byte[] read(ClusterApi cluster, String path)
      throws IOException, InterruptedException {
    try (Activity activity = new Activity("Waiting for the answer")) {
      return cluster.read(node -> node.get(path));
    }
  }
}
