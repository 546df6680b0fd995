package dev.magpie.cli.backup;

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupFolder backup = BackupFolder.open(folder);
    Coverage restored;
    try (Activity activity = new Activity("Checking the backup")) {
      backup.verify();
      ClusterApi cluster = url.discover();
      PieceReader pieces =
          new PieceReader(backup, Context.foldSettings(cluster.read(NodeApi::settings)));
      long firstWindow =
          Json.read(cluster.read(node -> node.get(PATH)), Restore.class).firstWindow();
      Plan plan = planOf(backup, firstWindow);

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
      restored = Coverage.of(plan.runs(), firstWindow);
    }
    json.print(restored, "Restored " + restored.describe(backup.contents().windowMs()));
    return 0;
  }

  private Plan planOf(BackupFolder backup, long firstWindow) {
    Contents contents = backup.contents();
    List<Part> parts =
        contents.parts().stream()
            .filter(part -> !resultsOnly || part.run().kind() == Kind.RESULTS)
            .toList();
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
