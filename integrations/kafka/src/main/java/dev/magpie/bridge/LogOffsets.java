package dev.magpie.bridge;

import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds offsets in the whole of a partition. The bridge's consumer cannot: to a reader of committed
 * records, a partition ends where its oldest open transaction begins.
 */
interface LogOffsets {
  ListOffsetsResultInfo endOf(TopicPartition partition) throws InterruptedException;

  /** The first record with this time or a later one. Its offset is negative if there is none. */
  ListOffsetsResultInfo firstSince(TopicPartition partition, long timeMs)
      throws InterruptedException;
}
