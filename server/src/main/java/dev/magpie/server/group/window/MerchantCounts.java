package dev.magpie.server.group.window;

import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.Layout;
import dev.magpie.server.group.entry.BatchCursor;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.counter.CountQueue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts one window's events by their merchants' numbers in a {@link Dictionary}. The counts wait
 * here until the dictionary's run ends, so a name is routed to its shard and found in that shard's
 * table once for a run, and not for each event. When that happens depends on the log alone, since
 * it can change the tables. Not thread-safe.
 */
final class MerchantCounts {
  private static final int[] NONE = {};

  /** No count can overflow if they are handed over after so many events. */
  private static final int MOST_WAITING_EVENTS = 1 << 30;

  private static final int COUNTS_PER_LINE = 16;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch, and drops a read that goes nowhere.
  private int fetched;

  private final Layout layout;
  // By shard, from the group's first.
  private final CountQueue[] queues;
  // With several, one merchant's events go to several shards, so no count waits beyond its batch.
  private final boolean hasOneRow;

  // What waits is all of this dictionary, and of the row that begins at this shard.
  private @Nullable Dictionary names;
  private int rowStart;
  // Invariant: the sum of the counts, which go by number.
  private int events;
  private int[] counts = NONE;

  MerchantCounts(Layout layout, int firstShard, ShardRecorder[] shards) {
    this.layout = layout;
    queues = Arrays.stream(shards).map(ShardRecorder::newCountQueue).toArray(CountQueue[]::new);
    hasOneRow = firstShard % layout.columns() + shards.length <= layout.columns();
  }

  /** To be called before so many events of an entry that the dictionary has just taken. */
  @SuppressWarnings("ReferenceEquality")
  void turnTo(Dictionary dictionary, long coming) {
    if (dictionary != names || events >= MOST_WAITING_EVENTS) {
      handOver();
      names = dictionary;
    }
    if (counts.length < dictionary.size()) {
      counts = Arrays.copyOf(counts, Math.max(dictionary.size(), dictionary.room()));
    }
    if (coming > dictionary.size() / COUNTS_PER_LINE) {
      // The counts have left the cache since the last entry, and increments miss it one by one.
      int sum = 0;
      for (int i = 0; i < dictionary.size(); i += COUNTS_PER_LINE) {
        sum += counts[i];
      }
      fetched = sum;
    }
  }

  /** Counts the merchants in {@code [from, to)}, for the row that begins at this shard. */
  void add(int row, BatchCursor batch, int from, int to) {
    rowStart = row;
    events += to - from;
    batch.countMerchants(from, to, counts);
    for (int event = from; !hasOneRow && events > 0; event++) {
      handOver(requireNonNull(names), batch.merchantOf(event));
    }
  }

  /** Gives what waits to the shards. From then on, nothing here needs the dictionary. */
  void handOver() {
    for (int merchant = 0; events > 0; merchant++) {
      handOver(requireNonNull(names), merchant);
    }
    names = null;
  }

  private void handOver(Dictionary known, int merchant) {
    int count = counts[merchant];
    if (count > 0) {
      int offset = known.offsetOf(merchant);
      int length = known.lengthOf(merchant);
      queues[rowStart + layout.columnOf(known.bytes(), offset, length)].add(
          known.bytes(), offset, length, count);
      counts[merchant] = 0;
      events -= count;
    }
  }

  /** Brings the tables up to date with what was handed over, and gives up what memory it can. */
  void release() {
    Arrays.stream(queues).forEach(CountQueue::release);
    if (events == 0) {
      counts = NONE;
    }
  }

  int waitingEvents() {
    return events;
  }

  /** The most that the counts which wait will add to the shards. */
  long waitingBytes() {
    int merchants = 0;
    long nameBytes = 0;
    for (int merchant = 0, left = events; left > 0; left -= counts[merchant++]) {
      if (counts[merchant] > 0) {
        merchants++;
        nameBytes += requireNonNull(names).lengthOf(merchant);
      }
    }
    return WindowCharge.bytesForKeys(merchants, nameBytes);
  }

  /** The array that goes by number, and so grows with the dictionary. */
  long heapBytes() {
    return (long) Integer.BYTES * counts.length;
  }
}
