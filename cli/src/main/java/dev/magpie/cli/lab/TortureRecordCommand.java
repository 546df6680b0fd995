package dev.magpie.cli.lab;

import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.torture.history.RecordWriter;
import dev.magpie.lab.torture.record.Duties;
import dev.magpie.lab.torture.record.Notebook;
import dev.magpie.lab.torture.record.Recorder;
import dev.magpie.protocol.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "record",
    description = {
      "Loads and reads a running cluster while you inject faults, and judges the record.",
      "Nothing else may send to the cluster meanwhile."
    },
    footer = {"  magpie torture record --url http://n1:7401 --rate 200k --until stop"})
@SuppressWarnings("NullAway.Init")
final class TortureRecordCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private TargetOption cluster;

  @Mixin private TrafficOptions traffic;

  @Option(names = "--duration", paramLabel = "D", description = "How long to send (10m).")
  private String duration = "10m";

  @Option(
      names = "--until",
      paramLabel = "FILE",
      description = "Ends the load sooner, once this file exists.")
  private @Nullable Path until;

  @Option(
      names = "--patience",
      paramLabel = "D",
      description = "How long the cluster then has for the last receipts and results (3m).")
  private String patience = "3m";

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Does the I-th of N parts. Start and end them together, with the same --seed, and give"
              + " all their records to 'torture check'. Part 0 sends no load and replays every window.")
  private String part = "1/1";

  // Keeps the replay's traffic off the senders' link. On a link that was too full, receipts took 3
  // s at p99; this switch's own gain was not measured. Off, since the check needs some part to
  // replay. Turn it on for the senders of a run on several machines. See
  // journal/measurements/version-0-1.md.
  @Option(
      names = "--no-replay",
      description = "Leaves the replay to part 0, so that its traffic cannot slow these senders.")
  private boolean noReplay;

  // Keeps the replay from competing with the load. That gain was not measured. Off, since events
  // would expire unread in a run that outlasts the retention. Turn it on for short runs on many
  // machines. journal/measurements/version-0-1.md tells how a replay slowed the senders.
  @Option(
      names = "--replay-afterwards",
      description = "Replays only when the load has ended. The retention must outlast the run.")
  private boolean replayAfterwards;

  // Lets a window close on its watermarks, and so up to the whole grace sooner. Off, since the odd
  // senders test retries and redating. Turn it on to measure freshness. See
  // journal/measurements/packets-and-bytes.md.
  @Option(
      names = "--clients-only",
      description =
          "No wrong clocks, and HTTP only after the load, so that windows need not wait the grace.")
  private boolean clientsOnly;

  @Option(
      names = "--start",
      paramLabel = "UNIX_TIME",
      description =
          "Connects now, and sends from this second on. Parts that are given the same one replay no window twice.")
  private @Nullable Long start;

  @Option(
      names = "--listeners",
      paramLabel = "N",
      description = "Further readers of the stream, spread over the nodes (0).")
  private int listeners;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "PERCENT",
      description =
          "With --start: cuts the duration into equal steps, at these shares of the rate.")
  private @Nullable List<Integer> steps;

  @Option(names = "--out", paramLabel = "DIR", description = "For the record and report (torture).")
  private Path out = Path.of("torture");

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadPlan plan = traffic.plan(Part.parseWithZero(part));
    long durationMs = Durations.parseLimitMs(duration);
    long patienceMs = Durations.parseMs(patience);
    traffic.demandSeedFor(plan.part());
    Duties duties = duties(durationMs);
    Target target = cluster.discover();
    Path file =
        Files.createDirectories(out)
            .resolve("record-" + plan.part().number() + RecordWriter.SUFFIX);
    try (RecordWriter writer = new RecordWriter(file);
        Notebook notebook = new Notebook(writer, spec.commandLine().getErr()::println);
        Recorder recorder = new Recorder(target, plan, duties, notebook)) {
      long endMs = notebook.nowMs() + durationMs;
      while (notebook.nowMs() < endMs && (until == null || !Files.exists(until))) {
        Thread.sleep(100);
      }
      recorder.finish(patienceMs);
    }
    return TortureCheckCommand.judge(spec, List.of(file), List.of(), out.resolve("report.svg"));
  }

  private Duties duties(long durationMs) {
    if (start != null && (until != null || durationMs == Durations.FOREVER_MS)) {
      throw new IllegalArgumentException("with --start, the load must end after its --duration");
    }
    if (start == null && steps != null) {
      throw new IllegalArgumentException("--steps needs --start");
    }
    Duties.Replay when = replayAfterwards ? Duties.Replay.AFTERWARDS : Duties.Replay.AT_ONCE;
    return new Duties(
        noReplay ? Duties.Replay.NEVER : when,
        start == null
            ? null
            : new Duties.Span(
                start * 1000, start * 1000 + durationMs, steps == null ? List.of(100) : steps),
        listeners,
        !clientsOnly);
  }
}
