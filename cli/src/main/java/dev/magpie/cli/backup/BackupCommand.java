package dev.magpie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.server.security.PrivateFolders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copies a running cluster's results and summaries to a folder.",
      "Run again, it checks the folder and adds what it lacks. Events are not copied."
    },
    footer = "  magpie backup --to /backups/magpie")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, or that of this cluster's earlier backup.")
  private Path folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Earlier releases give their status in other shapes, so no further nodes are sought.
    ClusterApi cluster = url.named();
    JsonNode latest =
        Json.MAPPER.readTree(cluster.<byte[]>read(node -> node.get("/v1/windows/latest")));
    long last = latest.path("window").asLong();
    long windowMs = latest.path("end_ms").asLong() - latest.path("start_ms").asLong();

    Files.createDirectories(folder);
    if (cluster.<Boolean>read(node -> "https".equals(node.url().getScheme()))) {
      PrivateFolders.closeToOthers(folder);
    }
    Closeable lock = FolderLock.toWrite(folder);
    try (lock) {
      BackupFolder backup =
          BackupFolder.existsIn(folder)
              ? BackupFolder.open(folder)
              : BackupFolder.create(folder, cluster.clusterId(), windowMs);
      Fetcher fetcher = new Fetcher(cluster);
      Holdings held;
      try (Activity activity = new Activity("Backing up")) {
        backup.check();
        if (!isOf(backup, cluster, windowMs, last)) {
          throw new IllegalArgumentException(
              folder + " holds the backup of another cluster; give this one a folder of its own");
        }
        ResultCopier.copy(cluster, fetcher, backup, activity, last + 1);
        new SummaryCopier(cluster, fetcher, backup, activity, last + 1).copy();
        backup.setViews(Definitions.of(cluster));
        held = backup.holdings();
        backup.removeIf(held::canDoWithout);
      }
      Coverage all = Coverage.of(held, last + 1);
      json.print(all, folder + " holds " + all.describe(windowMs));
      List<String> faults = new ArrayList<>(fetcher.describeFailures(held));
      if (faults.isEmpty()) {
        backup.markFinished();
      }
      if (!backup.damage().isEmpty()) {
        faults.addAll(backup.damage().values());
        faults.add(
            "The cluster did not give all of that again. Put it back from a copy, or restore with --skip-damaged.");
      }
      if (!faults.isEmpty()) {
        throw new IOException(String.join("\n", faults));
      }
    }
    return 0;
  }

  /** A copy of a cluster has its id, and an old cluster tells none, so a result is compared too. */
  private static boolean isOf(BackupFolder backup, ClusterApi cluster, long windowMs, long last)
      throws IOException, InterruptedException {
    if (!Objects.equals(backup.contents().clusterId(), cluster.clusterId())
        || backup.contents().windowMs() != windowMs) {
      return false;
    }
    Holdings held = backup.holdings();
    if (held.covered(Kind.RESULTS).isEmpty()) {
      return true;
    }
    long window = held.covered(Kind.RESULTS).span().upperEndpoint() - 1;
    String saved = backup.lineAt(held.fileOf(Kind.RESULTS, window), window);
    return window <= last && ResultCopier.mayHavePublished(cluster, window, saved);
  }
}
