package dev.magpie.lab.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Suspect;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The truth about a result's suspects, by the limits that the result states. Not thread-safe. */
final class SuspectTally {
  /** The bad events of one kind. */
  private static final class Bad {
    final Map<String, Long> bySource = new HashMap<>();
    final NameCounts byMerchant = new NameCounts();
    long total;

    void add(String source, byte[] merchant, int offset, int length) {
      bySource.merge(source, 1L, Long::sum);
      byMerchant.add(merchant, offset, length, 1);
      total++;
    }

    void addAll(Bad other) {
      other.bySource.forEach((source, count) -> bySource.merge(source, count, Long::sum));
      other.byMerchant.forEach(byMerchant::add);
      total += other.total;
    }
  }

  private final Map<String, Long> slowUs = new HashMap<>();
  private final Map<String, Long> eventsBySource = new HashMap<>();
  private final Bad slow = new Bad();
  private final Bad failed = new Bad();

  /** For the sum of others. */
  SuspectTally() {}

  SuspectTally(WindowResult result) {
    for (WindowResult.Region region : result.regions()) {
      if (region.slowUs() != null) {
        slowUs.put(region.region(), region.slowUs());
      }
    }
  }

  void add(Batch batch, Batch.Cursor event) {
    String source = batch.id().source();
    for (Bad bad : count(source, event.region(), event.latencyUs(), event.failed())) {
      bad.add(source, batch.bytes(), event.merchantOffset(), event.merchantLength());
    }
  }

  void add(String source, Event event) {
    for (Bad bad : count(source, event.region(), event.latencyUs(), event.failed())) {
      byte[] merchant = event.merchant().getBytes(UTF_8);
      bad.add(source, merchant, 0, merchant.length);
    }
  }

  /** Counts an event for its source, and gives the kinds of which it is a bad one. */
  private List<Bad> count(String source, String region, long latencyUs, boolean hasFailed) {
    eventsBySource.merge(source, 1L, Long::sum);
    if (latencyUs > slowUs.getOrDefault(region, Long.MAX_VALUE)) {
      return hasFailed ? List.of(slow, failed) : List.of(slow);
    }
    return hasFailed ? List.of(failed) : List.of();
  }

  SuspectTally addAll(SuspectTally other) {
    other.eventsBySource.forEach((source, count) -> eventsBySource.merge(source, count, Long::sum));
    slow.addAll(other.slow);
    failed.addAll(other.failed);
    return this;
  }

  /** What is wrong with these claims. */
  List<String> violationsOf(
      List<Suspect> suspects, long events, ToLongFunction<String> eventsOfMerchant) {
    List<String> violations = new ArrayList<>();
    long previous = Long.MAX_VALUE;
    for (Suspect suspect : suspects) {
      Bad bad = Map.of(Suspect.SLOW, slow, Suspect.FAILED, failed).get(suspect.kind());
      boolean isSource = suspect.source() != null;
      if (bad == null || isSource == (suspect.merchant() != null)) {
        violations.add(suspect + " is not a slow or failing source or merchant");
        continue;
      }
      String name = suspect.name();
      long count = isSource ? bad.bySource.getOrDefault(name, 0L) : bad.byMerchant.countOf(name);
      long all =
          isSource ? eventsBySource.getOrDefault(name, 0L) : eventsOfMerchant.applyAsLong(name);
      boolean ratioHolds =
          product(count, events, 1).compareTo(product(suspect.atLeastTimes(), bad.total, all)) >= 0;
      if (count == 0
          || count < suspect.lower()
          || count > suspect.upper()
          || all > suspect.eventsUpper()
          || !ratioHolds) {
        violations.add(
            "%s has %d such events in %d, and the window %d in %d"
                .formatted(suspect, count, all, bad.total, events));
      }
      if (suspect.atLeastTimes() > previous) {
        violations.add("the suspect " + name + " is listed after a lesser one");
      }
      previous = suspect.atLeastTimes();
    }
    return violations;
  }

  private static BigInteger product(long a, long b, long c) {
    return BigInteger.valueOf(a).multiply(BigInteger.valueOf(b)).multiply(BigInteger.valueOf(c));
  }
}
