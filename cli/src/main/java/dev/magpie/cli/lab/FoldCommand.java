package dev.magpie.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.LayoutOptions;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.lab.csv.FileProgress;
import dev.magpie.lab.offline.FileFold;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.summary.FoldSettings;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "fold",
    description = {
      "Shards, summarises and folds a CSV file as a cluster would.",
      "Prints one JSON result a line for each window from the first to the last."
    },
    footer = {
      "  magpie fold events.csv",
      "  magpie fold events.csv --window 1m --counter-tree balanced"
    })
public final class FoldCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE.csv",
      description = "Rows of time_ms,source,merchant,region,latency_us in any order; - for stdin.")
  private Path file = Path.of("-");

  @Mixin private LayoutOptions options = new LayoutOptions();

  @Override
  public Integer call() throws IOException {
    Layout layout = options.layout();
    FoldSettings settings = options.foldSettings();
    Consumer<String> notes = note -> System.err.println("magpie fold: " + note);
    // System.out would hide a full disk or a closed pipe.
    OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
    FileFold.run(
        new FileProgress(notes).open(file),
        layout,
        settings,
        result -> {
          out.write(
              TextTable.printableJson(new String(Json.toBytes(result), UTF_8)).getBytes(UTF_8));
          out.write('\n');
          out.flush();
        },
        notes);
    return ExitCode.OK;
  }
}
