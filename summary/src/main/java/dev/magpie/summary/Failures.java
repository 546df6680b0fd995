package dev.magpie.summary;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** How many events failed in each region, exactly. A region without failures is not listed. */
public record Failures(SortedMap<String, Long> byRegion) {
  public static final Failures NONE = new Failures(new TreeMap<>());

  public Failures {
    byRegion = Collections.unmodifiableSortedMap(new TreeMap<>(byRegion));
  }

  /** The parts must have no event in common. */
  public static Failures sum(List<Failures> parts) {
    SortedMap<String, Long> sums = new TreeMap<>();
    for (Failures part : parts) {
      part.byRegion.forEach((region, count) -> sums.merge(region, count, Math::addExact));
    }
    return new Failures(sums);
  }

  public long in(String region) {
    return byRegion.getOrDefault(region, 0L);
  }

  public long total() {
    return byRegion.values().stream().reduce(0L, Math::addExact);
  }

  public long heapBytes() {
    return byRegion.keySet().stream().mapToLong(region -> 104 + 2L * region.length()).sum();
  }

  public void writeTo(WireWriter out) {
    out.writeVarint(byRegion.size());
    byRegion.forEach(
        (region, count) -> {
          out.writeString(region);
          out.writeVarint(count);
        });
  }

  public static Failures readFrom(WireReader in) {
    SortedMap<String, Long> counts = new TreeMap<>();
    for (int left = in.readCount("the number of regions with failures", 2); left > 0; left--) {
      String region = in.readString();
      WireReader.check(
          counts.isEmpty() || counts.lastKey().compareTo(region) < 0, "regions are out of order");
      counts.put(region, in.readLong("the number of failed events", 1, Long.MAX_VALUE));
    }
    return new Failures(counts);
  }
}
