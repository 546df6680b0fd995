package dev.magpie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.backup.BackupFolder.Contents;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.cli.backup.ResultCopier.Page;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Piece;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Gives a running cluster a backup's windows from before its own first.",
      "It checks the backup first, and reads every result back afterwards.",
      "If it is interrupted, run it again. A cluster takes only one backup."
    },
    footer = "  magpie restore --from /backups/magpie")
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand implements Callable<Integer> {
  record Outcome(Coverage restored, long eventsLeftOut) {
    String describe(long windowMs) {
      String leftOut =
          "Left out: %,d events that went to the old cluster after this one began. This cluster's results for that time lack them, and do not say so. The old ones stay in the backup.\n"
              .formatted(eventsLeftOut);
      return "Restored " + restored.describe(windowMs) + (eventsLeftOut == 0 ? "" : leftOut);
    }
  }

  private static final String PATH = "/v1/restore";

  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Option(names = "--from", required = true, paramLabel = "DIR", description = "The backup.")
  private Path folder;

  // Lets a cluster with another layout take the results. Off, since rollups then lack those
  // windows. See journal/backup.md.
  @Option(
      names = "--results-only",
      description = "Leaves the summaries out, for a cluster with other shards or another spread.")
  private boolean resultsOnly;

  // Saves what is left of a damaged backup. Off, since a cluster takes only one restore, and a copy
  // of the file may exist. See journal/backup.md.
  @Option(
      names = "--skip-damaged",
      description = "Goes on without files that are damaged or missing.")
  private boolean skipDamaged;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupFolder backup = BackupFolder.open(folder);
    Outcome outcome;
    try (Activity activity = new Activity("Checking the backup")) {
      List<Part> parts = usablePartsOf(backup);
      ClusterApi cluster = url.discover();
      PieceReader pieces =
          new PieceReader(backup, parts, Context.foldSettings(cluster.read(NodeApi::settings)));
      long firstWindow =
          Json.read(cluster.read(node -> node.get(PATH)), Restore.class).firstWindow();
      Plan plan = planOf(backup, parts, firstWindow);

      Restore progress = send(cluster, "PUT", plan);
      while (!progress.done()) {
        activity.update("Restoring: " + progress.stored() + " of " + plan.pieces() + " pieces");
        progress = send(cluster, "POST", pieceAt(progress.stored(), plan, pieces));
      }
      activity.update("Reading the results back");
      for (Run run : plan.runs()) {
        if (run.kind() == Kind.RESULTS) {
          compare(cluster, run, pieces);
        }
      }
      outcome =
          new Outcome(
              Coverage.of(plan.runs(), firstWindow), eventsFrom(firstWindow, backup, parts));
    }
    json.print(outcome, outcome.describe(backup.contents().windowMs()));
    return 0;
  }

  private List<Part> usablePartsOf(BackupFolder backup) throws IOException {
    if (!backup.contents().finished() && !skipDamaged) {
      throw new IllegalArgumentException(
          "this backup was interrupted; run it again, or give --skip-damaged to restore what it has");
    }
    List<Part> wanted =
        backup.contents().parts().stream()
            .filter(part -> !resultsOnly || part.run().kind() == Kind.RESULTS)
            .toList();
    Map<Part, String> damage = backup.damage();
    damage.keySet().retainAll(Set.copyOf(wanted));
    if (!damage.isEmpty() && !skipDamaged) {
      throw new IllegalArgumentException(
          String.join("\n", damage.values())
              + "\nPut that back from a copy, back up again, or give --skip-damaged to do without it.");
    }
    return wanted.stream().filter(part -> !damage.containsKey(part)).toList();
  }

  /** The events that went to the old cluster after the new one had begun. */
  private static long eventsFrom(long firstWindow, BackupFolder backup, List<Part> parts)
      throws IOException {
    long events = 0;
    for (Part part : parts) {
      if (part.run().kind() == Kind.RESULTS && part.run().end() > firstWindow) {
        for (String line : backup.linesOf(part.run())) {
          JsonNode result = Json.MAPPER.readTree(line);
          events +=
              result.path("window").asLong() < firstWindow ? 0 : result.path("events").asLong();
        }
      }
    }
    return events;
  }

  private Plan planOf(BackupFolder backup, List<Part> parts, long firstWindow) {
    Contents contents = backup.contents();
    List<Run> runs = RestorePlanner.plan(parts, contents.windowMs(), firstWindow);
    if (runs.isEmpty()) {
      throw new IllegalArgumentException(
          "the backup has no window from before this cluster's first, %d, and a restore never replaces a published one"
              .formatted(firstWindow));
    }
    return new Plan(
        backup.digest(), contents.windowMs(), resultsOnly ? null : contents.shape(), runs);
  }

  private static Piece pieceAt(long index, Plan plan, PieceReader pieces) throws IOException {
    Run piece = plan.pieceAt(index);
    return piece.kind() == Kind.RESULTS
        ? new Piece(plan.backup(), index, pieces.resultsOf(piece), null)
        : new Piece(plan.backup(), index, null, pieces.summaryOf(piece));
  }

  private static Restore send(ClusterApi cluster, String method, Object body)
      throws IOException, InterruptedException {
    byte[] request = Json.toBytes(body);
    return Json.read(cluster.read(node -> node.send(method, PATH, request)), Restore.class);
  }

  private static void compare(ClusterApi cluster, Run run, PieceReader pieces)
      throws IOException, InterruptedException {
    for (long next = run.from(); next < run.end(); ) {
      Page page = ResultCopier.read(cluster, next, run.end() - 1);
      int count = page.results().size();
      if (page.from() != next
          || !pieces.resultsOf(new Run(Kind.RESULTS, next, count, 1)).equals(page.results())) {
        throw new IOException("the cluster does not give back the results from window " + next);
      }
      next = page.end();
    }
  }
}
