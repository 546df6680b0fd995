package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.PortRange;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker, in a process and on a class path of its own. */
final class Broker implements AutoCloseable {
  private static final Path JARS = Path.of("../integrations/kafka/broker/target/lib");
  private static final String CONFIG =
      """
      process.roles=broker,controller
      node.id=1
      listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@127.0.0.1:%2$d
      log.dirs=%3$s
      log.cleaner.backoff.ms=200
      log.cleaner.dedupe.buffer.size=4000000
      log.index.size.max.bytes=65536
      offsets.topic.num.partitions=1
      offsets.topic.replication.factor=1
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      group.initial.rebalance.delay.ms=0
      group.min.session.timeout.ms=1000
      """;

  final Admin admin;

  private final PortRange ports = PortRange.reserve(2);
  private final Path config;
  private final Path log;
  private Process process;

  Broker(Path folder, Path log) throws Exception {
    this.log = log;
    config = folder.resolve("broker.properties");
    Files.writeString(
        config, CONFIG.formatted(ports.first(), ports.first() + 1, folder.resolve("kafka")));
    Process format = java("kafka.tools.StorageTool", "format", "-t", "magpie", "-c", config);
    assertThat(format.waitFor()).as("see %s", log).isZero();
    process = java("kafka.Kafka", config);
    admin = Admin.create(with(Map.of()));
  }

  String address() {
    return "127.0.0.1:" + ports.first();
  }

  /**
   * First waits for the markers of the topic's last transaction. A lone broker that restarts
   * without them can skip them for good, and then no reader of committed records ever gets past it.
   */
  void crashAndRestart(String topic, int partitions) throws Exception {
    awaitSettled(topic, partitions);
    process.destroyForcibly().waitFor();
    process = java("kafka.Kafka", config);
  }

  private void awaitSettled(String topic, int partitions) throws Exception {
    for (int i = 0; i < partitions; i++) {
      TopicPartition partition = new TopicPartition(topic, i);
      Eventually.eventually(
          () ->
              assertThat(endOf(partition, IsolationLevel.READ_COMMITTED))
                  .isEqualTo(endOf(partition, IsolationLevel.READ_UNCOMMITTED)));
    }
  }

  /**
   * Waits until each partition is served. Before that the broker may refuse a producer's first
   * batch and take its second, after which the first is out of order for good.
   */
  void createTopic(String name, int partitions, Map<String, String> settings) throws Exception {
    admin
        .createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(settings)))
        .all()
        .get();
    awaitSettled(name, partitions);
  }

  Producer<String, String> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(with(settings), new StringSerializer(), new StringSerializer());
  }

  /** All that the topic's first partition holds now. */
  List<ConsumerRecord<String, String>> read(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (Consumer<String, String> consumer =
        new KafkaConsumer<>(
            with(Map.of("auto.offset.reset", "earliest", "fetch.max.wait.ms", 20)),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      return records;
    }
  }

  private long endOf(TopicPartition partition, IsolationLevel level) throws Exception {
    try {
      return admin
          .listOffsets(Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(level))
          .partitionResult(partition)
          .get()
          .offset();
    } catch (ExecutionException notServed) {
      throw new IOException(notServed);
    }
  }

  private Map<String, Object> with(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", address());
    return all;
  }

  private Process java(Object... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
    command.addAll(List.of("-cp", JARS.toRealPath() + "/*"));
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
