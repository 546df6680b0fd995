package dev.magpie.peer.flink;

import dev.magpie.peer.flink.Answer.Percentile;
import dev.magpie.peer.flink.Answer.Region;
import dev.magpie.peer.wire.Input;
import dev.magpie.peer.wire.Output;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Each region's latencies in 128 buckets an octave, so that none is wider than 0.79%. */
final class Histograms {
  private static final int FINE_BITS = 7;
  private static final int LATENCY_BITS = 40;
  private static final int BUCKETS = (LATENCY_BITS - FINE_BITS + 1) << FINE_BITS;

  private final Map<String, long[]> regions = new HashMap<>();

  void add(String region, long latencyUs) {
    int shift = Math.max(0, 63 - FINE_BITS - Long.numberOfLeadingZeros(latencyUs));
    bucketsOf(region)[(shift << FINE_BITS) + (int) (latencyUs >> shift)]++;
  }

  void write(Output out) {
    regions.forEach(
        (region, buckets) -> {
          out.name(region);
          LongStream.of(buckets).forEach(out::number);
        });
  }

  /** Adds all that is left of the input. */
  void merge(Input in) {
    while (in.hasMore()) {
      long[] buckets = bucketsOf(in.name());
      for (int i = 0; i < BUCKETS; i++) {
        buckets[i] += in.number();
      }
    }
  }

  List<Region> answer() {
    return regions.entrySet().stream().map(e -> region(e.getKey(), e.getValue())).toList();
  }

  private static Region region(String name, long[] buckets) {
    long events = LongStream.of(buckets).sum();
    return new Region(
        name, events, Answer.QUANTILES.stream().map(q -> percentile(buckets, events, q)).toList());
  }

  private static Percentile percentile(long[] buckets, long events, double q) {
    BigDecimal share = BigDecimal.valueOf(q).multiply(BigDecimal.valueOf(events));
    long rank = share.setScale(0, RoundingMode.CEILING).longValue();
    int bucket = 0;
    for (long seen = buckets[0]; seen < rank; seen += buckets[bucket]) {
      bucket++;
    }
    long lower = startOf(bucket);
    long upper = startOf(bucket + 1) - 1;
    return new Percentile(q, (lower + upper) / 2, lower, upper);
  }

  private static long startOf(int bucket) {
    int shift = Math.max(0, (bucket >> FINE_BITS) - 1);
    return (long) (bucket - (shift << FINE_BITS)) << shift;
  }

  private long[] bucketsOf(String region) {
    return regions.computeIfAbsent(region, unused -> new long[BUCKETS]);
  }
}
