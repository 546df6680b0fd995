package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Durations;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** What a rollup or a query says about latencies, and how it is printed. */
final class AnswerOptions {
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

  @Option(names = "--rows", paramLabel = "N", description = "Rows to show of each table (16).")
  private int rows = 16;

  // For scripts. Off, since a person reads text more easily. It only chooses what the command does,
  // so it has no figures and no journal entry.
  @Option(names = "--json", description = "Prints the node's whole answer.")
  private boolean json;

  /** For a URL's query, each with its ampersand before it. Throws if an option is bad. */
  String parameters() {
    if (rows < 1) {
      throw new IllegalArgumentException("--rows must be at least 1");
    }
    StringBuilder query = new StringBuilder();
    quantiles.forEach(q -> query.append("&q=").append(q.toPlainString()));
    if (under != null) {
      query.append("&under_us=").append(Durations.parseUs(under));
    }
    return query.toString();
  }

  /** {@code text} is given the number of rows to show. */
  void print(CommandSpec command, byte[] answer, IntFunction<String> text) {
    PrintWriter out = command.commandLine().getOut();
    if (json) {
      out.println(TextTable.printableJson(new String(answer, UTF_8)));
    } else {
      out.print(text.apply(rows));
    }
    out.flush();
  }
}
