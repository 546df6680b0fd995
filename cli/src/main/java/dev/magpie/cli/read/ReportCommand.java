package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.MerchantReport;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.YearMonth;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "report",
    description = {
      "Prints the largest merchants' counts by UTC day as CSV, with their bounds.",
      "Without a range, it is about the last 30 days.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie report --month 2027-01 --top 1000 > january.csv",
      "  magpie report --last 2d --step 1h --spreadsheet > hours.csv"
    })
@SuppressWarnings("NullAway.Init")
public final class ReportCommand implements Callable<Integer> {
  @Mixin private UrlOption url;
  @Mixin private RangeOptions range;

  @Option(
      names = "--month",
      paramLabel = "YYYY-MM",
      description = "A whole UTC month as the range.")
  private @Nullable YearMonth month;

  @Option(names = "--step", paramLabel = "STEP", description = "1h, 6h or 1d (1d).")
  private String step = "1d";

  @Option(names = "--top", paramLabel = "N", description = "How many merchants, up to 4000 (100).")
  private int top = 100;

  // Also covers names that are dates in other languages, and has Excel read UTF-8. Off, since other
  // programs would take the mark for a part of every name. See
  // journal/decisions/operations/files-as-saved.md.
  @Option(
      names = "--spreadsheet",
      description = "Puts ' before every name, not only those like a formula, number or date.")
  private boolean spreadsheet;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (month != null) {
      range.setMonth(month);
    }
    range.check();
    ClusterApi cluster = url.discover();
    String path =
        "/v1/report?format=json&top="
            + top
            + "&step="
            + URLEncoder.encode(step, UTF_8)
            + "&"
            + range.ofSummaries(cluster, "30d");
    MerchantReport report;
    try (Activity activity = new Activity("Waiting for the answer")) {
      report = Json.read(cluster.read(node -> node.get(path)), MerchantReport.class);
    }
    UnaryOperator<String> names =
        Terminal.OUT.isWatched() ? TextTable::printable : UnaryOperator.identity();
    String csv =
        spreadsheet
            ? "\uFEFF" + report.toCsv(name -> MerchantReport.marked(names.apply(name)))
            : report.toCsv(name -> MerchantReport.asText(names.apply(name)));
    // System.out would hide a full disk or a closed pipe.
    new FileOutputStream(FileDescriptor.out).write(csv.getBytes(UTF_8));
    return 0;
  }
}
