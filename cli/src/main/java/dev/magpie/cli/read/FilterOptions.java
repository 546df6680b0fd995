package dev.magpie.cli.read;

import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.EventFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The filters of a query, a breakdown or a replay. */
final class FilterOptions {
  @Option(names = "--region", paramLabel = "NAME", description = "Only this region's requests.")
  private @Nullable String region;

  @Option(names = "--merchant", paramLabel = "NAME", description = "Only this merchant's.")
  private @Nullable String merchant;

  @Option(names = "--source", paramLabel = "NAME", description = "Only this source's.")
  private @Nullable String source;

  @Option(
      names = "--where",
      paramLabel = "KEY=VALUE",
      description =
          "Only those with this label. Repeat it for further keys, or further values of one.")
  private List<String> where = List.of();

  @Option(
      names = "--failed",
      description = "Only those that failed. --failed=false gives the others.")
  private @Nullable Boolean failed;

  @Option(
      names = "--min-latency",
      paramLabel = "D",
      description = "Only those that took at least so long, such as 300ms.")
  private @Nullable String minLatency;

  @Option(
      names = "--dated",
      paramLabel = "BY",
      description =
          "window: by the window in which a request counts (the default). event: by its own time.")
  private @Nullable String dated;

  EventFilter filter() {
    Long leastUs = minLatency == null ? null : Durations.parseUs(minLatency);
    return new EventFilter(
        region,
        merchant,
        source,
        failed,
        leastUs,
        EventFilter.isDatedByEvent(dated),
        Conditions.parse(where));
  }
}
