package dev.magpie.summary.counter;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One window at full size, counted by 256 default tables and exactly: 30 million events, from rows
 * of uneven size, with one merchant that has a fifth of the ordinary traffic.
 */
final class FullWindow {
  static final int EVENTS = 30_000_000;
  static final int SHARDS = 256;
  private static final int NAME_BYTES = 21;
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  enum Twist {
    NONE,
    /** No name shares a prefix with another, except by chance. */
    RANDOM_NAMES,
    /** The keys of the flood have 128 bytes. */
    LONG_FLOOD,
    /** Halfway through the window, other merchants take over every rank. */
    TAKEOVER,
    /** Each merchant uses the sources of one row only. */
    STICKY
  }

  /** {@code flood} is the share of events whose key was never seen before. */
  record Traffic(int merchants, double zipf, double flood, int spread, Twist twist) {}

  final List<CounterSummary> leaves = new ArrayList<>();
  private final int[] counts;

  private final Traffic traffic;
  private final long salt;
  long largestTableBytes;

  FullWindow(Traffic traffic, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    this.traffic = traffic;
    this.salt = random.nextLong();
    int hot = traffic.merchants();
    counts = new int[2 * (hot + 1)];
    double[] ranks = new double[hot];
    Arrays.setAll(ranks, rank -> Math.pow(rank + 1, -traffic.zipf()));
    accumulate(ranks);
    double[] rows = random.doubles(traffic.spread(), 0.5, 1.5).toArray();
    accumulate(rows);
    int columns = SHARDS / traffic.spread();
    CounterTable[] tables = new CounterTable[SHARDS];
    Arrays.setAll(tables, shard -> new CounterTable(CounterTable.DEFAULT_CAPACITY));

    byte[] name = new byte[CounterTable.MAX_KEY_BYTES];
    for (int event = 0; event < EVENTS; event++) {
      int merchant = counts.length + event;
      int length = traffic.twist() == Twist.LONG_FLOOD ? name.length : NAME_BYTES;
      if (random.nextDouble() >= traffic.flood()) {
        merchant = random.nextInt(5) == 0 ? hot : pick(ranks, random);
        merchant += traffic.twist() == Twist.TAKEOVER && event >= EVENTS / 2 ? hot + 1 : 0;
        length = NAME_BYTES;
        counts[merchant]++;
      }
      int place = (int) (writeName(merchant, name) >>> 40);
      int row =
          traffic.twist() == Twist.STICKY ? place / columns % rows.length : pick(rows, random);
      tables[row * columns + place % columns].add(name, 0, length);
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      largestTableBytes = Math.max(largestTableBytes, tables[shard].memoryBytes());
      leaves.add(tables[shard].summarize(shard % columns, columns, CounterTable.DEFAULT_KEEP));
    }
  }

  /** Folds sixteen groups of sixteen consecutive shards, as a cluster does. */
  CounterSummary fold(int keep) {
    List<CounterSummary> groups = new ArrayList<>();
    for (int from = 0; from < SHARDS; from += 16) {
      groups.add(CounterSummary.merge(leaves.subList(from, from + 16), keep));
    }
    return CounterSummary.merge(groups, keep);
  }

  /** The exact counts of all but the flood, whose keys were each seen once. */
  Truth truth() {
    Truth truth = new Truth();
    byte[] name = new byte[NAME_BYTES];
    for (int merchant = 0; merchant < counts.length; merchant++) {
      if (counts[merchant] > 0) {
        writeName(merchant, name);
        truth.add(Fixtures.text(name), counts[merchant]);
      }
    }
    return truth;
  }

  /** Returns the random bits that the name spells, which differ for each merchant. */
  private long writeName(int merchant, byte[] name) {
    long bits = new SplittableRandom(salt + merchant).nextLong();
    for (int i = 0; i < 5; i++) {
      name[i] =
          traffic.twist() == Twist.RANDOM_NAMES
              ? (byte) (bits >>> (8 * i))
              : (byte) "acct_".charAt(i);
    }
    for (int i = 0; i < 16; i++) {
      name[5 + i] = DIGITS[(int) (bits >>> (4 * i)) & 15];
    }
    return bits;
  }

  private static void accumulate(double[] weights) {
    for (int i = 1; i < weights.length; i++) {
      weights[i] += weights[i - 1];
    }
  }

  private static int pick(double[] cumulative, SplittableRandom random) {
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return found < 0 ? -found - 1 : found;
  }
}
