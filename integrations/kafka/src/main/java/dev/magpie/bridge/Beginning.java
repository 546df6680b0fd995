package dev.magpie.bridge;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where a consumer group began to read its topic.
 *
 * @param timeMs the partitions that the topic had then begin with their first record of this time.
 *     With 0, they begin with the first that they still have
 * @param partitions how many those were. A later one holds no history, and begins at offset 0: the
 *     times of its records are their producers', and may be older than the partition itself
 * @param historyEnd in the mark of a partition that began by that time, its end offset back then.
 *     One record that is dated ahead makes a partition begin early, before many older ones
 * @param aheadMs a record below that end with this time or a later one is history too, and was
 *     dated ahead. With 0, none is
 * @param reader in the mark of a partition that began without an offset, the name of that
 *     beginning; see {@link FeedClaims}
 */
record Beginning(
    long timeMs, int partitions, long historyEnd, long aheadMs, @Nullable String reader) {
  /** Of a group that has offsets but no note of it. Any other partition may have been added. */
  static final Beginning UNKNOWN = new Beginning(0, 0, 0, 0);

  Beginning(long timeMs, int partitions, long historyEnd, long aheadMs) {
    this(timeMs, partitions, historyEnd, aheadMs, null);
  }

  Beginning withReader(String name) {
    return new Beginning(timeMs, partitions, historyEnd, aheadMs, name);
  }

  /** Passes over only what both pass over. */
  Beginning earliest(Beginning other) {
    return new Beginning(
        Math.min(timeMs, other.timeMs), Math.min(partitions, other.partitions), 0, 0);
  }

  Beginning withHistory(long end, long aheadFromMs) {
    return new Beginning(timeMs, partitions, end, aheadFromMs, reader);
  }

  boolean precedes(int partition) {
    return partition >= partitions;
  }

  boolean passesOver(ConsumerRecord<?, ?> record) {
    return record.offset() < historyEnd
        && (record.timestamp() < timeMs || (aheadMs != 0 && record.timestamp() >= aheadMs));
  }
}
