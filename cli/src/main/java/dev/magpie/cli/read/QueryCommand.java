package dev.magpie.cli.read;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.QueryAnswer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "query",
    description = {
      "Shows one bounded answer for the saved events that pass some filters.",
      "Without a range, it is about the last 5 minutes.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie query --failed",
      "  magpie query --region eu-west-1 --min-latency 300ms --last 1m",
      "  magpie query --merchant acct_5d8b --from -20m --to -10m --q 0.95"
    })
@SuppressWarnings("NullAway.Init")
public final class QueryCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;
  @Mixin private RangeOptions range;
  @Mixin private FilterOptions filters;
  @Mixin private AnswerOptions shown;

  @Override
  public Integer call() throws IOException, InterruptedException {
    range.check();
    String asked = filters.filter().toParameters() + shown.parameters();
    ClusterApi cluster = url.discover();
    String path = "/v1/query?" + range.ofEvents(cluster, "5m") + asked;
    byte[] answer;
    try (Activity activity = new Activity("Scanning the saved events")) {
      answer = cluster.read(node -> node.patient().get(path));
    }
    shown.print(
        spec, answer, rows -> RollupView.render(Json.read(answer, QueryAnswer.class), rows));
    return 0;
  }
}
