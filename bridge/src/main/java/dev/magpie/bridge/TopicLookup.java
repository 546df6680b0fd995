package dev.magpie.bridge;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;

/**
 * Asks Kafka for the topic's id. A topic that is deleted and made anew has another, and a consumer
 * does not tell: it goes on in the new topic at the old one's offsets.
 */
final class TopicLookup implements AutoCloseable {
  private static final int PATIENCE_MS = 15_000;

  private final Admin admin;
  private final String topic;

  TopicLookup(BridgeSettings settings) {
    admin = Admin.create(settings.forAdmin());
    topic = settings.topic();
  }

  /** Never from a cache. Empty if the brokers are older than Kafka 2.8, which brought the ids. */
  String currentId() throws InterruptedException {
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(PATIENCE_MS);
    try {
      Uuid id =
          requireNonNull(
                  admin.describeTopics(List.of(topic), options).allTopicNames().get().get(topic))
              .topicId();
      return id == null || id.equals(Uuid.ZERO_UUID) ? "" : id.toString();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException known ? known : new KafkaException(e);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
