package dev.magpie.server.shard;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import java.util.HashSet;
import java.util.Set;

/** The sources of one window in one group. Not thread-safe. */
final class SourceRoll {
  /** One source in both sets, even among colliding hashes, and in the sealed part. */
  static final int BYTES_EACH = 2 * (56 + 11 + 16 + 2 * Long.BYTES);

  private final Layout layout;
  // Hashes of the names. The lowest bit says that the source's row lies in several groups.
  private final Set<Long> reporting = new HashSet<>();
  // OpenTelemetry exporters send no watermarks, and have no session in which to be awaited.
  private final Set<Long> exporters = new HashSet<>();
  private long sourcesBehind;

  SourceRoll(Layout layout) {
    this.layout = layout;
  }

  /** Notes a batch that has events in the window. The hash is {@link Layout#hashOf} its source. */
  void add(BatchId id, long hash) {
    long source = hash << 1 | (layout.spansGroups(layout.rowStartOf(hash)) ? 1 : 0);
    reporting.add(source);
    if (Fingerprint.of(id) != null) {
      exporters.add(source);
    }
  }

  /** Notes how many sources the seal did not wait for any longer. */
  void noteBehind(long sources) {
    sourcesBehind = sources;
  }

  int size() {
    return reporting.size();
  }

  WindowCounts counts(long redated) {
    return new WindowCounts(redated, sourcesOf(reporting, 0), sourcesOf(exporters, sourcesBehind));
  }

  private static WindowCounts.Sources sourcesOf(Set<Long> sources, long more) {
    long[] shared =
        sources.stream().mapToLong(hash -> hash).filter(hash -> (hash & 1) == 1).sorted().toArray();
    return new WindowCounts.Sources(sources.size() - shared.length + more, shared);
  }
}
