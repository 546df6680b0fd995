package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.ClusterStatus.Group;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = {
      "Shows nodes, roles, shards, lag, and what the cluster is waiting for.",
      "Exits with 1 unless the cluster is ready."
    },
    footer = {
      "  magpie status --url https://n1:7401 --ca ca.pem --token-file read.token",
      "  magpie status --json | jq .waiting_for"
    })
@SuppressWarnings("NullAway.Init")
public final class StatusCommand implements Callable<Integer> {
  /** Logs move in a healthy cluster too, as to a node that has restarted. A move takes less. */
  private static final Duration MOVE = Duration.ofSeconds(2);

  private static final long PAUSE_MS = 100;

  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;

  // For scripts. Off, since a person reads text more easily. It only chooses what the command does,
  // so it has no figures and no journal entry.
  @Option(names = "--json", description = "Prints what /v1/status gives.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    long untilNanos = System.nanoTime() + MOVE.toNanos();
    byte[] answer = ask();
    ClusterStatus status = Json.read(answer, ClusterStatus.class);
    while (mayOnlyBeMoving(status) && System.nanoTime() - untilNanos < 0) {
      Thread.sleep(PAUSE_MS);
      answer = ask();
      status = Json.read(answer, ClusterStatus.class);
    }
    if (json) {
      out.println(TextTable.printableJson(new String(answer, UTF_8).strip()));
    } else {
      print(status, out);
    }
    out.flush();
    return status.ready() ? 0 : 1;
  }

  private byte[] ask() throws IOException {
    return url.named().readOnce(node -> node.get("/v1/status"));
  }

  private static boolean mayOnlyBeMoving(ClusterStatus status) {
    return !status.ready() && status.nodes().stream().allMatch(ClusterStatus.Node::up);
  }

  static void print(ClusterStatus status, PrintWriter out) {
    out.println(
        Terminal.OUT.verdict(status.ready(), "ready", "NOT READY")
            + ", as "
            + status.node()
            + " sees it");
    status.waitingFor().forEach(what -> out.println("waiting for: " + TextTable.printable(what)));
    status.warnings().forEach(what -> out.println("warning: " + what));
    out.printf(
        Locale.ROOT,
        "latest window %s, lag %.1fs, publisher %s%n",
        Objects.toString(status.latestWindow(), "none"),
        status.lagMs() / 1000.0,
        Objects.toString(status.publisher(), "none"));
    if (status.clusterId() != null) {
      out.println(
          "cluster "
              + TextTable.printable(status.clusterId())
              + (status.format() == null ? "" : ", format " + status.format()));
    }
    if (status.settings() != null) {
      out.println(describe(status.settings()));
    }
    if (status.copies() > 0) {
      out.println(ClusterStatus.describeCopies(status.copies(), status.receiptCopies()));
    }
    if (status.clock() != null) {
      out.println(describe(status.clock()));
    }
    out.println();
    out.print(nodes(status));
    List<Integer> unserved = shards(status, group -> !group.serving());
    if (!unserved.isEmpty()) {
      out.println("shards not served: " + ResultView.runs(unserved));
    }
    for (int copies :
        status.groups().stream()
            .filter(Group::serving)
            .map(Group::copies)
            .distinct()
            .sorted()
            .toList()) {
      List<Integer> shards = shards(status, group -> group.serving() && group.copies() == copies);
      out.println("copies of new events: " + copies + " in shards " + ResultView.runs(shards));
    }
  }

  private static String describe(ClusterStatus.Clock clock) {
    return "time %s%s; the voters' clocks: %s"
        .formatted(
            Instant.ofEpochSecond(clock.timeMs() / 1000),
            clock.halfSpeed() ? ", at half speed" : "",
            clock.voters().stream()
                .map(
                    voter ->
                        voter.node()
                            + (voter.aheadMs() < 0 ? " -" : " +")
                            + Durations.roughly(Math.abs(voter.aheadMs())))
                .collect(Collectors.joining(", ")));
  }

  private static String describe(ClusterSettings settings) {
    Layout layout = settings.layout();
    return String.format(
        Locale.ROOT,
        "window %s, %d shards in %d groups, spread %d, grace %s, partial after %s, retention %s",
        Durations.format(layout.windowMs()),
        layout.shards(),
        layout.groups(),
        layout.spread(),
        Durations.format(settings.graceMs()),
        Durations.format(settings.partialAfterMs()).replace("forever", "never"),
        Durations.format(settings.retentionMs()));
  }

  private static TextTable nodes(ClusterStatus status) {
    TextTable table =
        new TextTable("NODE", "STATE", "VERSION", "URL", "MACHINE", "ROLES", ">STORED", "SHARDS");
    for (ClusterStatus.Node node : status.nodes()) {
      String state =
          node.shortSegments() == 0 ? "up" : "up, " + node.shortSegments() + " segments short";
      table.add(
          node.id(),
          (node.up() ? state : "DOWN") + (node.draining() ? ", draining" : ""),
          node.release() == null ? "" : node.release().number(),
          node.url(),
          node.machine() + (node.zone() == null ? "" : " in " + node.zone()),
          String.join(",", node.roles()),
          node.up() ? String.format(Locale.ROOT, "%,.1f MB", node.storedBytes() / 1e6) : "",
          ResultView.runs(shards(status, group -> node.id().equals(group.owner()))));
      if (!node.up()) {
        table.stress(Terminal.Style.BAD);
      }
    }
    return table;
  }

  private static List<Integer> shards(ClusterStatus status, Predicate<Group> which) {
    return status.groups().stream()
        .filter(which)
        .flatMap(group -> IntStream.rangeClosed(group.firstShard(), group.lastShard()).boxed())
        .sorted()
        .toList();
  }
}
