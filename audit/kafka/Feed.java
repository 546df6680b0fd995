import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Makes the topics. Then reads "PARTITION VALUE", "commit", "abort" and "dead", and echoes those three once done. */
public class Feed {
  public static void main(String[] args) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
      admin.createTopics(List.of(new NewTopic("requests", 4, (short) 1), new NewTopic("dead", 1, (short) 1))).all().get();
    }
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "transactional.id", "feed");
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      var input = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = input.readLine()) != null; ) {
        if (Character.isDigit(line.charAt(0))) {
          producer.send(new ProducerRecord<>("requests", line.charAt(0) - '0', null, line.substring(2)));
          continue;
        }
        producer.flush();
        if (line.equals("dead")) printDeadLetters(args[0]);
        if (line.equals("commit")) producer.commitTransaction();
        else producer.abortTransaction();
        System.out.println(line);
        producer.beginTransaction();
      }
    }
  }

  private static void printDeadLetters(String server) {
    try (var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", server), new StringDeserializer(), new StringDeserializer())) {
      var dead = new TopicPartition("dead", 0);
      consumer.assign(List.of(dead));
      consumer.seek(dead, 0);
      for (long end = consumer.endOffsets(List.of(dead)).get(dead); consumer.position(dead) < end; ) {
        for (var copy : consumer.poll(Duration.ofSeconds(1))) {
          System.out.println(new String(copy.headers().lastHeader("magpie.origin").value()) + " " + copy.value());
        }
      }
    }
  }
}
