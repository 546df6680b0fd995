package dev.magpie.cli.lab;

import dev.magpie.cli.read.LiveView;
import dev.magpie.cli.read.ResultView;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.Screen;
import dev.magpie.cli.terminal.StandardOutput;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.ResultFeed;
import dev.magpie.lab.load.Load;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.LoadReport;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.load.WallClock;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.verify.ReplayVerifier;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Starts three local nodes, and plays a bad deploy, a surge, a slow server, a failing"
            + " merchant and the death of a node. Each answer is checked against an exact replay."
            + " It leaves nothing behind.",
    footer = {"  magpie demo", "  magpie demo --duration 1m --rate 20k"})
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
  // Half the usual window, for a livelier screen, and a short retention, for a small disk.
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(5_000, 256, 16), "auto", "auto", 500, 8_000, 120_000);
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int FEW_CORES = 4;
  // A slow server with over 1% of the traffic would raise the p99 of every label.
  private static final int SOURCES = 200;
  private static final int LABEL_COMBINATIONS = 60;
  private static final double SHARE_WITH_AMOUNT = 0.5;
  private static final int ROWS = 8;
  private static final long GIVE_UP_MS = 60_000;

  @Spec private CommandSpec spec;

  @Option(names = "--duration", paramLabel = "D", description = "How long to send (until Ctrl-C).")
  private String duration = "forever";

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Events a second (10k for each core, up to 100k).")
  private @Nullable String rate;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    long durationMs = Durations.parseLimitMs(duration);
    if (durationMs == 0) {
      throw new IllegalArgumentException("--duration must be more than zero");
    }
    LoadPlan plan =
        new LoadPlan(
                rate == null ? Math.min(100_000, 10_000L * CORES) : LoadPlan.parseRate(rate),
                Mix.REFERENCE
                    .withSources(SOURCES)
                    .withNaming(Mix.Naming.WORDS)
                    .withLabels(LABEL_COMBINATIONS, SHARE_WITH_AMOUNT),
                new SplittableRandom().nextLong(),
                Part.WHOLE)
            .withIncidents(DemoStory.INCIDENTS);
    spec.commandLine().getErr().println("Starting three nodes...");
    try (TemporaryCluster temporary = TemporaryCluster.create(3, SETTINGS)) {
      LocalCluster cluster = temporary.cluster();
      // Otherwise the launcher would leave an archive of classes in the user's cache.
      List<String> javaOptions = new ArrayList<>(List.of("-Xshare:auto"));
      if (CORES <= FEW_CORES) {
        // The optimising compilers of three JVMs would take these cores for the first minute.
        javaOptions.add("-XX:TieredStopAtLevel=1");
      }
      cluster.setJavaOptions(javaOptions);
      try (Activity activity = new Activity("Starting")) {
        cluster.start(reason -> activity.update("Starting: " + reason));
      }
      ClusterApi api = new ClusterApi(cluster.urls());
      for (Map.Entry<String, Slo> objective : DemoStory.OBJECTIVES.entrySet()) {
        api.read(node -> node.setSlo(objective.getKey(), objective.getValue()));
      }
      String heading =
          String.format(
              Locale.ROOT,
              "Dashboard: %s/ (Ctrl-C ends the demo)\nThree nodes run in %s\n",
              cluster.urls().get(0),
              cluster.dir());
      PrintWriter out = spec.commandLine().getOut();
      out.print(heading);
      out.flush();
      Target target = Target.discover(cluster.urls());
      FutureTask<LoadReport> load =
          new FutureTask<>(() -> sendFromNextWindow(target, plan, durationMs));
      new Thread(load, "load").start();
      try {
        return show(cluster, load, heading) && load.get().ok() ? 0 : 1;
      } finally {
        load.cancel(true);
      }
    }
  }

  /**
   * Cold JVMs take a second or two for their first batches. A window that ended meanwhile would be
   * cut short.
   */
  private static LoadReport sendFromNextWindow(Target target, LoadPlan plan, long durationMs)
      throws InterruptedException {
    Layout layout = SETTINGS.layout();
    long endMs = layout.endOf(layout.windowOf(System.currentTimeMillis() - SETTINGS.graceMs()));
    WallClock.sleepUntil(endMs + SETTINGS.graceMs());
    return Load.run(target, plan, 0, durationMs, progress -> {});
  }

  /** Shows results until the load's last window. False at the first one that is not true. */
  private boolean show(LocalCluster cluster, Future<LoadReport> load, String heading)
      throws IOException, InterruptedException, ExecutionException {
    PrintWriter out = spec.commandLine().getOut();
    DemoStory story = new DemoStory(cluster.nodes().get(2));
    long startMs = System.currentTimeMillis();
    LiveView view = new LiveView(List.of());
    try (ResultFeed feed = ResultFeed.live(cluster.urls());
        ReplayVerifier verifier = new ReplayVerifier(new ClusterApi(cluster.urls()))) {
      while (true) {
        Optional<ResultFeed.Arrival> next = feed.next(GIVE_UP_MS);
        WindowResult result =
            next.orElseThrow(() -> new IOException("no result came. " + feed.trouble())).result();
        if (result.events() > 0) {
          Verdict verdict = verifier.verify(result);
          String caption = "Story: " + story.advanceTo(result.endMs() - startMs) + "\n";
          String check =
              verdict.holds()
                  ? "Checked against an exact replay: every bound holds.\n"
                  : "FALSE: " + String.join("; ", verdict.violations()) + "\n";
          String answer =
              Terminal.OUT.canRedraw()
                  ? view.next(result, Screen.current(), heading + caption + check)
                  : view.next(result, ROWS);
          out.print(ResultView.newPage(heading) + caption + answer + check);
          if (!verdict.holds()) {
            return false;
          }
        }
        StandardOutput.requireWritten(out);
        if (load.isDone() && result.window() >= load.get().lastWindow()) {
          return true;
        }
      }
    }
  }
}
