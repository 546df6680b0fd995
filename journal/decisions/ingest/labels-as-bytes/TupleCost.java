import dev.magpie.protocol.*;
import dev.magpie.protocol.json.BatchJson;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.IntSupplier;

/** The least CPU time of many rounds, in ns for each event. Run it on either release's jars. */
public class TupleCost {
  static long sink;

  public static void main(String[] args) {
    for (int[] shape : new int[][] {{500, 0}, {500, 100}, {50_000, 50_000}}) {
      int size = shape[0];
      List<Map<String, String>> maps = new ArrayList<>();
      List<Event> events = new ArrayList<>();
      BatchBuilder builder = new BatchBuilder();
      for (int i = 0; i < size; i++) {
        int n = shape[1] == 0 ? 0 : i % shape[1];
        maps.add(shape[1] == 0 ? Map.of() : Map.of("path", "/v1/" + n, "status", "200", "v", "7"));
        events.add(new Event(i / 50, "acct_" + i % 977, "eu", i * 7919L % 99_991).describedBy(Labels.of(maps.get(i)), null));
        builder.add(events.get(i));
      }
      BatchId id = new BatchId("a", BatchId.RAW, 0);
      byte[] frame = builder.toCoded(id, 0, 0, 0, NameList.NONE, null);
      byte[] json = Json.toBytes(Map.of("source", "a", "session", "s", "sequence", 0, "events", events));
      DecodedEvents decoder = new DecodedEvents();
      System.out.printf("%d events, %d tuples: parse %.1f, parse and read %.1f, encode %.1f, of a map %.1f, JSON %.1f; heap %d KB%n",
          size, shape[1],
          time(size, () -> Batch.parseFrame(frame).size()),
          time(size, () -> decoder.load(Batch.parseFrame(frame)).ownTuples().stream().mapToInt(t -> t.value(0).length()).sum()),
          time(size, () -> builder.toCoded(id, 0, 0, 0, NameList.NONE, null).length),
          time(size, () -> maps.stream().mapToInt(map -> Labels.of(map).size()).sum()),
          time(size, () -> BatchJson.parse(json).size()),
          Batch.parse(frame).heapBytes() >> 10);
    }
  }

  static double time(int size, IntSupplier work) {
    long least = Long.MAX_VALUE;
    for (int round = 0; round < 25; round++) {
      long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int done = 0; done < 100_000; done += size) {
        sink += work.getAsInt();
      }
      least = Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began);
    }
    return least / 100_000.0;
  }
}
