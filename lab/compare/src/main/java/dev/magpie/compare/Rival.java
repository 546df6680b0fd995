package dev.magpie.compare;

import com.datadoghq.sketch.ddsketch.DDSketch;
import com.datadoghq.sketch.ddsketch.DDSketches;
import com.datadoghq.sketch.ddsketch.encoding.GrowingByteArrayOutput;
import com.tdunning.math.stats.MergingDigest;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.latency.Percentile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.apache.datasketches.kll.KllFloatsSketch;
import org.apache.datasketches.req.ReqSketch;
import org.jspecify.annotations.Nullable;

/**
 * The latency summaries that are compared. DDSketch and HdrHistogram are set to Magpie's value
 * guarantee of 1/128; the others have their usual sizes.
 */
public enum Rival {
  MAGPIE("Magpie", Magpie::new),
  KLL("KLL (k = 200)", Kll::new),
  REQ("REQ (k = 12)", Req::new),
  DDSKETCH("DDSketch (α = 1/256)", Dd::new),
  T_DIGEST("t-digest (200)", TDigest::new),
  HDR_HISTOGRAM("HdrHistogram (2 digits)", Hdr::new);

  /** An estimate, and the interval that the library states for it; NaN if it states none. */
  record Estimate(double value, double lower, double upper) {}

  /** One region's summary. It records, then either ships or merges others of its kind. */
  interface Sketch {
    void add(long micros);

    /** Finishes any pending work, and returns the size of its smallest binary form. */
    int ship();

    void merge(Sketch shipped);

    /** The rank-th smallest of {@code count} values, asked for in the library's own terms. */
    Estimate atRank(long rank, long count);
  }

  private final String title;

  @SuppressWarnings("ImmutableEnumChecker") // A constructor reference has no state.
  private final Supplier<Sketch> factory;

  Rival(String title, Supplier<Sketch> factory) {
    this.title = title;
    this.factory = factory;
  }

  String title() {
    return title;
  }

  Sketch create() {
    return factory.get();
  }

  /** A fraction that any rounding turns back into the rank. */
  private static double fraction(long rank, long count) {
    return (rank - 0.25) / count;
  }

  private static final class Magpie implements Sketch {
    private final LatencyRecorder recorder = new LatencyRecorder();
    private @Nullable LatencySummary summary;

    @Override
    public void add(long micros) {
      recorder.add(micros);
    }

    @Override
    public int ship() {
      return summary().toBytes().length;
    }

    @Override
    public void merge(Sketch shipped) {
      summary = LatencySummary.merge(List.of(summary(), ((Magpie) shipped).summary()));
    }

    @Override
    public Estimate atRank(long rank, long count) {
      Percentile answer = summary().atRank(rank);
      return new Estimate(
          (double) answer.value(), (double) answer.lower(), (double) answer.upper());
    }

    private LatencySummary summary() {
      if (summary == null) {
        summary = recorder.summarize();
      }
      return summary;
    }
  }

  /** Its interval is meant to hold 99 times in 100. */
  private static final class Kll implements Sketch {
    private final KllFloatsSketch sketch = KllFloatsSketch.newHeapInstance(200);

    @Override
    public void add(long micros) {
      sketch.update((float) micros);
    }

    @Override
    public int ship() {
      return sketch.toByteArray().length;
    }

    @Override
    public void merge(Sketch shipped) {
      sketch.merge(((Kll) shipped).sketch);
    }

    @Override
    public Estimate atRank(long rank, long count) {
      double q = fraction(rank, count);
      return new Estimate(
          sketch.getQuantile(q), sketch.getQuantileLowerBound(q), sketch.getQuantileUpperBound(q));
    }
  }

  /** Its interval is its default one, of two standard deviations. */
  private static final class Req implements Sketch {
    private final ReqSketch sketch = ReqSketch.builder().setK(12).setHighRankAccuracy(true).build();

    @Override
    public void add(long micros) {
      sketch.update((float) micros);
    }

    @Override
    public int ship() {
      return sketch.toByteArray().length;
    }

    @Override
    public void merge(Sketch shipped) {
      sketch.merge(((Req) shipped).sketch);
    }

    @Override
    public Estimate atRank(long rank, long count) {
      double q = fraction(rank, count);
      return new Estimate(
          sketch.getQuantile(q), sketch.getQuantileLowerBound(q), sketch.getQuantileUpperBound(q));
    }
  }

  private static final class Dd implements Sketch {
    private static final double ALPHA = 1.0 / 256;

    private final DDSketch sketch = DDSketches.unboundedDense(ALPHA);

    @Override
    public void add(long micros) {
      sketch.accept((double) micros);
    }

    @Override
    public int ship() {
      GrowingByteArrayOutput out = GrowingByteArrayOutput.withDefaultInitialCapacity();
      try {
        sketch.encode(out, true);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return out.numWrittenBytes();
    }

    @Override
    public void merge(Sketch shipped) {
      sketch.mergeWith(((Dd) shipped).sketch);
    }

    @Override
    public Estimate atRank(long rank, long count) {
      double value = sketch.getValueAtQuantile(Math.min(1, (rank - 0.75) / (count - 1)));
      return new Estimate(value, value / (1 + ALPHA), value / (1 - ALPHA));
    }
  }

  private static final class TDigest implements Sketch {
    private final MergingDigest digest = new MergingDigest(200);

    @Override
    public void add(long micros) {
      digest.add((double) micros);
    }

    @Override
    public int ship() {
      ByteBuffer bytes = ByteBuffer.allocate(digest.smallByteSize());
      digest.asSmallBytes(bytes);
      return bytes.position();
    }

    @Override
    public void merge(Sketch shipped) {
      digest.add(((TDigest) shipped).digest);
    }

    @Override
    public Estimate atRank(long rank, long count) {
      return new Estimate(digest.quantile(fraction(rank, count)), Double.NaN, Double.NaN);
    }
  }

  private static final class Hdr implements Sketch {
    private final Histogram histogram = new Histogram(2);

    @Override
    public void add(long micros) {
      histogram.recordValue(micros);
    }

    @Override
    public int ship() {
      return histogram.encodeIntoCompressedByteBuffer(
          ByteBuffer.allocate(histogram.getNeededByteBufferCapacity()));
    }

    @Override
    public void merge(Sketch shipped) {
      histogram.add(((Hdr) shipped).histogram);
    }

    @Override
    public Estimate atRank(long rank, long count) {
      long value = histogram.getValueAtPercentile(100 * fraction(rank, count));
      return new Estimate(
          (double) histogram.medianEquivalentValue(value),
          (double) histogram.lowestEquivalentValue(value),
          (double) histogram.highestEquivalentValue(value));
    }
  }
}
