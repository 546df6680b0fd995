package dev.magpie.cli.lab;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Surges;
import dev.magpie.lab.torture.nemesis.FaultKind;
import dev.magpie.lab.torture.nemesis.Sandbox;
import dev.magpie.lab.torture.nemesis.Torture;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.server.config.VoterPlacement;
import dev.magpie.summary.FoldSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "torture",
    sortOptions = false,
    description = {
      "Loads a local cluster of its own through seeded faults, and judges the record.",
      "The last line is a JSON summary. The exit status is 1 unless every promise passes."
    },
    subcommands = {TortureRecordCommand.class, TortureCheckCommand.class},
    footer = {"  magpie torture --seed 7", "  magpie torture --nodes 5 --duration 1h"})
@SuppressWarnings("NullAway.Init")
public final class TortureCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--seed", paramLabel = "S", description = "Fixes faults and traffic (a new one).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "The kinds to draw from (all). docs/reference/torture.md lists them.")
  private List<String> faults = List.of();

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "How long faults go on (until each kind has struck once).")
  private @Nullable String duration;

  @Option(names = "--nodes", paramLabel = "N", description = "At least 3 (3).")
  private int nodes = 3;

  @Option(names = "--voters", paramLabel = "N", description = "3 to 6 (5 with five or more nodes).")
  private @Nullable Integer voters;

  @Option(names = "--rate", paramLabel = "R", description = "Events a second (30k).")
  private String rate = "30k";

  @Option(names = "--sources", paramLabel = "N", description = "Senders of uneven size (100).")
  private int sources = 100;

  @Option(names = "--window", paramLabel = "D", description = "Short, so faults meet closes (2s).")
  private String window = "2s";

  @Option(names = "--shards", paramLabel = "N", description = "As for a cluster (256).")
  private int shards = 256;

  @Option(names = "--spread", paramLabel = "N", description = "As for a cluster (16).")
  private @Nullable Integer spread;

  @Option(names = "--partial-after", paramLabel = "D", description = "As for a cluster (8s).")
  private String partialAfter = "8s";

  @Option(names = "--retention", paramLabel = "D", description = "As for a cluster (2m).")
  private String retention = "2m";

  // Puts the handshakes through the faults too; how many more bugs that finds was not measured.
  // Off, since TLS added 17% to the CPU of nodes that here share one machine. Turn it on before a
  // release, and after a change to connections. See journal/decisions/security/security.md.
  @Option(names = "--secure", description = "With TLS on every port, and tokens.")
  private boolean secure;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For the record, the report and the nodes' logs (torture).")
  private Path out = Path.of("torture");

  @Option(
      names = "--batch-interval",
      paramLabel = "D",
      description = "How often each source sends (100ms, so that a fault finds batches under way).")
  private String batchInterval = "100ms";

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    List<FaultKind> kinds =
        faults.isEmpty()
            ? List.of(FaultKind.values())
            : faults.stream().map(FaultKind::parse).toList();
    if (faults.isEmpty() && !FaultyDisk.isAvailable()) {
      List<FaultKind> impossible = kinds.stream().filter(FaultKind::needsCompiler).toList();
      err.println("LEFT OUT " + impossible + ", which need Linux and a C compiler");
      kinds = kinds.stream().filter(kind -> !kind.needsCompiler()).toList();
    }
    Torture torture = planWith(kinds);
    if (!Sandbox.isInside()) {
      Optional<String> obstacle = Sandbox.obstacle();
      if (obstacle.isEmpty()) {
        CommandLine magpie = spec.root().commandLine();
        return Sandbox.rerun(
            magpie.getCommand().getClass(), magpie.getParseResult().originalArgs());
      }
      List<FaultKind> impossible = kinds.stream().filter(FaultKind::needsSandbox).toList();
      String lack =
          impossible + ", which need user namespaces, iproute2 and nftables: " + obstacle.get();
      if (!impossible.isEmpty() && !faults.isEmpty()) {
        throw new IOException("cannot inject " + lack);
      } else if (!impossible.isEmpty()) {
        err.println("LEFT OUT " + lack);
        torture = planWith(kinds.stream().filter(kind -> !kind.needsSandbox()).toList());
      }
    }
    Path record = torture.run(err::println);
    return TortureCheckCommand.judge(spec, List.of(record), List.of(), out.resolve("report.svg"));
  }

  private Torture planWith(List<FaultKind> kinds) {
    Layout layout =
        Layout.of(
            Durations.parseMs(window),
            shards,
            spread == null ? Layout.defaultSpread(shards) : spread);
    ClusterSettings settings =
        new ClusterSettings(
            layout,
            FoldSettings.AUTO,
            FoldSettings.AUTO,
            500,
            Durations.parseLimitMs(partialAfter),
            Durations.parseLimitMs(retention));
    LoadPlan load =
        new LoadPlan(
            LoadPlan.parseRate(rate),
            Mix.REFERENCE.withSources(sources),
            seed,
            Part.WHOLE,
            Surges.NONE,
            Duration.ofMillis(Durations.parseMs(batchInterval)));
    long durationMs = duration == null ? 0 : Durations.parseMs(duration);
    int seats = voters != null ? voters : VoterPlacement.countFor(nodes);
    return new Torture(nodes, seats, settings, load, kinds, durationMs, secure, out);
  }
}
