package dev.magpie.bridge;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.jspecify.annotations.Nullable;

/**
 * What a bridge is told. docs/guide/kafka.md describes each value.
 *
 * @param sinceMs where a partition begins that the group has never read; 0 for its start. With null
 *     it is the start too, but a new group refuses a topic that has a history
 * @param sinceNow whether that time is the start of this bridge
 * @param inDoubt for the partitions that have no decision of their own
 * @param properties for Kafka's clients
 */
public record BridgeSettings(
    String topic,
    String group,
    @Nullable Long sinceMs,
    boolean sinceNow,
    @Nullable String deadLetterTopic,
    InDoubt inDoubt,
    Map<Integer, InDoubt> inDoubtByPartition,
    EventFormat format,
    Map<String, String> properties) {
  /** What to do with a batch of which the cluster can no longer say whether it is saved. */
  public enum InDoubt {
    STOP,
    SKIP,
    RESEND
  }

  /** For the records of all partitions. Their events and requests take as much again, or twice. */
  static final long RECORD_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** The promise rests on these. The assignor revokes all partitions at every rebalance. */
  private static final Map<String, String> FIXED =
      Map.of(
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "isolation.level", "read_committed",
          "group.protocol", "classic",
          "partition.assignment.strategy", RangeAssignor.class.getName());

  /**
   * Events are late within a second, so a dead bridge, a fetch and the news of an added partition
   * get less time than usual.
   */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "allow.auto.create.topics", "false",
          "session.timeout.ms", "10000",
          "heartbeat.interval.ms", "1000",
          "metadata.max.age.ms", "1000",
          "fetch.max.wait.ms", "50",
          "max.poll.records", Integer.toString(Lane.BATCH_RECORDS));

  public BridgeSettings {
    properties = Map.copyOf(properties);
    inDoubtByPartition = Map.copyOf(inDoubtByPartition);
    properties.keySet().forEach(PropertyNames::check);
    for (Map.Entry<String, String> fixed : FIXED.entrySet()) {
      if (!properties.getOrDefault(fixed.getKey(), fixed.getValue()).equals(fixed.getValue())) {
        throw new IllegalArgumentException("the bridge needs the property " + fixed);
      }
    }
    if (!properties.containsKey("bootstrap.servers")) {
      throw new IllegalArgumentException("name a broker with --bootstrap-server HOST:PORT");
    }
    if (!properties.getOrDefault("group.id", group).equals(group)) {
      throw new IllegalArgumentException("name the group with --group, not with group.id");
    }
    if (topic.equals(deadLetterTopic)) {
      throw new IllegalArgumentException("--dead-letter-topic must differ from --topic");
    }
  }

  InDoubt inDoubtFor(int partition) {
    return inDoubtByPartition.getOrDefault(partition, inDoubt);
  }

  /** Every commit waits for this client, so it must leave a silent broker soon. */
  Map<String, Object> forAdmin() {
    Map<String, Object> all = new HashMap<>(properties);
    all.putIfAbsent("request.timeout.ms", "3000");
    all.putIfAbsent("socket.connection.setup.timeout.ms", "3000");
    // Each call has its own, and this client would refuse one that is below that of a request.
    all.remove("default.api.timeout.ms");
    return all;
  }

  Map<String, Object> forConsumer() {
    Map<String, Object> all = new HashMap<>(DEFAULTS);
    // The client holds one answer of each broker, and by itself would ask for 50 MiB.
    all.put("fetch.max.bytes", (int) Math.min(50 << 20, RECORD_BUDGET_BYTES / 8));
    all.putAll(properties);
    all.putAll(FIXED);
    all.put("group.id", group);
    return all;
  }
}
