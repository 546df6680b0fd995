package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Keeps commits small. A broker writes each as one batch, which by default may have 1 MB. */
final class Commits {
  static final int MOST_BYTES = 256 << 10;

  /** More than a record of an offset takes beside its texts. */
  private static final int BYTES_EACH = 64;

  private Commits() {}

  /** Partitions are independent, so nothing rests on their being in one commit. */
  static List<Map<TopicPartition, OffsetAndMetadata>> split(
      String group, Map<TopicPartition, OffsetAndMetadata> marks) {
    List<Map<TopicPartition, OffsetAndMetadata>> commits = new ArrayList<>();
    int roomBytes = 0;
    for (Map.Entry<TopicPartition, OffsetAndMetadata> mark : marks.entrySet()) {
      String texts = group + mark.getKey().topic() + mark.getValue().metadata();
      int bytes = BYTES_EACH + texts.getBytes(UTF_8).length;
      if (bytes > roomBytes) {
        commits.add(new HashMap<>());
        roomBytes = MOST_BYTES;
      }
      commits.get(commits.size() - 1).put(mark.getKey(), mark.getValue());
      roomBytes -= bytes;
    }
    return commits;
  }
}
