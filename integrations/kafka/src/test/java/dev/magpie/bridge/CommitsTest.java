package dev.magpie.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitsTest {
  private static final int MARK_BYTES = 1000;

  @ParameterizedTest
  @CsvSource({"1, 1", "200, 1", "2400, 10"})
  void eachMarkIsInOneCommitThatABrokerTakes(int partitions, int commits) {
    Map<TopicPartition, OffsetAndMetadata> marks = new HashMap<>();
    for (int i = 0; i < partitions; i++) {
      marks.put(new TopicPartition("t", i), new OffsetAndMetadata(i, "x".repeat(MARK_BYTES)));
    }

    List<Map<TopicPartition, OffsetAndMetadata>> split = Commits.split("g", marks);

    assertThat(split)
        .hasSize(commits)
        .allMatch(some -> some.size() * MARK_BYTES < Commits.MOST_BYTES);
    assertThat(split.stream().flatMap(some -> some.entrySet().stream()))
        .containsExactlyInAnyOrderElementsOf(marks.entrySet());
  }
}
