package dev.magpie.peer.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.ResultFeed;
import dev.magpie.peer.wire.Wire;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The parts of a comparison that are the same for both sides. */
@Command(
    name = "driver",
    subcommands = {Send.class, Check.class})
public final class Driver {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final short COPIES = 3;

  private Driver() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Driver()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Command(description = "Creates Kafka's topics, once all brokers are there.")
  void topics(@Parameters Path settings, @Parameters int brokers, @Parameters int partitions)
      throws IOException, InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(Wire.settings(settings, "admin"))) {
      while (admin.describeCluster().nodes().get().size() < brokers) {
        Thread.sleep(POLL.toMillis() / 10);
      }
      NewTopic events = new NewTopic(Wire.EVENTS_TOPIC, partitions, COPIES);
      NewTopic results = new NewTopic(Wire.RESULTS_TOPIC, 1, COPIES);
      admin.createTopics(List.of(events, results)).all().get();
    }
  }

  @Command(name = "read-kafka", description = "Prints each result with its time of arrival.")
  void readKafka(@Parameters Path settings) throws IOException {
    try (KafkaConsumer<byte[], byte[]> results =
        new KafkaConsumer<>(Wire.settings(settings, "reader"))) {
      results.assign(List.of(new TopicPartition(Wire.RESULTS_TOPIC, 0)));
      while (true) {
        for (var record : results.poll(POLL)) {
          print(System.currentTimeMillis(), Json.MAPPER.readTree(record.value()));
        }
      }
    }
  }

  @Command(name = "read-magpie", description = "Prints each result with its time of arrival.")
  void readMagpie(@Parameters(split = ",") List<URI> nodes) throws InterruptedException {
    try (ResultFeed feed = ResultFeed.live(nodes)) {
      while (true) {
        feed.next(POLL.toMillis()).ifPresent(next -> print(next.arrivedMs(), next.result()));
      }
    }
  }

  private static void print(long arrivedMs, Object result) {
    byte[] line = Json.toBytes(Map.of("arrived_ms", arrivedMs, "result", result));
    System.out.println(new String(line, UTF_8));
  }
}
