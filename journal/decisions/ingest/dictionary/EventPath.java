package dev.magpie.server.pipeline.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.lab.traffic.*;
import dev.magpie.protocol.*;
import dev.magpie.server.pipeline.retention.Stamp;
import dev.magpie.server.pipeline.shard.entry.*;
import dev.magpie.summary.FoldSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** One thread takes a window of four groups through a node's work for each event: EventPath RATE TRAFFIC... */
public class EventPath {
  static final Layout LAYOUT = new Layout(10_000, 256, 16, 16);
  static final FoldSettings FOLD = FoldSettings.of(256, 16);
  static final long WINDOW = 180_000_000;
  static final OpenWindows OPEN = new OpenWindows(WINDOW, WINDOW + 1);
  static final int GROUPS = 4, RUN = Integer.getInteger("run", 56_000);

  // About 1% of the events are slow.
  static final NewLimits LIMITS = NewLimits.of(java.util.stream.IntStream.range(0, 14).mapToObj(r -> new NewLimits.Limit(WINDOW, r, 100_000)).toList());

  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }

  public static void main(String[] args) {
    for (int i = 1; i < args.length; i++) run(Long.parseLong(args[0]) * 1_000_000, args[i]);
  }

  static List<List<byte[]>> entries(long rate, String kind) {
    Mix r = Mix.REFERENCE;
    Traffic traffic = new Traffic(switch (kind) {
      case "flat" -> r.withMerchants(1_000_000, 0).withShares(0, 0);
      case "flood" -> r.withShares(0.1, 0.8);
      case "regions" -> new Mix(6000, 1000, 1_000_000, 1.1, 0.2, 0, r.latency());
      default -> r;
    }, 1);
    //LIST Dictionary.list = listOf(traffic);
    Traffic.Generator events = traffic.generator(0);
    List<List<byte[]>> entries = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    for (int beat = 0; beat < 200; beat++) for (int group = 0; group < GROUPS; group++) {
      List<byte[]> frames = new ArrayList<>();
      for (int s = beat % 10; s < 6000; s += 10) {
        if (LAYOUT.groupOf(LAYOUT.rowStartOf(traffic.sourceName(s))) != group) continue;
        int n = (int) (rate * traffic.sourceShare(s) / 2);
        for (int i = 0; i < n; i++) builder.add(events.next(s).event(LAYOUT.startOf(WINDOW) + beat / 10 * 500 + 500L * i / n));
        BatchId id = new BatchId(traffic.sourceName(s), "stamped:0123456789ab" + s, beat);
        frames.add(builder.toColumns(id, beat, 5, 5));
        builder.clear();
      }
      entries.add(frames);
    }
    return entries;
  }

  /** The most frequent merchants of one group's window of other events, the largest last. */
  static Batch listOf(Traffic traffic) {
    java.util.Map<String, Integer> counts = new java.util.HashMap<>();
    Traffic.Generator earlier = traffic.generator(1);
    for (int i = 0; i < 2_000_000; i++) counts.merge(earlier.next().merchant(), 1, Integer::sum);
    return Batch.of(new BatchId("list", "list", 0), counts.entrySet().stream().sorted(java.util.Map.Entry.comparingByValue())
        .skip(counts.size() - Integer.getInteger("list")).map(e -> new Event(0, e.getKey(), "r", 0)).toList());
  }

  static void run(long rate, String kind) {
    List<List<byte[]>> entries = entries(rate, kind);
    WindowRecorder[] recorders = new WindowRecorder[GROUPS];
    Dictionary[] names = new Dictionary[GROUPS]; //NEW
    for (int g = 0; g < GROUPS; g++) { int k = g; names[g] = new Dictionary(() -> recorders[k].leaveDictionary()); } //NEW
    double[] best = {1e9, 1e9, 1e9, 1e9, 1e9};
    long events = 0, stored = 0, sent = 0, width = 0;
    for (int round = 0; round < Integer.getInteger("rounds", 4); round++) {
      long[] ns = new long[5];
      events = stored = sent = width = 0;
      List<byte[]> log = new ArrayList<>();
      for (int g = 0; g < GROUPS; g++) recorders[g] = new WindowRecorder(LAYOUT, FOLD, g, WINDOW);
      for (int e = 0; e < entries.size(); e++) {
        int g = e % GROUPS;
        List<byte[]> frames = entries.get(e).stream().map(byte[]::clone).toList();
        long before = cpu();
        if (e < GROUPS || names[g].size() >= RUN) names[g].restart(); //NEW
        long start = cpu();
        List<Batch> batches = new ArrayList<>();
        for (byte[] frame : frames) batches.add(Batch.parse(frame));
        long checked = cpu();
        Columns columns = Columns.of(batches, names[g], RUN);
        log.add(new GroupEntry(GroupEntry.Kind.BATCHES, OPEN, WINDOW, 0, Stamp.NONE, 0, SourcesBehind.NONE, columns.items()).toBytes());
        long encoded = cpu();
        recorders[g].add(columns, OPEN, LIMITS);
        ns[0] += checked - start; ns[1] += encoded - checked; ns[2] += cpu() - encoded + start - before;
        stored += log.get(e).length;
        for (Batch batch : batches) { events += batch.size(); sent += batch.bytes().length; }
      }
      for (int g = 0; g < GROUPS; g++) {
        long start = cpu();
        WindowPart part = recorders[g].seal();
        ns[3] += cpu() - start;
        width += part.summaries().answer(100).top().stream().mapToLong(key -> key.upper() - key.lower()).sum() + part.summaries().answer(100_000).unlistedUpper();
        if (Boolean.getBoolean("ownerOnly")) continue;
        start = cpu();
        WindowRecorder again = new WindowRecorder(LAYOUT, FOLD, g, WINDOW);
        Dictionary read = new Dictionary(again::leaveDictionary); //NEW
        for (int e = g; e < log.size(); e += GROUPS) again.add(GroupEntry.parse(log.get(e)).columns().readInto(read), OPEN, LIMITS);
        ns[4] += cpu() - start;
        if (!java.util.Arrays.equals(again.seal().toBytes(), part.toBytes())) throw new AssertionError("the replay differs");
      }
      for (int i = 0; i < 5; i++) best[i] = Math.min(best[i], (double) ns[i] / events);
    }
    System.out.printf("%-8s check %5.1f encode %5.1f record %5.1f seal %4.1f ALL %5.1f | replay %5.1f | stored %.2f sent %.1f width %d%n",
        kind, best[0], best[1], best[2], best[3], best[0] + best[1] + best[2] + best[3], best[4], (double) stored / events, (double) sent / events, width);
  }
}
