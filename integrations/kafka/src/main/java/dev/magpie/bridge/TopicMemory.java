package dev.magpie.bridge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What a bridge knows of its topic from one {@link Membership} to the next. Not thread-safe. */
final class TopicMemory {
  private final String idAtStart;
  private final Map<TopicPartition, ListOffsetsResultInfo> endsAtStart;
  private final long endsDelayMs;
  private final Map<String, Set<TopicPartition>> committedById = new HashMap<>();

  TopicMemory() {
    this("", Map.of(), 0);
  }

  TopicMemory(
      String idAtStart, Map<TopicPartition, ListOffsetsResultInfo> endsAtStart, long endsDelayMs) {
    this.idAtStart = idAtStart;
    this.endsAtStart = endsAtStart;
    this.endsDelayMs = endsDelayMs;
  }

  /** How long after this bridge's start Kafka had told the ends. */
  long endsDelayMs() {
    return endsDelayMs;
  }

  /**
   * Where the partition ended just after this bridge started, which no producer's clock can move.
   * Null if that is not known, or the topic has been made anew since.
   */
  @Nullable ListOffsetsResultInfo endAtStart(TopicPartition partition, String currentId) {
    return currentId.equals(idAtStart) ? endsAtStart.get(partition) : null;
  }

  void noteCommitted(TopicPartition partition, String id) {
    if (!id.isEmpty()) {
      committedById.computeIfAbsent(id, first -> new HashSet<>()).add(partition);
    }
  }

  /** The group has an offset for each of these for as long as the topic with this id exists. */
  Set<TopicPartition> committedIn(String id) {
    return Set.copyOf(committedById.getOrDefault(id, Set.of()));
  }
}
