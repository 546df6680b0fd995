package dev.magpie.lab.verify;

import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a breakdown to the saved events, which it filters and splits by itself, one at a time. Not
 * thread-safe.
 */
public final class BreakdownChecker {
  private static final int MAX_VIOLATIONS = 20;

  /** One row's events. Only a listed row needs its latencies and sums. */
  private static final class Truth {
    final Latencies latencies = new Latencies();
    final Map<String, BigInteger> sums = new HashMap<>();
    final Map<String, BigInteger> failedSums = new HashMap<>();
    long failed;
  }

  private final Layout layout;
  private final Map<String, Set<String>> where;
  private final BreakdownAnswer answer;
  private final Map<Map<String, String>, Truth> listed = new HashMap<>();
  private final Map<Map<String, String>, Long> unlisted = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private long events;
  private double widestCount;
  private double widestLatency;

  public BreakdownChecker(Layout layout, Map<String, Set<String>> where, BreakdownAnswer answer) {
    this.layout = layout;
    this.where = where;
    this.answer = answer;
    for (BreakdownAnswer.Row row : answer.rows()) {
      require(listed.put(row.labels(), new Truth()) == null, row.labels() + " is listed twice");
    }
  }

  /** Whether the answer speaks of any of this group's shards in this window. */
  public boolean includes(long window, int group) {
    return answer.missing().stream().noneMatch(run -> lacks(run, window, group));
  }

  private boolean lacks(Rollup.Missing run, long window, int group) {
    return run.from() <= window
        && window <= run.to()
        && (run.whole() || run.shards().contains(layout.firstShardOf(group)));
  }

  /** Takes those of a batch's events that count in this window. */
  public void add(long window, SavedBatch saved) {
    String source = saved.batch().id().source();
    for (Batch.Cursor cursor = saved.batch().cursor(); cursor.next(); ) {
      if (saved.open().place(layout.windowOf(cursor.timeMs())) == window) {
        add(source, cursor.event());
      }
    }
  }

  /** Takes an event of the windows and shards that the answer includes. */
  public void add(String source, Event event) {
    for (Map.Entry<String, Set<String>> condition : where.entrySet()) {
      String value = valueOf(condition.getKey(), source, event);
      if (value == null || !condition.getValue().contains(value)) {
        return;
      }
    }
    Map<String, String> values = new TreeMap<>();
    for (String key : answer.by()) {
      values.compute(key, (same, none) -> valueOf(key, source, event));
    }
    if (values.isEmpty() && !answer.by().isEmpty()) {
      return;
    }
    events++;
    Truth row = listed.get(values);
    if (row == null) {
      unlisted.merge(values, 1L, Long::sum);
      return;
    }
    row.latencies.add(event.latencyUs());
    row.failed += event.failed() ? 1 : 0;
    if (event.amount() != null) {
      BigInteger amount = BigInteger.valueOf(event.amount());
      String unit = event.unit();
      row.sums.merge(unit, amount, BigInteger::add);
      row.failedSums.merge(unit, event.failed() ? amount : BigInteger.ZERO, BigInteger::add);
    }
  }

  private static @Nullable String valueOf(String key, String source, Event event) {
    return switch (key) {
      case "source" -> source;
      case "region" -> event.region();
      case "merchant" -> event.merchant();
      default -> event.labels().get(key);
    };
  }

  /** Its {@code certain} is the number of rows whose counts are exact. Call it once, at the end. */
  public Verdict verdict() {
    check("all rows", "events", new Bounds(answer.events(), answer.eventsUpper()), events);
    answer.rows().forEach(row -> check(row, Objects.requireNonNull(listed.get(row.labels()))));
    unlisted.forEach(
        (values, count) ->
            require(
                count <= answer.unlistedUpper(),
                "%s is not listed, and has %d events, above %d"
                    .formatted(values, count, answer.unlistedUpper())));
    long exact =
        answer.rows().stream().filter(row -> row.events().lower() == row.events().upper()).count();
    return new Verdict(
        answer.from(),
        answer.missing().isEmpty(),
        events,
        violations,
        (int) exact,
        widestCount,
        widestLatency);
  }

  private void check(BreakdownAnswer.Row row, Truth truth) {
    String name = row.labels().toString();
    long count = truth.latencies.size();
    check(name, "events", row.events(), count);
    check(name, "failed events", row.failedEvents(), truth.failed);
    require(count > 0, name + " is listed, and has no events");
    require(
        row.percentiles().stream()
            .map(WindowResult.Percentile::q)
            .toList()
            .containsAll(WindowResult.QUANTILES),
        name + " lacks a percentile");
    if (count > 0) {
      widestCount =
          Math.max(widestCount, (double) (row.events().upper() - row.events().lower()) / count);
      row.percentiles().forEach(claim -> check(name, claim, truth.latencies));
    }
    Map<String, BigInteger> otherUnits = new HashMap<>(truth.sums);
    for (Amounts claim : row.amounts()) {
      otherUnits.remove(claim.unit());
      check(name, "a sum of " + claim.unit(), claim.sum(), truth.sums.get(claim.unit()));
      check(
          name,
          "a failed sum of " + claim.unit(),
          claim.failedSum(),
          truth.failedSums.get(claim.unit()));
    }
    otherUnits.forEach(
        (unit, sum) ->
            require(
                sum.compareTo(row.unlistedUnitUpper()) <= 0,
                "%s does not list its sum of %s %s".formatted(name, sum, unit)));
  }

  private void check(String name, String what, Bounds claim, long truth) {
    require(
        claim.contains(truth),
        "%s has %d %s, outside [%d, %d]"
            .formatted(name, truth, what, claim.lower(), claim.upper()));
  }

  private void check(String name, String what, Amounts.Sum claim, @Nullable BigInteger truth) {
    require(
        truth != null && claim.contains(truth),
        "%s has %s of %s, outside [%s, %s]"
            .formatted(name, what, truth, claim.lower(), claim.upper()));
  }

  private void check(String name, WindowResult.Percentile claim, Latencies latencies) {
    long rank =
        BigDecimal.valueOf(claim.q())
            .multiply(BigDecimal.valueOf(latencies.size()))
            .setScale(0, RoundingMode.CEILING)
            .longValueExact();
    long truth = latencies.smallest(rank);
    require(
        claim.lowerUs() <= Math.min(truth, claim.valueUs())
            && Math.max(truth, claim.valueUs()) <= claim.upperUs(),
        "%s has %d us at q = %s, and claims %s".formatted(name, truth, claim.q(), claim));
    widestLatency =
        Math.max(widestLatency, (double) (claim.upperUs() - claim.lowerUs()) / Math.max(1, truth));
  }

  private void require(boolean holds, String otherwise) {
    if (!holds && violations.size() < MAX_VIOLATIONS) {
      violations.add(otherwise);
    }
  }
}
