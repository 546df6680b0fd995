import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** The Java worker for ../spool-in-python-and-node/trial.py. Compile it, and name it and the client in CLASSPATH. It is killed only from outside. */
public final class Worker {
  public static void main(String[] args) throws Exception {
    long first = Long.parseLong(args[3]);
    int rate = Integer.parseInt(args[4]);
    int barredEach = Integer.parseInt(args[6]);
    AtomicBoolean stopping = new AtomicBoolean();
    sun.misc.Signal.handle(new sun.misc.Signal("TERM"), signal -> stopping.set(true));
    // The buffer holds about eight seconds, so that outages overflow it.
    MagpieClient client = MagpieClient.builder(args[0], args[1]).discoverNodes(false).spool(Path.of(args[2])).bufferBytes(1000 + 250L * rate).build();
    for (long count = 0; !stopping.get(); Thread.sleep(50)) {
      long beforeMs = System.currentTimeMillis();
      for (long end = count + rate / 20; count < end; ) {
        count++;
        String region = barredEach > 0 && count % barredEach == 0 ? "barred" : "eu";
        client.record("acct_" + Long.toHexString(count * count % 5003), region, first + count, false, Map.of("v", count % 3), count, "USD");
      }
      System.out.printf("recorded %d %.3f %.3f%n", count, beforeMs / 1000.0, System.currentTimeMillis() / 1000.0);
    }
    client.close();
    ClientStats stats = client.stats();
    System.out.printf("closed {\"dropped\": %d, \"unknown\": %d}%n", stats.dropped(), stats.unknown());
  }
}
