package dev.magpie.peer.flink;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A window's result, with the field names of Magpie's, so that one checker reads both. */
record Answer(long events, List<Merchant> topMerchants, long unlistedUpper, List<Region> regions) {
  static final List<Double> QUANTILES = List.of(0.5, 0.99, 0.999);

  private static final int TOP = 100;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  record Merchant(String merchant, long count, long lower, long upper) {}

  record Region(String region, long events, List<Percentile> percentiles) {}

  record Percentile(double q, long valueUs, long lowerUs, long upperUs) {}

  /** No merchant that is missing from {@code known} may exceed {@code unknownUpper}. */
  static Answer of(Stream<Merchant> known, long unknownUpper, List<Region> regions) {
    List<Merchant> ranked =
        known.sorted(Comparator.comparingLong(Merchant::count).reversed()).toList();
    return new Answer(
        regions.stream().mapToLong(Region::events).sum(),
        ranked.stream().limit(TOP).toList(),
        ranked.stream().skip(TOP).mapToLong(Merchant::upper).reduce(unknownUpper, Math::max),
        regions);
  }

  byte[] json(long window) throws IOException {
    return JSON.writeValueAsBytes(JSON.<ObjectNode>valueToTree(this).put("window", window));
  }
}
