import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Takes "labelled", "stats" and "close" as the drivers in clients/conformance do, with a spool. Its buffer has 100 bytes for each event. */
public class Spooler {
  public static void main(String[] args) throws Exception {
    MagpieClient client = MagpieClient.builder(args[0], args[1].split(",")).bufferBytes(100 * Long.parseLong(args[3]))
        .spool(Path.of(System.getenv("DRIVER_SPOOL"))).build();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split("\t", -1);
      if (words[0].equals("labelled")) {
        System.out.println(record(client, words));
      } else {
        ClientStats s = words[0].equals("stats") ? client.stats() : client.closeAsync(Duration.ofMillis(Long.parseLong(words[1]))).get();
        System.out.printf("%d %d %d %d %d %d %d %d%n", s.saved(), s.pending(), s.dropped(), s.invalid(), s.refused(), s.unknown(), s.redated(), s.spooled());
      }
    }
  }

  private static boolean record(MagpieClient client, String[] words) {
    Map<String, String> labels = new HashMap<>();
    for (int i = 8; i < words.length; i += 2) {
      labels.put(words[i], words[i + 1]);
    }
    long timeMs = Long.parseLong(words[5]);
    long latencyUs = Long.parseLong(words[3]);
    boolean failed = words[4].equals("true");
    return words[6].isEmpty()
        ? client.record(timeMs, words[1], words[2], latencyUs, failed, labels)
        : client.record(timeMs, words[1], words[2], latencyUs, failed, labels, Long.parseLong(words[6]), words[7]);
  }
}
