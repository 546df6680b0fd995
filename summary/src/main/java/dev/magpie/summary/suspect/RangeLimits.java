package dev.magpie.summary.suspect;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For a range of windows: each region's lowest limit for slow events, and how many had that one.
 */
public record RangeLimits(SortedMap<String, Use> byRegion) {
  public static final RangeLimits NONE = new RangeLimits(new TreeMap<>());

  public record Use(long slowUs, long events) {
    private Use plus(Use other) {
      if (slowUs == other.slowUs) {
        return new Use(slowUs, events + other.events);
      }
      return slowUs < other.slowUs ? this : other;
    }
  }

  /** The parts must have no event in common. */
  public static RangeLimits sum(List<RangeLimits> parts) {
    SortedMap<String, Use> sums = new TreeMap<>();
    parts.forEach(part -> part.byRegion.forEach((name, use) -> sums.merge(name, use, Use::plus)));
    return new RangeLimits(sums);
  }

  /** Null unless all the region's events, of which there are so many, had the same limit. */
  public @Nullable Long commonTo(String region, long events) {
    Use use = byRegion.get(region);
    return use != null && use.events == events ? use.slowUs : null;
  }

  public long heapBytes() {
    return byRegion.keySet().stream().mapToLong(name -> 72 + Names.heapBytes(name.length())).sum();
  }

  public void writeTo(WireWriter out) {
    out.writeVarint(byRegion.size());
    byRegion.forEach(
        (name, use) -> {
          out.writeString(name);
          out.writeVarint(use.slowUs);
          out.writeVarint(use.events);
        });
  }

  public static RangeLimits readFrom(WireReader in) {
    SortedMap<String, Use> uses = new TreeMap<>();
    for (int left = in.readCount("the number of regions with limits", 3); left > 0; left--) {
      String name = in.readString();
      WireReader.check(uses.tailMap(name).isEmpty(), "regions are out of order");
      uses.put(
          name,
          new Use(
              in.readLong("a limit", 0, Long.MAX_VALUE),
              in.readLong("its events", 1, Long.MAX_VALUE)));
    }
    return new RangeLimits(uses);
  }
}
