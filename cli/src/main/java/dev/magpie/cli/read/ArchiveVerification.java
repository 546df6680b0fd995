package dev.magpie.cli.read;

import dev.magpie.archive.Archive;
import dev.magpie.archive.ArchiveCheck;
import dev.magpie.archive.ClusterSource;
import dev.magpie.archive.store.Store;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/** What {@code verify --archive} does. */
final class ArchiveVerification {
  private ArchiveVerification() {}

  /** By default it checks all of the archive. Returns the exit status. */
  static int run(Store store, ClusterApi cluster, WindowOptions.Windows windows, JsonOption json)
      throws IOException, InterruptedException {
    ClusterSettings settings = cluster.read(NodeApi::settings);
    Layout layout = settings.layout();
    Archive archive =
        Archive.open(store, Objects.requireNonNull(cluster.clusterId()), layout)
            .orElseThrow(() -> new IllegalArgumentException(store + " holds no archive"));
    ArchiveCheck check =
        new ArchiveCheck(
            archive,
            new ClusterSource(cluster),
            result -> new RowJudge(layout, result),
            fault -> json.print(Map.of("fault", fault), TextTable.printable(fault)));
    long first = Objects.requireNonNullElse(windows.from(), archive.origin().firstWindow());
    // As for the alert about an exporter that is behind.
    long lagWindows = settings.retentionMs() / layout.windowMs() / 2;
    ArchiveCheck.Total total;
    try (Activity activity = new Activity("Checking the archive")) {
      LongConsumer progress = at -> activity.update("Checking window " + at);
      total =
          windows.to() == null
              ? check.runToTheEnd(first, lagWindows, progress)
              : check.run(first, windows.to(), progress);
    }
    json.print(
        total,
        String.format(
            Locale.ROOT,
            "%s: %,d windows, %,d events (%,d compared with the cluster's own), %,d faults. All groups reach window %d.",
            Terminal.OUT.verdict(total.ok(), "ok", "FAILED"),
            total.windows(),
            total.events(),
            total.replayedEvents(),
            total.faults(),
            total.to()));
    return total.ok() ? 0 : 1;
  }
}
