package dev.magpie.peer.driver;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.Latencies;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One result against the events whose own time lies in its window. Errors and widths are the worst
 * of the result, as shares of the true value.
 *
 * <p>After a fault a result may lack events that came late, and Magpie's next one then has them as
 * redated. A bound is called broken only if it is wrong whichever events those were.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Judgement {
  private static final int TOP = 100;
  private static final int PERCENTILES = 3;

  final long events;
  // Of the window's own events, those that the result lacks. Below zero if some count twice.
  final long absent;
  final long redated;
  final boolean partial;
  int bounds;
  int broken;
  // How many of the listed merchants belong in the top 100.
  int topFound;
  double countWidth;
  double countError;
  double latencyWidth;
  double latencyError;

  Judgement(JsonNode result, ExactTally truth) {
    events = truth.events();
    redated = result.path("redated_events").asLong();
    absent = events + redated - result.get("events").asLong();
    partial = !result.path("missing_shards").isEmpty();
    expect(absent >= 0);
    judgeMerchants(result, truth);
    expect(absent + redated > 0 || result.get("regions").size() == truth.regions().size());
    for (JsonNode region : result.get("regions")) {
      Latencies latencies = truth.regions().get(region.get("region").asText());
      if (latencies == null) {
        expect(redated > 0);
      } else {
        judgeRegion(region, latencies);
      }
    }
  }

  private void judgeMerchants(JsonNode result, ExactTally truth) {
    List<ExactTally.Count> largest = truth.top(TOP + 1);
    long least = largest.size() < TOP ? 0 : largest.get(TOP - 1).count();
    Set<String> listed = new HashSet<>();
    for (JsonNode merchant : result.get("top_merchants")) {
      String name = merchant.get("merchant").asText();
      long exact = truth.countOf(name);
      long lower = merchant.get("lower").asLong();
      long upper = merchant.get("upper").asLong();
      expect(listed.add(name) && lower <= exact + redated && exact - absent <= upper);
      topFound += exact >= least ? 1 : 0;
      countWidth = worse(countWidth, upper - lower, exact);
      countError = worse(countError, merchant.get("count").asLong() - exact, exact);
    }
    expect(absent + redated > 0 || listed.size() == Math.min(TOP, largest.size()));
    long unlistedUpper = result.get("unlisted_upper").asLong();
    expect(
        largest.stream()
            .allMatch(m -> listed.contains(m.merchant()) || m.count() - absent <= unlistedUpper));
  }

  private void judgeRegion(JsonNode region, Latencies latencies) {
    long size = latencies.size();
    long claimed = region.get("events").asLong();
    expect(size - absent <= claimed && claimed <= size + redated);
    expect(region.get("percentiles").size() >= PERCENTILES);
    for (JsonNode percentile : region.get("percentiles")) {
      BigDecimal q = percentile.get("q").decimalValue();
      long rank = rankOf(q, claimed);
      long lower = percentile.get("lower_us").asLong();
      long upper = percentile.get("upper_us").asLong();
      // Each absent event can have pushed the value up by a rank, and each redated one down.
      long highest = rank + Math.max(0, absent);
      long lowest = Math.min(size, rank - redated);
      expect(
          (highest > size || lower <= latencies.smallest(highest))
              && (lowest < 1 || latencies.smallest(lowest) <= upper));
      long exact = latencies.smallest(rankOf(q, size));
      latencyWidth = worse(latencyWidth, upper - lower, exact);
      latencyError = worse(latencyError, percentile.get("value_us").asLong() - exact, exact);
    }
  }

  private void expect(boolean holds) {
    bounds++;
    broken += holds ? 0 : 1;
  }

  private static long rankOf(BigDecimal q, long size) {
    return q.multiply(BigDecimal.valueOf(size)).setScale(0, RoundingMode.CEILING).longValue();
  }

  private static double worse(double soFar, long difference, long exact) {
    return Math.max(soFar, Math.abs(difference) / (double) Math.max(1, exact));
  }
}
