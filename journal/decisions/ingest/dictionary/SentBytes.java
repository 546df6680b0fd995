import dev.magpie.lab.traffic.*;
import dev.magpie.protocol.*;
import java.lang.management.ManagementFactory;

/** What a batch takes on the wire, and to encode and to check: SentBytes EVENTS_A_BATCH ids|words|flat */
public class SentBytes {
  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }

  public static void main(String[] args) {
    Mix mix = Mix.REFERENCE.withSources(1000);
    Traffic traffic = new Traffic(switch (args[1]) {
      case "flat" -> mix.withMerchants(1_000_000, 0).withShares(0, 0);
      case "words" -> mix.withNaming(Mix.Naming.WORDS);
      default -> mix;
    }, 1);
    Traffic.Generator source = traffic.generator(0);
    BatchBuilder[] builders = new BatchBuilder[1000];
    double events = 0, encode = 1e9, check = 1e9, bytes = 0;
    for (int s = 0; s < 1000; s++) {
      builders[s] = new BatchBuilder();
      int n = (int) (Integer.parseInt(args[0]) * 1000 * traffic.sourceShare(s));
      for (int i = 0; i < n; i++, events++) builders[s].add(source.next(s).event(500L * i / n));
    }
    byte[][] frames = new byte[1000][];
    for (int round = 0; round < 25; round++) {
      long start = cpu();
      for (int s = 0; s < 1000; s++) frames[s] = builders[s].toColumns(new BatchId("api", "stamped:raw:0123456789ab", 0), 0, 5, 5);
      long encoded = cpu();
      bytes = 0;
      for (byte[] frame : frames) bytes += Batch.parse(frame.clone()).size() > 0 ? frame.length : 0;
      check = Math.min(check, cpu() - encoded);
      encode = Math.min(encode, encoded - start);
    }
    System.out.printf("%s: %.1f bytes, encode %.1f ns, copy and check %.1f ns%n", args[1], bytes / events, encode / events, check / events);
  }
}
