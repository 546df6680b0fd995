package dev.magpie.summary.suspect;

import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.tree.TreeShape;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Who had the slow and the failed events of one window, in some of the groups. Immutable.
 *
 * <p>"Slow" is what each group took for slow. If they all had the same limits, that is the truth.
 *
 * @param limits for each region that has events
 */
public record SuspectSummary(
    CounterSummary slowMerchants,
    CounterSummary failedMerchants,
    SourceSummary sources,
    SortedMap<String, Limits> limits) {
  /** The limit of a region that has none: no event takes longer. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** With fewer bad events, nobody is a suspect. */
  public static final int MIN_BAD_EVENTS = 10;

  /** How many merchants a group keeps, for each kind of bad event. */
  static final int KEEP = 1024;

  private static final int MERGE_KEEP = CounterSummary.DEFAULT_MERGE_KEEP;
  private static final Envelope ENVELOPE = new Envelope('S', 1);

  public static final SuspectSummary NONE = new SuspectRecorder().summarize();

  /** The lowest and the highest limit by which groups judged a region's events, in microseconds. */
  public record Limits(long lowest, long highest) {
    /** With its place in the map, but without the region's name. */
    static final int BYTES = 40 + 32;

    private Limits span(Limits other) {
      return new Limits(Math.min(lowest, other.lowest), Math.max(highest, other.highest));
    }
  }

  public CounterSummary merchants(Kind kind) {
    return kind == Kind.SLOW ? slowMerchants : failedMerchants;
  }

  /** Of a region that has events. */
  public Limits limitsOf(String region) {
    return Objects.requireNonNull(limits.get(region), region);
  }

  /** Merges the parts through a tree of this shape. They must have no group in common. */
  public static SuspectSummary fold(List<SuspectSummary> parts, TreeShape shape) {
    long[] weights =
        parts.stream()
            .mapToLong(part -> part.slowMerchants.total() + part.failedMerchants.total())
            .toArray();
    return shape.plan(weights).execute(parts, (inputs, share) -> merge(inputs));
  }

  private static SuspectSummary merge(List<SuspectSummary> parts) {
    SortedMap<String, Limits> limits = new TreeMap<>();
    parts.forEach(
        part -> part.limits.forEach((name, its) -> limits.merge(name, its, Limits::span)));
    return new SuspectSummary(
        mergeMerchants(parts, Kind.SLOW),
        mergeMerchants(parts, Kind.FAILED),
        SourceSummary.merge(parts.stream().map(SuspectSummary::sources).toList()),
        limits);
  }

  private static CounterSummary mergeMerchants(List<SuspectSummary> parts, Kind kind) {
    return CounterSummary.merge(
        parts.stream().map(part -> part.merchants(kind)).toList(), MERGE_KEEP);
  }

  /** An upper bound on what this holds on the heap. */
  public long heapBytes() {
    return 256
        + slowMerchants.heapBytes()
        + failedMerchants.heapBytes()
        + sources.heapBytes()
        + limits.keySet().stream()
            .mapToLong(name -> Limits.BYTES + Names.heapBytes(name.length()))
            .sum();
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(this::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static SuspectSummary fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, SuspectSummary::readFrom);
  }

  private void writeTo(WireWriter out) {
    out.writeVarint(limits.size());
    limits.forEach(
        (name, its) -> {
          out.writeString(name);
          out.writeVarint(its.lowest);
          out.writeVarint(its.highest);
        });
    slowMerchants.writeTo(out);
    failedMerchants.writeTo(out);
    sources.writeTo(out);
  }

  private static SuspectSummary readFrom(WireReader in) {
    SortedMap<String, Limits> limits = new TreeMap<>();
    for (int left = in.readCount("regions", 3); left > 0; left--) {
      String name = in.readString();
      long lowest = in.readLong("a region's lowest limit", 0, NO_LIMIT);
      limits.put(name, new Limits(lowest, in.readLong("its highest limit", lowest, NO_LIMIT)));
    }
    return new SuspectSummary(
        CounterSummary.readFrom(in),
        CounterSummary.readFrom(in),
        SourceSummary.readFrom(in),
        limits);
  }
}
