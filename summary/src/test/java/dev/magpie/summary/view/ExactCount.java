package dev.magpie.summary.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.view.Breakdown.SumBounds;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Answers a question from the events themselves, and judges a breakdown by that. */
final class ExactCount {
  static final double[] QS = {0, 0.01, 0.5, 0.99, 1};
  private static final int[] PERCENTS = {0, 1, 50, 99, 100};

  private final View view;
  private final boolean exact;

  private ExactCount(View view, boolean exact) {
    this.view = view;
    this.exact = exact;
  }

  /** If it must be {@code exact}, no interval may have any width, but those of percentiles. */
  static void check(
      Breakdown answer, View view, Selection question, List<Request> events, boolean exact) {
    new ExactCount(view, exact).check(answer, rowsOf(question, events));
  }

  static Map<Map<String, String>, List<Request>> rowsOf(Selection question, List<Request> events) {
    Map<Map<String, String>, List<Request>> rows = new HashMap<>();
    for (Request event : events) {
      Map<String, String> labels = new HashMap<>();
      question.by().forEach(key -> labels.compute(key, (k, none) -> event.valueOf(k)));
      if ((question.by().isEmpty() || !labels.isEmpty())
          && question.where().entrySet().stream()
              .allMatch(where -> where.getValue().contains(event.valueOf(where.getKey())))) {
        rows.computeIfAbsent(labels, key -> new ArrayList<>()).add(event);
      }
    }
    return rows;
  }

  private void check(Breakdown answer, Map<Map<String, String>, List<Request>> truth) {
    within(answer.events(), truth.values().stream().mapToLong(List::size).sum(), "all events");
    long previous = Long.MAX_VALUE;
    for (Breakdown.Row row : answer.rows()) {
      List<Request> events = truth.getOrDefault(row.labels(), List.of());
      truth.remove(row.labels());
      assertTrue(row.events().lower() >= 1 && row.events().lower() <= previous, "order");
      previous = row.events().lower();
      within(row.events(), events.size(), "events");
      within(row.failedEvents(), count(events, Request::failed), "failures");
      if (view.isObjective()) {
        Predicate<Request> slow = event -> event.latencyUs() > view.underUs();
        assertEquals(count(events, slow), row.slowEvents(), "slow events");
        assertEquals(count(events, slow.or(Request::failed)), row.badEvents(), "bad events");
      } else {
        checkPercentiles(row, events);
        checkAmounts(row, events);
      }
    }
    truth.values().forEach(rest -> assertTrue(rest.size() <= answer.unlistedUpper(), "unlisted"));
    assertTrue(!exact || answer.unlistedUpper() == 0, "exact without unlisted rows");
  }

  private void checkPercentiles(Breakdown.Row row, List<Request> events) {
    long[] sorted = events.stream().mapToLong(Request::latencyUs).sorted().toArray();
    for (int i = 0; i < QS.length; i++) {
      long truth = sorted[Math.max(1, (PERCENTS[i] * sorted.length + 99) / 100) - 1];
      Percentile stated = row.percentiles().get(i);
      assertTrue(stated.lower() <= truth && truth <= stated.upper(), "percentile");
      if (row.events().lower() == row.events().upper()) {
        assertTrue(Math.abs(stated.value() - truth) <= 0.04 * truth, "percentile within 4%");
        assertTrue(stated.upper() - stated.lower() <= stated.lower() / 16, "percentile's width");
      }
    }
  }

  private void checkAmounts(Breakdown.Row row, List<Request> events) {
    Map<String, BigInteger> sums = sumsOf(events, event -> true);
    Map<String, BigInteger> failedSums = sumsOf(events, Request::failed);
    for (Breakdown.Amounts stated : row.amounts()) {
      within(stated.sum(), sums.getOrDefault(stated.unit(), BigInteger.ZERO), "sum");
      within(
          stated.failedSum(),
          failedSums.getOrDefault(stated.unit(), BigInteger.ZERO),
          "failed sum");
      assertTrue(sums.remove(stated.unit()) != null, "a unit that no event has");
    }
    for (BigInteger sum : sums.values()) {
      assertTrue(!exact && sum.compareTo(row.unlistedUnitUpper()) <= 0, "unlisted unit");
    }
  }

  private static Map<String, BigInteger> sumsOf(List<Request> events, Predicate<Request> taken) {
    Map<String, BigInteger> sums = new HashMap<>();
    for (Request event : events) {
      if (event.unit() != null && taken.test(event)) {
        sums.merge(event.unit(), BigInteger.valueOf(event.amount()), BigInteger::add);
      }
    }
    return sums;
  }

  private static long count(List<Request> events, Predicate<Request> taken) {
    return events.stream().filter(taken).count();
  }

  private void within(CountBounds bounds, long truth, String what) {
    within(
        new SumBounds(BigInteger.valueOf(bounds.lower()), BigInteger.valueOf(bounds.upper())),
        BigInteger.valueOf(truth),
        what);
  }

  private void within(SumBounds bounds, BigInteger truth, String what) {
    assertTrue(
        bounds.lower().compareTo(truth) <= 0
            && truth.compareTo(bounds.upper()) <= 0
            && (!exact || bounds.lower().equals(bounds.upper())),
        () -> what + ": " + truth + " against " + bounds);
  }
}
