package dev.magpie.cli.lab;

import dev.magpie.cli.options.AccessOptions;
import dev.magpie.cli.options.LayoutOptions;
import dev.magpie.lab.bench.Bench;
import dev.magpie.lab.bench.BenchPlan;
import dev.magpie.lab.bench.BenchReport;
import dev.magpie.lab.bench.NodeFaults;
import dev.magpie.lab.bench.RateSearch;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.URI;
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
    name = "bench",
    sortOptions = false,
    description = {
      "Runs the reference load on a local cluster of its own, and checks every answer.",
      "The last line is a JSON summary, which docs/benchmarks/benchmark.md explains."
    },
    footer = {
      "  magpie bench --rate 200k --sources 400",
      "  magpie bench --mode kill --duration 2m"
    })
@SuppressWarnings("NullAway.Init")
public final class BenchCommand implements Callable<Integer> {
  private static final List<String> MODES = List.of("steady", "max-rate", "kill", "pause", "slow");
  private static final List<String> LOCAL_OPTIONS =
      List.of(
          "--nodes",
          "--dir",
          "--secure",
          "--window",
          "--shards",
          "--spread",
          "--groups",
          "--counter-tree",
          "--latency-tree",
          "--histogram-only",
          "--no-second-round",
          "--grace",
          "--partial-after",
          "--retention");

  @Spec private CommandSpec spec;

  @Option(
      names = "--mode",
      paramLabel = "M",
      description =
          "steady (the default); max-rate, which searches from --rate for the highest; kill or"
              + " pause, which do that to one node after another at a window's close; or slow,"
              + " which leaves one owner only --share of its time.")
  private String mode = "steady";

  @Option(
      names = "--share",
      paramLabel = "X",
      description = "The part of each 100 ms for which the slow node runs (0.35).")
  private double share = 0.35;

  @Option(names = "--duration", paramLabel = "D", description = "How long to measure (60s).")
  private String duration = "60s";

  @Option(names = "--warmup", paramLabel = "D", description = "Load before that (20s).")
  private String warmup = "20s";

  @Mixin private TrafficOptions traffic;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "U",
      description = "Measures this cluster instead, which must get no other events.")
  private List<URI> urls = List.of();

  @Mixin AccessOptions access = new AccessOptions();

  // Measures the cluster as it runs in production. Off, so that the figures show Magpie's own work:
  // TLS added 17% to the nodes' CPU. Turn it on to size a secured cluster. See
  // journal/decisions/security/security.md.
  @Option(names = "--secure", description = "With TLS on every port, and tokens.")
  private boolean secure;

  @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes (3).")
  private int nodes = 3;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the nodes' data lies until the end (the temporary folder).")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private LayoutOptions layoutOptions;

  // Spares the 70 to 160 ms that a second round takes on flat traffic. Off, since the first answer
  // is mostly useless there. Turn it on to measure a cluster that runs without that round. See
  // journal/decisions/summaries/second-round.md.
  @Option(names = "--no-second-round", description = "As for a cluster.")
  private boolean oneRound;

  @Option(names = "--grace", paramLabel = "D", description = "As for a cluster (500ms).")
  private String grace = "500ms";

  @Option(names = "--partial-after", paramLabel = "D", description = "As for a cluster (8s).")
  private String partialAfter = "8s";

  @Option(names = "--retention", paramLabel = "D", description = "As for a cluster (2m).")
  private String retention = "2m";

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    BenchPlan plan =
        new BenchPlan(
            traffic.plan(Part.WHOLE), Durations.parseMs(warmup), Durations.parseMs(duration));
    ClusterSettings settings = urls.isEmpty() ? settings() : Target.discover(urls).settings();
    if (!mode.equals("max-rate")) {
      BenchReport report = measure(plan, settings);
      return print(report, report.ok());
    }
    RateSearch.Report report =
        RateSearch.run(
            plan.load().rate(),
            settings.graceMs(),
            rate ->
                measure(
                    new BenchPlan(plan.load().withRate(rate), plan.warmupMs(), plan.durationMs()),
                    settings),
            this::say);
    return print(report, report.ok());
  }

  private void checkOptions() {
    if (!MODES.contains(mode)) {
      throw new IllegalArgumentException("--mode must be one of " + String.join(", ", MODES));
    }
    if (faultKind() != null && (!urls.isEmpty() || nodes < 3)) {
      throw new IllegalArgumentException("--mode " + mode + " needs 3 or more local nodes");
    }
    if (!(share > 0 && share < 1)) {
      throw new IllegalArgumentException("--share must lie between 0 and 1");
    }
    if (!mode.equals("slow") && spec.commandLine().getParseResult().hasMatchedOption("--share")) {
      throw new IllegalArgumentException("--share is for --mode slow");
    }
    for (String option : LOCAL_OPTIONS) {
      if (!urls.isEmpty() && spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new IllegalArgumentException(option + " is for a local cluster, not with --url");
      }
    }
  }

  private NodeFaults.@Nullable Kind faultKind() {
    return switch (mode) {
      case "kill" -> NodeFaults.Kind.KILL;
      case "pause" -> NodeFaults.Kind.PAUSE;
      case "slow" -> NodeFaults.Kind.SLOW;
      default -> null;
    };
  }

  private ClusterSettings settings() {
    return layoutOptions.clusterSettings(!oneRound, grace, partialAfter, retention);
  }

  /** Each local measurement gets a fresh cluster, so that none pays for the one before. */
  private BenchReport measure(BenchPlan plan, ClusterSettings settings)
      throws IOException, InterruptedException {
    if (!urls.isEmpty()) {
      return new Bench(Target.discover(urls), List::of, this::say).run(plan, null);
    }
    try (TemporaryCluster temporary = TemporaryCluster.create(dir, nodes, settings)) {
      LocalCluster cluster = temporary.cluster();
      say("starting " + nodes + " nodes in " + cluster.dir());
      if (secure) {
        cluster.secure();
      }
      cluster.start();
      Bench bench =
          new Bench(
              Target.discover(cluster.urls()),
              () -> cluster.nodes().stream().flatMap(node -> node.process().stream()).toList(),
              this::say);
      NodeFaults.Kind kind = faultKind();
      return bench.run(plan, kind == null ? null : new NodeFaults(cluster, kind, share));
    }
  }

  private int print(Object report, boolean ok) throws IOException {
    spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(report));
    return ok ? 0 : 1;
  }

  private void say(String text) {
    spec.commandLine().getErr().println(text);
  }
}
