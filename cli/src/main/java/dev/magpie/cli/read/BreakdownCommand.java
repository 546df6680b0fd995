package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.Json;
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
    name = "breakdown",
    description = {
      "Splits requests by their labels: counts, failures, latencies and amounts.",
      "Without a range, it is about the last 5 minutes.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie breakdown --by endpoint",
      "  magpie breakdown --by endpoint,version --where status=402 --last 1h",
      "  magpie breakdown --by network --last 7d --csv > networks.csv"
    })
@SuppressWarnings("NullAway.Init")
public final class BreakdownCommand implements Callable<Integer> {
  private static final int ROWS_IN_TABLE = 25;

  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;
  @Mixin private RangeOptions range;
  @Mixin private FilterOptions filters;

  @Option(
      names = "--by",
      paramLabel = "KEY",
      split = ",",
      description = "Up to three of the labels, region, merchant and source.")
  private List<String> by = List.of();

  @Option(
      names = "--q",
      paramLabel = "Q",
      split = ",",
      description = "Further percentiles, such as 0.95.")
  private List<BigDecimal> quantiles = List.of();

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "The most rows (25; all in JSON and CSV).")
  private @Nullable Integer rows;

  @Option(
      names = "--view",
      paramLabel = "NAME",
      description = "Reads this view, with its own conditions and merchants.")
  private @Nullable String view;

  // A scan is exact up to 4,096 rows, and a view up to 1,024. Off, since a scan reads every event
  // of
  // the range. Turn it on if a view's bounds are too wide. See
  // journal/decisions/history/breakdowns.md.
  @Option(names = "--from-events", description = "Scans the saved events, even if a view fits.")
  private boolean fromEvents;

  // For scripts and spreadsheets. They only choose what is printed, so they have no figures.
  @Option(names = "--json", description = "Prints the node's whole answer.")
  private boolean json;

  @Option(names = "--csv", description = "Prints one line for each row and unit, with all bounds.")
  private boolean csv;

  @Override
  public Integer call() throws IOException, InterruptedException {
    range.check();
    if (json && csv) {
      throw new IllegalArgumentException("give --json or --csv, not both");
    }
    if (rows != null && (rows < 1 || rows > BreakdownQuestion.MAX_ROWS)) {
      throw new IllegalArgumentException("--rows must be 1 to " + BreakdownQuestion.MAX_ROWS);
    }
    int top = rows != null ? rows : json || csv ? BreakdownQuestion.MAX_ROWS : ROWS_IN_TABLE;
    StringBuilder asked =
        new StringBuilder(
            new BreakdownQuestion(by, filters.filter(), top, fromEvents).toParameters());
    quantiles.forEach(q -> asked.append("&q=").append(q.toPlainString()));
    asked.append(view == null ? "" : "&view=" + URLEncoder.encode(view, UTF_8));
    ClusterApi cluster = url.discover();
    String path = "/v1/breakdown?" + range.ofSummaries(cluster, "5m") + asked;
    byte[] bytes;
    try (Activity activity = new Activity("Waiting for the answer")) {
      bytes = cluster.read(node -> node.patient().get(path));
    }
    print(bytes);
    return 0;
  }

  private void print(byte[] bytes) throws IOException {
    BreakdownAnswer answer = Json.read(bytes, BreakdownAnswer.class);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(TextTable.printableJson(new String(bytes, UTF_8)));
    } else if (csv) {
      spec.commandLine()
          .getErr()
          .print(BreakdownView.heading(answer) + BreakdownView.footing(answer));
      spec.commandLine().getErr().flush();
      ReportCommand.write(answer.toCsv(ReportCommand.names(false)), false);
    } else {
      out.print(BreakdownView.render(answer));
    }
    out.flush();
  }
}
