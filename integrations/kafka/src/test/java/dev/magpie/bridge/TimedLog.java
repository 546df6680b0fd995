package dev.magpie.bridge;

import java.util.Optional;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;

/** Each partition has 1,000 records, and a record's time is its offset plus {@code aheadMs}. */
record TimedLog(long aheadMs) implements LogOffsets {
  static final int EPOCH = 3;

  static ListOffsetsResultInfo endAt(long offset) {
    return new ListOffsetsResultInfo(offset, -1, Optional.of(EPOCH));
  }

  @Override
  public ListOffsetsResultInfo endOf(TopicPartition partition) {
    return endAt(1000);
  }

  @Override
  public ListOffsetsResultInfo firstSince(TopicPartition partition, long timeMs) {
    long offset = Math.max(0, timeMs - aheadMs);
    return new ListOffsetsResultInfo(offset, offset + aheadMs, Optional.of(EPOCH));
  }
}
