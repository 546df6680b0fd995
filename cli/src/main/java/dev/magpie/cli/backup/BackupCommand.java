package dev.magpie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.StoreOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Version;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copies a running cluster's results and summaries to a folder or to S3.",
      "Run again, it checks the backup and adds what it lacks. Events are not copied."
    },
    footer = {"  magpie backup --to /backups/magpie", "  magpie backup --to s3://bucket/magpie"})
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;
  @Mixin private StoreOption stores;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      converter = StoreOption.Address.class,
      description = "A folder, or s3://BUCKET/PREFIX: new, or with this cluster's earlier backup.")
  private String address;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return backUpTo(Place.at(address, stores));
  }

  int backUpTo(Place place) throws IOException, InterruptedException {
    // Earlier releases give their status in other shapes, so no further nodes are sought.
    ClusterApi cluster = url.named();
    JsonNode latest =
        Json.MAPPER.readTree(cluster.<byte[]>read(node -> node.get("/v1/windows/latest")));
    long last = latest.path("window").asLong();
    long windowMs = latest.path("end_ms").asLong() - latest.path("start_ms").asLong();

    Closeable lock =
        place.openToWrite(cluster.<Boolean>read(node -> "https".equals(node.url().getScheme())));
    try (lock) {
      Optional<BackupFolder> earlier = BackupFolder.find(place);
      BackupFolder backup =
          earlier.isPresent()
              ? earlier.get()
              : BackupFolder.create(place, cluster.clusterId(), windowMs);
      Fetcher fetcher = new Fetcher(cluster);
      Holdings held;
      try (Activity activity = new Activity("Backing up")) {
        backup.check();
        if (!isOf(backup, cluster, windowMs, last)) {
          throw new IllegalArgumentException(
              place + " holds the backup of another cluster; give this one a folder of its own");
        }
        // Before the files, for a run that is interrupted, and after them, for a restore meanwhile.
        notePast(fetcher.peek(node -> node.get(RestoreCommand.PATH)), cluster, backup);
        ResultCopier.copy(cluster, fetcher, backup, activity, last + 1);
        new SummaryCopier(cluster, fetcher, backup, activity, last + 1).copy();
        notePast(
            Fetcher.ifOffered(cluster, RestoreCommand.PATH, SummaryCopier.SUMMARIES_FORMAT),
            cluster,
            backup);
        backup.setViews(Definitions.of(cluster));
        held = backup.holdings();
        backup.removeIf(held::canDoWithout);
      }
      Coverage all = Coverage.of(held, backup.lostFrom(last + 1), last + 1);
      json.print(all, place + " holds " + all.describe(windowMs));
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

  private static void notePast(Optional<byte[]> restore, ClusterApi cluster, BackupFolder backup)
      throws IOException, InterruptedException {
    Optional<Past> past = restore.flatMap(json -> Past.of(Json.read(json, Restore.class)));
    if (past.isPresent()) {
      backup.setPast(past.get(), Fetcher.formatOf(cluster) >= Version.RESTORED_PAST_SINCE);
    }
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
