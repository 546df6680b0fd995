import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An API server with the Java client. It reads "record COUNT REGION...", "invalid", "flush" and "close", and answers each with a line of JSON.
 * The latency of its n-th event is n.
 */
public class Application {
  public static void main(String[] args) throws Exception {
    MagpieClient client = MagpieClient.builder(args[0], List.of(args[2].split(","))).bufferBytes(Long.parseLong(args[1])).build();
    var input = new BufferedReader(new InputStreamReader(System.in));
    long offered = 0;
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split(" ");
      long taken = 0;
      long slowestNanos = 0;
      int thrown = 0;
      int count = words[0].equals("record") ? Integer.parseInt(words[1]) : words[0].equals("invalid") ? 6 : 0;
      for (int i = 0; i < count; i++, offered++) {
        long began = System.nanoTime();
        try {
          boolean valid = words.length > 1;
          taken += (valid ? client.record("m" + offered % 5000, words[2 + i % (words.length - 2)], offered) : recordInvalid(client, i)) ? 1 : 0;
        } catch (Throwable e) {
          thrown++;
        }
        slowestNanos = Math.max(slowestNanos, System.nanoTime() - began);
      }
      if (line.equals("close")) client.close();
      ClientStats s = line.equals("flush") ? client.flush().get(120, TimeUnit.SECONDS) : client.stats();
      System.out.printf(
          "{\"offered\": %d, \"taken\": %d, \"thrown\": %d, \"slowest_ms\": %d, \"saved\": %d, \"redated\": %d, \"pending\": %d,"
              + " \"dropped\": %d, \"invalid\": %d, \"refused\": %d, \"unknown\": %d}%n",
          offered, taken, thrown, slowestNanos / 1_000_000, s.saved(), s.redated(), s.pending(), s.dropped(), s.invalid(), s.refused(), s.unknown());
    }
  }

  private static boolean recordInvalid(MagpieClient client, int which) {
    return switch (which) {
      case 0 -> client.record(null, "r", 1);
      case 1 -> client.record("m", "", 1);
      case 2 -> client.record("\ud800", "r", 1);
      case 3 -> client.record("m", "r", -1);
      case 4 -> client.record(Long.MAX_VALUE, "m", "r", 1);
      default -> client.record(null);
    };
  }
}
