package dev.magpie.server.group.window;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.CodedEvents;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the regions of a batch that fail a test. A listed region that has passed is known by its
 * rank from then on, since a lookup by name misses the cache three times. Not thread-safe.
 */
public final class RegionSieve {
  private final Predicate<String> test;
  private final Map<Long, BitSet> passedByList = new HashMap<>();

  /** A region that passes the test must go on passing for as long as this is used. */
  public RegionSieve(Predicate<String> test) {
    this.test = test;
  }

  /** The batch must be bound to its list. */
  public List<String> failing(Batch batch) {
    BitSet passed = passedByList.computeIfAbsent(batch.listId(), id -> new BitSet());
    CodedEvents coded = batch.coded();
    List<String> names = batch.regions();
    List<String> failing = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      int rank = coded == null ? -1 : coded.regionRank(i);
      boolean passes = (rank >= 0 && passed.get(rank)) || test.test(names.get(i));
      if (!passes) {
        failing.add(names.get(i));
      } else if (rank >= 0) {
        passed.set(rank);
      }
    }
    return failing;
  }
}
