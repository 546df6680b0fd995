package dev.magpie.cli.backup;

import dev.magpie.cli.terminal.Activity;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.StoredSummary;
import dev.magpie.server.pipeline.publish.SummaryWriter;
import dev.magpie.server.pipeline.rollup.Hours;
import dev.magpie.server.pipeline.rollup.Rollups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/** Backs up the summary of each hour, and of each window of the last 25 hours. */
final class SummaryCopier {
  private final ClusterApi cluster;
  private final BackupFolder backup;
  private final Activity activity;

  SummaryCopier(ClusterApi cluster, BackupFolder backup, Activity activity) {
    this.cluster = cluster;
    this.backup = backup;
    this.activity = activity;
  }

  /** Does nothing for a cluster before 0.4, which hands out no summaries. */
  void copyThrough(long last) throws IOException, InterruptedException {
    long windowMs = backup.contents().windowMs();
    long oldest;
    try {
      long longest = TimeUnit.DAYS.toMillis(Rollups.MAX_DAYS) / windowMs;
      long from = Math.min(last, Math.max(last - longest, backup.endOf(Kind.HISTORY)));
      oldest = fetch(from, last).from();
    } catch (Refusal refusal) {
      if (refusal.status() == Refusal.NOT_FOUND) {
        return;
      }
      throw refusal;
    }
    backup.setShape(StoredSummary.Shape.of(cluster.read(NodeApi::settings)));

    long recent = last - SummaryWriter.RETENTION_MS / windowMs;
    long from = Math.max(backup.endOf(Kind.SUMMARIES), Math.max(oldest, recent));
    copy(Kind.SUMMARIES, from, last, window -> window + 1);
    Hours hours = new Hours(windowMs, oldest);
    copy(Kind.HISTORY, oldest, last, window -> hours.startOf(hours.hourOf(window) + 1));
    backup.removeIf(run -> run.kind() == Kind.SUMMARIES && run.end() <= recent);
  }

  private void copy(Kind kind, long from, long last, LongUnaryOperator endFrom)
      throws IOException, InterruptedException {
    try (PartWriter files = new PartWriter(backup, kind)) {
      for (long next = Math.max(from, backup.endOf(kind));
          endFrom.applyAsLong(next) - 1 <= last;
          next = endFrom.applyAsLong(next)) {
        StoredSummary kept = fetch(next, endFrom.applyAsLong(next) - 1);
        if (kept.summary() != null) {
          int windows = Math.toIntExact(kept.to() - kept.from() + 1);
          files.add(kept.from(), windows, Base64.getEncoder().encodeToString(kept.summary()));
        }
        activity.update("Backing up summaries: " + (last - next) + " windows to go");
      }
    }
  }

  /** Those of a file's lines that the cluster still has. */
  List<String> linesOf(Run file) throws IOException, InterruptedException {
    List<String> lines = new ArrayList<>();
    for (Run piece : file.eachPiece()) {
      byte[] summary = fetch(piece.from(), piece.end() - 1).summary();
      if (summary != null) {
        lines.add(Base64.getEncoder().encodeToString(summary));
      }
    }
    return lines;
  }

  private StoredSummary fetch(long from, long to) throws IOException, InterruptedException {
    String path = "/v1/summary?from=" + from + "&to=" + to;
    return Json.read(cluster.read(node -> node.patient().get(path)), StoredSummary.class);
  }
}
