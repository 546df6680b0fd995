package dev.magpie.summary;

import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.tree.MergePlan;
import dev.magpie.summary.wire.Envelope;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The merchants, sources and latencies of any set of events, such as those that a query has found
 * in one log. Immutable.
 *
 * <p>Invariant: all three summaries cover the same events.
 */
public final class QuerySummary {
  private static final Envelope ENVELOPE = new Envelope('Q', 1);

  private final CounterSummary merchants;
  private final CounterSummary sources;
  private final RegionLatencies latencies;
  private final Failures failures;
  private final long redated;
  private final long sampled;
  private final Doubts doubts;

  QuerySummary(
      CounterSummary merchants,
      CounterSummary sources,
      RegionLatencies latencies,
      Failures failures,
      long redated,
      long sampled,
      Doubts doubts) {
    if (merchants.total() != sources.total() || merchants.total() != latencies.events()) {
      throw new IllegalArgumentException("the counts and the latencies cover different events");
    }
    this.merchants = merchants;
    this.sources = sources;
    this.latencies = latencies;
    this.failures = failures;
    this.redated = redated;
    this.sampled = sampled;
    this.doubts = doubts;
  }

  /** Folds each summary type through its own tree. The parts must have no event in common. */
  public static QuerySummary fold(List<QuerySummary> parts, FoldSettings settings, Stage stage) {
    if (parts.isEmpty()) {
      return new QueryRecorder(settings).summarize();
    }
    long[] weights = parts.stream().mapToLong(QuerySummary::events).toArray();
    MergePlan counters = settings.counterShape().plan(weights);
    MergePlan.Merge<CounterSummary> merge =
        (inputs, share) -> CounterSummary.merge(inputs, Contribution.MERGE_KEEP);
    return new QuerySummary(
        counters.execute(parts.stream().map(part -> part.merchants).toList(), merge),
        counters.execute(parts.stream().map(part -> part.sources).toList(), merge),
        RegionLatencies.fold(
                parts.stream().map(part -> part.latencies).toList(),
                settings.latencyShape().plan(weights),
                Contribution.mergeAt(stage),
                0)
            .root(),
        Failures.sum(parts.stream().map(part -> part.failures).toList()),
        parts.stream().mapToLong(part -> part.redated).sum(),
        parts.stream().mapToLong(part -> part.sampled).sum(),
        Doubts.sum(parts.stream().map(part -> part.doubts).toList()));
  }

  public long events() {
    return merchants.total();
  }

  public long redated() {
    return redated;
  }

  public long sampled() {
    return sampled;
  }

  public Doubts doubts() {
    return doubts;
  }

  public Failures failures() {
    return failures;
  }

  public TopKeys topMerchants(int k) {
    return merchants.top(k);
  }

  public TopKeys topSources(int k) {
    return sources.top(k);
  }

  /** As {@link RangeSummary#visitRegions}. */
  public LatencySummary visitRegions(BiConsumer<String, LatencySummary> visitor) {
    return latencies.visitAndMerge(
        visitor, LatencySettings.DEFAULT.rankError() + RangeSummary.RANK_ERROR_PER_FOLD);
  }

  /** An upper bound on what this holds on the heap. */
  public long heapBytes() {
    return merchants.heapBytes()
        + sources.heapBytes()
        + latencies.heapBytes()
        + failures.heapBytes()
        + doubts.heapBytes();
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(
        out -> {
          merchants.writeTo(out);
          sources.writeTo(out);
          latencies.writeTo(out);
          failures.writeTo(out);
          out.writeVarint(redated);
          out.writeVarint(sampled);
          doubts.writeTo(out);
        });
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static QuerySummary fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(
        bytes,
        in ->
            new QuerySummary(
                CounterSummary.readFrom(in),
                CounterSummary.readFrom(in),
                RegionLatencies.readFrom(
                    in, found -> found.rankError() == LatencySettings.DEFAULT.rankError(), 0),
                Failures.readFrom(in),
                in.readLong("the number of redated events", 0, Long.MAX_VALUE),
                in.readLong("the number of sampled events", 0, Long.MAX_VALUE),
                Doubts.readFrom(in)));
  }
}
