package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Says which window, shard and group an event belongs to. It is fixed for a cluster's life and has
 * no state, so a retry always reaches the same shard.
 *
 * <p>The shards form {@code spread} rows. The source picks the row and the merchant the column, so
 * a merchant lives in {@code spread} shards. A group is a run of shards that share a log and an
 * owner; when a row lies within one group, a batch is never split.
 */
public record Layout(long windowMs, int shards, int spread, int groups) {
  public static final int MAX_SHARDS = 4096;
  public static final long MIN_WINDOW_MS = 100;

  // Saved logs depend on this function: it must never change.
  private static final Hasher64 HASH = Hashing.komihash5_0();

  public Layout {
    require(windowMs >= MIN_WINDOW_MS, "window must be at least " + MIN_WINDOW_MS + "ms");
    require(shards >= 1 && shards <= MAX_SHARDS, "shards must lie between 1 and " + MAX_SHARDS);
    require(spread >= 1 && shards % spread == 0, "spread must divide the number of shards");
    require(groups >= 1 && groups <= shards, "groups must lie between 1 and the number of shards");
  }

  /** With the default number of groups. */
  public static Layout of(long windowMs, int shards, int spread) {
    return new Layout(windowMs, shards, spread, Math.min(16, shards));
  }

  /** 16, or the largest spread below it that divides the number of shards. */
  public static int defaultSpread(int shards) {
    int spread = 16;
    while (shards % spread != 0) {
      spread--;
    }
    return spread;
  }

  public long windowOf(long timeMs) {
    return Math.floorDiv(timeMs, windowMs);
  }

  public long startOf(long window) {
    return window * windowMs;
  }

  /** The first instant that is not in the window. */
  public long endOf(long window) {
    return startOf(window + 1);
  }

  /** With more machines than this, some own one group and others two, so they add little. */
  public int suitedMachines() {
    return Math.max(1, groups / 2);
  }

  public int columns() {
    return shards / spread;
  }

  /** The first shard of the source's row. Add a {@link #columnOf column} to get a shard. */
  public int rowStartOf(String source) {
    return rowStartOf(hashOf(source));
  }

  public int rowStartOf(long sourceHash) {
    return bucket(sourceHash, spread) * columns();
  }

  public static long hashOf(String source) {
    return HASH.hashBytesToLong(source.getBytes(UTF_8));
  }

  /** Whether the row that begins at this shard lies in several groups. */
  public boolean spansGroups(int rowStart) {
    return groupOf(rowStart) != groupOf(rowStart + columns() - 1);
  }

  public int columnOf(byte[] merchant, int offset, int length) {
    return shards == spread ? 0 : bucket(HASH.hashBytesToLong(merchant, offset, length), columns());
  }

  public int shardOf(String source, String merchant) {
    byte[] name = merchant.getBytes(UTF_8);
    return rowStartOf(source) + columnOf(name, 0, name.length);
  }

  public int groupOf(int shard) {
    return shard * groups / shards;
  }

  /** Group {@code g} holds the shards in {@code [firstShardOf(g), firstShardOf(g + 1))}. */
  public int firstShardOf(int group) {
    return (group * shards + groups - 1) / groups;
  }

  private static int bucket(long hash, int buckets) {
    int value = (int) (hash >>> 33);
    return (buckets & (buckets - 1)) == 0 ? value & (buckets - 1) : value % buckets;
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }

  /** How many groups share a source's events. All of them hear of the whole batch. */
  public int groupsOf(String source) {
    int rowStart = rowStartOf(source);
    return groupOf(rowStart + columns() - 1) - groupOf(rowStart) + 1;
  }
}
