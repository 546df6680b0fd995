package dev.magpie.summary.latency;

import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * The latencies of a stream, small enough to ship and merge. Immutable.
 *
 * <p>Every interval holds the true percentile, whatever the values, their order and the tree of
 * merges. With both parts kept, as by default, the interval for the r-th smallest of n values also
 * meets two guarantees at once:
 *
 * <ul>
 *   <li>Rank: both ends lie within ε(n − r) ranks of the truth. At ε = 0.02, the interval for p99
 *       lies between the true p98.98 and p99.02.
 *   <li>Value: its width is at most 1/128 (0.78%) of its lower end, and zero below 256.
 * </ul>
 *
 * <p>Up to 1,024 values, every answer is exact. So are the top 1/ε ranks, always.
 */
public final class LatencySummary {
  public static final long MAX_VALUE = (1L << 40) - 1;

  /** Seventy years at 30 million values a second; it keeps all rank arithmetic inside a long. */
  public static final long MAX_COUNT = 1L << 56;

  private static final Envelope ENVELOPE = new Envelope('L', 1);
  private static final List<Parts> PARTS_ON_WIRE =
      List.of(Parts.BOTH, Parts.RANKS_ONLY, Parts.HISTOGRAM_ONLY);

  private final LatencySettings settings;
  private final long count;

  // Invariant: each covers the same `count` values, or is EMPTY because the settings leave it out.
  private final RankSummary ranks;
  private final Histogram histogram;

  LatencySummary(LatencySettings settings, long count, RankSummary ranks, Histogram histogram) {
    this.settings = settings;
    this.count = count;
    this.ranks = ranks;
    this.histogram = histogram;
  }

  public static LatencySummary empty(LatencySettings settings) {
    return new LatencySummary(settings, 0, RankSummary.EMPTY, Histogram.EMPTY);
  }

  /** Merges and spends all slack: right for a chain, a flat merge and the root of any tree. */
  public static LatencySummary merge(List<LatencySummary> parts) {
    return merge(parts, 1);
  }

