import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Makes a topic. Then reads "PARTITION VALUE", "commit" and "abort", and echoes the last two once done. */
public class Feed {
  public static void main(String[] args) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
      admin.createTopics(List.of(new NewTopic("requests", 4, (short) 1))).all().get();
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
        if (line.equals("commit")) producer.commitTransaction();
        else producer.abortTransaction();
        System.out.println(line);
        producer.beginTransaction();
      }
    }
  }
}
