package dev.magpie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.Context;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The summaries of a cluster with one shard, which had one event in each window for a long time.
 */
public final class MadeUpBackup {
  private MadeUpBackup() {}

  /** The windows from {@code recent} on also have a summary each. */
  public static void write(Path folder, ClusterSettings settings, long from, long recent, long end)
      throws IOException {
    long windowMs = settings.layout().windowMs();
    FoldSettings fold = Context.foldSettings(settings);
    BackupFolder backup = BackupFolder.create(new FolderPlace(folder), null, windowMs);
    backup.setShape(StoredSummary.Shape.of(settings));
    try (PartWriter windows = new PartWriter(backup, Kind.SUMMARIES);
        PartWriter hours = new PartWriter(backup, Kind.HISTORY)) {
      List<RangeSummary> hour = new ArrayList<>();
      for (long window = from; window < end; window++) {
        ShardRecorder shard = new ShardRecorder(fold, 0);
        shard.add("shop", "eu", 1000);
        RangeSummary summary = RangeSummary.of(shard.seal(window), 0);
        hour.add(summary);
        if (window >= recent) {
          windows.add(window, 1, textOf(summary));
        }
        if ((window + 1) * windowMs % 3_600_000 == 0) {
          hours.add(hour.get(0).from(), hour.size(), textOf(RangeSummary.fold(hour, fold)));
          hour.clear();
        }
      }
    }
    backup.markFinished();
  }

  private static String textOf(RangeSummary summary) {
    return new String(Base64.getEncoder().encode(summary.toBytes()), UTF_8);
  }
}
