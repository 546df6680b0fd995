package dev.magpie.server.shard;

import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.Stage;
import java.util.List;

/** What some shards add to a window: their summaries, and how many of the events were redated. */
public record WindowPart(Contribution summaries, long redated) {
  /** Refuses parts that share a shard. */
  public static WindowPart fold(List<WindowPart> parts, FoldSettings settings, Stage stage) {
    return new WindowPart(
        Contribution.fold(parts.stream().map(WindowPart::summaries).toList(), settings, stage),
        parts.stream().mapToLong(WindowPart::redated).sum());
  }
}
