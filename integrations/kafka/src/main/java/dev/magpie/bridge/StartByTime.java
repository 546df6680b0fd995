package dev.magpie.bridge;

import java.time.Instant;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds where a partition stood when its group began. Kafka tells an end only some time after that,
 * so new records can lie below it. Every record from the offset that this logs is read, whatever
 * its date. Below that, only timestamps can tell.
 */
record StartByTime(LogOffsets log, TopicPartition partition, Beginning beginning) {
  private static final Logger LOG = LoggerFactory.getLogger(StartByTime.class);

  /** Far more than a bridge can read from one partition. */
  private static final long MAX_RECORDS_PER_MS = 1_000;

  /** With "now", Kafka told this bridge {@code endAtStart}, {@code delayMs} after its start. */
  Mark firstMark(@Nullable ListOffsetsResultInfo endAtStart, long startMs, long delayMs)
      throws InterruptedException {
    Mark mark = find(endAtStart, startMs, delayMs);
    LOG.info(
        "{} is read whole from offset {}. Below that, only its timestamp tells if a record came after {}",
        partition,
        readsAllFrom(mark),
        Instant.ofEpochMilli(beginning.timeMs()));
    return mark;
  }

  /** The offset from which a partition with this first mark has no record passed over. */
  static long readsAllFrom(Mark first) {
    Beginning own = first.beginning();
    return Math.max(first.offset(), own == null ? 0 : own.historyEnd());
  }

  private Mark find(@Nullable ListOffsetsResultInfo endAtStart, long startMs, long delayMs)
      throws InterruptedException {
    if (endAtStart == null) {
      return byDatesBelow(log.endOf(partition), 0, 0);
    }
    // The second delay is slack for the producers' clocks.
    long aheadMs = startMs + 2 * delayMs;
    boolean isFirstBridge = startMs == beginning.timeMs();
    long lowest = isFirstBridge ? endAtStart.offset() - MAX_RECORDS_PER_MS * delayMs : 0;
    if (firstSince(aheadMs, endAtStart) == endAtStart.offset()) {
      // No clock is seen to be ahead. So what follows a new record is new, whatever its date.
      return at(firstSince(beginning.timeMs(), endAtStart), lowest, endAtStart);
    }
    return isFirstBridge
        ? byDatesBelow(endAtStart, lowest, aheadMs)
        : byDatesBelow(log.endOf(partition), 0, 0);
  }

  private Mark byDatesBelow(ListOffsetsResultInfo end, long lowest, long aheadMs)
      throws InterruptedException {
    Mark mark = at(firstSince(beginning.timeMs(), end), lowest, end);
    return mark.offset() < end.offset()
        ? mark.withBeginning(beginning.withHistory(end.offset(), aheadMs))
        : mark;
  }

  /** The end is known first, so that a record that comes in between is not passed over. */
  private long firstSince(long timeMs, ListOffsetsResultInfo end) throws InterruptedException {
    long first = log.firstSince(partition, timeMs).offset();
    return first < 0 ? end.offset() : Math.min(first, end.offset());
  }

  private static Mark at(long offset, long lowest, ListOffsetsResultInfo end) {
    Mark mark = Mark.startingAt(Math.min(Math.max(offset, lowest), end.offset()));
    return end.leaderEpoch().map(mark::withLeaderEpoch).orElse(mark);
  }
}
