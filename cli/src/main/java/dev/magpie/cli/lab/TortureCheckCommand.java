package dev.magpie.cli.lab;

import dev.magpie.lab.torture.check.Checker;
import dev.magpie.lab.torture.check.ReportSvg;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.FaultList;
import dev.magpie.lab.torture.history.RecordReader;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = {
      "Judges the records of one run, from any number of machines, and draws its report.",
      "The last line is a JSON summary. The exit status is 1 unless every promise passes."
    },
    footer = {"  magpie torture check records/ --faults faults.txt"})
@SuppressWarnings("NullAway.Init")
final class TortureCheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "RECORD", description = "Files, or folders to search.")
  private List<Path> records;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "Faults for the report, one a line: START [END] what, in Unix time.")
  private @Nullable Path faults;

  @Option(names = "--report", paramLabel = "FILE", description = "Where to draw (report.svg).")
  private Path report = Path.of("report.svg");

  @Override
  public Integer call() throws IOException {
    List<String> lines = faults == null ? List.of() : Files.readAllLines(faults);
    return judge(spec, RecordReader.find(records), FaultList.parse(lines), report);
  }

  static int judge(CommandSpec spec, List<Path> records, List<Fact.Fault> faults, Path report)
      throws IOException {
    Checker.Judgement judgement = Checker.check(records, faults);
    Files.writeString(report, ReportSvg.draw(judgement));
    PrintWriter err = spec.commandLine().getErr();
    judgement
        .figures()
        .promises()
        .forEach(
            (promise, finding) -> {
              err.printf(
                  "%-8s%s (%,d checked)%n", finding.grade(), promise.text(), finding.checked());
              finding.examples().forEach(example -> err.println("          " + example));
            });
    err.println("The report is " + report);
    spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(judgement.figures()));
    return judgement.figures().ok() ? 0 : 1;
  }
}
