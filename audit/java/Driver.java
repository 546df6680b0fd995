import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Takes "record" and "close" as the drivers in clients/conformance do, for the Java client of any release from 0.5.0 on. */
public class Driver {
  public static void main(String[] args) throws Exception {
    MagpieClient client = MagpieClient.builder(args[0], args[1].split(",")).build();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split("\t");
      if (words[0].equals("record")) {
        client.record(Long.parseLong(words[5]), words[1], words[2], Long.parseLong(words[3]), words[4].equals("true"));
      } else {
        ClientStats s = client.closeAsync(Duration.ofMillis(Long.parseLong(words[1]))).get();
        System.out.printf("%d %d %d %d %d %d %d%n", s.saved(), s.pending(), s.dropped(), s.invalid(), s.refused(), s.unknown(), s.redated());
      }
    }
  }
}
