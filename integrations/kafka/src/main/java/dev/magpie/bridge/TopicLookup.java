package dev.magpie.bridge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.jspecify.annotations.Nullable;

/**
 * Asks Kafka for the topic's offsets and id. A topic that is deleted and made anew has another id,
 * and a consumer does not tell: it goes on in the new topic at the old one's offsets.
 */
final class TopicLookup implements LogOffsets, AutoCloseable {
  private static final int PATIENCE_MS = 15_000;

  private final Admin admin;
  private final String topic;

  TopicLookup(BridgeSettings settings) {
    admin = Admin.create(settings.forAdmin());
    topic = settings.topic();
  }

  /**
   * The id of the topic that this consumer reads. Any broker may be behind, so the consumer and a
   * broker that is asked now must agree, or this throws a retriable exception.
   */
  String idReadBy(KafkaConsumer<?, ?> consumer) throws InterruptedException {
    String id = idOf(topic);
    if (!id.equals(textOf(metadataOf(consumer).topicIds().get(topic)))) {
      throw new UnknownTopicIdException(
          topic + " was made anew, or Kafka's brokers disagree on which topic has that name");
    }
    return id;
  }

  /** Never from a cache. Empty if the brokers are older than Kafka 2.8, which brought the ids. */
  String idOf(String name) throws InterruptedException {
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(PATIENCE_MS);
    return textOf(
        requireNonNull(
                await(admin.describeTopics(List.of(name), options).allTopicNames()).get(name))
            .topicId());
  }

  @Override
  public ListOffsetsResultInfo endOf(TopicPartition partition) throws InterruptedException {
    return requireNonNull(find(Set.of(partition), OffsetSpec.latest()).get(partition));
  }

  @Override
  public ListOffsetsResultInfo firstSince(TopicPartition partition, long timeMs)
      throws InterruptedException {
    return requireNonNull(find(Set.of(partition), OffsetSpec.forTimestamp(timeMs)).get(partition));
  }

  boolean mayHaveHistory(Set<TopicPartition> partitions) throws InterruptedException {
    // The ends come first, so that a record that comes in between is not taken for an undated one.
    Map<TopicPartition, ListOffsetsResultInfo> ends = find(partitions, OffsetSpec.latest());
    Map<TopicPartition, ListOffsetsResultInfo> starts = find(partitions, OffsetSpec.earliest());
    Map<TopicPartition, ListOffsetsResultInfo> firsts =
        find(partitions, OffsetSpec.forTimestamp(0));
    return partitions.stream()
        .map(
            each ->
                new History(
                    requireNonNull(starts.get(each)).offset(),
                    requireNonNull(ends.get(each)).offset(),
                    requireNonNull(firsts.get(each))))
        .anyMatch(history -> history.mayExistAt(System.currentTimeMillis()));
  }

  Map<TopicPartition, ListOffsetsResultInfo> find(Set<TopicPartition> partitions, OffsetSpec spec)
      throws InterruptedException {
    return await(
        admin
            .listOffsets(
                partitions.stream().collect(toMap(each -> each, each -> spec)),
                new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED).timeoutMs(PATIENCE_MS))
            .all());
  }

  private static <T> T await(Future<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException known ? known : new KafkaException(e);
    }
  }

  private static String textOf(@Nullable Uuid id) {
    return id == null || id.equals(Uuid.ZERO_UUID) ? "" : id.toString();
  }

  /** The consumer fetches by the ids in there, and has no method that shows them. */
  static Metadata metadataOf(KafkaConsumer<?, ?> consumer) {
    return (Metadata) fieldOf(fieldOf(consumer, "delegate"), "metadata");
  }

  private static Object fieldOf(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return requireNonNull(field.get(owner));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Kafka's client keeps its metadata elsewhere", e);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
