package dev.magpie.cli.read;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.history.rollup.Rollups;
import dev.magpie.server.result.publish.SummaryWriter;
import java.io.IOException;
import java.time.YearMonth;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The range that a rollup, a query or a report is about. */
final class RangeOptions {
  private static final long HOUR_MS = 3_600_000;

  @Option(names = "--from", paramLabel = "W", description = "The first window.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "W", description = "The last window (the newest).")
  private @Nullable String to;

  @Option(names = "--last", paramLabel = "D", description = "Without --from: how far back.")
  private @Nullable String last;

  // Spares a script the search for gaps; nothing was measured. Off, since an answer that lists its
  // gaps is of more use during an outage than none. Turn it on where nobody reads that list.
  // journal/decisions/history/rollup.md has the design of ranges, but does not weigh this.
  @Option(
      names = "--complete-only",
      description = "Fails if a window is partial, missing or may be short.")
  private boolean completeOnly;

  /** Call it first, so that bad usage is told as that even while the cluster is down. */
  void check() {
    if (from != null && last != null) {
      throw new IllegalArgumentException("give --from or --last, not both");
    }
    WindowOptions.parse(from, to);
  }

  /** For a URL's query about an objective, which without a range is about its own period. */
  String ofObjective(ClusterApi cluster, String name) throws IOException, InterruptedException {
    if (from == null && to == null && last == null) {
      return "complete_only=" + completeOnly;
    }
    long periodMs =
        cluster.read(NodeApi::slos).slos().stream()
            .filter(slo -> slo.name().equals(name))
            .mapToLong(Slo.Listed::periodMs)
            .findAny()
            .orElse(HOUR_MS);
    return ofSummaries(cluster, Durations.format(periodMs));
  }

  void setMonth(YearMonth month) {
    if (from != null || to != null || last != null) {
      throw new IllegalArgumentException("--month does not go with --from, --to or --last");
    }
    from = month.atDay(1) + "T00:00:00Z";
    to = month.atEndOfMonth() + "T23:59:59.999Z";
  }

  /** For a URL's query. */
  String ofEvents(ClusterApi cluster, String usualLength) throws IOException, InterruptedException {
    return parametersOf(resolve(cluster, usualLength));
  }

  /** The same, but an end that is so old that only its hour is kept moves out to a whole hour. */
  String ofSummaries(ClusterApi cluster, String usualLength)
      throws IOException, InterruptedException {
    Rollup.Windows asked = resolve(cluster, usualLength);
    ClusterStatus status = cluster.read(NodeApi::joinedStatus);
    Layout layout = Objects.requireNonNull(status.settings()).layout();
    Long latest = status.latestWindow();
    return parametersOf(latest == null ? asked : widened(asked, layout, latest));
  }

  /** An end that is on the hour stays there, as someone means it who asks for 9:00 to 10:00. */
  static Rollup.Windows widened(Rollup.Windows asked, Layout layout, long latest) {
    long oldest = latest - SummaryWriter.RETENTION_MS / layout.windowMs();
    long firstHour = Math.floorDiv(layout.startOf(asked.from()), HOUR_MS);
    long lastHour = Math.max(firstHour, Math.floorDiv(layout.startOf(asked.to()) - 1, HOUR_MS));
    // Windows of an hour or more are never parts of an hour.
    if (asked.from() >= oldest || layout.windowMs() >= HOUR_MS) {
      return asked;
    }
    // The last hour is of use only whole, unless all its windows are still kept.
    long to =
        firstWindowOf(lastHour, layout) < oldest
            ? firstWindowOf(lastHour + 1, layout) - 1
            : asked.to();
    long longest = Rollups.longestRange(layout);
    while (asked.to() - asked.from() < longest
        && to - firstWindowOf(firstHour, layout) >= longest) {
      firstHour++;
    }
    return new Rollup.Windows(firstWindowOf(firstHour, layout), to);
  }

  private static long firstWindowOf(long hour, Layout layout) {
    return layout.windowOf(hour * HOUR_MS - 1) + 1;
  }

  private String parametersOf(Rollup.Windows range) {
    return "from=" + range.from() + "&to=" + range.to() + "&complete_only=" + completeOnly;
  }

  private Rollup.Windows resolve(ClusterApi cluster, String usualLength)
      throws IOException, InterruptedException {
    WindowOptions.Windows windows = WindowOptions.parse(from, to).resolve(cluster);
    long end =
        windows.to() != null
            ? windows.to()
            : cluster
                .read(NodeApi::latest)
                .map(WindowResult::window)
                .orElseThrow(() -> new IOException("no window is published yet"));
    Long start = windows.from();
    if (start == null) {
      long lastMs = Durations.parseMs(last == null ? usualLength : last);
      start = end - Math.max(0, lastMs - 1) / cluster.read(NodeApi::settings).layout().windowMs();
    }
    return new Rollup.Windows(start, end);
  }
}
