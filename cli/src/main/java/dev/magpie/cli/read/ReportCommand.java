package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.MerchantReport;
import dev.magpie.protocol.SloStatus;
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
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "report",
    description = {
      "Prints the largest merchants' counts by UTC day as CSV, with their bounds.",
      "With --slo, prints how an objective stood on each day.",
      "Without a range, it is about the last 30 days, or the objective's period.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie report --month 2027-01 --top 1000 > january.csv",
      "  magpie report --last 2d --step 1h --spreadsheet > hours.csv",
      "  magpie report --slo checkout --merchant acct_5d8b --month 2027-01"
    })
@SuppressWarnings("NullAway.Init")
public final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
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

  @Option(names = "--slo", paramLabel = "NAME", description = "Reports on this objective.")
  private @Nullable String slo;

  @Option(names = "--merchant", paramLabel = "NAME", description = "With --slo: one that it lists.")
  private @Nullable String merchant;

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
    if (slo != null) {
      return reportOn(slo);
    }
    if (merchant != null) {
      throw new IllegalArgumentException(
          "--merchant goes with --slo; see also magpie rollup --merchant");
    }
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
    write(report.toCsv(names(spreadsheet)), spreadsheet);
    return 0;
  }

  /**
   * The whole range's verdict goes to standard error, so that the file's columns can be added up.
   */
  private int reportOn(String name) throws IOException, InterruptedException {
    if (spec.commandLine().getParseResult().hasMatchedOption("--top")) {
      throw new IllegalArgumentException("--top does not go with --slo");
    }
    ClusterApi cluster = url.discover();
    String query = range.ofObjective(cluster, name) + "&step=" + URLEncoder.encode(step, UTF_8);
    SloStatus status;
    try (Activity activity = new Activity("Waiting for the answer")) {
      status = cluster.read(node -> node.slo(name, merchant, query));
    }
    write(status.toCsv(), spreadsheet);
    spec.commandLine().getErr().print(SloView.render(status));
    spec.commandLine().getErr().flush();
    return 0;
  }

  /** Keeps what senders have chosen as text, in a spreadsheet and on a terminal. */
  static UnaryOperator<String> names(boolean markAll) {
    UnaryOperator<String> shown =
        Terminal.OUT.isWatched() ? TextTable::printable : UnaryOperator.identity();
    return name ->
        markAll
            ? MerchantReport.marked(shown.apply(name))
            : MerchantReport.asText(shown.apply(name));
  }

  static void write(String csv, boolean forExcel) throws IOException {
    // System.out would hide a full disk or a closed pipe.
    new FileOutputStream(FileDescriptor.out)
        .write(((forExcel ? "\uFEFF" : "") + csv).getBytes(UTF_8));
  }
}
