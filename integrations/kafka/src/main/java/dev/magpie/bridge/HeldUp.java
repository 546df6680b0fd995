package dev.magpie.bridge;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a healthy cluster that a partition stands still, or its windows would pass as complete. It
 * does so by a session without events, whose watermark stays behind. Not thread-safe.
 */
final class HeldUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeldUp.class);

  private record Notice(
      String source,
      String session,
      long sequence,
      long watermarkMs,
      int backlog,
      List<Event> events) {}

  private final ClusterApi cluster;
  private final String source;
  private final Mark plan;
  private int backlog;
  private @Nullable String session;
  private long sequence;

  HeldUp(ClusterApi cluster, String source, Mark plan) {
    this.cluster = cluster;
    this.source = source;
    this.plan = plan;
  }

  /** States the records that wait in Kafka behind the plan. */
  void tell(LogOffsets log, TopicPartition partition) throws InterruptedException {
    try {
      backlog =
          (int)
              Math.min(Integer.MAX_VALUE, Math.max(0, log.endOf(partition).offset() - plan.end()));
    } catch (KafkaException unknown) {
      LOG.debug("{} states its last backlog again: {}", source, unknown.getMessage());
    }
    session = session == null ? "held-up-" + UUID.randomUUID() : session;
    send(session, plan.sequence(), backlog);
  }

  @Override
  public void close() {
    if (session != null) {
      send(session, Long.MAX_VALUE, 0);
    }
  }

  /** One try. A notice that is lost leaves its number unused, which marks the windows too. */
  private void send(String name, long watermarkMs, int records) {
    byte[] json =
        Json.toBytes(new Notice(source, name, sequence++, watermarkMs, records, List.of()));
    try {
      cluster.readOnce(ClusterApi.hurried(node -> node.send("POST", "/v1/events", json)));
    } catch (IOException | Refusal failure) {
      LOG.debug("{} could not say that it is held up: {}", source, failure.getMessage());
    }
  }
}
