package dev.magpie.lab.verify;

import dev.magpie.protocol.Batch;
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

    void add(Batch batch, Batch.Cursor event) {
      bySource.merge(batch.id().source(), 1L, Long::sum);
      byMerchant.add(batch.bytes(), event.merchantOffset(), event.merchantLength(), 1);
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
    eventsBySource.merge(batch.id().source(), 1L, Long::sum);
    if (event.latencyUs() > slowUs.getOrDefault(event.region(), Long.MAX_VALUE)) {
      slow.add(batch, event);
    }
    if (event.failed()) {
      failed.add(batch, event);
    }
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
