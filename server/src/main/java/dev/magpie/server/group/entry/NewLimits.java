package dev.magpie.server.group.entry;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Names;
import java.util.List;
import java.util.stream.Stream;

/**
 * The limits for slow events that an entry's batches need. The entry with a region's first event in
 * a window fixes that region's limit for the window, and if it states none, there is none. So a
 * replay judges each event as the owner did, and needs no more than the window's own entries.
 */
public record NewLimits(List<Limit> limits) {
  public static final NewLimits NONE = new NewLimits(List.of());

  /** So that they cannot make an entry too large for the log. */
  private static final int MAX_STATED = 1 << 14;

  /** Likewise for the regions that they name. As many can be registered at once. */
  public static final int MAX_REGIONS = 4096;

  /** The most that they take in an entry, with those names. */
  static final int MAX_BYTES = 16 * MAX_STATED + (2 + Names.MAX_BYTES) * MAX_REGIONS;

  /** {@code region} is the entry's number for it. */
  public record Limit(long window, int region, long slowUs) {}

  /** Only an entry with thousands of regions in each of many windows is left with fewer. */
  public static NewLimits of(List<Limit> wanted) {
    return new NewLimits(wanted.subList(0, Math.min(wanted.size(), MAX_STATED)));
  }

  void writeTo(ByteSink out, long oldestOpen) {
    out.unsigned(limits.size());
    limits.forEach(
        limit ->
            out.unsigned(limit.window - oldestOpen).unsigned(limit.region).unsigned(limit.slowUs));
  }

  static NewLimits readFrom(ByteSource in, long oldestOpen) {
    int count = in.count();
    return count == 0
        ? NONE
        : new NewLimits(
            Stream.generate(
                    () -> new Limit(oldestOpen + in.unsigned(), (int) in.unsigned(), in.unsigned()))
                .limit(count)
                .toList());
  }
}