  /**
   * Summarises the union of disjoint streams. The order of the list does not matter.
   *
   * <p>A recorder leaves a third of ε as slack, and a merge shrinks only by spending slack that its
   * parts still have. The choice changes sizes; the guarantees hold for any.
   *
   * @param spent how much of that slack is gone after this merge, from 0 to 1. It is a position,
   *     not an increment: use one number along a chain, level / depth in a balanced tree, and a
   *     larger one in each later stage.
   * @throws IllegalArgumentException if there are no parts, or their settings differ
   */
  public static LatencySummary merge(List<LatencySummary> parts, double spent) {
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("nothing to merge");
    }
    if (!(spent >= 0 && spent <= 1)) {
      throw new IllegalArgumentException("the slack spent must be in 0..1: " + spent);
    }
    LatencySettings settings = parts.get(0).settings;
    long count = 0;
    List<RankSummary> ranks = new ArrayList<>(parts.size());
    List<Histogram> histograms = new ArrayList<>(parts.size());
    for (LatencySummary part : parts) {
      if (!part.settings.equals(settings)) {
        throw new IllegalArgumentException("cannot merge " + settings + " with " + part.settings);
      }
      count += part.count;
      if (count > MAX_COUNT) {
        throw new IllegalArgumentException("cannot merge more than 2^56 values");
      }
      ranks.add(part.ranks);
      histograms.add(part.histogram);
    }
    return new LatencySummary(
        settings,
        count,
        RankSummary.merge(ranks, settings.errorAt(spent)),
        Histogram.merge(histograms));
  }

  /**
   * The same values under settings that promise no more, so that later merges have fresh slack.
   *
   * @throws IllegalArgumentException if they have a smaller ε, or a part that this summary lacks
   */
  public LatencySummary relaxedTo(LatencySettings looser) {
    if (looser.rankError() < settings.rankError()
        || (looser.parts() != settings.parts() && settings.parts() != Parts.BOTH)) {
      throw new IllegalArgumentException("cannot relax " + settings + " to " + looser);
    }
    return new LatencySummary(
        looser,
        count,
        looser.keepsRanks() ? ranks : RankSummary.EMPTY,
        looser.keepsHistogram() ? histogram : Histogram.EMPTY);
  }

  /** The histogram alone. */
  public LatencySummary withoutRanks() {
    return relaxedTo(settings.with(Parts.HISTOGRAM_ONLY));
  }

  public LatencySettings settings() {
    return settings;
  }

  Histogram histogram() {
    return histogram;
  }

  RankSummary ranks() {
    return ranks;
  }

  /** The exact number of values. */
  public long count() {
    return count;
  }

  /** How many of the values exceed the limit. */
  public CountBounds countAbove(long limit) {
    CountBounds others = atMost(Math.min(limit, MAX_VALUE));
    return new CountBounds(count - others.upper(), count - others.lower());
  }

  /**
   * The ceil(q·n)-th smallest value, or the minimum at q = 0. Estimates and both ends of the
   * interval never fall as q rises.
   *
   * @throws IllegalStateException if there are no values
   */
  public Percentile quantile(double q) {
    if (count == 0) {
      throw new IllegalStateException("an empty summary has no percentiles");
    }
    return atRank(rankOf(q, count));
  }

  /** The same, with an interval that still holds if up to so many values are taken out. */
  public Percentile quantile(double q, long doubtful) {
    Percentile ofAll = quantile(q);
    long out = Math.min(doubtful, count - 1);
    long rank = rankOf(q, count - out);
    return out == 0
        ? ofAll
        : new Percentile(ofAll.value(), atRank(rank).lower(), atRank(rank + out).upper());
  }

  /**
   * Computes max(1, ceil(q·n)) exactly, taking q as the decimal that it prints as. In doubles, 0.07
   * × 100 is a little over 7, and would give 8.
   */
  public static long rankOf(double q, long n) {
    if (!(q >= 0 && q <= 1)) {
      throw new IllegalArgumentException("a quantile must be in 0..1: " + q);
    }
    BigDecimal product = BigDecimal.valueOf(q).multiply(BigDecimal.valueOf(n));
    return Math.max(1, product.setScale(0, RoundingMode.CEILING).longValueExact());
  }

  /** The rank-th smallest value, counting from 1. */
  public Percentile atRank(long rank) {
    if (rank < 1 || rank > count) {
      throw new IllegalArgumentException("a rank must be in 1.." + count + ": " + rank);
    }
    return switch (settings.parts()) {
      case BOTH -> histogram.atRank(rank).intersect(ranks.atRank(rank));
      case RANKS_ONLY -> ranks.atRank(rank);
      case HISTOGRAM_ONLY -> histogram.atRank(rank);
    };
  }

  /** How many values are at most the limit, which is not negative. */
  public CountBounds atMost(long limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("a limit must not be negative: " + limit);
    }
    return switch (settings.parts()) {
      case BOTH -> histogram.atMost(limit).intersect(ranks.atMost(limit));
      case RANKS_ONLY -> ranks.atMost(limit);
      case HISTOGRAM_ONLY -> histogram.atMost(limit);
    };
  }

  /**
   * The rank error that this summary's merges have spent: at most the settings' ε, and 0 if it is
   * exact. A histogram alone bounds no ranks, and gives infinity.
   */
  public double rankError() {
    return settings.keepsRanks()
        ? ranks.error() * RankSummary.ERROR_UNIT
        : Double.POSITIVE_INFINITY;
  }

  /** The size of the GK summary: the only size that depends on the shape of the tree. */
  public int tuples() {
    return ranks.size();
  }

  /** The number of occupied histogram cells. */
  public int cells() {
    return histogram.size();
  }

  /** The bytes in this summary's arrays. */
  public long heapBytes() {
    return ranks.heapBytes() + histogram.heapBytes();
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(this::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws DamagedBytesException if the bytes are anything else
   */
  public static LatencySummary fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, LatencySummary::readFrom);
  }

  /** Writes the summary with its settings, but with no version or checksum. */
  public void writeTo(WireWriter out) {
    out.writeByte(PARTS_ON_WIRE.indexOf(settings.parts()));
    out.writeVarint(Double.doubleToLongBits(settings.rankError()));
    out.writeVarint(count);
    if (count > 0 && settings.keepsRanks()) {
      ranks.writeTo(out);
    }
    if (count > 0 && settings.keepsHistogram()) {
      histogram.writeTo(out);
    }
  }

  /**
   * Reads what {@link #writeTo} wrote, and checks every invariant that can be checked without the
   * values themselves.
   *
   * @throws DamagedBytesException if one fails
   */
  public static LatencySummary readFrom(WireReader in) {
    LatencySummary summary = reread(in);
    WireReader.check(
        summary.settings.parts() != Parts.BOTH || summary.histogram.agreesWith(summary.ranks),
        "the histogram contradicts the rank bounds");
    return summary;
  }

  /** The same without the dearest check, for bytes that this process has written or read before. */
  public static LatencySummary reread(WireReader in) {
    LatencySettings settings = readSettings(in);
    long count = in.readLong("the number of latencies", 0, MAX_COUNT);
    if (count == 0) {
      return empty(settings);
    }
    RankSummary ranks =
        settings.keepsRanks()
            ? RankSummary.readFrom(in, count, settings.errorAt(1))
            : RankSummary.EMPTY;
    Histogram histogram =
        settings.keepsHistogram() ? Histogram.readFrom(in, count) : Histogram.EMPTY;
    return new LatencySummary(settings, count, ranks, histogram);
  }

  private static LatencySettings readSettings(WireReader in) {
    Parts parts = PARTS_ON_WIRE.get(in.readInt("the choice of parts", 0, PARTS_ON_WIRE.size() - 1));
    double rankError = Double.longBitsToDouble(in.readVarint());
    try {
      return new LatencySettings(rankError, parts);
    } catch (IllegalArgumentException e) {
      throw new DamagedBytesException(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public String toString() {
    return "LatencySummary[count=" + count + ", tuples=" + tuples() + ", cells=" + cells() + "]";
  }
}
