package dev.magpie.server.history.query;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.group.entry.Shortfall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sums up what the seals that a query's scans have passed say that windows lack. Not thread-safe.
 */
final class ScannedSeals {
  private final Map<Long, Shortfall> byWindow = new HashMap<>();

  /** For a scan's {@link Scans.Part}. */
  static void write(ByteSink out, long window, Shortfall lack) {
    if (!lack.isNothing()) {
      new Shortfall(lack.totals(), List.of(), lack.interrupted()).writeTo(out.signed(window));
    }
  }

  void add(Scans.Part part) {
    for (ByteSource in = new ByteSource(part.seals()); in.hasMore(); ) {
      byWindow.merge(in.signed(), Shortfall.readFrom(in), Shortfall::plus);
    }
  }

  /** For a window that has at least so many events. */
  boolean cutShort(long window, long events) {
    return byWindow.getOrDefault(window, Shortfall.NONE).cutsShort(events);
  }
}
