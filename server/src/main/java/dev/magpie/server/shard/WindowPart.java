package dev.magpie.server.shard;

import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.Stage;
import java.util.List;

/**
 * What some shards add to a window: their summaries, and how many of the events were redated.
 *
 * @param sentBytes the size of the summaries that this node was sent for it
 */
public record WindowPart(Contribution summaries, long redated, long sentBytes) {
  public WindowPart(Contribution summaries, long redated) {
    this(summaries, redated, 0);
  }

  /** Refuses parts that share a shard. */
  public static WindowPart fold(List<WindowPart> parts, FoldSettings settings, Stage stage) {
    return new WindowPart(
        Contribution.fold(parts.stream().map(WindowPart::summaries).toList(), settings, stage),
        parts.stream().mapToLong(WindowPart::redated).sum(),
        parts.stream().mapToLong(WindowPart::sentBytes).sum());
  }
}
