package dev.magpie.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.cli.backup.ResultCopier.Page;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copies a running cluster's results and summaries to a folder.",
      "Run again, it checks the folder and adds what is new. Events are not copied."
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

    Path lockFile = Files.createDirectories(folder).resolve("backup.lock");
    try (FileChannel lock = FileChannel.open(lockFile, CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new IOException("another backup is writing to " + folder);
      }
      BackupFolder backup =
          BackupFolder.existsIn(folder)
              ? BackupFolder.open(folder)
              : BackupFolder.create(folder, cluster.clusterId(), windowMs);
      List<String> damage;
      try (Activity activity = new Activity("Backing up")) {
        Map<Part, String> damaged = backup.damage();
        if (!isOf(backup, damaged.keySet(), cluster, windowMs, last)) {
          throw new IllegalArgumentException(
              folder + " holds the backup of another cluster; give this one a folder of its own");
        }
        copyResults(cluster, backup, last, activity);
        SummaryCopier summaries = new SummaryCopier(cluster, backup, activity);
        summaries.copyThrough(last);
        damaged.keySet().retainAll(Set.copyOf(backup.contents().parts()));
        damage = mend(backup, damaged, cluster, summaries);
        backup.markFinished();
      }
      Coverage all =
          Coverage.of(backup.contents().parts().stream().map(Part::run).toList(), last + 1);
      json.print(all, folder + " holds " + all.describe(windowMs));
      if (!damage.isEmpty()) {
        throw new IOException(
            String.join("\n", damage)
                + "\nThe cluster no longer has that. Put it back from a copy, or restore with --skip-damaged.");
      }
    }
    return 0;
  }

  /** Fetches damaged files again, and says what is wrong with those that cannot be had. */
  private static List<String> mend(
      BackupFolder backup, Map<Part, String> damaged, ClusterApi cluster, SummaryCopier summaries)
      throws IOException, InterruptedException {
    List<String> left = new ArrayList<>();
    for (Map.Entry<Part, String> damage : damaged.entrySet()) {
      Run file = damage.getKey().run();
      List<String> lines =
          file.kind() == Kind.RESULTS
              ? ResultCopier.readAll(cluster, file.from(), file.end() - 1)
              : summaries.linesOf(file);
      if (!backup.mend(damage.getKey(), lines)) {
        left.add(damage.getValue());
      }
    }
    return left;
  }

  /** A copy of a cluster has its id, and an old cluster tells none, so a result is compared too. */
  private static boolean isOf(
      BackupFolder backup, Set<Part> damaged, ClusterApi cluster, long windowMs, long last)
      throws IOException, InterruptedException {
    if (!Objects.equals(backup.contents().clusterId(), cluster.clusterId())
        || backup.contents().windowMs() != windowMs) {
      return false;
    }
    List<Run> runs = new ArrayList<>(backup.runsOf(Kind.RESULTS));
    damaged.forEach(part -> runs.remove(part.run()));
    if (runs.isEmpty()) {
      return true;
    }
    Run newest = runs.get(runs.size() - 1);
    long window = newest.end() - 1;
    String saved = backup.linesOf(newest).get(newest.pieces() - 1);
    return window <= last && ResultCopier.mayHavePublished(cluster, window, saved);
  }

  private static void copyResults(
      ClusterApi cluster, BackupFolder backup, long last, Activity activity)
      throws IOException, InterruptedException {
    try (PartWriter files = new PartWriter(backup, Kind.RESULTS)) {
      for (long next = backup.endOf(Kind.RESULTS); next <= last; ) {
        Page page = ResultCopier.read(cluster, next, last);
        next = page.from();
        for (String result : page.results()) {
          files.add(next++, 1, result);
        }
        activity.update("Backing up results: " + (last + 1 - next) + " to go");
      }
    }
  }
}
