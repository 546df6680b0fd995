package dev.magpie.cli.lab;

import dev.magpie.lab.load.Load;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.LoadReport;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Target;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "load",
    description = {
      "Sends generated events, or a file's, through the Java client.",
      "The last line is a JSON summary. The exit status is 1 unless every event was saved."
    },
    footer = {
      "  magpie load --url http://127.0.0.1:7401 --rate 100k --sources 100",
      "  magpie load --url http://127.0.0.1:7401 --csv events.csv"
    })
@SuppressWarnings("NullAway.Init")
public final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private TargetOption cluster;

  @Mixin private TrafficOptions traffic;

  @Option(names = "--duration", paramLabel = "D", description = "How long to send (60s).")
  private String duration = "60s";

  @Option(
      names = "--warmup",
      paramLabel = "D",
      description = "For how much of that time receipts are not timed (0s).")
  private String warmup = "0s";

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description =
          "Sends this file instead (- is standard input), at its own pace, moved by whole windows"
              + " to now. Of the options for generated load, only --batch-interval then counts.")
  private @Nullable Path csv;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Sends only the I-th of N parts. Give each machine the same other options.")
  private String part = "1/1";

  @Override
  public Integer call() throws IOException, InterruptedException {
    traffic.keepDefaultSeed();
    LoadPlan plan = traffic.plan(Part.parse(part));
    long durationMs = Durations.parseLimitMs(duration);
    Target target = cluster.discover();
    Consumer<String> progress = spec.commandLine().getErr()::println;
    LoadReport report =
        csv == null
            ? Load.run(target, plan, Durations.parseMs(warmup), durationMs, progress)
            : Load.send(target, csv, plan.part(), plan.batchInterval(), progress);
    spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(report));
    return report.ok() ? 0 : 1;
  }
}
