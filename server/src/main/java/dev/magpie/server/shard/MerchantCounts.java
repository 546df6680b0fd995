package dev.magpie.server.shard;

import dev.magpie.protocol.Layout;
import dev.magpie.server.shard.entry.Dictionary;
import dev.magpie.server.shard.entry.Events;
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

  private final Layout layout;
  // By shard, from the group's first.
  private final CountQueue[] queues;

  // What waits is all of this dictionary, and of the row that begins at this shard.
  private @Nullable Dictionary names;
  private int rowStart;
  private int events;
  // By number; and the numbers whose count is not zero, in order of arrival.
  private int[] counts = NONE;
  private int[] listed = NONE;
  private int listedCount;
  // The length of the first so many of those names.
  private int measuredCount;
  private long measuredBytes;

  MerchantCounts(Layout layout, ShardRecorder[] shards) {
    this.layout = layout;
    queues = Arrays.stream(shards).map(ShardRecorder::newCountQueue).toArray(CountQueue[]::new);
  }

  /** Counts the merchants in {@code [from, to)}, for the row that begins at this shard. */
  @SuppressWarnings("ReferenceEquality")
  void add(Dictionary dictionary, int row, Events source, int from, int to) {
    int[] merchants = source.merchants;
    int[] isFirst = source.spareInts;
    if (dictionary != names || row != rowStart || events >= MOST_WAITING_EVENTS) {
      handOver();
      names = dictionary;
      rowStart = row;
    }
    if (counts.length < dictionary.size()) {
      counts = Arrays.copyOf(counts, Math.max(dictionary.size(), dictionary.room()));
      listed = Arrays.copyOf(listed, counts.length + 1);
    }
    events += to - from;
    // Whether it is a merchant's first event is too random to branch on. And in one loop, each read
    // of a count would wait to learn where the write before it goes.
    int[] byNumber = counts;
    for (int i = from; i < to; i++) {
      isFirst[i] = (byNumber[merchants[i]]++ - 1) >>> 31;
    }
    int end = listedCount;
    for (int i = from; i < to; i++) {
      listed[end] = merchants[i];
      end += isFirst[i];
    }
    listedCount = end;
  }

  /** Gives what waits to the shards. From then on, nothing here needs the dictionary. */
  void handOver() {
    Dictionary known = names;
    for (int i = 0; known != null && i < listedCount; i++) {
      int merchant = listed[i];
      int offset = known.offsetOf(merchant);
      int length = known.lengthOf(merchant);
      queues[rowStart + layout.columnOf(known.bytes(), offset, length)].add(
          known.bytes(), offset, length, counts[merchant]);
      counts[merchant] = 0;
    }
    names = null;
    events = 0;
    listedCount = 0;
    measuredCount = 0;
    measuredBytes = 0;
  }

  /** Brings the tables up to date with what was handed over, and gives up what memory it can. */
  void release() {
    Arrays.stream(queues).forEach(CountQueue::release);
    if (listedCount == 0) {
      counts = NONE;
      listed = NONE;
    }
  }

  int waitingEvents() {
    return events;
  }

  /** The most that the counts which wait will add to the shards. */
  long waitingBytes() {
    for (Dictionary known = names; known != null && measuredCount < listedCount; ) {
      measuredBytes += known.lengthOf(listed[measuredCount++]);
    }
    return WindowCharge.bytesForKeys(listedCount, measuredBytes);
  }

  /** The arrays that go by number, and so grow with the dictionary. */
  long heapBytes() {
    return (long) Integer.BYTES * (counts.length + listed.length);
  }
}
