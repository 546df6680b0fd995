package dev.magpie.bridge;

import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;

/**
 * What a partition holds when a group first starts.
 *
 * @param first its first record with a timestamp, or the offset -1
 */
record History(long startOffset, long endOffset, ListOffsetsResultInfo first) {
  /** A topic this young has a backlog, as after a restart of the bridge, but no history. */
  static final long YOUNG_MS = 60_000;

  /** False only if the partition is empty, or its first record shows that it is young. */
  boolean mayExistAt(long nowMs) {
    return startOffset < endOffset
        && (first.offset() < 0 || Math.abs(nowMs - first.timestamp()) > YOUNG_MS);
  }
}
